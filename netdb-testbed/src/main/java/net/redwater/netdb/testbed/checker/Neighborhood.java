package net.redwater.netdb.testbed.checker;

import java.util.ArrayList;
import java.util.List;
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
        return isBelowOneThird(startMicros, endMicros, replica -> replica.isFaulty(startMicros, endMicros));
    }

    /** Returns whether fewer than a third of the closest lose their data in the range. */
    boolean hasTolerableDataLoss(long startMicros, long endMicros) {
        return isBelowOneThird(startMicros, endMicros, replica -> replica.losesData(startMicros, endMicros));
    }

    /** Returns whether none of the closest is hostile or loses its data in the range. */
    boolean isTrustworthy(long startMicros, long endMicros) {
        Predicate<RouterTimeline> untrustworthy = replica -> !replica.isTrustworthy(startMicros, endMicros);
        return getShare(startMicros, untrustworthy) == 0 && getShare(endMicros, untrustworthy) == 0;
    }

    private boolean isBelowOneThird(long startMicros, long endMicros, Predicate<RouterTimeline> predicate) {
        return getShare(startMicros, predicate) < 1.0 / 3 && getShare(endMicros, predicate) < 1.0 / 3;
    }

    /** Returns the fraction of the closest at {@code timeMicros} that match, or 1 if no floodfill is left. While tables may differ, it takes the table with the most matches. */
    private double getShare(long timeMicros, Predicate<RouterTimeline> predicate) {
        List<RouterTimeline> closest = selectClosest(candidate ->
                candidate.isListedAt(timeMicros) || (candidate.mayBeListedAt(timeMicros) && predicate.test(candidate)));
        int matchCount = 0;
        for (RouterTimeline replica : closest) {
            matchCount += predicate.test(replica) ? 1 : 0;
        }
        return closest.isEmpty() ? 1 : (double) matchCount / closest.size();
    }
}
