package net.redwater.netdb.testbed.report;

import net.redwater.netdb.core.client.OperationResult;

/**
 * The lookups of one target while its event lasts.
 *
 * @param neighborsBefore lookups, before a flash crowd, of the other keys that share one of the target's 8 closest
 * @param neighborsDuring lookups of the same keys during the flash crowd
 */
public record TargetStatistics(
        Target target,
        OperationStatistics lookups,
        OperationStatistics staleLookups,
        OperationStatistics neighborsBefore,
        OperationStatistics neighborsDuring) {

    static TargetStatistics create(Target target) {
        return new TargetStatistics(
                target,
                new OperationStatistics(),
                new OperationStatistics(),
                new OperationStatistics(),
                new OperationStatistics());
    }

    /** Returns the number of lookups with any result but {@code FOUND}. */
    public long getFailedCount() {
        return lookups.getCount() - lookups.getCount(OperationResult.Status.FOUND);
    }

    void addAll(TargetStatistics other) {
        lookups.addAll(other.lookups);
        staleLookups.addAll(other.staleLookups);
        neighborsBefore.addAll(other.neighborsBefore);
        neighborsDuring.addAll(other.neighborsDuring);
    }
}
