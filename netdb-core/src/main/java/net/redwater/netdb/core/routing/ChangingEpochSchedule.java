package net.redwater.netdb.core.routing;

import java.util.List;
import java.util.function.Supplier;
import net.redwater.netdb.core.record.ParameterChange;
import net.redwater.netdb.core.record.RecordKey;

/**
 * A schedule whose period and spread the operators change. No key rotates at the time of a change: its epoch continues until its next
 * rotation by the new values. So no record moves, and no publish goes to more epochs than at any rotation (R3).
 */
record ChangingEpochSchedule(EpochSchedule initial, Supplier<List<ParameterChange>> changes) implements EpochSchedule {
    @Override
    public long getEpoch(RecordKey key, long wallTimeMillis) {
        EpochSchedule current = initial;
        long offset = 0;
        for (ParameterChange change : changes.get()) {
            if (change.effectiveAtMillis() > wallTimeMillis) {
                break;
            }
            EpochSchedule next = new Periodic(change.rotationPeriodMillis(), change.rotationSpreadMillis());
            offset += current.getEpoch(key, change.effectiveAtMillis() - 1)
                    - next.getEpoch(key, change.effectiveAtMillis() - 1);
            current = next;
        }
        return current.getEpoch(key, wallTimeMillis) + offset;
    }
}
