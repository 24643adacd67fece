package net.redwater.netdb.router;

import java.time.Instant;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import net.redwater.netdb.core.hosting.PublishWindow;
import net.redwater.netdb.core.record.Delegation;
import net.redwater.netdb.core.record.HostRole;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.ReaderPolicy;
import net.redwater.netdb.core.record.RecordValidator;
import net.redwater.netdb.core.record.RejectionReason;
import net.redwater.netdb.core.record.ServiceAddress;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.runtime.Clock;
import net.redwater.netdb.core.runtime.Scheduler;
import net.redwater.netdb.core.runtime.Storage;
import org.jspecify.annotations.Nullable;

/**
 * The services that a router republishes across its restarts. Their private keys are stored in its data directory until
 * they are unregistered.
 */
public final class ServiceRegistry {
    /** The most services that a router republishes, registered or not, and the most elements of a batch. */
    public static final int MAX_SERVICE_COUNT = PublisherTable.MAX_SERVICE_COUNT;

    private static final Failure READERS_WIDENED =
            new Failure.Rejected(RejectionReason.READERS_WIDENED.getDescription());
    private static final Failure KEY_RETIRED =
            new Failure.Rejected(RejectionReason.DELEGATION_SUPERSEDED.getDescription());
    private static final Failure NOT_LIVE = new Failure.Unavailable("the saved record may have expired");

    /** A caller's timeout limits only its wait for the result, and not the validation. */
    private static final long CHANGE_TIMEOUT_MILLIS =
            CallTimeout.DEFAULT.getDuration().toMillis();

    private final CallDispatcher dispatcher;
    private final Clock clock;
    private final NetworkParameters parameters;
    private final DurabilityGate gate;
    private final RegistrationQueue queue;
    private final PublishWindow batchWindow;
    private final RegistrationStore store;
    private final BiFunction<ServiceIdentity, PublicationObserver, ServicePublisher> publisherFactory;

    /** Used only on the loop. */
    private final Map<ServiceAddress, Registration> registrations = new LinkedHashMap<>();

    ServiceRegistry(
            CallDispatcher dispatcher,
            Clock clock,
            Scheduler scheduler,
            NetworkParameters parameters,
            DurabilityGate gate,
            RegistrationStore store,
            BiFunction<ServiceIdentity, PublicationObserver, ServicePublisher> publisherFactory) {
        this.dispatcher = dispatcher;
        this.clock = clock;
        this.parameters = parameters;
        this.gate = gate;
        queue = new RegistrationQueue(scheduler);
        batchWindow = new PublishWindow(clock, scheduler);
        this.store = store;
        this.publisherFactory = publisherFactory;
    }

    /** Registers a service as its {@link HostRole#PRIMARY primary} host, or updates it and keeps its role. */
    public CompletableFuture<PublishResult> register(ServiceIdentity service, ServiceRecord record) {
        return register(service, record, ReaderPolicy.KEEP_RESTRICTION, CallTimeout.DEFAULT);
    }

    /** Like {@link #register(ServiceIdentity, ServiceRecord)}, with a policy and a timeout. */
    public CompletableFuture<PublishResult> register(
            ServiceIdentity service, ServiceRecord record, ReaderPolicy policy, CallTimeout timeout) {
        return submitRegistration(service, record, Optional.empty(), policy, timeout);
    }

    /**
     * Registers a service, or replaces a registered service's record, role and key, and returns the first result. If the network
     * fails that publish, the service stays registered and the router keeps retrying. A replaced key is erased from disk.
     *
     * <p>It is rejected if it would replace a delegation with an older one or the master key, or if {@code record} has
     * more readers than the registered one. If it has more than another host's, it is registered but not published. No other
     * rejection changes anything.
     */
    public CompletableFuture<PublishResult> register(ServiceIdentity service, ServiceRecord record, HostRole role) {
        return register(service, record, role, ReaderPolicy.KEEP_RESTRICTION);
    }

    /** With {@link ReaderPolicy#WIDEN}, {@code record} may add authorized clients or admit everyone. That lasts until the first save. */
    public CompletableFuture<PublishResult> register(
            ServiceIdentity service, ServiceRecord record, HostRole role, ReaderPolicy policy) {
        return register(service, record, role, policy, CallTimeout.DEFAULT);
    }

