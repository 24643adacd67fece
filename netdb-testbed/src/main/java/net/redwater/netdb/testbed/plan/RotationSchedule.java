package net.redwater.netdb.testbed.plan;

import java.util.List;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.routing.EpochSchedule;

/** Rotates every key at each of the given Unix times, and at no other. */
record RotationSchedule(List<Long> rotationTimesMillis) implements EpochSchedule {
    @Override
    public long getEpoch(RecordKey key, long wallTimeMillis) {
        long epoch = 0;
        for (long rotationTimeMillis : rotationTimesMillis) {
            if (wallTimeMillis >= rotationTimeMillis) {
                epoch++;
            }
        }
        return epoch;
    }
}
