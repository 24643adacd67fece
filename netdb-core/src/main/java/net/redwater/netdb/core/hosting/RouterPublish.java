package net.redwater.netdb.core.hosting;

import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.BodyCodec;
import net.redwater.netdb.core.record.RecordBody;
import net.redwater.netdb.core.record.RecordHeader;
import net.redwater.netdb.core.record.RejectionReason;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.runtime.Cancellable;
import org.jspecify.annotations.Nullable;

/** One publish of a router's record. It needs no claim, and continues above any version that a replica shows (R1). */
final class RouterPublish extends Publish {
    /** A stalled disk must not take the router's record out of the network. */
    private static final long VERSION_WRITE_TIMEOUT_MILLIS = 2000;

    /** Empty for a withdrawal. */
    private final byte[] encodedBody;

    /** The record that waits for the write of its version. */
    private @Nullable SignedRecord pendingRecord;

    /** {@code body} is null for a withdrawal. */
    RouterPublish(Parts parts, @Nullable RecordBody body, PublishObserver observer) {
        super(parts, observer);
        encodedBody = body == null ? new byte[0] : BodyCodec.encode(context.environment(), parts.owner(), body);
    }

    @Override
    void run() {
        if (getRemainingMillis() > 0) {
            storeAfterVersionWrite(signer.signRouterRecord(encodedBody));
        } else {
            context.schedule(0, () -> finish(describeExpiredCall(context)));
        }
    }

    @Override
    public void handleNewerHeader(SignedRecord newerHeader) {
        signer.handleObservedRecord(newerHeader);
        if (newerHeader.getHeader().version() == RecordHeader.MAX_INTEGER) {
            finish(new OperationResult.Rejected(RejectionReason.VERSIONS_EXHAUSTED));
        } else if (signer.isLatest(getOperation().getRecord())) {
            // An earlier call would supersede the later one, whose save completes it.
            storeAfterVersionWrite(signer.signRouterRecord(encodedBody));
        }
    }

    @Override
    public void handleFutureDate() {
        SignedRecord record = signer.redateRecord(getOperation().getRecord());
        if (record != null) {
            storeAfterVersionWrite(record);
        }
    }

    @Override
    public void handleResult(OperationResult result) {
        finish(result);
    }

    @Override
    void finish(OperationResult result) {
        pendingRecord = null;
        super.finish(result);
    }

    /** No replica gets a version that a crash could take from this disk, so a higher one in the network proves a restore of the disk. */
    private void storeAfterVersionWrite(SignedRecord record) {
        // The store of a replaced version would otherwise end the call during the write.
        cancelOperation();
        pendingRecord = record;
        Runnable storeTask = () -> {
            if (record.equals(pendingRecord)) {
                pendingRecord = null;
                runStep(() -> storeRecord(record));
            }
        };
        Cancellable timer = context.schedule(
                Math.max(0, Math.min(VERSION_WRITE_TIMEOUT_MILLIS, getRemainingMillis() / 2)), storeTask);
        signer.saveVersion(record, durable -> {
            timer.cancel();
            storeTask.run();
        });
    }
}