    /** After {@code timeout} the result is {@link Failure.Unavailable}, but the registration continues and may still be saved. */
    public CompletableFuture<PublishResult> register(
            ServiceIdentity service, ServiceRecord record, HostRole role, ReaderPolicy policy, CallTimeout timeout) {
        return submitRegistration(service, record, Optional.of(Objects.requireNonNull(role, "role")), policy, timeout);
    }

    /**
     * Stops republishing a service and erases its key from disk, but leaves its record to other hosts or to expire. The result is
     * false if {@code address} is not registered. The future fails with {@link IllegalStateException} if the disk fails.
     */
    public CompletableFuture<Boolean> unregisterWithoutWithdrawal(ServiceAddress address) {
        Objects.requireNonNull(address, "address");
        return dispatcher
                .<UnregisterResult>submitOperation(callback -> eraseRegistration(address, callback), failure -> failure)
                .thenApply(result -> {
                    if (result instanceof Failure failure) {
                        throw new IllegalStateException(failure.message());
                    }
                    return ((UnregisterResult.Completed) result).wasRegistered();
                });
    }

    /**
     * Erases a service's key from disk and withdraws its record. The result is empty if {@code address} is not registered. It is
     * rejected on a standby that has not taken over, and a standby does not withdraw another host's live record.
     */
    public CompletableFuture<Optional<PublishResult>> unregister(ServiceAddress address) {
        return unregister(address, CallTimeout.DEFAULT);
    }

    /** After {@code timeout} the result is {@link Failure.Unavailable}, but the withdrawal continues and may still be saved. */
    public CompletableFuture<Optional<PublishResult>> unregister(ServiceAddress address, CallTimeout timeout) {
        Objects.requireNonNull(address, "address");
        Objects.requireNonNull(timeout, "timeout");
        return dispatcher.applyTimeout(
                dispatcher
                        .<Optional<PublishResult>>submitOperation(
                                callback -> removeRegistration(address, callback), Optional::of)
                        .copy(),
                timeout,
                () -> Optional.of(timeout.createPublishFailure()));
    }

    /**
     * Registers each service as {@link #register} does, in the order of the list and as fast as the network permits. Each result is due within
     * 10 s of its own start. Cancelling the future starts no further registration.
     *
     * @return the results, in the order of {@code registrations}
     * @throws IllegalArgumentException if the list has more than {@link #MAX_SERVICE_COUNT} elements
     */
    public CompletableFuture<List<PublishResult>> registerAll(
            List<ServiceRegistration> registrations, BatchObserver<PublishResult> observer) {
        return startBatch(
                new BatchCall.Operation<ServiceRegistration, PublishResult>(
                        (registration, callback) -> new RegisterCall(registration, callback).start(),
                        failure -> failure,
                        ServiceRegistry::isTransientFailure),
                registrations,
                observer);
    }

    /** Like {@link #registerAll}, for {@link #unregister}. */
    public CompletableFuture<List<Optional<PublishResult>>> unregisterAll(
            List<ServiceAddress> addresses, BatchObserver<Optional<PublishResult>> observer) {
        return startBatch(
                new BatchCall.Operation<ServiceAddress, Optional<PublishResult>>(
                        this::removeRegistration,
                        Optional::of,
                        result -> result.filter(ServiceRegistry::isTransientFailure)
                                .isPresent()),
                addresses,
                observer);
    }

    /** Like {@link #registerAll}, for {@link #unregisterWithoutWithdrawal}. */
    public CompletableFuture<List<UnregisterResult>> unregisterAllWithoutWithdrawal(
            List<ServiceAddress> addresses, BatchObserver<UnregisterResult> observer) {
        return startBatch(
                new BatchCall.Operation<ServiceAddress, UnregisterResult>(
                        this::eraseRegistration, failure -> failure, ServiceRegistry::isTransientFailure),
                addresses,
                observer);
    }

    /** Returns the registered services. */
    public CompletableFuture<List<RegisteredService>> list() {
        return dispatcher.submitQuery(() ->
                registrations.values().stream().map(Registration::toSnapshot).toList());
    }

    /** Resumes the stored services. Called once, on the loop. */
    void start() {
        for (RegistrationStore.Row row : store.loadRows()) {
            Registration registration = new Registration(row);
            if (row.pendingWidening().isPresent()) {
                registration.publishRecord(row, ReaderPolicy.KEEP_RESTRICTION, result -> {});
            } else {
                registrations.put(row.service().address(), registration);
                registration.publisher.resumeHosting(row.record(), row.role(), result -> {});
            }
            registration.publisher.restoreReaders();
        }
    }

