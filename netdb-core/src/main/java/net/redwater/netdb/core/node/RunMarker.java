package net.redwater.netdb.core.node;

import java.util.Map;
import java.util.function.Consumer;
import net.redwater.netdb.core.client.ClientFactory;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.exchange.Channel;
import net.redwater.netdb.core.hosting.PublicationListener;
import net.redwater.netdb.core.hosting.PublishObserver;
import net.redwater.netdb.core.hosting.Publisher;
import net.redwater.netdb.core.hosting.PublisherFactory;
import net.redwater.netdb.core.presence.Presence;
import net.redwater.netdb.core.record.RouterIdentity;
import net.redwater.netdb.core.record.RouterRecord;
import net.redwater.netdb.core.runtime.Environment;

/**
 * An empty router record under a key that only this router can derive. Its version shows that the router has run, which the public record
 * must not show (R12).
 */
public final class RunMarker {
    private static final long LOOKUP_RETRY_MILLIS = 10_000;

    private final Environment environment;
    private final RouterIdentity identity;
    private final ClientFactory clientFactory;
    private final PublisherFactory publisherFactory;
    private final Channel channel;
    private final Presence presence;
    private final Publisher publisher;
    private PublishObserver observer = new PublishObserver(record -> {}, result -> {});

    RunMarker(
            Environment environment,
            RouterIdentity routerIdentity,
            ClientFactory clientFactory,
            PublisherFactory publisherFactory,
            Channel channel,
            Presence presence) {
        this.environment = environment;
        this.clientFactory = clientFactory;
        this.publisherFactory = publisherFactory;
        this.channel = channel;
        this.presence = presence;
        identity = deriveIdentity(environment.crypto(), routerIdentity);
        publisher = publisherFactory.createDirectPublisher(identity, channel, next -> observer.andThen(next));
    }

    public static RouterIdentity deriveIdentity(CryptoSuite crypto, RouterIdentity routerIdentity) {
        return RouterIdentity.derive(crypto, crypto.deriveKey(routerIdentity.seed(), "netdb run marker"));
    }

    /** Returns the last version that was signed on this disk, or 0. */
    public long getLastVersion() {
        return publisher.getLastVersion();
    }

    public void lookupRecord(Consumer<OperationResult> callback) {
        clientFactory.createDirectClient(channel).lookup(identity.key(), callback);
    }

    /**
     * Looks the marker up, and then replaces it. A version above the one on this disk is that of a later run, which may have replaced any
     * stored save. Call it before {@link RouterNode#start}: the router's record must wait if the result moves a service.
     */
    public void replaceRecord(Consumer<OperationResult> previousCallback, PublishObserver newObserver) {
        observer = newObserver;
        long storedVersion = getLastVersion();
        boolean pausesPublishing = publisherFactory.hasStoredServiceSchedule();
        if (pausesPublishing) {
            presence.pausePublishing();
        }
        scheduleLookup(0, pausesPublishing ? presence::resumePublishing : () -> {}, previous -> {
            if (previous instanceof OperationResult.Found found
                    && found.record().getHeader().version() > storedVersion) {
                publisherFactory.discardStoredSchedules();
            }
            previousCallback.accept(previous);
            publishUntilSaved();
        });
    }

    /** Repeats a failed lookup, because the next marker overwrites the only evidence of a later run. */
    private void scheduleLookup(long delayMillis, Runnable firstResultCallback, Consumer<OperationResult> callback) {
        environment
                .scheduler()
                .schedule(
                        delayMillis,
                        () -> lookupRecord(result -> {
                            if (result instanceof OperationResult.Unavailable
                                    || result instanceof OperationResult.Busy) {
                                scheduleLookup(LOOKUP_RETRY_MILLIS, () -> {}, callback);
                            } else {
                                callback.accept(result);
                            }
                            firstResultCallback.run();
                        }));
    }

    private void publishUntilSaved() {
        RouterRecord record = new RouterRecord(identity.encryptionKeyPair().getPublicKey(), null, false, Map.of());
        publisher.keepAlive(() -> record, new PublicationListener() {
            @Override
            public void handleResult(OperationResult result) {
                if (result instanceof OperationResult.Saved) {
                    publisher.close();
                }
            }
        });
    }
}
