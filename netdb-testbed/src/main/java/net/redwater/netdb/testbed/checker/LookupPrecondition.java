package net.redwater.netdb.testbed.checker;

import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import net.redwater.netdb.testbed.history.Operation;
import net.redwater.netdb.testbed.history.Outcome;
import org.jspecify.annotations.Nullable;

/** The precondition of promise 1 for one lookup, judged from its reader's side of any partition. */
final class LookupPrecondition {
    private static final int TUNNEL_RELAY_COUNT = 3;
    private static final int MIN_TABLE_SOURCE_COUNT = 2;

    /** A table is readable for 120 s from its poll, which may have begun 30 s before an outage (R8). */
    private static final long MAX_OUTAGE_MICROS = 90_000_000;

    /** A router has polled this long after an interruption. A floodfill's polls extend no lease for another 60 s. */
    private static final long MAX_POLL_AGE_MICROS = 30_000_000;

    private static final Set<Outcome> REFUSALS =
            Set.of(Outcome.BUSY, Outcome.UNAVAILABLE, Outcome.LAST_KNOWN, Outcome.HELD_BY_SENIORS);

    private final GroundTruth truth;
    private final Operation lookup;
    private final RouterTimeline reader;
    private final long allowanceMicros;
    private final long startMicros;
    private final long endMicros;

    /** When the reader was cut off from the main component, or {@link FaultInterval#NEVER} if it is inside it. */
    private final long cutOffMicros;

    /** Since when the reader has not reached most floodfills, or {@link FaultInterval#NEVER} unless those could remove the rest. */
    private final long isolationMicros;

    LookupPrecondition(GroundTruth truth, Operation lookup, long allowanceMicros) {
        this.truth = truth;
        this.lookup = lookup;
        this.allowanceMicros = allowanceMicros;
        reader = truth.getRouter(lookup.routerIndex());
        startMicros = lookup.startMicros() - allowanceMicros;
        endMicros = lookup.endMicros() + allowanceMicros;
        cutOffMicros = reader.findCutOffTime(lookup.scheduledMicros(), lookup.endMicros());
        long outageMicros =
                Math.min(cutOffMicros, truth.getRemovalEstimator().findMajorityOutageTime(startMicros, endMicros));
        isolationMicros = outageMicros != FaultInterval.NEVER && isSideRemovable(outageMicros)
                ? outageMicros
                : FaultInterval.NEVER;
    }

    /**
     * Returns the newest save that the lookup has to reflect. A reader that is cut off cannot learn of a save that the
     * other side has made since. The reverse is no exception: a side that is cut off must not report such a save.
     */
    @Nullable
    Operation findRequiredSave(KeyHistory key) {
        return key.findNewestSave(
                startMicros, save -> cutOffMicros == FaultInterval.NEVER || !isBeyondPartition(save, key));
    }

    /**
     * Returns whether the reader ran throughout the lookup, and did not fail it for lack of a right clock, or of any possible
     * table or tunnel (R11). A reader on an impaired host may fail or be late.
     */
    boolean holdsForReader() {
        boolean refused = REFUSALS.contains(lookup.outcome());
        return !reader.isStopped(lookup.scheduledMicros(), lookup.endMicros())
                && !(reader.isImpaired()
                        && (refused || lookup.endMicros() - lookup.scheduledMicros() > Operation.DEADLINE_MICROS))
                && (!refused
                        || (!reader.hasWrongClock(startMicros, endMicros)
                                && !reader.seemsSuspended(startMicros, endMicros)
                                && truth.isClockVerifiable(reader, startMicros, endMicros)
                                && isTablePossible()
                                && isTunnelPossible()));
    }

    boolean holdsForReplicas(ReplicaSet replicas, Operation save) {
        Neighborhood neighborhood = replicas.closest();
        // A replica cannot tell a version saved just after the loss of its disk, or after the removal of its
        // predecessors, from an earlier one that someone stores again.
        ClockBounds clocks = truth.getClockBounds();
        long ambiguousSinceMicros = save.startMicros()
                - (clocks.maxErrorMillis() + clocks.usualErrorMillis()) * 1000
                - FaultInterval.RECOVERY_MICROS;
        Predicate<RouterTimeline> unavailable = replica -> isFaultyForReader(replica)
                || (REFUSALS.contains(lookup.outcome())
                        && replicas.isCatchUpBlocked(truth, replica, ambiguousSinceMicros, startMicros));
        long removedSinceMicros = REFUSALS.contains(lookup.outcome())
                        && neighborhood.mayHaveRemoval(ambiguousSinceMicros, save.startMicros())
                // A disk that was lost earlier is no source either, unless all replicas have recovered since.
                ? Math.min(ambiguousSinceMicros, replicas.findLastRecovery(startMicros))
                : save.startMicros();
        // A reader that is cut off keeps the table of that moment (R15).
        return neighborhood.isBelowOneThird(unavailable, Math.min(cutOffMicros, startMicros), startMicros, endMicros)
                && !replicas.hasUnreachablePredecessors(removedSinceMicros, startMicros, endMicros)
                && neighborhood.hasTolerableDataLoss(
                        new Period(save.startMicros() - allowanceMicros, save.endMicros() + allowanceMicros),
                        endMicros);
    }

