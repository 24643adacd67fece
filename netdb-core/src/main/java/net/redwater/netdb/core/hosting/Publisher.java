package net.redwater.netdb.core.hosting;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import net.redwater.netdb.core.client.AttemptScheduler;
import net.redwater.netdb.core.client.ClientContext;
import net.redwater.netdb.core.client.OperationGuard;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.client.OperationTracker;
import net.redwater.netdb.core.client.VersionMemory;
import net.redwater.netdb.core.record.Delegation;
import net.redwater.netdb.core.record.HostRole;
import net.redwater.netdb.core.record.Identity;
import net.redwater.netdb.core.record.ReaderPolicy;
import net.redwater.netdb.core.record.RecordBody;
import net.redwater.netdb.core.record.RouterRecord;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.runtime.Backoff;
import net.redwater.netdb.core.runtime.Cancellable;
import org.jspecify.annotations.Nullable;

/** Publishes the records of one service or router. Every callback runs within 10 s, unless the router stops. */
public final class Publisher {
    /** Takes the place of a retired key's rejection if the call has already sent its record. */
    public static final OperationResult.Unavailable RETIRED_AFTER_SIGNATURE = new OperationResult.Unavailable(
            "a newer key has claimed the service since this record was sent, and either record may take effect");

    private static final long INITIAL_ATTEMPT_INTERVAL_MILLIS = 400;
    private static final long MAX_ATTEMPT_INTERVAL_MILLIS = 6400;

    private static final OperationResult OTHER_HOST_LIVE = new OperationResult.Unavailable(
            "this standby has stopped hosting, but the live record cannot be withdrawn here, because another host has published it;"
                    + " to end the service, withdraw it on that host");

    private final ClientContext context;
    private final RecordSigner signer;
    private final OperationTracker operations;
    private final UnaryOperator<PublishObserver> interceptor;

    /** Grows over the automatic retries of an outage. Each call of the application resets it, since that caller waits for a result. */
    private final Backoff backoff;

    private final Publish.Parts parts;
    private final HostedServices services;
    private final Republisher republisher;

    /** Null for a router's own record. */
    private final @Nullable ServiceHost host;

    private final @Nullable PublishQueue queue;

    private final ScheduleStore.Slot scheduleSlot;
    private @Nullable HostCoordinator coordinator;

    /** A service's calls that have no result yet, by their sequence number. */
    private final NavigableMap<Long, ServicePublish> pendingCalls = new TreeMap<>();

    private long callCount;
    private @Nullable Runnable idleCallback;

    /** A publish of a replaced coordinator obeys the role that the host has now. */
    private final ServicePublish.RoleCheck currentRoleCheck = new ServicePublish.RoleCheck() {
        @Override
        public HostRole findRole() {
            return Objects.requireNonNull(coordinator).getRole();
        }

        @Override
        public boolean isReadRequired() {
            return Objects.requireNonNull(coordinator).isReadRequired();
        }

        @Override
        public boolean admitPublish(RecordProbe.Version version) {
            return Objects.requireNonNull(coordinator).admitPublish(version);
        }
    };

    Publisher(
            ClientContext context,
            Identity owner,
            VersionMemory versionMemory,
            RestrictionMemory restrictionMemory,
            HostedServices services,
            UnaryOperator<PublishObserver> interceptor) {
        this.context = context;
        this.interceptor = interceptor;
        this.services = services;
        signer = new RecordSigner(context.environment(), context.network().parameters(), owner, versionMemory);
        operations = new OperationTracker(context);
        backoff = new Backoff(
                context.environment().random(), INITIAL_ATTEMPT_INTERVAL_MILLIS, MAX_ATTEMPT_INTERVAL_MILLIS);
        scheduleSlot = services.getScheduleStore().getSlot(owner);
        parts = new Publish.Parts(context, owner, signer, operations, new OperationGuard(context), backoff);
        host = owner instanceof ServiceIdentity service
                ? new ServiceHost(
                        context, service, signer, versionMemory, restrictionMemory, services.deriveHostLabel(service))
                : null;
        republisher = new Republisher(
                context,
                owner.getLookupTarget().getRecordType(),
                services,
                scheduleSlot,
                host == null ? null : host.repair);
        queue = host == null ? null : new PublishQueue(parts, host);
    }

