package net.redwater.netdb.testbed.hostile;

import java.util.function.Consumer;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.overload.Priority;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.core.wire.Extensions;
import org.jspecify.annotations.Nullable;

/** An incoming request whose subclasses observe or alter what the honest handler does with it. */
public abstract class ForwardingRequest implements IncomingRequest {
    private final IncomingRequest delegate;

    protected ForwardingRequest(IncomingRequest delegate) {
        this.delegate = delegate;
    }

    @Override
    public Endpoint getSource() {
        return delegate.getSource();
    }

    @Override
    public byte[] getSessionKey() {
        return delegate.getSessionKey();
    }

    @Override
    public byte[] getPayload() {
        return delegate.getPayload();
    }

    @Override
    public Priority getPriority() {
        return delegate.getPriority();
    }

    @Override
    public Extensions getExtensions() {
        return delegate.getExtensions();
    }

    @Override
    public void setReplyExtensions(Extensions extensions) {
        delegate.setReplyExtensions(extensions);
    }

    @Override
    public void reply(byte[] payload, byte @Nullable [] attachment) {
        delegate.reply(payload, attachment);
    }

    @Override
    public void announceAttachment(long delayMillis) {
        delegate.announceAttachment(delayMillis);
    }

    @Override
    public void refuse(byte[] payload) {
        delegate.refuse(payload);
    }

    @Override
    public void shedHotKeyQuery() {
        delegate.shedHotKeyQuery();
    }

    @Override
    public boolean isUploadSentToAll() {
        return delegate.isUploadSentToAll();
    }

    @Override
    public void requestUpload(Consumer<byte[]> callback) {
        delegate.requestUpload(callback);
    }

    @Override
    public boolean requestAdmission(long key) {
        return delegate.requestAdmission(key);
    }
}
