package net.redwater.netdb.core.membership.state;

import net.redwater.netdb.core.membership.roster.Roster;
import net.redwater.netdb.core.routing.FloodfillTable;

/**
 * Since when so many members are silent that they may be serving reads behind a partition (R15). They know every member that was
 * established by then, because a listing precedes its activation by more than it takes to detect a split.
 */
public final class SplitState {
    public static final long NOT_SPLIT = Long.MAX_VALUE;

    public enum Kind {
        NONE,
        /** A removal is refused or held. Liars can cause that, so it blocks no admission. */
        BRIDGED,
        SEPARATED
    }

    private final MembershipContext context;
    private final MembershipStore store;
    private long startWallMillis = NOT_SPLIT;
    private Kind kind = Kind.NONE;

    public SplitState(MembershipContext context, MembershipStore store) {
        this.context = context;
        this.store = store;
    }

    public void load() {
        store.loadTimes(MembershipStore.RowKind.SPLIT_START).forEach(wallMillis -> startWallMillis = wallMillis);
    }

    public boolean isSplit() {
        return startWallMillis != NOT_SPLIT;
    }

    /** A split that is only stored, or reported by others, may be a separation. */
    public boolean allowsAdmissions() {
        return !isSplit() || kind == Kind.BRIDGED;
    }

    public long getStartWallMillis() {
        return startWallMillis;
    }

    /** Takes over an earlier start that other floodfills report. The counts in its common table then decide whether the split lasts. */
    public void adoptStart(long wallMillis) {
        if (wallMillis < startWallMillis) {
            startWallMillis = wallMillis;
            store.putTime(MembershipStore.RowKind.SPLIT_START, startWallMillis);
        }
    }

    /** {@code delayMillis} is the time by which a new split was detected late. */
    public void setKind(Kind newKind, long delayMillis) {
        kind = newKind;
        if (kind != Kind.NONE && !isSplit()) {
            adoptStart(context.getWallMillis() - delayMillis);
        } else if (kind == Kind.NONE && isSplit()) {
            startWallMillis = NOT_SPLIT;
            store.delete(MembershipStore.RowKind.SPLIT_START, 0);
        }
    }

    /** Returns the table of {@code roster} without the members that were established during the split. */
    public FloodfillTable getCommonTable(Roster roster) {
        return getCommonTable(roster, startWallMillis);
    }

    /** Returns the common table of a split that began at the wall time {@code splitStartMillis}. */
    public FloodfillTable getCommonTable(Roster roster, long splitStartMillis) {
        int stage = roster.getStage(Math.min(splitStartMillis, context.getWallMillis()));
        return context.cache()
                .getTable(context.getCrypto(), roster, stage == 0 ? roster.getStage(context.getWallMillis()) : stage);
    }
}
