package net.redwater.netdb.core.membership.maintenance;

import net.redwater.netdb.core.membership.probe.Prober;
import net.redwater.netdb.core.membership.state.MembershipContext;

/**
 * Allows removals only while more than two thirds of the floodfills are reachable (R15), so at most one side of a
 * partition removes the other, and a table never shrinks below three members.
 */
final class RemovalGuard {
    private static final int MIN_TABLE_SIZE = 3;

    /** Probes are rate-limited, so in a very large table a third cannot be found silent before the first removal. */
    private static final int MAX_SILENT_COUNT = 1000;

    private static final long MAX_REPLY_AGE_MILLIS = 120_000;

    private final MembershipContext context;
    private final Prober prober;
    private boolean open;
    private long closedMillis;

    /** In running time, because a clock step that passes for a suspend ages no record. */
    private long lossStartMillis;

    RemovalGuard(MembershipContext context, Prober prober) {
        this.context = context;
        this.prober = prober;
        resetTimes();
    }

    void resetTimes() {
        closedMillis = context.getMonotonicMillis();
        lossStartMillis = context.clock().getRunningMillis();
    }

    void updateState(int tableSize, int silentCount, boolean isolated) {
        long nowMillis = context.getMonotonicMillis();
        open = !isolated && 3 * silentCount < tableSize && silentCount < MAX_SILENT_COUNT;
        if (!open) {
            closedMillis = nowMillis;
        }
        // Fewer than MIN_TABLE_SIZE floodfills in contact cannot form a table.
        boolean viable = tableSize - silentCount >= MIN_TABLE_SIZE
                && prober.haveTwoPeersRepliedSince(nowMillis - MAX_REPLY_AGE_MILLIS);
        if (open || !viable) {
            lossStartMillis = context.clock().getRunningMillis();
        }
    }

    boolean isOpen() {
        return open;
    }

    /** Returns the monotonic time since which removals have been allowed. */
    long getOpenSinceMillis() {
        return closedMillis;
    }

    /**
     * Returns whether removals have been blocked for longer than any record lives. The unreachable floodfills then hold
     * nothing that was saved before the loss, and the reachable ones may remove them.
     */
    boolean isLossPermanent() {
        return context.clock().getRunningMillis() - lossStartMillis
                > context.getParameters().getMaxRetentionMillis();
    }
}
