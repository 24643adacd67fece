package net.redwater.netdb.core.client;

import java.util.function.Consumer;
import net.redwater.netdb.core.record.InvalidRecordException;
import net.redwater.netdb.core.record.LookupTarget;
import net.redwater.netdb.core.record.RejectionReason;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.runtime.Clock;

/**
 * Checks a record that a peer has passed on as a lookup checks a replica's, and saves its version before returning it (R2). It sends
 * nothing, so a newer version may exist, and no result is confirmed or denies the record.
 */
final class VerifyOperation {
    private final ClientContext context;
    private final LookupTarget target;
    private final VersionMemory.Slot versionSlot;
    private final ResultTimeCheck timeCheck;

    VerifyOperation(ClientContext context, LookupTarget target, VersionMemory.Slot versionSlot) {
        this.context = context;
        this.target = target;
        this.versionSlot = versionSlot;
        timeCheck = new ResultTimeCheck(context, target, versionSlot);
    }

    /** {@code callback} runs once. The caller limits the wait for the disk. */
    void start(byte[] recordBytes, Consumer<OperationResult> callback) {
        SignedRecord record;
        try {
            record = context.validateAttachment(target.getKey(), recordBytes);
        } catch (InvalidRecordException exception) {
            callback.accept(new OperationResult.Rejected(exception.getReason()));
            return;
        }
        OperationResult result = checkRecord(record);
        if (!(result instanceof OperationResult.Found)) {
            // A record that is not accepted must not make later lookups refuse the replicas' version.
            callback.accept(result);
        } else if (!versionSlot.hasCapacity()) {
            callback.accept(OperationResult.Busy.VERSION_MEMORY_FULL);
        } else {
            context.retainedRecords().addPassedRecord(record);
            versionSlot.saveVersion(
                    record,
                    durable -> callback.accept(durable ? checkTime(record) : OperationResult.Unavailable.DISK_FAILURE));
        }
    }

    private OperationResult checkRecord(SignedRecord record) {
        if (versionSlot.isRetired(record)) {
            return new OperationResult.Rejected(RejectionReason.DELEGATION_SUPERSEDED);
        }
        return versionSlot.isSuperseded(record)
                ? new OperationResult.Rejected(RejectionReason.ROLLED_BACK)
                : checkTime(record);
    }

    private OperationResult checkTime(SignedRecord record) {
        OperationResult result = timeCheck.checkResult(context.createResult(target, record, false));
        if (!(result instanceof OperationResult.NotFound)) {
            return result;
        }
        Clock clock = context.environment().clock();
        return new OperationResult.Rejected(
                VersionMemory.SeenVersion.of(record).isLive(clock)
                        ? RejectionReason.ENTRY_POINTS_EXPIRED
                        : RejectionReason.EXPIRED);
    }
}