    /** Describes the services that cannot be published. It names none, because the health is public. Runs on the loop. */
    Optional<String> findProblem() {
        long rejectedCount = registrations.values().stream()
                .flatMap(registration -> registration.lastResult.stream())
                // PublisherTable reports an outdated list of readers.
                .filter(result -> result instanceof Failure.Rejected && !result.equals(READERS_WIDENED))
                .count();
        return rejectedCount == 0
                ? Optional.empty()
                : Optional.of(
                        "Registered services that cannot be published: " + rejectedCount
                                + ". See the cause with netdb service list, then register a valid key and entry points, or unregister them.");
    }

    /** An update that names an outdated key file or omits the clients is usually a mistake, which must not take effect. */
    private static Optional<Failure> findDowngrade(
            RegistrationStore.Row previous, RegistrationStore.Row next, ReaderPolicy policy) {
        if (RegistrationStore.getIssuedAtMillis(next.service())
                < RegistrationStore.getIssuedAtMillis(previous.service())) {
            return Optional.of(new Failure.Rejected(
                    "the service is registered with a newer delegation; to use this key, unregister it first"));
        }
        return ServicePublisher.findWidening(previous.record(), next.record(), policy);
    }

    private static boolean isTransientFailure(Object result) {
        return result instanceof Failure.Busy || result instanceof Failure.Unavailable;
    }

    private <E, R> CompletableFuture<List<R>> startBatch(
            BatchCall.Operation<E, R> operation, List<E> elements, BatchObserver<R> observer) {
        if (elements.size() > MAX_SERVICE_COUNT) {
            throw new IllegalArgumentException(
                    "the batch has " + elements.size() + " services, expected at most " + MAX_SERVICE_COUNT);
        }
        return BatchCall.start(dispatcher, batchWindow, operation, elements, observer);
    }

    private void eraseRegistration(ServiceAddress address, Consumer<UnregisterResult> callback) {
        DurabilityGate.Call call = gate.startCall(callback::accept);
        queue.abortRequests(address);
        Registration registration = registrations.remove(address);
        Runnable resultReporter = () -> callback.accept(new UnregisterResult.Completed(registration != null));
        if (registration == null) {
            call.finishWhenDurable(resultReporter);
            return;
        }
        registration.publisher.closePermanently();
        store.delete(registration.row.service(), durable -> call.finishIfDurable(durable, resultReporter));
    }

    private CompletableFuture<PublishResult> submitRegistration(
            ServiceIdentity service,
            ServiceRecord record,
            Optional<HostRole> role,
            ReaderPolicy policy,
            CallTimeout timeout) {
        Objects.requireNonNull(timeout, "timeout");
        ServiceRegistration registration = new ServiceRegistration(service, record, role, policy);
        return dispatcher.submitPublish(callback -> new RegisterCall(registration, callback).start(), timeout);
    }

    private void removeRegistration(ServiceAddress address, Consumer<Optional<PublishResult>> callback) {
        Registration existing = registrations.get(address);
        if (existing != null
                && existing.row.role() == HostRole.STANDBY
                && (!existing.isActive || existing.publisher.isWaitingForOtherHost())) {
            callback.accept(Optional.of(ServicePublisher.STANDBY_NOT_ACTIVE));
            return;
        }
        queue.abortRequests(address);
        Registration registration = registrations.remove(address);
        if (registration == null) {
            // It may have been removed only in memory.
            gate.startCall(failure -> callback.accept(Optional.of(failure)))
                    .finishWhenDurable(() -> callback.accept(Optional.empty()));
            return;
        }
        PendingChange change = new PendingChange(gate.guardCall(result -> callback.accept(Optional.of(result))));
        store.delete(registration.row.service(), change.addWrite());
        // A rejection would say that the service is still registered.
        registration.publisher.withdraw(
                registration.row.role(),
                result -> change.handleResult(
                        result instanceof Failure.Rejected rejection
                                ? new Failure.Unavailable(
                                        "the service was unregistered, but its record cannot be withdrawn: "
                                                + rejection.message())
                                : result));
        registration.publisher.close();
    }