    /** Publishes {@code body} once, without its expired entry points. A service's may widen the readers, and from then on this publisher ignores a stored retirement. */
    public void publish(RecordBody body, Consumer<OperationResult> callback) {
        publish(body, new PublishObserver(callback));
    }

    /** Also tells {@code observer} of each version that it signs. */
    public void publish(RecordBody body, PublishObserver observer) {
        backoff.reset();
        startUncheckedCall(body, observer);
    }

    /** Publishes a service's {@code record} once, for the readers that {@code policy} permits. */
    public void publishService(ServiceRecord record, ReaderPolicy policy, Consumer<OperationResult> callback) {
        backoff.reset();
        enqueueCall(record, policy, ServicePublish.RoleCheck.NONE, new PublishObserver(callback));
    }

    /** Publishes now and before each expiry, retrying failures. It replaces an earlier call, so it also updates. */
    public void keepAlive(Supplier<RecordBody> bodySupplier, PublicationListener listener) {
        stopCoordinator();
        backoff.reset();
        republisher.start(createUncheckedPublication(bodySupplier, listener));
    }

    /** Like {@link #keepAlive}, but while a service of this router is off its schedule, it waits for a random delay (R12). */
    public void keepAliveAfterHostEvent(RouterRecord record, PublicationListener listener) {
        backoff.reset();
        republisher.startAfterHostEvent(createUncheckedPublication(() -> record, listener));
    }

    /** Dates the router's first record a random time back (R12). Call it only if the identity has never published. */
    public void backdateFirstRecord() {
        signer.backdateFirstRecord(PublishSchedule.drawFirstRecordAgeMillis(
                context.environment().random(), context.network().parameters().routerLifetimeMillis()));
    }

    /** Returns whether the router's record is waiting for that delay. */
    public boolean isPublishDeferred() {
        return republisher.isDeferred();
    }

    /** Returns the stamp of an earlier process's save of {@code record}, if nothing has been signed or started since. */
    public @Nullable VersionStamp findResumableStamp(RouterRecord record) {
        SavedVersion save = republisher.isRunning() ? null : SavedVersion.load(context, scheduleSlot, record);
        return save != null && save.getRecord().getStamp().equals(signer.getLastStamp()) ? signer.getLastStamp() : null;
    }

    /** Like {@link #keepAlive}, but continues the schedule of the save that {@link #findResumableStamp} has found. */
    public void resumeRouterRecord(RouterRecord record, PublicationListener listener) {
        SavedVersion save = SavedVersion.load(context, scheduleSlot, record);
        if (save == null) {
            keepAliveAfterHostEvent(record, listener);
        } else {
            republisher.resume(createUncheckedPublication(() -> record, listener), save);
        }
    }

    private Republisher.Publication createUncheckedPublication(
            Supplier<RecordBody> bodySupplier, PublicationListener listener) {
        return new Republisher.Publication(
                bodySupplier, (body, callback) -> startUncheckedCall(body, new PublishObserver(callback)), listener);
    }

    /**
     * Like {@link #keepAlive}, for a service that other hosts may publish too. {@code listener} learns of their records. An update that adds no
     * reader inherits an unused permission to widen the readers.
     */
    public void hostService(ServiceRecord record, HostRole role, ReaderPolicy policy, PublicationListener listener) {
        hostService(record, role, policy, OptionalLong.empty(), false, listener);
    }

    /**
     * Hosts {@code record} with the unused permission of an earlier call to widen the readers.
     *
     * @param pendingWidening continues what {@link #findPendingWidening} gave in an earlier process, or for another key
     * @param hasWideningWaited whether its call has waited without a publisher, so that later calls on this router may have passed it
     */
    public void hostService(
            ServiceRecord record,
            HostRole role,
            ReaderPolicy policy,
            OptionalLong pendingWidening,
            boolean hasWideningWaited,
            PublicationListener listener) {
        backoff.reset();
        HostCoordinator previous = coordinator;
        coordinator = createCoordinator(record, role, policy, listener);
        if (policy != ReaderPolicy.WIDEN) {
            pendingWidening.ifPresent(coordinator::continueWidening);
        }
        coordinator.start(previous, hasWideningWaited);
    }

