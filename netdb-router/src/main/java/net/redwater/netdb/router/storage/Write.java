package net.redwater.netdb.router.storage;

import java.util.List;
import java.util.function.Consumer;

/**
 * One queued SQL statement.
 *
 * @param parameters for a change of one row, they start with its namespace, table name and key
 * @param purging whether it is complete only after a {@link DeletedDataPurge}
 * @param completionHandler called once: with true after the commit's fsync, with false if it may not be durable yet
 */
record Write(
        String sql,
        List<Object> parameters,
        RetryPolicy retryPolicy,
        boolean purging,
        Consumer<Boolean> completionHandler) {
    private static final int OVERHEAD_BYTES = 256;

    /** Whether a failed or refused write is repeated. */
    enum RetryPolicy {
        NEVER,
        /** Unless the {@link WriteBacklog} is full. */
        WITHIN_LIMIT,
        ALWAYS
    }

    Write withoutHandler() {
        return new Write(sql, parameters, retryPolicy, purging, durable -> {});
    }

    /** Estimates the heap that this write holds while it is queued. */
    int estimateBytes() {
        int byteCount = OVERHEAD_BYTES;
        for (Object parameter : parameters) {
            byteCount += parameter instanceof byte[] bytes ? bytes.length : 0;
        }
        return byteCount;
    }
}