    /** One call of {@link #register}. It is validated before it changes anything. */
    private final class RegisterCall implements RegistrationQueue.Request {
        private final ServiceIdentity service;
        private final ServiceRecord record;

        /** Empty to keep the registered role. */
        private final Optional<HostRole> role;

        private final ServiceAddress address;
        private final ReaderPolicy policy;
        private final long startMillis = clock.getMonotonicMillis();
        private final PendingChange change;

        RegisterCall(ServiceRegistration registration, Consumer<PublishResult> callback) {
            service = registration.service();
            record = registration.record();
            role = registration.role();
            policy = registration.policy();
            address = service.address();
            change = new PendingChange(gate.guardCall(callback));
        }

        /** Half of the timeout is left for the write and the publish. */
        void start() {
            queue.submitRequest(address, this, CHANGE_TIMEOUT_MILLIS / 2);
        }

        /** A lookup waits for a verified clock, and shows whether another host has retired the new key. */
        @Override
        public Optional<Cancellable> startLookup(Runnable callback) {
            Registration existing = registrations.get(address);
            return existing != null
                            && (!clock.isVerified() || (service.delegation() != null && !hasSameKey(existing.row)))
                            && findConflict(existing).isEmpty()
                    ? Optional.of(existing.publisher.refreshKnownGeneration(callback))
                    : Optional.empty();
        }

        @Override
        public void abort() {
            change.handleResult(new Failure.Unavailable("a later call unregistered the service"));
        }

        @Override
        public void execute() {
            Registration existing = registrations.get(address);
            RegistrationStore.Row previous = existing == null ? null : existing.row;
            RegistrationStore.Row row = createRow(previous);
            boolean sameKey = hasSameKey(previous);
            Registration registration = existing != null && sameKey ? existing : new Registration(row);
            Optional<Failure> failure = registration
                    .publisher
                    .findRejection(record)
                    .or(() -> existing == null
                            ? Optional.empty()
                            : findConflict(existing).or(this::findUnverifiedRejection));
            if (failure.isEmpty() && existing != null && !sameKey) {
                existing.publisher.closePermanently();
            }
            failure.or(registration.publisher::acquireOwnership).ifPresentOrElse(change::handleResult, () -> {
                store.put(row, change.addWrite());
                if (previous != null && !sameKey) {
                    store.delete(previous.service(), change.addWrite());
                }
                registration.lastCall = this;
                registration.isActive =
                        existing != null && (existing.isActive || existing.row.role() == HostRole.PRIMARY);
                registration.publishRecord(
                        row,
                        policy,
                        result -> change.handleResult(
                                result instanceof Failure.Rejected rejection && !rejection.equals(READERS_WIDENED)
                                        ? handleLateRejection(registration, previous, rejection)
                                        : result));
            });
        }

        /** An update that passes the validation without {@link ReaderPolicy#WIDEN} adds no reader, so it inherits an unused permission. */
        private RegistrationStore.Row createRow(RegistrationStore.@Nullable Row previous) {
            OptionalLong inheritedWidening = previous == null ? OptionalLong.empty() : previous.pendingWidening();
            return new RegistrationStore.Row(
                    service,
                    record,
                    role.orElse(previous == null ? HostRole.PRIMARY : previous.role()),
                    policy == ReaderPolicy.WIDEN ? OptionalLong.of(clock.getWallTimeMillis()) : inheritedWidening);
        }

        private boolean hasSameKey(RegistrationStore.@Nullable Row other) {
            return other != null && Arrays.equals(other.service().encode(), service.encode());
        }

        private Optional<Failure> findConflict(Registration existing) {
            Delegation delegation = service.delegation();
            boolean retired =
                    delegation != null && delegation.getGeneration() < existing.publisher.getKnownGeneration();
            return findDowngrade(existing.row, createRow(existing.row), policy)
                    .or(() -> retired ? Optional.of(KEY_RETIRED) : Optional.empty());
        }

        /** An unverified clock proves no rejection, but a probable one must not replace a working registration. */
        private Optional<Failure> findUnverifiedRejection() {
            return Optional.ofNullable(RecordValidator.findPublishRejection(
                            parameters, service, record, clock.getWallTimeMillis()))
                    .map(reason -> new Failure.Unavailable(
                            "the registration is unchanged, because this router's unverified clock shows that "
                                    + reason.getDescription()));
        }

