package net.redwater.netdb.core.client;

import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import net.redwater.netdb.core.record.BodyCodec;
import net.redwater.netdb.core.record.ClientPublicKey;
import net.redwater.netdb.core.record.Delegation;
import net.redwater.netdb.core.record.HostRole;
import net.redwater.netdb.core.record.Identity;
import net.redwater.netdb.core.record.ReaderPolicy;
import net.redwater.netdb.core.record.RecordBody;
import net.redwater.netdb.core.record.RejectionReason;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.runtime.Backoff;
import net.redwater.netdb.core.runtime.Cancellable;
import org.jspecify.annotations.Nullable;

/** Publishes the records of one service or router. Every callback runs within 10 s, unless the router stops. */
public final class Publisher {
    private static final long INITIAL_ATTEMPT_INTERVAL_MILLIS = 400;
    private static final long MAX_ATTEMPT_INTERVAL_MILLIS = 6400;

    private final ClientContext context;
    private final Identity owner;
    private final RecordSigner signer;
    private final OperationTracker operations;
    private final OperationGuard guard;
    private final UnaryOperator<PublishObserver> interceptor;

    /** Grows over the automatic retries of an outage. Each call of the application resets it, since that caller waits for a result. */
    private final Backoff backoff;

    private final PendingStores pendingStores = new PendingStores();
    private final Republisher republisher;

    /** Null for a router's own record. */
    private final @Nullable Host host;

    private @Nullable HostCoordinator coordinator;

    /** The authorized clients of the last record that was saved, or null. */
    private @Nullable List<ClientPublicKey> savedClients;

    private boolean hasSaved;

    /** What a service's publisher needs in order to share the service with other hosts. */
    private record Host(ReaderGuard readers, RecordProbe probe, CheckedPublishQueue queue) {}

    Publisher(
            ClientContext context,
            Identity owner,
            VersionMemory versionMemory,
            RestrictionMemory restrictionMemory,
            UnaryOperator<PublishObserver> interceptor) {
        this.context = context;
        this.owner = owner;
        this.interceptor = interceptor;
        signer = new RecordSigner(context.environment(), context.network().parameters(), owner, versionMemory);
        operations = new OperationTracker(context);
        guard = new OperationGuard(context);
        backoff = new Backoff(
                context.environment().random(), INITIAL_ATTEMPT_INTERVAL_MILLIS, MAX_ATTEMPT_INTERVAL_MILLIS);
        republisher = new Republisher(context);
        if (owner instanceof ServiceIdentity service) {
            RecordProbe probe = new RecordProbe(context, service, versionMemory, this::handleObservedRecord);
            host = new Host(
                    new ReaderGuard(context.environment().crypto(), service, restrictionMemory),
                    probe,
                    new CheckedPublishQueue(context, probe));
        } else {
            host = null;
        }
    }

    /** Publishes {@code body} once, without its expired entry points, whoever may read the current record. */
    public void publish(RecordBody body, Consumer<OperationResult> callback) {
        publish(body, new PublishObserver(callback));
    }

    /** Also tells {@code observer} of each version that it signs. */
    public void publish(RecordBody body, PublishObserver observer) {
        backoff.reset();
        new Publish(body, ReaderPolicy.WIDEN, observer).start();
    }

    /** Publishes a service's {@code record} once. Unless {@code policy} permits wider readers, it first looks the record up. */
    public void publishService(ServiceRecord record, ReaderPolicy policy, Consumer<OperationResult> callback) {
        backoff.reset();
        publishService(record, policy, version -> {}, callback);
    }

    /** Publishes now and before each expiry, retrying failures. It replaces an earlier call, so it also updates. */
    public void keepAlive(Supplier<RecordBody> bodySupplier, PublicationListener listener) {
        stopCoordinator();
        backoff.reset();
        republisher.start(
                bodySupplier,
                (body, callback) -> new Publish(body, ReaderPolicy.WIDEN, new PublishObserver(callback)).start(),
                listener);
    }

