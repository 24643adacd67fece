package net.redwater.netdb.router;

import java.time.Instant;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import net.redwater.netdb.core.record.HostRole;
import net.redwater.netdb.core.record.ReaderPolicy;
import net.redwater.netdb.core.record.ServiceAddress;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.runtime.Clock;
import org.jspecify.annotations.Nullable;

/**
 * The services that a router republishes across its restarts. Their private keys are stored in its data directory until
 * they are unregistered.
 */
public final class ServiceRegistry {
    private static final Failure NOT_DURABLE = new Failure.Unavailable(
            "the change could not be completed in the data directory: a restart may undo it, and a withdrawn key may remain there");

    private static final Failure NOT_LIVE = new Failure.Unavailable("the saved record may have expired");

    private final CallDispatcher dispatcher;
    private final Clock clock;
    private final RegistrationStore store;
    private final BiFunction<ServiceIdentity, PublicationObserver, ServicePublisher> publisherFactory;

    /** Used only on the loop. */
    private final Map<ServiceAddress, Registration> registrations = new LinkedHashMap<>();

    ServiceRegistry(
            CallDispatcher dispatcher,
            Clock clock,
            RegistrationStore store,
            BiFunction<ServiceIdentity, PublicationObserver, ServicePublisher> publisherFactory) {
        this.dispatcher = dispatcher;
        this.clock = clock;
        this.store = store;
        this.publisherFactory = publisherFactory;
    }

    /** Registers a service as its {@link HostRole#PRIMARY primary} host. */
    public CompletableFuture<PublishResult> register(ServiceIdentity service, ServiceRecord record) {
        return register(service, record, HostRole.PRIMARY);
    }

    /**
     * Registers a service, or replaces a registered service's record, role and key, and returns the first result. If the network
     * fails that publish, the service stays registered and the router keeps retrying. A replaced key is erased from disk.
     *
     * <p>It is rejected if it would replace a delegation with an older one or the master key, or if {@code record} has
     * more readers than the registered one. If it has more than another host's, it is registered but not published.
     */
    public CompletableFuture<PublishResult> register(ServiceIdentity service, ServiceRecord record, HostRole role) {
        return register(service, record, role, ReaderPolicy.KEEP_RESTRICTION);
    }

    /** With {@link ReaderPolicy#WIDEN}, {@code record} may add authorized clients or admit everyone. The policy is not stored. */
    public CompletableFuture<PublishResult> register(
            ServiceIdentity service, ServiceRecord record, HostRole role, ReaderPolicy policy) {
        return register(service, record, role, policy, CallTimeout.DEFAULT);
    }

    /** After {@code timeout} the result is {@link Failure.Unavailable}, but the registration continues and may still be saved. */
    public CompletableFuture<PublishResult> register(
            ServiceIdentity service, ServiceRecord record, HostRole role, ReaderPolicy policy, CallTimeout timeout) {
        Objects.requireNonNull(timeout, "timeout");
        Objects.requireNonNull(policy, "policy");
        RegistrationStore.Row row = new RegistrationStore.Row(
                Objects.requireNonNull(service, "service"),
                Objects.requireNonNull(record, "record"),
                Objects.requireNonNull(role, "role"));
        return dispatcher.submitPublish(callback -> putRegistration(row, policy, callback), timeout);
    }

    /**
     * Stops republishing a service and erases its key from disk, but leaves its record to other hosts or to expire. The result is
     * false if {@code address} is not registered. The future fails with {@link IllegalStateException} if the disk fails.
     */
    public CompletableFuture<Boolean> unregisterWithoutWithdrawal(ServiceAddress address) {
        Objects.requireNonNull(address, "address");
        return dispatcher
                .<Supplier<Boolean>>submitOperation(
                        callback -> {
                            Registration registration = registrations.remove(address);
                            if (registration == null) {
                                callback.accept(() -> false);
                                return;
                            }
                            registration.publisher.close();
                            store.delete(
                                    registration.row.service(),
                                    durable -> callback.accept(durable ? () -> true : throwFailure(NOT_DURABLE)));
                        },
                        ServiceRegistry::throwFailure)
                .thenApply(Supplier::get);
    }

    /** Erases a service's key from disk and withdraws its record. The result is empty if {@code address} is not registered. */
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

    /** Returns the registered services. */
    public CompletableFuture<List<RegisteredService>> list() {
        return dispatcher.submitQuery(() ->
                registrations.values().stream().map(Registration::toSnapshot).toList());
    }

    /** Resumes the stored services. Called once, on the loop. */
    void start() {
        store.loadRows()
                .forEach(row -> new Registration(row).publishRecord(row, ReaderPolicy.KEEP_RESTRICTION, result -> {}));
    }

    private void putRegistration(RegistrationStore.Row row, ReaderPolicy policy, Consumer<PublishResult> callback) {
        Registration existing = registrations.get(row.service().address());
        boolean sameKey = existing != null
                && Arrays.equals(existing.row.service().seed(), row.service().seed());
        Registration registration = existing != null && sameKey ? existing : new Registration(row);
        Optional<Failure> rejection = registration
                .publisher
                .findRejection(row.record())
                .or(() -> existing == null ? Optional.empty() : findDowngrade(existing.row, row, policy));
        if (rejection.isEmpty() && existing != null && !sameKey) {
            existing.publisher.close();
        }
        rejection.or(registration.publisher::acquireOwnership).ifPresentOrElse(callback, () -> {
            PendingChange change = new PendingChange(callback, existing == null || sameKey ? 1 : 2);
            store.put(row, change::handleWrite);
            if (existing != null && !sameKey) {
                store.delete(existing.row.service(), change::handleWrite);
            }
            registration.publishRecord(row, policy, change::handleResult);
        });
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

    private static Supplier<Boolean> throwFailure(Failure failure) {
        return () -> {
            throw new IllegalStateException(failure.message());
        };
    }

    private void removeRegistration(ServiceAddress address, Consumer<Optional<PublishResult>> callback) {
        Registration registration = registrations.remove(address);
        if (registration == null) {
            callback.accept(Optional.empty());
            return;
        }
        PendingChange change = new PendingChange(result -> callback.accept(Optional.of(result)), 1);
        store.delete(registration.row.service(), change::handleWrite);
        registration.publisher.withdraw(change::handleResult);
        registration.publisher.close();
    }

    private final class Registration implements PublicationObserver {
        private final ServicePublisher publisher;
        private RegistrationStore.Row row;
        private Optional<PublishResult> lastResult = Optional.empty();

        Registration(RegistrationStore.Row row) {
            this.row = row;
            this.publisher = publisherFactory.apply(row.service(), this);
        }

        @Override
        public void handleResult(PublishResult result) {
            lastResult = Optional.of(result);
        }

        void publishRecord(RegistrationStore.Row newRow, ReaderPolicy policy, Consumer<PublishResult> callback) {
            row = newRow;
            registrations.put(row.service().address(), this);
            publisher.keepAlive(row.record(), row.role(), policy, callback);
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

        PendingChange(Consumer<PublishResult> callback, int writeCount) {
            pendingWriteCount = writeCount;
            this.callback = callback;
        }

        void handleWrite(boolean writeDurable) {
            durable &= writeDurable;
            pendingWriteCount--;
            reportIfComplete();
        }

        void handleResult(PublishResult publishResult) {
            result = publishResult;
            reportIfComplete();
        }

        private void reportIfComplete() {
            if (pendingWriteCount == 0 && result != null) {
                callback.accept(durable ? result : NOT_DURABLE);
            }
        }
    }
}