        /**
         * Undoes a change that only its publish has shown to be invalid, and returns the call's result. The previous key and readers never
         * publish again, since the update may have been meant to exclude them; such an update stays, and is not reported as rejected.
         */
        private Failure handleLateRejection(
                Registration registration, RegistrationStore.@Nullable Row previous, Failure rejection) {
            boolean reversible = registration.lastCall == this
                    && registrations.get(address) == registration
                    && clock.getMonotonicMillis() - startMillis < CHANGE_TIMEOUT_MILLIS;
            if (reversible && previous == null) {
                registrations.remove(address);
                registration.publisher.close();
                store.delete(service, change.addWrite());
                return rejection;
            }
            if (reversible && previous != null && hasSameKey(previous) && rejection.equals(KEY_RETIRED)) {
                registration.row = previous;
                store.put(previous, change.addWrite());
                return rejection;
            }
            return new Failure.Unavailable(
                    "the change was registered, but cannot be published: " + rejection.message());
        }
    }

    private final class Registration implements PublicationObserver {
        private final ServicePublisher publisher;
        private RegistrationStore.Row row;
        private @Nullable RegisterCall lastCall;
        private Optional<PublishResult> lastResult = Optional.empty();
        private long resultCount;

        /** Whether this host has saved a record, or been the primary, since it last found another host's. */
        private boolean isActive;

        /** Whether the core's publisher has been given {@code row}. */
        private boolean isRowHosted;

        Registration(RegistrationStore.Row row) {
            this.row = row;
            this.publisher = publisherFactory.apply(row.service(), this);
        }

        @Override
        public void handleResult(PublishResult result) {
            long resultNumber = ++resultCount;
            gate.guardCall(guardedResult -> {
                        if (resultNumber == resultCount) {
                            lastResult = Optional.of(guardedResult);
                        }
                    })
                    .accept(result);
            // An outdated list is reported in place of the other host's record that shows it.
            isActive = result instanceof PublishResult.Saved
                    || (isActive && result instanceof Failure && !result.equals(READERS_WIDENED));
            if (row.pendingWidening().isPresent()
                    && isRowHosted
                    && registrations.get(row.service().address()) == this
                    && !publisher.hasPendingWidening()) {
                row = new RegistrationStore.Row(row.service(), row.record(), row.role());
                store.put(row, Storage.WriteCallback.NONE);
            }
        }

        void publishRecord(RegistrationStore.Row newRow, ReaderPolicy policy, Consumer<PublishResult> callback) {
            row = newRow;
            registrations.put(row.service().address(), this);
            isRowHosted = false;
            publisher.keepAlive(row.record(), row.role(), policy, row.pendingWidening(), callback);
            isRowHosted = true;
        }

        RegisteredService toSnapshot() {
            long nowMillis = clock.getWallTimeMillis();
            // After a pause or a suspend, the next result may be seconds away.
            Optional<PublishResult> result = lastResult.map(last -> last instanceof PublishResult.Saved saved
                            && (!clock.isVerified() || saved.expiresAt().toEpochMilli() <= nowMillis)
                    ? NOT_LIVE
                    : last);
            return new RegisteredService(
                    row.service().address(),
                    clock.isVerified() ? row.record().removeExpiredEntryPoints(nowMillis) : row.record(),
                    result,
                    row.role(),
                    Optional.ofNullable(row.service().delegation())
                            .map(delegation -> Instant.ofEpochMilli(delegation.getExpiresAtMillis())));
        }
    }

    /** Reports a change once both the local writes and the publish have ended. */
    private static final class PendingChange {
        private final Consumer<PublishResult> callback;
        private int pendingWriteCount;
        private boolean durable = true;
        private @Nullable PublishResult result;

        PendingChange(Consumer<PublishResult> callback) {
            this.callback = callback;
        }

        /** Returns the callback of a further write, which must be added before the result. */
        Storage.WriteCallback addWrite() {
            pendingWriteCount++;
            return writeDurable -> {
                durable &= writeDurable;
                pendingWriteCount--;
                reportIfComplete();
            };
        }

        void handleResult(PublishResult publishResult) {
            result = publishResult;
            reportIfComplete();
        }

        private void reportIfComplete() {
            if (pendingWriteCount == 0 && result != null) {
                callback.accept(durable ? result : DurabilityGate.NOT_DURABLE);
            }
        }
    }
}