    /** Like {@link #keepAlive}, for a service that other hosts may publish too. {@code listener} learns of their records. */
    public void hostService(ServiceRecord record, HostRole role, ReaderPolicy policy, PublicationListener listener) {
        stopCoordinator();
        backoff.reset();
        Host current = Objects.requireNonNull(host);
        HostCoordinator previous = coordinator;
        coordinator = new HostCoordinator(
                context,
                new HostCoordinator.Parts(
                        signer, current.readers(), republisher, current.probe(), this::publishService),
                role,
                record,
                policy,
                listener);
        coordinator.start(previous);
    }

    /** Stops republishing, and supersedes the record with a version that lookups report as not found. */
    public void withdraw(Consumer<OperationResult> callback) {
        stopCoordinator();
        republisher.stop();
        backoff.reset();
        if (host == null) {
            new Publish(null, ReaderPolicy.WIDEN, new PublishObserver(callback)).start();
            return;
        }
        // A delegation that is issued after the result must not be from the second that the withdrawal retires.
        long deadlineMillis = context.getMonotonicMillis() + AttemptScheduler.OPERATION_TIMEOUT_MILLIS;
        Consumer<OperationResult> delayedCallback = result -> {
            SignedRecord saved = result.getServedRecord();
            long nowMillis = context.environment().clock().getPublishTimeMillis();
            long delayMillis = saved != null && saved.getHeader().version() >= Delegation.getRevokingVersion(nowMillis)
                    ? Math.min(1000 - nowMillis % 1000, deadlineMillis - context.getMonotonicMillis())
                    : 0;
            context.schedule(Math.max(0, delayMillis), () -> callback.accept(result));
        };
        host.queue()
                .submitUnchecked(new Publish(null, ReaderPolicy.WIDEN, new PublishObserver(delayedCallback))::start);
    }

    /** Returns whether the hosted record is not published because it would widen the service's readers. */
    public boolean isBlockedByRestriction() {
        return coordinator != null && coordinator.isBlockedByRestriction();
    }

    /** Stops republishing, and releases the tunnels once the publishes in progress have ended. */
    public void close() {
        stopCoordinator();
        republisher.stop();
        if (host != null) {
            host.queue().close();
        }
        operations.close();
    }

    private void stopCoordinator() {
        if (coordinator != null) {
            coordinator.stop();
        }
    }

    private void publishService(
            ServiceRecord record,
            ReaderPolicy policy,
            Consumer<RecordProbe.Version> checkListener,
            Consumer<OperationResult> callback) {
        CheckedPublishQueue queue = Objects.requireNonNull(host).queue();
        Publish publish = new Publish(record, policy, new PublishObserver(callback));
        if (policy == ReaderPolicy.WIDEN) {
            queue.submitUnchecked(publish::start);
            return;
        }
        queue.submitChecked(
                () -> isConditionalAllowed(record.authorizedClients()),
                version -> {
                    if (version != null) {
                        checkListener.accept(version);
                    }
                    publish.conditional = version == null;
                    publish.start();
                },
                callback);
    }

    /** A change of readers must not be conditional, because another host's conditional version could supersede it. */
    private boolean isConditionalAllowed(@Nullable List<ClientPublicKey> clients) {
        return signer.canSignConditionally() && (!hasSaved || Objects.equals(clients, savedClients));
    }

    private void handleObservedRecord(SignedRecord record) {
        signer.handleObservedRecord(record);
        if (host != null) {
            host.readers().handleObservedRecord(record);
        }
    }

    /** One call's body, from the call to its last signature. */
    private final class Publish implements PublishOperation.Draft {
        /** Null for a withdrawal. */
        private final @Nullable RecordBody body;

        private final @Nullable List<ClientPublicKey> clients;
        private final ReaderPolicy policy;
        private final PublishObserver observer;

        /** In running time. The timeout includes the lookup and every wait. */
        private final long callMillis = context.getCallStartMillis();

        private boolean conditional;
        private byte[] encodedBody = new byte[0];

