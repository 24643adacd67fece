package net.redwater.netdb.core.membership.maintenance;

import java.util.List;
import net.redwater.netdb.core.membership.probe.Prober;
import net.redwater.netdb.core.membership.state.MajorityLease;
import net.redwater.netdb.core.membership.state.MembershipContext;
import net.redwater.netdb.core.membership.state.MembershipStore;
import net.redwater.netdb.core.membership.state.TableReachability;

/**
 * Allows removals while more than two thirds of the voters are reachable, or once more than half have been for so long that
 * the rest have stopped answering (R15). So at most one side of a partition removes the other.
 */
final class RemovalGuard {
    private static final long MAX_REPLY_AGE_MILLIS = 120_000;
    private static final long NOT_BLOCKED = Long.MAX_VALUE;

    private enum State {
        /** A third of the voters are silent, or no poll has confirmed the table. */
        BLOCKED,
        /** Removals are only prepared: with many members silent, some floodfill has always drawn a sample of them. */
        ISOLATED,
        OPEN
    }

    private final MembershipContext context;
    private final MembershipStore store;
    private final Prober prober;
    private State state = State.BLOCKED;

    /** The latest monotonic times at which the state was not {@code OPEN}, was {@code BLOCKED}, and at which a removal was held. */
    private long closedMillis;

    private long blockedMillis;
    private long heldMillis;
    private boolean held;

    /** In running time, because a clock step that passes for a suspend ages no record. */
    private long lossStartMillis;

    /** Since when a third of the table has been silent whenever this floodfill ran. */
    private long blockedWallMillis = NOT_BLOCKED;

    RemovalGuard(MembershipContext context, MembershipStore store, Prober prober) {
        this.store = store;
        this.context = context;
        this.prober = prober;
        resetTimes();
    }

    void load() {
        store.loadTimes(MembershipStore.RowKind.LOSS_START).forEach(wallMillis -> blockedWallMillis = wallMillis);
    }

    void setBlocked(boolean blocked) {
        if (blocked && blockedWallMillis == NOT_BLOCKED) {
            blockedWallMillis = context.getWallMillis();
            store.putTime(MembershipStore.RowKind.LOSS_START, blockedWallMillis);
        } else if (!blocked && blockedWallMillis != NOT_BLOCKED) {
            blockedWallMillis = NOT_BLOCKED;
            store.delete(MembershipStore.RowKind.LOSS_START, 0);
        }
    }

    /** Returns whether the silent members have had no contact with this floodfill for the loss timeout. Downtime is no contact either. */
    boolean isBlockedForLossTimeout() {
        return isLossPermanent() || blockedWallMillis <= context.getWallMillis() - getLossTimeoutMillis();
    }

    void resetTimes() {
        closedMillis = context.getMonotonicMillis();
        blockedMillis = closedMillis;
        heldMillis = closedMillis;
        lossStartMillis = context.clock().getRunningMillis();
    }

    /**
     * A threshold must hold in each of {@code tables}, and unreachable members must not serve in any of {@code reducedTables}. Unless they are
     * {@code confirmed}, they may be obsolete, and no count matters. A {@code refused} removal is blocked too.
     */
    void updateState(
            List<TableReachability> tables,
            List<TableReachability> reducedTables,
            boolean isolated,
            boolean confirmed,
            boolean refused) {
        long nowMillis = context.getMonotonicMillis();
        if (!confirmed || !tables.stream().allMatch(TableReachability::hasOverTwoThirds)) {
            state = State.BLOCKED;
            blockedMillis = nowMillis;
        } else {
            state = isolated ? State.ISOLATED : State.OPEN;
        }
        if (!isOpen()) {
            closedMillis = nowMillis;
        }
        held = reducedTables.stream().anyMatch(TableReachability::maySilentMembersServe);
        if (held) {
            heldMillis = nowMillis;
        }
        boolean viable = confirmed
                && tables.stream().allMatch(TableReachability::reachesMajority)
                && reducedTables.stream().allMatch(TableReachability::stopsSilentMembersAfterLoss)
                && prober.haveTwoPeersRepliedSince(nowMillis - MAX_REPLY_AGE_MILLIS);
        if ((isOpen() && !refused && !held) || !viable) {
            lossStartMillis = context.clock().getRunningMillis();
        }
    }

    boolean isOpen() {
        return state == State.OPEN;
    }

    /** Returns whether the unreachable members may be enough of their own table to go on serving in it. */
    boolean isHeld() {
        return held;
    }

    /** Returns the latest monotonic time at which {@link #isHeld} was true. */
    long getHeldMillis() {
        return heldMillis;
    }

    boolean allowsPreparation() {
        return state != State.BLOCKED;
    }

    /** Returns the monotonic time since which {@link #allowsPreparation} has held. */
    long getPreparationSinceMillis() {
        return blockedMillis;
    }

    /** Returns the monotonic time since which removals have been allowed. */
    long getOpenSinceMillis() {
        return closedMillis;
    }

    long getLossTimeoutMillis() {
        return MajorityLease.getLossTimeoutMillis(context.getParameters());
    }

    /** Returns whether removals have been blocked for the loss timeout, although a majority was reachable throughout. */
    boolean isLossPermanent() {
        return context.clock().getRunningMillis() - lossStartMillis > getLossTimeoutMillis();
    }
}