    private boolean isBeyondPartition(Operation save, KeyHistory key) {
        if (save.endMicros() + allowanceMicros >= cutOffMicros) {
            return isSeparatedFrom(save.routerIndex(), save.startMicros(), save.endMicros() + allowanceMicros);
        }
        return !save.outcome().isConfirmed()
                && key.getNeighborhoodAt(lookup.getStartWallTimeMillis()).getClosest(cutOffMicros).stream()
                        .allMatch(replica ->
                                isFaultyForReader(replica) || isOutOfContactSince(replica, save.endMicros()));
    }

    /** Returns whether {@code replica} has been down or cut off without a break from {@code sinceMicros} until the lookup. */
    private boolean isOutOfContactSince(RouterTimeline replica, long sinceMicros) {
        return replica.listOutages().stream()
                .anyMatch(outage -> outage.contains(sinceMicros) && outage.contains(startMicros));
    }

    private boolean isFaultyForReader(RouterTimeline replica) {
        if (REFUSALS.contains(lookup.outcome())
                && (wasInterrupted(replica) || !truth.isClockVerifiable(replica, startMicros, endMicros))) {
            return true;
        }
        return cutOffMicros == FaultInterval.NEVER
                ? replica.isFaulty(startMicros, endMicros)
                : replica.isFaultyOnItsSide(startMicros, endMicros)
                        || isSeparatedFrom(replica.index(), startMicros - FaultInterval.RECOVERY_MICROS, endMicros);
    }

    /** A router that was stopped during the isolation, or disconnected shortly before it, may have no table of known age, and may get none until the isolation ends (R8). */
    private boolean wasInterrupted(RouterTimeline router) {
        long lookbackMicros = router.isFloodfill() ? MAX_OUTAGE_MICROS : MAX_POLL_AGE_MICROS;
        return isolationMicros != FaultInterval.NEVER
                && (router.isStopped(isolationMicros, endMicros)
                        || router.seemsSuspended(isolationMicros, endMicros)
                        || router.isDisconnected(isolationMicros - lookbackMicros, isolationMicros - 1)
                        || truth.getTopology().joinMicros().applyAsLong(router.index()) > isolationMicros);
    }

    /**
     * A new router must not take its table from a single floodfill, which could then choose its replicas and relays. One
     * that reaches too few floodfills for too long cannot know whether the others have replaced the replicas (R8).
     */
    private boolean isTablePossible() {
        long joinMicros = truth.getTopology().joinMicros().applyAsLong(reader.index());
        return endMicros < isolationMicros + MAX_OUTAGE_MICROS
                && !wasInterrupted(reader)
                && hasRouters(
                        MIN_TABLE_SOURCE_COUNT,
                        founder -> founder.isListedAt(0) && !isOutOfContactSince(founder, joinMicros));
    }

    /** Returns whether over two thirds of the floodfills were out of the reader's reach since {@code sinceMicros} (R15). */
    private boolean isSideRemovable(long sinceMicros) {
        List<RouterTimeline> table = truth.getRouters().stream()
                .filter(router -> router.mayBeListedAt(sinceMicros))
                .toList();
        long reachableCount = table.stream()
                .filter(floodfill -> !floodfill.isFaultyOnItsSide(sinceMicros, endMicros)
                        && !isSeparatedFrom(floodfill.index(), sinceMicros, endMicros))
                .count();
        return 3 * reachableCount < table.size();
    }

    /** Relays that follow a majority's wrong time refuse builds as replays, and nothing tells the origin which they are (R13). */
    private boolean isTunnelPossible() {
        Predicate<RouterTimeline> canRelay =
                relay -> truth.getTopology().canRelay(relay, reader.index(), startMicros, endMicros);
        return hasRouters(TUNNEL_RELAY_COUNT, canRelay)
                && !(truth.hasMajorityClockError(startMicros, endMicros)
                        && 2 * countRouters(canRelay.and(relay -> relay.hasWrongClock(startMicros, endMicros)))
                                >= countRouters(canRelay));
    }

    private long countRouters(Predicate<RouterTimeline> filter) {
        return truth.getRouters().stream().filter(filter).count();
    }

    private boolean hasRouters(int minCount, Predicate<RouterTimeline> filter) {
        return truth.getRouters().stream().filter(filter).limit(minCount).count() == minCount;
    }

    private boolean isSeparatedFrom(int routerIndex, long fromMicros, long untilMicros) {
        return truth.getTopology().areSeparated(reader.index(), routerIndex, fromMicros, untilMicros);
    }
}