    /**
     * Like {@link #hostService}, for a record that this router has hosted before, as in an earlier process. If its last save is live, {@code
     * listener} gets that result again, and the next publish comes when it would have come without the interruption (R12).
     */
    public void resumeService(ServiceRecord record, HostRole role, PublicationListener listener) {
        if (coordinator == null && callCount == 0 && !getQueue().hasOtherKeysCall()) {
            coordinator = createCoordinator(record, role, ReaderPolicy.KEEP_RESTRICTION, listener);
            coordinator.resume();
        } else {
            hostService(record, role, ReaderPolicy.KEEP_RESTRICTION, listener);
        }
    }

    private HostCoordinator createCoordinator(
            ServiceRecord record, HostRole role, ReaderPolicy policy, PublicationListener listener) {
        return new HostCoordinator(
                context,
                new HostCoordinator.Parts(
                        signer,
                        Objects.requireNonNull(host),
                        services,
                        republisher,
                        scheduleSlot,
                        (hostedRecord, hostedPolicy, callback) -> enqueueCall(
                                hostedRecord, hostedPolicy, currentRoleCheck, new PublishObserver(callback)),
                        this::cancelHostedCalls,
                        () -> Objects.requireNonNull(coordinator)),
                role,
                record,
                policy,
                listener);
    }

    /** Returns the wall time of the call that permitted the hosted record to widen the readers, until that permission ends. */
    public OptionalLong findPendingWidening() {
        return coordinator == null ? OptionalLong.empty() : coordinator.findPendingWidening();
    }

    /** Returns whether the hosted record is not live, and its last publish was busy or unavailable. */
    public boolean hasLapsed() {
        return republisher.hasLapsed();
    }

    /** States that the last version that this key signed on this router had the readers of {@code record}. */
    public void restoreReaders(ServiceRecord record) {
        Objects.requireNonNull(host).readers.restoreReaders(signer.getLastStamp(), record.authorizedClients());
    }

    /** Stops republishing, and supersedes the record with a version that lookups report as not found. */
    public void withdraw(Consumer<OperationResult> callback) {
        withdraw(ServicePublish.RoleCheck.NONE, callback);
    }

    /** Like {@link #withdraw} for a standby, which signs nothing unless a lookup shows that no other host's record is live. */
    public void withdrawOwnRecord(Consumer<OperationResult> callback) {
        HostTerm term = Objects.requireNonNull(host).term;
        withdraw(
                new ServicePublish.RoleCheck() {
                    @Override
                    public boolean isReadRequired() {
                        return true;
                    }

                    @Override
                    public boolean admitPublish(RecordProbe.Version version) {
                        return !term.isOtherHostsStamp(version.stamp())
                                || context.environment().clock().getWallTimeMillis() >= version.lapseAtMillis();
                    }
                },
                result -> callback.accept(result.equals(Publish.CANCELLED) ? OTHER_HOST_LIVE : result));
    }

    private void withdraw(ServicePublish.RoleCheck roleCheck, Consumer<OperationResult> callback) {
        stopCoordinator();
        republisher.stop();
        backoff.reset();
        if (host == null) {
            startUncheckedCall(null, new PublishObserver(callback));
            return;
        }
        scheduleSlot.deletePayload();
        // A delegation that is issued after the result must not be from the second that the withdrawal retires.
        long deadlineMillis = context.getMonotonicMillis() + AttemptScheduler.OPERATION_TIMEOUT_MILLIS;
        Consumer<OperationResult> delayedCallback = result -> {
            SignedRecord saved = result.getServedRecord();
            long nowMillis = context.environment().clock().getPublishTimeMillis();
            long delayMillis = saved != null
                            && saved.getHeader().delegation() == null
                            && saved.getHeader().rank().generation() >= Delegation.computeRetiringGeneration(nowMillis)
                    ? Math.min(1000 - nowMillis % 1000, deadlineMillis - context.getMonotonicMillis())
                    : 0;
            context.schedule(Math.max(0, delayMillis), () -> callback.accept(result));
        };
        enqueueCall(null, ReaderPolicy.WIDEN, roleCheck, new PublishObserver(delayedCallback));
    }

    /** Returns whether the hosted record is not published because it would widen the service's readers. */
    public boolean isBlockedByRestriction() {
        return coordinator != null && coordinator.isBlockedByRestriction();
    }

    /** Returns whether this host is a standby whose last check has found another host's live record. */
    public boolean isWaitingForOtherHost() {
        return coordinator != null && coordinator.isWaitingForOtherHost();
    }

    /** Returns whether this router has seen a record or a claim that retires this delegated key, also before a restart. */
    public boolean isRetired() {
        return host != null && host.isKeyRetired();
    }

