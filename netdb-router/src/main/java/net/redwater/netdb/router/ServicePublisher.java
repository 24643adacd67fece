package net.redwater.netdb.router;

import java.time.Instant;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.hosting.PublicationListener;
import net.redwater.netdb.core.hosting.Publisher;
import net.redwater.netdb.core.record.HostRole;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.ReaderPolicy;
import net.redwater.netdb.core.record.RecordValidator;
import net.redwater.netdb.core.record.RejectionReason;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.runtime.Clock;
import net.redwater.netdb.router.monitoring.OperationMetrics;
import net.redwater.netdb.router.runtime.AsyncLogger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** One owner's publishing of one service, used only on the loop. It takes ownership with its first operation. */
final class ServicePublisher {
    private static final Logger LOG = AsyncLogger.getLogger(ServicePublisher.class);
    private static final Failure ENTRY_POINTS_EXPIRED =
            new Failure.Rejected(RejectionReason.ENTRY_POINTS_EXPIRED.getDescription());

    static final Failure STANDBY_NOT_ACTIVE = new Failure.Rejected(
            "this router is a standby, and the live record may be that of another host; to retire this host, close the publication or unregister the service"
                    + " without a withdrawal, and to end the service, then withdraw it on the active host");

    private final PublisherTable publishers;
    private final Clock clock;
    private final NetworkParameters parameters;
    private final OperationMetrics metrics;
    private final ServiceIdentity service;
    private final PublicationObserver observer;
    private @Nullable Publisher publisher;
    private boolean closed;
    private Cancellable ownershipRetry = Cancellable.NONE;

    /** The record that was last accepted for republishing. */
    private @Nullable ServiceRecord hostedRecord;

    /** The wall time of a call that has permitted a widening, while {@code hostedRecord} waits at the limit on services. */
    private OptionalLong waitingWidening = OptionalLong.empty();

    /** {@code observer} is called on the loop. */
    ServicePublisher(
            PublisherTable publishers,
            Clock clock,
            NetworkParameters parameters,
            OperationMetrics metrics,
            ServiceIdentity service,
            PublicationObserver observer) {
        this.publishers = publishers;
        this.clock = clock;
        this.parameters = parameters;
        this.metrics = metrics;
        this.service = Objects.requireNonNull(service, "service");
        this.observer = observer;
    }

    /** Takes ownership of the service to publish {@code record}, or returns why that is not possible. */
    private Optional<Failure> acquireOwnership(ServiceRecord record) {
        return findRejection(record).or(this::acquireOwnership);
    }

    /** The core would reject {@code record} too, but only after it has replaced the record that is being republished. */
    Optional<Failure> findRejection(ServiceRecord record) {
        RejectionReason reason =
                RecordValidator.findPublishRejection(parameters, service, record, clock.getWallTimeMillis());
        if (reason != null
                && (clock.isVerified()
                        || reason == RejectionReason.OVERSIZED
                        || reason == RejectionReason.LIST_REQUIRED)) {
            return Optional.of(new Failure.Rejected(reason.getDescription()));
        }
        return reason != null && hostedRecord != null
                ? Optional.of(new Failure.Unavailable(
                        "nothing was changed, because by this router's unverified clock " + reason.getDescription()))
                : publishers.findHeapShortage(service, record);
    }

    /** Returns {@link Publisher#getKnownGeneration}, or 0 if this publisher does not own the service. */
    long getKnownGeneration() {
        return publisher == null ? 0 : publisher.getKnownGeneration();
    }

    /** This publisher must own the service. */
    Cancellable refreshKnownGeneration(Runnable callback) {
        return Objects.requireNonNull(publisher).refreshKnownGeneration(callback);
    }

    Optional<Failure> acquireOwnership() {
        if (closed) {
            return Optional.of(new Failure.Rejected("the publication is closed"));
        }
        if (publisher != null) {
            return Optional.empty();
        }
        Optional<Failure> conflict = publishers.findConflict(service);
        if (conflict.isEmpty()) {
            publisher = publishers.acquirePublisher(service);
        }
        return conflict;
    }

