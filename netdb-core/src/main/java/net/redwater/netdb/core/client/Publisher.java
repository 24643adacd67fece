package net.redwater.netdb.core.client;

import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import net.redwater.netdb.core.record.BodyCodec;
import net.redwater.netdb.core.record.Identity;
import net.redwater.netdb.core.record.RecordBody;
import net.redwater.netdb.core.record.SignedRecord;

/** Publishes the records of one service or router. Every callback runs within 10 s, unless the router stops. */
public final class Publisher {
    private final ClientContext context;
    private final Identity owner;
    private final RecordSigner signer;
    private final OperationTracker operations;
    private final Function<SignedRecord, Consumer<OperationResult>> observer;
    private final PublishBackoff backoff;
    private final Republisher republisher;

    Publisher(
            ClientContext context,
            Identity owner,
            VersionMemory versionMemory,
            Function<SignedRecord, Consumer<OperationResult>> observer) {
        this.context = context;
        this.owner = owner;
        this.observer = observer;
        signer = new RecordSigner(context.environment(), context.network().parameters(), owner, versionMemory);
        operations = new OperationTracker(context);
        backoff = new PublishBackoff(context.environment().random());
        republisher = new Republisher(
                context,
                backoff,
                context.network()
                        .parameters()
                        .getLifetimeMillis(owner.getLookupTarget().getRecordType()));
    }

    /**
     * Publishes {@code body} once, and returns its version. The version in the result is higher if the replicas showed a
     * newer record of this owner.
     */
    public long publish(RecordBody body, Consumer<OperationResult> callback) {
        return publishBytes(BodyCodec.encode(context.environment(), owner.getLookupTarget(), body), callback);
    }

    /** Publishes now and before each expiry, retrying failures. It replaces an earlier call, so it also updates. */
    public void keepAlive(Supplier<RecordBody> bodySupplier, PublicationListener listener) {
        republisher.start(callback -> publish(bodySupplier.get(), callback), listener);
    }

    /** Stops republishing, and supersedes the record with a version that lookups report as not found. */
    public void withdraw(Consumer<OperationResult> callback) {
        republisher.stop();
        publishBytes(new byte[0], callback);
    }

    /** Stops republishing, and releases the tunnels once the publishes in progress have ended. */
    public void close() {
        republisher.stop();
        operations.close();
    }

    private long publishBytes(byte[] body, Consumer<OperationResult> callback) {
        SignedRecord record = signer.signRecord(body, 0);
        operations.startOperation(
                observer.apply(record).andThen(callback),
                trackedCallback -> new PublishOperation(context, signer, backoff, record, trackedCallback).start());
        return record.getHeader().version();
    }
}