    /** Returns the version that this key has last signed on this router, also before a restart, or 0. */
    public long getLastVersion() {
        return signer.getLastStamp().version();
    }

    /** Returns the highest generation that this key of a service has signed in or seen, also before a restart. Earlier delegations are retired. */
    public long getKnownGeneration() {
        return Objects.requireNonNull(host).getKnownGeneration();
    }

    /** Looks the service's record up, so that {@link #getKnownGeneration} is current. {@code callback} also runs after a failure. */
    public Cancellable refreshKnownGeneration(Runnable callback) {
        RecordProbe probe = Objects.requireNonNull(host).probe;
        // The lookup of the publish that follows asks for missing replicas, and the call has no time to do so twice.
        context.schedule(0, probe::endSearches);
        return probe.findNewestVersion(version -> callback.run(), (failure, readVersion) -> callback.run());
    }

    /** Stops republishing, and cancels the publishes of {@link #hostService}. Single publishes and withdrawals continue. */
    public void stopHosting() {
        stopCoordinator();
        republisher.stop();
        cancelHostedCalls();
        if (host != null) {
            scheduleSlot.scheduleDeletion();
        }
    }

    /** States that no publish with this key is expected after a restart, so the router's record need not wait for one. */
    public void clearDueTime() {
        scheduleSlot.clearDueTime();
    }

    /** Runs {@code callback} in a later task, once the service's calls have ended. It replaces an earlier callback. */
    public Cancellable runWhenIdle(Runnable callback) {
        idleCallback = callback;
        scheduleIdleCheck();
        return () -> idleCallback = null;
    }

    /** Orders this publisher's calls before those of {@code successor}, which has another key of the service, and closes it after them. */
    public void handOverTo(Publisher successor) {
        stopHosting();
        successor.getQueue().followCalls(copyCallsLatestFirst(), getQueue());
        runWhenIdle(() -> {
            close();

            successor.scheduleIdleCheck();
        });
    }

    /** Stops hosting, and releases the tunnels once the publishes in progress have ended. */
    public void close() {
        stopHosting();
        if (queue != null) {
            // They could supersede the record of a later publisher.
            copyCallsLatestFirst().stream()
                    .filter(call -> call.body != null && !call.hasSigned())
                    .forEach(ServicePublish::cancel);
            queue.stopOtherKeysCalls();
        }
        operations.close();
    }

    private void stopCoordinator() {
        if (coordinator != null) {
            coordinator.stop();
        }
    }

    private PublishQueue getQueue() {
        return Objects.requireNonNull(queue);
    }

    private void cancelHostedCalls() {
        copyCallsLatestFirst().stream().filter(ServicePublish::isHosted).forEach(ServicePublish::cancel);
    }

    /** In this order, the end of a call starts none that waits for it and is about to be ended too. */
    private List<ServicePublish> copyCallsLatestFirst() {
        return new ArrayList<>(pendingCalls.descendingMap().values());
    }

    private void startUncheckedCall(@Nullable RecordBody body, PublishObserver observer) {
        if (host == null) {
            new RouterPublish(parts, body, interceptor.apply(observer)).start();
        } else {
            host.ignoreStoredRetirement();
            enqueueCall((ServiceRecord) body, ReaderPolicy.WIDEN, ServicePublish.RoleCheck.NONE, observer);
        }
    }

    private void enqueueCall(
            @Nullable ServiceRecord record,
            ReaderPolicy policy,
            ServicePublish.RoleCheck roleCheck,
            PublishObserver observer) {
        long sequenceNumber = callCount++;
        PublishObserver callObserver = interceptor.apply(
                new PublishObserver(observer.claimListener(), observer.signatureListener(), result -> {
                    pendingCalls.remove(sequenceNumber);
                    scheduleIdleCheck();
                    observer.callback().accept(result);
                }));
        ServicePublish call = new ServicePublish(
                parts, Objects.requireNonNull(host), getQueue(), record, policy, roleCheck, callObserver);
        pendingCalls.put(sequenceNumber, call);
        call.start();
    }

    private void scheduleIdleCheck() {
        if (idleCallback != null) {
            context.schedule(0, () -> {
                Runnable callback = idleCallback;
                if (callback != null && pendingCalls.isEmpty() && !getQueue().hasOtherKeysCall()) {
                    idleCallback = null;
                    callback.run();
                }
            });
        }
    }
}