    /** Publishes {@code record} without republishing it, and gives up ownership. */
    void publishOnce(ServiceRecord record, ReaderPolicy policy, Consumer<PublishResult> callback) {
        runAsOwner(acquireOwnership(record), callback, owned -> {
            publishers.reserveHeap(service, record);
            owned.publishService(record, policy, new ResultListener(callback)::handleResult);
            releaseOwnership();
        });
    }

    /** Publishes a withdrawal, and gives up ownership. */
    void withdrawOnce(Consumer<PublishResult> callback) {
        withdraw(HostRole.PRIMARY, callback);
        releaseOwnership();
    }

    /** Publishes and republishes {@code record}; {@code callback} receives the first result. */
    void keepAlive(ServiceRecord record, HostRole role, ReaderPolicy policy, Consumer<PublishResult> callback) {
        // An entry point can expire during the lookup. A rejection would then say that the previous record stays in
        // effect.
        boolean replacesRecord = hostedRecord != null && findRejection(record).isEmpty();
        keepAlive(
                record,
                role,
                policy,
                OptionalLong.empty(),
                result -> callback.accept(
                        replacesRecord && result.equals(ENTRY_POINTS_EXPIRED)
                                ? new Failure.Unavailable(
                                        "the update has replaced the previous record, but cannot be published: "
                                                + ENTRY_POINTS_EXPIRED.message())
                                : result));
    }

    /** {@code pendingWidening} is as for {@link Publisher#hostService}. */
    void keepAlive(
            ServiceRecord record,
            HostRole role,
            ReaderPolicy policy,
            OptionalLong pendingWidening,
            Consumer<PublishResult> callback) {
        Optional<Failure> failure = findWidening(hostedRecord, record, policy).or(() -> acquireOwnership(record));
        OptionalLong inheritedWidening = pendingWidening.isPresent() ? pendingWidening : waitingWidening;
        if (failure.orElse(null) instanceof Failure.Busy busy) {
            hostedRecord = record;
            waitingWidening =
                    policy == ReaderPolicy.WIDEN ? OptionalLong.of(clock.getWallTimeMillis()) : inheritedWidening;
            ownershipRetry.cancel();
            ownershipRetry = publishers.scheduleRetry(
                    busy,
                    () -> keepAlive(record, role, ReaderPolicy.KEEP_RESTRICTION, OptionalLong.empty(), result -> {}));
        }
        runAsOwner(failure, callback, owned -> {
            ownershipRetry.cancel();
            hostedRecord = record;
            publishers.reserveHeap(service, record);
            boolean hasWideningWaited = waitingWidening.isPresent();
            waitingWidening = OptionalLong.empty();
            owned.hostService(record, role, policy, inheritedWidening, hasWideningWaited, new ResultListener(callback));
        });
    }

    /** Like {@link #keepAlive}, but continues the schedule of {@code record} if this router has saved it. */
    void resumeHosting(ServiceRecord record, HostRole role, Consumer<PublishResult> callback) {
        if (acquireOwnership(record).isPresent()) {
            keepAlive(record, role, ReaderPolicy.KEEP_RESTRICTION, callback);
            return;
        }
        hostedRecord = record;
        publishers.reserveHeap(service, record);
        Objects.requireNonNull(publisher).resumeService(record, role, new ResultListener(callback));
    }

    boolean hasPendingWidening() {
        return publisher != null && publisher.findPendingWidening().isPresent();
    }

    /** States that the hosted record is that of a registration which was stored before the router's start. */
    void restoreReaders() {
        if (publisher != null && hostedRecord != null) {
            publisher.restoreReaders(hostedRecord);
        }
    }

