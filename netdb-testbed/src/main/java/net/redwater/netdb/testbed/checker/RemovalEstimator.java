package net.redwater.netdb.testbed.checker;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.stream.LongStream;

/** Bounds the times at which silent floodfills are removed and readmitted, from the membership protocol's timeouts. */
final class RemovalEstimator {
    /** The removal timeout or the delay of a readmission, plus the lag of a router's table (R8). */
    private static final long SETTLING_MICROS = 120_000_000;

    private final List<RouterTimeline> floodfills;

    /** The periods, in order, in which a third of the floodfills are silent, so that none is removed (R15). */
    private final List<Period> massOutages = new ArrayList<>();

    RemovalEstimator(List<RouterTimeline> routers) {
        floodfills = routers.stream().filter(RouterTimeline::isFloodfill).toList();
        long[] bounds = floodfills.stream()
                .flatMap(floodfill -> mergeOutages(floodfill).stream())
                .flatMapToLong(outage -> LongStream.of(outage.fromMicros(), outage.untilMicros()))
                .distinct()
                .sorted()
                .toArray();
        for (int index = 1; index < bounds.length; index++) {
            if (isMassOutage(bounds[index - 1])) {
                massOutages.add(new Period(bounds[index - 1], bounds[index]));
            }
        }
    }

    Removals estimateRemovals(RouterTimeline router) {
        List<Period> possible = new ArrayList<>();
        List<Period> certain = new ArrayList<>();
        for (Period outage : mergeOutages(router)) {
            long earliestMicros = outage.fromMicros() + FaultInterval.REMOVAL_TIMEOUT_MICROS;
            if (earliestMicros <= outage.untilMicros()) {
                possible.add(new Period(earliestMicros, findSettledTime(outage.untilMicros())));
                certain.add(new Period(findSettledTime(outage.fromMicros()), outage.untilMicros()));
            }
        }
        return new Removals(List.copyOf(possible), List.copyOf(certain));
    }

    /** Returns when every table reflects a change at {@code changeMicros}; a mass outage restarts the wait. */
    private long findSettledTime(long changeMicros) {
        long startMicros = changeMicros;
        for (Period outage : massOutages) {
            if (outage.fromMicros() < startMicros + SETTLING_MICROS) {
                startMicros = Math.max(startMicros, outage.untilMicros());
            }
        }
        return startMicros + SETTLING_MICROS;
    }

    private boolean isMassOutage(long timeMicros) {
        List<RouterTimeline> established = floodfills.stream()
                .filter(floodfill -> floodfill.admission().fromMicros() <= timeMicros)
                .toList();
        long silentCount = established.stream()
                .filter(floodfill -> floodfill.isDisconnected(timeMicros, timeMicros))
                .count();
        return 3 * silentCount >= established.size();
    }

    /** Returns the periods of uninterrupted silence, recovery included: consecutive faults add up to a removal. */
    private static List<Period> mergeOutages(RouterTimeline router) {
        Deque<Period> outages = new ArrayDeque<>();
        List<FaultInterval> faults = router.faults().stream()
                .filter(fault -> fault.kind() != FaultInterval.Kind.HOSTILE)
                .sorted(Comparator.comparingLong(FaultInterval::fromMicros))
                .toList();
        for (FaultInterval fault : faults) {
            boolean continues = !outages.isEmpty() && outages.getLast().contains(fault.fromMicros());
            Period previous = continues ? outages.removeLast() : Period.at(fault.fromMicros());
            outages.add(new Period(
                    previous.fromMicros(),
                    Math.max(previous.untilMicros(), fault.untilMicros() + FaultInterval.RECOVERY_MICROS)));
        }
        return List.copyOf(outages);
    }
}
