package net.redwater.netdb.testbed.checker;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;

/** A half-open range of Unix time. */
record Period(long fromMicros, long untilMicros) {
    static Period at(long timeMicros) {
        return new Period(timeMicros, timeMicros);
    }

    static boolean anyContains(List<Period> periods, long timeMicros) {
        for (Period period : periods) {
            if (period.contains(timeMicros)) {
                return true;
            }
        }
        return false;
    }

    /** Returns the union of {@code periods} as disjoint periods, in order. */
    static List<Period> merge(List<Period> periods) {
        Deque<Period> merged = new ArrayDeque<>();
        for (Period period : periods.stream()
                .sorted(Comparator.comparingLong(Period::fromMicros))
                .toList()) {
            boolean continues = !merged.isEmpty() && period.fromMicros <= merged.getLast().untilMicros;
            Period previous = continues ? merged.removeLast() : period;
            merged.add(new Period(previous.fromMicros, Math.max(previous.untilMicros, period.untilMicros)));
        }
        return List.copyOf(merged);
    }

    /** Returns when a wait ends that begins at {@code startMicros}, and begins again after each interruption. */
    static long findEndOfWait(long startMicros, long waitMicros, List<Period> interruptions) {
        long endMicros = startMicros + waitMicros;
        for (Period interruption : merge(interruptions)) {
            if (interruption.fromMicros < endMicros) {
                endMicros = Math.max(endMicros, interruption.untilMicros + waitMicros);
            }
        }
        return endMicros;
    }

    boolean overlaps(long startMicros, long endMicros) {
        return fromMicros <= endMicros && startMicros < untilMicros;
    }

    boolean contains(long timeMicros) {
        return timeMicros >= fromMicros && timeMicros < untilMicros;
    }
}