    /** Refuses an update that has more readers than the record that it would replace, which therefore stays in effect. */
    static Optional<Failure> findWidening(@Nullable ServiceRecord previous, ServiceRecord next, ReaderPolicy policy) {
        return previous != null && policy != ReaderPolicy.WIDEN && next.hasReaderOutside(previous)
                ? Optional.of(new Failure.Rejected(RejectionReason.READERS_WIDENED.getDescription()))
                : Optional.empty();
    }

    boolean isWaitingForOtherHost() {
        return publisher != null && publisher.isWaitingForOtherHost();
    }

    /** A standby withdraws no record of another host, which may have replaced its own since its last check. */
    void withdraw(HostRole role, Consumer<PublishResult> callback) {
        if (isWaitingForOtherHost()) {
            callback.accept(STANDBY_NOT_ACTIVE);
            return;
        }
        ownershipRetry.cancel();
        waitingWidening = OptionalLong.empty();
        Consumer<OperationResult> listener = new ResultListener(callback)::handleResult;
        runAsOwner(acquireOwnership(), callback, owned -> {
            if (role == HostRole.STANDBY) {
                owned.withdrawOwnRecord(listener);
            } else {
                owned.withdraw(listener);
            }
        });
    }

    /** Like {@link #close}, for a key that leaves this router. Its schedule would defer the router's record after a restart. */
    void closePermanently() {
        if (publisher != null) {
            publisher.clearDueTime();
        }
        close();
    }

    void close() {
        closed = true;
        ownershipRetry.cancel();
        if (publisher != null) {
            publisher = null;
            publishers.closePublisher(service);
        }
    }

    private void releaseOwnership() {
        if (publisher != null) {
            publisher = null;
            publishers.releasePublisher(service);
        }
    }

    private void runAsOwner(
            Optional<Failure> ownershipFailure, Consumer<PublishResult> callback, Consumer<Publisher> operation) {
        ownershipFailure.ifPresentOrElse(
                new ResultListener(callback)::reportResult, () -> operation.accept(Objects.requireNonNull(publisher)));
    }

    /** Reports every result to the observer, and the first also to the caller. */
    private final class ResultListener implements PublicationListener {
        private Consumer<PublishResult> callback;
        private boolean blockedByRestriction;

        ResultListener(Consumer<PublishResult> callback) {
            this.callback = callback;
        }

        @Override
        public void handleResult(OperationResult result) {
            metrics.recordPublish(result);
            boolean blocked = publisher != null && publisher.isBlockedByRestriction();
            if (blocked && !blockedByRestriction) {
                LOG.warn("A service is not published: {}", RejectionReason.READERS_WIDENED.getDescription());
            }
            blockedByRestriction = blocked;
            reportResult(ResultMapper.toPublishResult(result));
        }

        @Override
        public void handleRetainedResult(OperationResult result) {
            reportResult(ResultMapper.toPublishResult(result));
        }

        @Override
        public void handleLapseWarning(long expiresAtMillis) {
            // The expiry is not logged: it is in the public record, and would identify the service.
            LOG.warn("A service's record is about to expire: republishing is overdue, or its delegation is ending");
            metrics.recordLapseWarning();
            observer.handleLapseWarning(Instant.ofEpochMilli(expiresAtMillis));
        }

        @Override
        public void handleOtherHost(long version, long expiresAtMillis, boolean superseded) {
            Instant expiresAt = Instant.ofEpochMilli(expiresAtMillis);
            blockedByRestriction = false;
            if (superseded) {
                LOG.warn("Another host has superseded the record of a service");
                // The caller of an update gets the result of the publish that follows.
                observer.handleResult(new PublishResult.Superseded(version, expiresAt));
            } else {
                reportResult(new PublishResult.Standby(version, expiresAt));
            }
        }

        void reportResult(PublishResult result) {
            observer.handleResult(result);
            callback.accept(result);
            callback = laterResult -> {};
        }
    }
}
