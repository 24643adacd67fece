package net.redwater.netdb.core.routing;

import java.time.Duration;
import net.redwater.netdb.core.record.RecordKey;

/** Maps time to each key's epoch. Epochs are consecutive integers that never decrease with time. */
@FunctionalInterface
public interface EpochSchedule {
    /** Every key rotates once a day, each at its own time of day. */
    Periodic DEFAULT =
            new Periodic(Duration.ofDays(1).toMillis(), Duration.ofDays(1).toMillis());

    long getEpoch(RecordKey key, long wallTimeMillis);

    /** Returns the schedule of the network file, without the operators' later changes. */
    static EpochSchedule getInitial(EpochSchedule schedule) {
        return schedule instanceof ChangingEpochSchedule changing ? changing.initial() : schedule;
    }

    /** Rotates every {@code periodMillis}, with each key's rotation earlier by its own offset below {@code spreadMillis}. */
    record Periodic(long periodMillis, long spreadMillis) implements EpochSchedule {
        public Periodic {
            if (periodMillis <= 0) {
                throw new IllegalArgumentException("rotation period is " + periodMillis + " ms, expected more than 0");
            }
            if (spreadMillis < 0 || spreadMillis > periodMillis) {
                throw new IllegalArgumentException("rotation spread is " + spreadMillis
                        + " ms, expected 0 to the period of " + periodMillis + " ms");
            }
        }

        @Override
        public long getEpoch(RecordKey key, long wallTimeMillis) {
            long offsetMillis = spreadMillis == 0 ? 0 : (key.word3() >>> 1) % spreadMillis;
            return Math.floorDiv(wallTimeMillis + offsetMillis, periodMillis);
        }
    }
}
