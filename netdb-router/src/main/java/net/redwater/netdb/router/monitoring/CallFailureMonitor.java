package net.redwater.netdb.router.monitoring;

import java.util.Optional;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.client.OperationResult.Status;

/** Detects that one kind of call keeps failing: a tenth or more in each of 3 windows in a row. Windows without a call do not count. Thread-safe. */
final class CallFailureMonitor {
    private static final long WINDOW_MILLIS = 10_000;
    private static final int MIN_FAILING_WINDOW_COUNT = 3;
    private static final int MAX_CALLS_PER_FAILURE = 10;

    /** Longer than the delay before a service's publish is retried and fails again. */
    private static final long MAX_IDLE_MILLIS = 45_000;

    private final String callName;
    private long windowStartMillis;
    private long lastFailureMillis;
    private boolean lastCallFailed;
    private long callCount;
    private long failureCount;
    private int failingWindowCount;
    private Status lastFailure = Status.UNAVAILABLE;

    /** {@code callName} is the plural, as in "lookups". */
    CallFailureMonitor(String callName) {
        this.callName = callName;
    }

    synchronized void recordResult(OperationResult result, long nowMillis) {
        closeWindowIfDue(nowMillis);
        if (callCount++ == 0) {
            windowStartMillis = nowMillis;
        }
        lastCallFailed = result.getStatus() == Status.BUSY || result.getStatus() == Status.UNAVAILABLE;
        if (lastCallFailed) {
            lastFailureMillis = nowMillis;
            failureCount++;
            lastFailure = result.getStatus();
        }
    }

    synchronized Optional<String> findProblem(long nowMillis) {
        closeWindowIfDue(nowMillis);
        if (failingWindowCount < MIN_FAILING_WINDOW_COUNT) {
            return Optional.empty();
        }
        return Optional.of("A tenth or more of the " + callName + " keep ending " + lastFailure + ". "
                + (lastFailure == Status.BUSY
                        ? "Lower the load, or raise bandwidth_kbytes_per_second if this router is at that limit."
                        : "Their results name the cause; netdb replicas lists the floodfills that a key needs."));
    }

    private void closeWindowIfDue(long nowMillis) {
        if (callCount > 0 && nowMillis - windowStartMillis >= WINDOW_MILLIS) {
            boolean failing = failureCount * MAX_CALLS_PER_FAILURE >= callCount;
            failingWindowCount = failing ? failingWindowCount + 1 : 0;
            callCount = 0;
            failureCount = 0;
        }
        if (nowMillis - lastFailureMillis >= (lastCallFailed ? MAX_IDLE_MILLIS : WINDOW_MILLIS)) {
            failingWindowCount = 0;
        }
    }
}
