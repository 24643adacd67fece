package net.redwater.netdb.core.presence;

import java.util.function.Consumer;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.hosting.PublicationListener;
import net.redwater.netdb.core.hosting.Publisher;
import net.redwater.netdb.core.record.RouterRecord;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.runtime.Cancellable;

/** Publishes the router's own record, so that its times show no start and no other event that also moves a service (R12). */
public final class OwnRecord {
    /** Why a record is to be published. */
    enum Cause {
        /** The router has started, or its endpoint or its role has changed. */
        HOST_EVENT,
        /** A call waits for the result, or the floodfills have lost their records. */
        REQUEST
    }

    /** Looks the router's own record up. */
    public interface Lookup {
        Cancellable startLookup(Consumer<OperationResult> callback);
    }

    private final Publisher publisher;
    private final Lookup lookup;
    private final Consumer<SignedRecord> retentionListener;
    private Cancellable pendingLookup = Cancellable.NONE;
    private boolean isFirstRecord;

    /** {@code retentionListener} gets the record of an earlier process if this one continues its schedule. */
    public OwnRecord(Publisher publisher, Lookup lookup, Consumer<SignedRecord> retentionListener) {
        this.publisher = publisher;
        this.lookup = lookup;
        this.retentionListener = retentionListener;
    }

    /** States that this identity has never had a table, and so has no record anywhere. */
    public void recordFirstStart() {
        isFirstRecord = true;
    }

    public long getLastVersion() {
        return publisher.getLastVersion();
    }

    /** Replaces the record that is kept alive. {@code resultListener} gets the result of each of its publishes. */
    void publishRecord(RouterRecord record, Cause cause, Consumer<OperationResult> resultListener) {
        pendingLookup.cancel();
        // The table shows when a floodfill has joined.
        if (isFirstRecord && !record.floodfill()) {
            publisher.backdateFirstRecord();
        }
        // A first record needs no delay, since its date hides the start.
        boolean publishesAtOnce = isFirstRecord || cause == Cause.REQUEST;
        isFirstRecord = false;
        PublicationListener listener = new PublicationListener() {
            @Override
            public void handleResult(OperationResult result) {
                resultListener.accept(result);
            }
        };
        if (publishesAtOnce) {
            publisher.keepAlive(() -> record, listener);
            return;
        }
        VersionStamp storedStamp = publisher.findResumableStamp(record);
        if (storedStamp == null) {
            publisher.keepAliveAfterHostEvent(record, listener);
            return;
        }
        // The stored save may be from a backup, and a later run may have advertised another endpoint.
        pendingLookup = lookup.startLookup(result -> {
            if (result instanceof OperationResult.Found found
                    && found.record().getStamp().equals(storedStamp)) {
                retentionListener.accept(found.record());
                publisher.resumeRouterRecord(record, listener);
            } else {
                publisher.keepAliveAfterHostEvent(record, listener);
            }
        });
    }

    /** Returns whether the replicas may still hold an earlier record, because the current one waits for its random delay. */
    boolean isDeferred() {
        return publisher.isPublishDeferred();
    }
}
