package net.redwater.netdb.testbed.history;

import net.redwater.netdb.core.directory.DirectoryReply;
import net.redwater.netdb.core.directory.StoreQuery;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.testbed.hostile.ForwardingRequest;
import org.jspecify.annotations.Nullable;

/** A store or flood whose acknowledgment goes into the floodfill's history as well as to the requester. */
final class ObservedStoreRequest extends ForwardingRequest {
    private final RouterRecorder recorder;

    ObservedStoreRequest(IncomingRequest delegate, RouterRecorder recorder) {
        super(delegate);
        this.recorder = recorder;
    }

    @Override
    public void reply(byte[] payload, byte @Nullable [] attachment) {
        if (DirectoryReply.decode(payload) instanceof DirectoryReply.Stored) {
            StoreQuery query = StoreQuery.decode(getPayload());
            if (!query.isClaim()) {
                recorder.recordAcknowledgment(query.routingKey(), query.stamp().version());
            }
        }
        super.reply(payload, attachment);
    }
}
