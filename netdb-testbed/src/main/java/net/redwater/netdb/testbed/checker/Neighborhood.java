package net.redwater.netdb.testbed.checker;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.Predicate;

/**
 * The floodfills around one routing key.
 *
 * @param position the first 64 bits of the routing key
 * @param candidates every floodfill that is among the 8 closest at some time, closest first
 */
record Neighborhood(long position, List<RouterTimeline> candidates) {
    static final int GROUP_SIZE = 8;

    /** Returns the closest of the floodfills that some table may list at {@code timeMicros}. */
    List<RouterTimeline> getClosest(long timeMicros) {
        return selectClosest(candidate -> candidate.mayBeListedAt(timeMicros));
    }

    /** Returns whether {@code router} is among the closest in every table at {@code timeMicros}. */
    boolean isAmongClosest(RouterTimeline router, long timeMicros) {
        return router.isListedAt(timeMicros) && getClosest(timeMicros).contains(router);
    }

    private List<RouterTimeline> selectClosest(Predicate<RouterTimeline> isMember) {
        List<RouterTimeline> closest = new ArrayList<>(GROUP_SIZE);
        for (int index = 0; index < candidates.size() && closest.size() < GROUP_SIZE; index++) {
            if (isMember.test(candidates.get(index))) {
                closest.add(candidates.get(index));
            }
        }
        return closest;
    }

    /** Returns whether fewer than a third of the closest are faulty in the range: at most 2 of 8. */
    boolean hasTolerableFaults(long startMicros, long endMicros) {
        return isBelowOneThird(replica -> replica.isFaulty(startMicros, endMicros), startMicros, endMicros);
    }

    /**
     * Returns whether fewer than a third of the closest have lost the record of {@code save} by {@code endMicros}. One
     * that quits counts only until every table has replaced it, since its successor has to copy the record (R7).
     */
    boolean hasTolerableDataLoss(Period save, long endMicros) {
        long lastDepartureMicros = endMicros - FaultInterval.REMOVAL_TIMEOUT_MICROS;
        LongPredicate isTolerableAt = timeMicros -> isBelowOneThird(
                replica -> replica.hasFault(fault -> fault.losesDisk(save.fromMicros(), endMicros)
                        || fault.discardsStore(save, endMicros)
                        || fault.isDepartureWithin(save.fromMicros(), Math.min(timeMicros, lastDepartureMicros))),
                timeMicros);
        for (RouterTimeline candidate : candidates) {
            if (candidate.hasFault(fault -> fault.isDepartureWithin(save.fromMicros(), lastDepartureMicros)
                    && !isTolerableAt.test(fault.fromMicros()))) {
                return false;
            }
        }
        return isTolerableAt.test(save.fromMicros()) && isTolerableAt.test(endMicros);
    }

    /** Returns whether a candidate may have been removed between {@code startMicros} and {@code endMicros}. */
    boolean mayHaveRemoval(long startMicros, long endMicros) {
        return candidates.stream()
                .anyMatch(replica -> replica.mayBeListedAt(startMicros) && replica.mayBeRemovedAt(endMicros));
    }

    /**
     * Returns whether half of a former group, enough for a save (R6), have lost their disks since {@code sinceMicros} or
     * may have been removed and are still away at {@code startMicros}. Their successors then cannot catch up (R7).
     */
    boolean hasUnreachablePredecessors(long sinceMicros, long startMicros, long endMicros) {
        Predicate<RouterTimeline> isRemoved = replica -> replica.removals().possible().stream()
                        .anyMatch(removal -> removal.fromMicros() <= endMicros && sinceMicros < removal.untilMicros())
                && replica.isFaulty(startMicros - FaultInterval.RECOVERY_MICROS, startMicros);
        return candidates.stream()
                .filter(isRemoved)
                .flatMap(replica -> replica.listOutages().stream())
                .filter(outage -> outage.fromMicros() + FaultInterval.REMOVAL_TIMEOUT_MICROS <= endMicros)
                .anyMatch(outage -> getShare(
                                outage.fromMicros(), isRemoved.or(replica -> replica.losesDisk(sinceMicros, endMicros)))
                        >= 0.5);
    }

    /** Returns whether none of the closest is hostile or loses its data in the range. */
    boolean isTrustworthy(long startMicros, long endMicros) {
        Predicate<RouterTimeline> untrustworthy = replica -> !replica.isTrustworthy(startMicros, endMicros);
        return getShare(startMicros, untrustworthy) == 0 && getShare(endMicros, untrustworthy) == 0;
    }

    /** Returns whether fewer than a third of the closest match, in the tables of each of {@code timesMicros}. */
    boolean isBelowOneThird(Predicate<RouterTimeline> predicate, long... timesMicros) {
        for (long timeMicros : timesMicros) {
            if (getShare(timeMicros, predicate) >= 1.0 / 3) {
                return false;
            }
        }
        return true;
    }

    /** Returns the closest at {@code timeMicros}. While tables may differ, it takes the table in which most of them match. */
    List<RouterTimeline> selectMostMatching(long timeMicros, Predicate<RouterTimeline> predicate) {
        return selectClosest(candidate ->
                candidate.isListedAt(timeMicros) || (candidate.mayBeListedAt(timeMicros) && predicate.test(candidate)));
    }

    /** Returns the fraction of {@link #selectMostMatching} that match, or 1 if no floodfill is left. */
    private double getShare(long timeMicros, Predicate<RouterTimeline> predicate) {
        List<RouterTimeline> closest = selectMostMatching(timeMicros, predicate);
        int matchCount = 0;
        for (RouterTimeline replica : closest) {
            matchCount += predicate.test(replica) ? 1 : 0;
        }
        return closest.isEmpty() ? 1 : (double) matchCount / closest.size();
    }
}