        Publish(@Nullable RecordBody body, ReaderPolicy policy, PublishObserver observer) {
            this.body = body;
            this.policy = policy;
            this.observer = interceptor.apply(observer);
            clients = body instanceof ServiceRecord record ? record.authorizedClients() : null;
        }

        void start() {
            operations.startCall(observer.callback(), trackedCallback -> {
                guard.runPublish(callMillis, this::startOperation, trackedCallback);
                return Cancellable.NONE;
            });
        }

        @Override
        public @Nullable RejectionReason findConflict(SignedRecord newerRecord) {
            handleObservedRecord(newerRecord);
            RejectionReason reason =
                    signer.findVersionRejection(newerRecord.getHeader().version());
            return reason == null ? findReaderRejection() : reason;
        }

        @Override
        public SignedRecord signRecord() {
            return recordSignature(signer.signRecord(encodedBody, changesReaders()));
        }

        @Override
        public @Nullable SignedRecord redateRecord(SignedRecord record) {
            SignedRecord redatedRecord = findReaderRejection() == null ? signer.redateRecord(record) : null;
            return redatedRecord == null ? null : recordSignature(redatedRecord);
        }

        private void startOperation(Consumer<OperationResult> guardedCallback) {
            long nowMillis = context.environment().clock().getWallTimeMillis();
            OperationResult failure = findFailure(nowMillis);
            if (failure != null) {
                context.schedule(0, () -> guardedCallback.accept(failure));
                return;
            }
            if (body != null) {
                encodedBody = BodyCodec.encode(
                        context.environment(), owner, Objects.requireNonNull(body.findLivePart(nowMillis)));
            }
            SignedRecord record = recordSignature(
                    conditional
                            ? signer.signConditionalRecord(encodedBody)
                            : signer.signRecord(encodedBody, changesReaders()));
            Consumer<OperationResult> resultCallback = result -> {
                handleResult(result);
                guardedCallback.accept(result);
            };
            long deadlineMillis = context.getMonotonicMillis() + getRemainingMillis();
            new PublishOperation(context, signer, this, backoff, pendingStores, record, deadlineMillis, resultCallback)
                    .start();
        }

        private long getRemainingMillis() {
            return callMillis
                    + AttemptScheduler.OPERATION_TIMEOUT_MILLIS
                    - context.environment().clock().getRunningMillis();
        }

        private @Nullable OperationResult findFailure(long nowMillis) {
            RejectionReason reason = signer.findRejection(body, nowMillis);
            reason = reason == null ? findReaderRejection() : reason;
            if (reason != null) {
                return new OperationResult.Rejected(reason);
            }
            if (getRemainingMillis() <= 0) {
                return context.admission().isOverloaded()
                        ? OperationResult.Busy.DEFAULT
                        : new OperationResult.Unavailable(
                                "the lookup of the service's current readers took the whole timeout");
            }
            return conditional && !isConditionalAllowed(clients)
                    ? new OperationResult.Unavailable("the service's current readers could not be looked up")
                    : null;
        }

        private @Nullable RejectionReason findReaderRejection() {
            return policy == ReaderPolicy.KEEP_RESTRICTION
                            && Objects.requireNonNull(host).readers().isWidenedBy(clients)
                    ? RejectionReason.READERS_WIDENED
                    : null;
        }

        private boolean changesReaders() {
            return clients != null && !clients.equals(savedClients);
        }

        private SignedRecord recordSignature(SignedRecord record) {
            observer.signatureListener().accept(record);
            if (host != null && body != null) {
                host.readers().handleSignedRecord(record);
            }
            return record;
        }

        private void handleResult(OperationResult result) {
            if (conditional && result instanceof OperationResult.Saved saved) {
                // A save intersects every earlier one, so no replica has shown a missed change of readers.
                signer.handleObservedRecord(saved.record());
            }
            if (result.getServedRecord() != null) {
                savedClients = clients;
                hasSaved = true;
            }
        }
    }
}
