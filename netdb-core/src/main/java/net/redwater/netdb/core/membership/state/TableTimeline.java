package net.redwater.netdb.core.membership.state;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import net.redwater.netdb.core.membership.roster.Roster;
import net.redwater.netdb.core.membership.roster.SlotSchedule;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.runtime.Cancellable;

/** Derives the current, recent and upcoming tables from a roster as time passes (R8). */
public final class TableTimeline {
    /** Honest rosters have one stage per slot of the listing lead and of the clock skew. */
    private static final int MAX_UPCOMING_STAGES = 16;

    private static final int MAX_RETIRED_TABLES = 64;

    private record RetiredTable(FloodfillTable table, long expiryMonotonicMillis) {}

    private final MembershipContext context;
    private final Runnable changeListener;
    private final List<RetiredTable> retiredTables = new ArrayList<>();
    private FloodfillTable table = FloodfillTable.EMPTY;
    private List<FloodfillTable> writeTables = List.of(table);
    private Cancellable timer = Cancellable.NONE;

    /** {@code changeListener} runs when time alone has changed the tables. */
    public TableTimeline(MembershipContext context, Runnable changeListener) {
        this.context = context;
        this.changeListener = changeListener;
    }

    public FloodfillTable getTable() {
        return table;
    }

    public List<FloodfillTable> getWriteTables() {
        return writeTables;
    }

    /**
     * Starts from {@code roster} when the previous one was too old for any ready router to be using it. The table before
     * the latest activations stands in for the history that this router has missed.
     */
    void resetTables(Roster roster) {
        retiredTables.clear();
        table = getTable(roster, roster.getStage(context.getWallMillis() - getRetentionMillis()));
        updateTables(roster);
    }

    /** Keeps saves counting in {@code commonTable} for another view lag, because the other side of a split reads in it (R15). */
    public void retainTable(Roster roster, FloodfillTable commonTable) {
        if (commonTable.equals(table)) {
            return;
        }
        retiredTables.removeIf(retired -> retired.table().equals(commonTable));
        if (retiredTables.size() == MAX_RETIRED_TABLES) {
            retiredTables.remove(0);
        }
        retiredTables.add(0, new RetiredTable(commonTable, context.getMonotonicMillis() + getRetentionMillis()));
        updateTables(roster);
    }

    void updateTables(Roster roster) {
        long nowMillis = context.getMonotonicMillis();
        int stage = roster.getStage(context.getWallMillis());
        FloodfillTable currentTable = getTable(roster, stage);
        retiredTables.removeIf(retired -> retired.expiryMonotonicMillis() <= nowMillis);
        if (!currentTable.equals(table) && table.size() > 0) {
            if (retiredTables.size() == MAX_RETIRED_TABLES) {
                retiredTables.remove(0);
            }
            retiredTables.add(new RetiredTable(table, nowMillis + getRetentionMillis()));
        }
        table = currentTable;
        updateWriteTables(roster, stage);
        assert writeTables.contains(table) : "a save must count in the table that readers use (R8)";
        assert retiredTables.size() <= MAX_RETIRED_TABLES;
        scheduleUpdate(roster, stage);
    }

    private void updateWriteTables(Roster roster, int stage) {
        Set<FloodfillTable> tables = new LinkedHashSet<>();
        retiredTables.forEach(retired -> tables.add(retired.table()));
        tables.add(table);
        int upcomingStage = stage;
        for (int count = 0; count < MAX_UPCOMING_STAGES && upcomingStage < roster.getLastStage(); count++) {
            upcomingStage = roster.getStage(roster.getStageEndMillis(upcomingStage));
            tables.add(getTable(roster, upcomingStage));
        }
        List<FloodfillTable> updatedTables = List.copyOf(tables);
        if (!updatedTables.equals(writeTables)) {
            writeTables = updatedTables;
        }
    }

    private void scheduleUpdate(Roster roster, int stage) {
        long delayMillis = Long.MAX_VALUE;
        if (stage < roster.getLastStage()) {
            delayMillis = roster.getStageEndMillis(stage) - context.getWallMillis();
        }
        for (RetiredTable retired : retiredTables) {
            delayMillis = Math.min(delayMillis, retired.expiryMonotonicMillis() - context.getMonotonicMillis());
        }
        timer.cancel();
        timer = Cancellable.NONE;
        if (delayMillis < Long.MAX_VALUE) {
            timer = context.schedule(delayMillis, () -> {
                updateTables(roster);
                changeListener.run();
            });
        }
    }

    /** A fast clock activates entries early, and must not therefore stop writing to the previous table early. */
    private long getRetentionMillis() {
        return SlotSchedule.MAX_VIEW_LAG_MILLIS + Math.max(0, context.getWallMillis() - context.getSlotClockMillis());
    }

    private FloodfillTable getTable(Roster roster, int stage) {
        return context.cache().getTable(context.getCrypto(), roster, stage);
    }
}
