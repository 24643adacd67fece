package net.redwater.netdb.testbed.checker;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import net.redwater.netdb.testbed.history.RemovalLog;

/** When the floodfills of all hosts really dropped a silent member from their tables. */
final class ObservedRemovals {
    private record Removal(int observerIndex, long timeMicros) {}

    private record Outage(int routerIndex, Period period) {}

    private final Map<Long, List<Removal>> removalsByPosition = new HashMap<>();
    private final Map<Outage, Period> periodsByOutage = new HashMap<>();
    private final List<RouterTimeline> observers;

    ObservedRemovals(List<RouterTimeline> floodfills, RemovalLog log) {
        Set<Integer> observerIndexes = new HashSet<>();
        log.replay((routerIndex, timeMicros, positions) -> {
            observerIndexes.add(routerIndex);
            Removal removal = new Removal(routerIndex, timeMicros);
            for (long position : positions) {
                removalsByPosition
                        .computeIfAbsent(position, key -> new ArrayList<>())
                        .add(removal);
            }
        });
        observers = floodfills.stream()
                .filter(floodfill -> observerIndexes.contains(floodfill.index()))
                .toList();
    }

    /**
     * Returns the period from the first removal of {@code router} after the start of {@code outage} until the last floodfill lacks it that
     * has run since then. Either bound may be {@link FaultInterval#NEVER}. Without observations, both are the start of the outage.
     */
    Period findRemovalPeriod(RouterTimeline router, Period outage) {
        return observers.isEmpty()
                ? Period.at(outage.fromMicros())
                : periodsByOutage.computeIfAbsent(
                        new Outage(router.index(), outage), key -> computePeriod(router, outage.fromMicros()));
    }

    /** Returns the first time from {@code startMicros} on that {@code filter} accepts and at which a floodfill removed {@code router}, or {@link FaultInterval#NEVER}. */
    long findFirstRemovalTime(RouterTimeline router, long startMicros, LongPredicate filter) {
        return removalsByPosition.getOrDefault(router.position(), List.of()).stream()
                .mapToLong(Removal::timeMicros)
                .filter(timeMicros -> timeMicros >= startMicros && filter.test(timeMicros))
                .reduce(FaultInterval.NEVER, Math::min);
    }

    private Period computePeriod(RouterTimeline router, long startMicros) {
        Map<Integer, Long> timesByObserver = new HashMap<>();
        removalsByPosition.getOrDefault(router.position(), List.of()).stream()
                .filter(removal -> removal.timeMicros() >= startMicros)
                .forEach(removal -> timesByObserver.merge(removal.observerIndex(), removal.timeMicros(), Math::min));
        long lastMicros = startMicros;
        for (RouterTimeline observer : observers) {
            if (observer.admission().untilMicros() <= startMicros) {
                long removalMicros = timesByObserver.getOrDefault(observer.index(), FaultInterval.NEVER);
                lastMicros = Math.max(lastMicros, Math.min(removalMicros, findNextOutageMicros(observer, startMicros)));
            }
        }
        return new Period(timesByObserver.values().stream().reduce(FaultInterval.NEVER, Math::min), lastMicros);
    }

    /** The table of a floodfill that has been down or cut off prolongs no removal. */
    private static long findNextOutageMicros(RouterTimeline observer, long startMicros) {
        return observer.faults().stream()
                .filter(fault -> fault.kind().isOutage()
                        && fault.untilMicros() > startMicros - FaultInterval.REMOVAL_TIMEOUT_MICROS)
                .mapToLong(FaultInterval::fromMicros)
                .reduce(FaultInterval.NEVER, Math::min);
    }
}
