package net.redwater.netdb.core.hosting;

import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.BodyCodec;
import net.redwater.netdb.core.record.RecordBody;
import net.redwater.netdb.core.record.RecordHeader;
import net.redwater.netdb.core.record.RejectionReason;
import net.redwater.netdb.core.record.SignedRecord;
import org.jspecify.annotations.Nullable;

/** One publish of a router's record. It needs no claim, and continues above any version that a replica shows (R1). */
final class RouterPublish extends Publish {
    /** Empty for a withdrawal. */
    private final byte[] encodedBody;

    /** {@code body} is null for a withdrawal. */
    RouterPublish(Parts parts, @Nullable RecordBody body, PublishObserver observer) {
        super(parts, observer);
        encodedBody = body == null ? new byte[0] : BodyCodec.encode(context.environment(), parts.owner(), body);
    }

    @Override
    void run() {
        if (getRemainingMillis() > 0) {
            storeRecord(signer.signRouterRecord(encodedBody));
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
            storeRecord(signer.signRouterRecord(encodedBody));
        }
    }

    @Override
    public void handleFutureDate() {
        SignedRecord record = signer.redateRecord(getOperation().getRecord());
        if (record != null) {
            storeRecord(record);
        }
    }

    @Override
    public void handleResult(OperationResult result) {
        finish(result);
    }
}
