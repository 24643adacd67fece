package net.redwater.netdb.testbed.history;

import java.util.function.Consumer;
import net.redwater.netdb.core.directory.DirectoryReply;
import net.redwater.netdb.core.directory.StoreQuery;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.wire.Endpoint;
import org.jspecify.annotations.Nullable;

/** A store or flood whose acknowledgement goes into the floodfill's history as well as to the requester. */
record ObservedStoreRequest(IncomingRequest delegate, RouterRecorder recorder) implements IncomingRequest {
    @Override
    public void reply(byte[] payload, byte @Nullable [] attachment) {
        if (DirectoryReply.decode(payload) instanceof DirectoryReply.Stored) {
            StoreQuery query = StoreQuery.decode(getPayload());
            recorder.recordAcknowledgement(query.routingKey(), query.stamp().version());
        }
        delegate.reply(payload, attachment);
    }

    @Override
    public Endpoint getSource() {
        return delegate.getSource();
    }

    @Override
    public byte[] getPayload() {
        return delegate.getPayload();
    }

    @Override
    public void refuse(byte[] payload) {
        delegate.refuse(payload);
    }

    @Override
    public void requestUpload(Consumer<byte[]> callback) {
        delegate.requestUpload(callback);
    }
}
