package net.redwater.netdb.testbed.checker;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/** Bounds how long a floodfill waits for its admission because over 32 contend for a slot. Without such contention the delay is 0. */
final class SlotContention {
    private static final long SLOT_MICROS = 10_000_000;
    private static final int MAX_ADMISSION_COUNT_PER_SLOT = 32;

    /** A deferred floodfill announces another slot within this time. */
    private static final long RETRY_MICROS = 4 * SLOT_MICROS;

    private final List<Period> contendedPeriods;

    /** {@code earliestAdmissionsMicros} has the earliest time of each admission, of volunteers and of floodfills that return. */
    SlotContention(LongStream earliestAdmissionsMicros) {
        List<Period> periods = new ArrayList<>();
        long queueStartMicros = Long.MIN_VALUE;
        long queueEndMicros = Long.MIN_VALUE;
        for (long timeMicros : earliestAdmissionsMicros.sorted().toArray()) {
            queueStartMicros = timeMicros >= queueEndMicros ? timeMicros : queueStartMicros;
            queueEndMicros = Math.max(queueEndMicros, timeMicros) + SLOT_MICROS / MAX_ADMISSION_COUNT_PER_SLOT;
            if (queueEndMicros - timeMicros > SLOT_MICROS) {
                // The last ones contend in few slots, so they do not fill each.
                periods.add(new Period(queueStartMicros, queueEndMicros + 2 * RETRY_MICROS));
            }
        }
        contendedPeriods = Period.merge(periods);
    }

    long getMaxDelayMicros(long earliestAdmissionMicros) {
        return contendedPeriods.stream()
                .filter(period -> period.contains(earliestAdmissionMicros))
                .mapToLong(period -> period.untilMicros() - earliestAdmissionMicros)
                .findFirst()
                .orElse(0);
    }
}
