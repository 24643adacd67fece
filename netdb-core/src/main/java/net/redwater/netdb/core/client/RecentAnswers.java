package net.redwater.netdb.core.client;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import net.redwater.netdb.core.record.LookupTarget;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.runtime.Clock;
import org.jspecify.annotations.Nullable;

/**
 * The answers that one identity may reuse for a caller who states a maximum age (R10). An answer serves only while it agrees with the
 * identity's highest version (R2), so no other lookup needs to invalidate it. Its limit is the identity's own, because an eviction
 * by another identity would show that one's activity (R12).
 */
final class RecentAnswers {
    private static final int ENTRY_OVERHEAD_BYTES = 500;

    private final ClientContext context;
    private final Clock clock;
    private final long maxBytes;

    /** Least recently used first. */
    private final Map<RecordKey, Answer> answers = new LinkedHashMap<>(16, 0.75f, true);

    private long usedBytes;

    /** {@code record} is null for an absence. It is kept encrypted, so that only a caller with the right secrets can read it. */
    private record Answer(@Nullable SignedRecord record, boolean confirmed, CallTime callTime) {
        int estimateBytes() {
            return ENTRY_OVERHEAD_BYTES + (record == null ? 0 : record.getBytes().length);
        }
    }

    /** An answer reflects the saves before its call began, so its age counts from then. */
    private record CallTime(int clockRevision, long monotonicMillis, long systemMillis) {
        CallTime(Clock clock) {
            this(clock.getRevision(), clock.getMonotonicMillis(), clock.getSystemTimeMillis());
        }

        /** Only the system clock shows a suspend at once. */
        boolean isWithin(long maxAgeMillis, CallTime now) {
            return now.clockRevision == clockRevision
                    && Math.max(now.monotonicMillis - monotonicMillis, now.systemMillis - systemMillis) < maxAgeMillis;
        }
    }

    RecentAnswers(ClientContext context, long maxBytes) {
        this.context = context;
        this.maxBytes = maxBytes;
        clock = context.environment().clock();
    }

    /** Returns the callback that stores the answer of a lookup which begins now. */
    Consumer<OperationResult> createRecorder(RecordKey key) {
        CallTime callTime = new CallTime(clock);
        return result -> {
            if (result instanceof OperationResult.Found found) {
                addAnswer(key, new Answer(found.record(), found.confirmed(), callTime));
            } else if (result instanceof OperationResult.NotFound notFound) {
                addAnswer(key, new Answer(null, notFound.confirmed(), callTime));
            }
        };
    }

    /** Returns null unless an answer is young enough, and a lookup could still give it. */
    @Nullable
    OperationResult findAnswer(LookupTarget target, long maxAgeMillis, VersionMemory.Slot versionSlot) {
        Answer answer = answers.get(target.getKey());
        if (answer == null || !clock.isVerified() || !answer.callTime.isWithin(maxAgeMillis, new CallTime(clock))) {
            return null;
        }
        VersionMemory.SeenVersion highestVersion = versionSlot.getHighestVersion();
        SignedRecord record = answer.record;
        if (record == null) {
            return highestVersion.isLive(clock) ? null : new OperationResult.NotFound(answer.confirmed);
        }
        if (!record.getStamp().equals(highestVersion.stamp()) || versionSlot.isRetired(record)) {
            return null;
        }
        OperationResult result = new ResultTimeCheck(context, target, versionSlot)
                .checkResult(context.createResult(target, record, answer.confirmed));
        return result instanceof OperationResult.Found ? result : null;
    }

    private void addAnswer(RecordKey key, Answer answer) {
        Answer replaced = answers.put(key, answer);
        usedBytes += answer.estimateBytes() - (replaced == null ? 0 : replaced.estimateBytes());
        for (Iterator<Answer> iterator = answers.values().iterator(); usedBytes > maxBytes; iterator.remove()) {
            usedBytes -= iterator.next().estimateBytes();
        }
    }
}
