package net.redwater.netdb.core.client;

import net.redwater.netdb.core.membership.MembershipView;
import net.redwater.netdb.core.overload.Admission;
import net.redwater.netdb.core.overload.AttemptQueue;
import net.redwater.netdb.core.record.BodyCodec;
import net.redwater.netdb.core.record.InvalidRecordException;
import net.redwater.netdb.core.record.LookupTarget;
import net.redwater.netdb.core.record.RecordBody;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.RecordValidator;
import net.redwater.netdb.core.record.RejectionReason;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Span;
import net.redwater.netdb.core.tunnel.TunnelPool;
import net.redwater.netdb.core.wire.MalformedMessageException;

/** What the operations of one identity work with. Its tunnels, budgets and hot keys are its own; the rest is the router's. */
public record ClientContext(
        Environment environment,
        NetworkDefinition network,
        MembershipView membership,
        RecordValidator validator,
        TunnelPool tunnels,
        Admission admission,
        AttemptQueue.Lane lane,
        HedgeBudget hedgeBudget,
        WorkBudget workBudget,
        HotKeys hotKeys,
        RetainedRecords retainedRecords,
        PendingStores pendingStores) {
    public long getMonotonicMillis() {
        return environment.clock().getMonotonicMillis();
    }

    /** Returns the running time from which the timeout of a new call counts, so that it also ends in time on a saturated host (R6). */
    public long getCallStartMillis() {
        return environment.clock().getRunningMillis() - environment.scheduler().estimateCallDelayMillis();
    }

    public Span openSpan() {
        return environment.tracer().openSpan();
    }

    public Cancellable schedule(long delayMillis, Runnable task) {
        return environment.scheduler().schedule(Math.max(0, delayMillis), task);
    }

    /** Returns the authentic record of {@code key} in {@code attachment}, expired or not. */
    public SignedRecord validateAttachment(RecordKey key, byte[] attachment) throws InvalidRecordException {
        SignedRecord record = validator.validateAuthentic(attachment);
        if (!record.getKey().equals(key)) {
            throw new InvalidRecordException(RejectionReason.WRONG_KEY);
        }
        return record;
    }

    /** Returns what the authentic {@code record} means to a reader of {@code target}, before the {@link ResultTimeCheck}. */
    OperationResult createResult(LookupTarget target, SignedRecord record, boolean confirmed) {
        if (!VersionMemory.SeenVersion.of(record).isLive(environment.clock())) {
            boolean hasExpiredEarly = !record.isWithdrawal()
                    && environment.clock().getWallTimeMillis()
                            < record.getHeader().getLatestExpiryMillis();
            return hasExpiredEarly ? ResultTimeCheck.EXPIRED_EARLY : new OperationResult.NotFound(confirmed);
        }
        try {
            RecordBody body = BodyCodec.decode(environment.crypto(), target, record);
            return body == null
                    ? new OperationResult.Rejected(RejectionReason.NOT_AUTHORIZED)
                    : new OperationResult.Found(record, body, confirmed);
        } catch (MalformedMessageException exception) {
            return new OperationResult.Rejected(RejectionReason.MALFORMED);
        }
    }
}
