package net.redwater.netdb.testbed.driver;

import java.util.concurrent.atomic.LongAdder;
import net.redwater.netdb.core.client.OperationResult;
import org.jspecify.annotations.Nullable;

/** Counts finished operations for the progress output. Thread-safe. */
final class OperationCounts {
    private final LongAdder totalCount = new LongAdder();
    private final LongAdder failedCount = new LongAdder();
    private volatile @Nullable OperationResult lastFailure;

    void countResult(OperationResult result) {
        totalCount.increment();
        switch (result.getStatus()) {
            case BUSY, UNAVAILABLE, REJECTED -> {
                failedCount.increment();
                lastFailure = result;
            }
            case SAVED, FOUND, NOT_FOUND -> {}
        }
    }

    /** Describes the counts, with a sample of the failures since the previous call. */
    String describeCounts(String noun) {
        OperationResult failure = lastFailure;
        lastFailure = null;
        return totalCount + " " + noun + " (" + failedCount + " failed" + (failure == null ? "" : ", latest " + failure)
                + ")";
    }
}
