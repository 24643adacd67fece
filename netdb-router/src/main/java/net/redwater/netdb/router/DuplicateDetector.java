package net.redwater.netdb.router;

import java.util.Optional;
import java.util.function.Consumer;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.hosting.PublishObserver;
import net.redwater.netdb.core.node.Interceptors;
import net.redwater.netdb.core.node.RouterNode;
import net.redwater.netdb.core.node.RunMarker;
import net.redwater.netdb.core.record.RouterRecord;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.runtime.Backoff;
import net.redwater.netdb.core.runtime.Clock;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Scheduler;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.router.runtime.AsyncLogger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * Detects another process with this router's identity, by looking the router's own record up now and then. A version above the
 * one that this process has saved is another's. Two processes without an endpoint have equal records, so those compare the run marker too. Used only on the loop.
 */
final class DuplicateDetector implements Interceptors {
    private static final Logger LOG = AsyncLogger.getLogger(DuplicateDetector.class);
    private static final long INITIAL_INTERVAL_MILLIS = 2000;
    private static final long MAX_INTERVAL_MILLIS = 5 * 60_000;
    private static final long UNKNOWN_VERSION = Long.MAX_VALUE;

    private final Scheduler scheduler;
    private final Clock clock;
    private final Backoff backoff;
    private final PublishObserver publishObserver;
    private long publishCount;
    private long savedVersion = UNKNOWN_VERSION;
    private OperationResult.@Nullable Found foreignRecord;

    /** 0 after a first start, which publishes no marker. */
    private long savedMarkerVersion;

    /** {@code publishObserver} also follows each publish of the router's own record. */
    DuplicateDetector(Environment environment, PublishObserver publishObserver) {
        this.publishObserver = publishObserver;
        scheduler = environment.scheduler();
        clock = environment.clock();
        backoff = new Backoff(environment.random(), INITIAL_INTERVAL_MILLIS, MAX_INTERVAL_MILLIS);
    }

    /** A publish may sign again with a higher version, so that is unknown until the latest publish is saved. */
    @Override
    public PublishObserver interceptOwnPublish(PublishObserver observer) {
        long publishNumber = ++publishCount;
        savedVersion = UNKNOWN_VERSION;
        Consumer<OperationResult> callback = result -> {
            if (publishNumber == publishCount && result instanceof OperationResult.Saved saved) {
                savedVersion = saved.record().getHeader().version();
            }
        };
        return new PublishObserver(record -> {}, callback)
                .andThen(publishObserver)
                .andThen(observer);
    }

    @Override
    public void handleRetainedRecord(SignedRecord record) {
        savedVersion = record.getHeader().version();
        publishObserver.signatureListener().accept(record);
        publishObserver.callback().accept(new OperationResult.Saved(record, true));
    }

    /** Returns the observer for each publish of this process's run marker. */
    PublishObserver createRunMarkerObserver() {
        savedMarkerVersion = UNKNOWN_VERSION;
        return new PublishObserver(record -> {}, result -> {
            if (result instanceof OperationResult.Saved saved) {
                savedMarkerVersion = saved.record().getHeader().version();
            }
        });
    }

    void scheduleLookup(RouterNode node, RunMarker runMarker) {
        scheduler.schedule(
                backoff.generateDelayMillis(),
                () -> node.lookupOwnRecord(result -> {
                    if (!detectForeignRecord(result, savedVersion)
                            && result instanceof OperationResult.Found found
                            && ((RouterRecord) found.body()).endpoint() == null) {
                        runMarker.lookupRecord(marker -> detectForeignRecord(marker, savedMarkerVersion));
                    }
                    scheduleLookup(node, runMarker);
                }));
    }

    private boolean detectForeignRecord(OperationResult result, long ownVersion) {
        if (result instanceof OperationResult.Found found
                && found.record().getHeader().version() > ownVersion) {
            foreignRecord = found;
            findProblem().ifPresent(LOG::warn);
            return true;
        }
        return false;
    }

    Optional<String> findProblem() {
        if (foreignRecord == null || foreignRecord.record().getHeader().isExpired(clock.getWallTimeMillis())) {
            return Optional.empty();
        }
        Endpoint endpoint = ((RouterRecord) foreignRecord.body()).endpoint();
        return Optional.of("Another router" + (endpoint == null ? "" : ", at " + endpoint + ",")
                + " uses this identity.key. Stop one of them or delete its copy of the file, and restart both.");
    }
}
