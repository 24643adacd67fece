package net.redwater.netdb.core.membership.state;

import net.redwater.netdb.core.membership.roster.Roster;
import net.redwater.netdb.core.routing.FloodfillTable;

/**
 * Since when so many members are silent that they may be serving reads behind a partition (R15). They know every member that was
 * established by then, because a listing precedes its activation by more than it takes to detect a split.
 */
public final class SplitState {
    private static final long NOT_SPLIT = Long.MAX_VALUE;

    private final MembershipContext context;
    private final MembershipStore store;
    private long startWallMillis = NOT_SPLIT;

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

    public void setSplit(boolean split) {
        if (split && !isSplit()) {
            startWallMillis = context.getWallMillis();
            store.putTime(MembershipStore.RowKind.SPLIT_START, startWallMillis);
        } else if (!split && isSplit()) {
            startWallMillis = NOT_SPLIT;
            store.delete(MembershipStore.RowKind.SPLIT_START, 0);
        }
    }

    /** Returns the table of {@code roster} without the members that were established during the split. */
    public FloodfillTable getCommonTable(Roster roster) {
        int stage = roster.getStage(Math.min(startWallMillis, context.getWallMillis()));
        return context.cache()
                .getTable(context.getCrypto(), roster, stage == 0 ? roster.getStage(context.getWallMillis()) : stage);
    }
}
