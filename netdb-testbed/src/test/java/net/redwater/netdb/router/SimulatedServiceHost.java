package net.redwater.netdb.router;

import static net.redwater.netdb.router.HostingHistory.NEVER;
import static org.assertj.core.api.Assertions.fail;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import net.redwater.netdb.core.client.ClientLimits;
import net.redwater.netdb.core.crypto.ForwardingCryptoSuite;
import net.redwater.netdb.core.crypto.SigningKeyPair;
import net.redwater.netdb.core.directory.StoreQuery;
import net.redwater.netdb.core.exchange.Channel;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.floodfill.StoreLimits;
import net.redwater.netdb.core.node.Interceptors;
import net.redwater.netdb.core.node.RouterNode;
import net.redwater.netdb.core.record.HostRole;
import net.redwater.netdb.core.record.ReaderPolicy;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Scheduler;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.core.tunnel.TunnelPool;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.RequestType;
import net.redwater.netdb.router.HostingHistory.Arguments;
import net.redwater.netdb.router.HostingHistory.Call;
import net.redwater.netdb.router.HostingHistory.Kind;
import net.redwater.netdb.router.HostingHistory.Listing;
import net.redwater.netdb.router.HostingHistory.Moment;
import net.redwater.netdb.router.HostingHistory.Report;
import net.redwater.netdb.router.monitoring.OperationMetrics;
import net.redwater.netdb.router.storage.ErasableStorage;
import net.redwater.netdb.testbed.driver.NodeCustomizer;
import net.redwater.netdb.testbed.history.DecoratedTunnelPool;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import org.jspecify.annotations.Nullable;

/** The hosting classes of {@link Router} on a simulated router. It records its calls, signatures and results. */
final class SimulatedServiceHost implements NodeCustomizer {
    /** A closed pool runs each callback on its caller's thread, and so in virtual time. */
    static final CallbackPool CALLBACK_POOL = new CallbackPool(Executors.defaultThreadFactory());

    static {
        CALLBACK_POOL.close();
    }

    /** What happens to the requests of one type in the service's tunnels. */
    enum RequestFault {
        NONE,
        DROP_REQUEST,
        DROP_RESPONSE,
        DELAY_REQUEST,
        DELAY_RESPONSE
    }

    private static final long FAULT_DELAY_MILLIS = 1500;

    final SimulatedStateDatabase database = new SimulatedStateDatabase();
    final Map<RequestType, RequestFault> requestFaults = new EnumMap<>(RequestType.class);

    /** Takes effect at the next start of the router. */
    long uplinkDelayMillis;

    private final HostingCluster cluster;
    private final HostingHistory history;
    private final int index;
    private int startCount;
    private int writeLossCount;
    private @Nullable Environment environment;
    private @Nullable HostProcess process;

    SimulatedServiceHost(HostingCluster cluster, int index) {
        this.cluster = cluster;
        history = cluster.history;
        this.index = index;
    }

    boolean isRunning() {
        return process != null;
    }

    boolean isActive() {
        return getRouter().isActive();
    }

    /** A suspend of the system also stops the monotonic clock. */
    void pauseRouter(boolean suspendsSystem) {
        addLine(suspendsSystem ? "is suspended" : "is paused");
        history.pauses.add(createMoment());
        if (suspendsSystem) {
            getRouter().setSystemSuspended(true);
        } else {
            getRouter().setPaused(true);
        }
    }

    void resumeRouter() {
        if (isRunning() && !isActive()) {
            addLine("resumes");
            history.resumes.add(createMoment());
            getRouter().setSystemSuspended(false);
        }
    }

    /** Starts the router, after crashing a running one. */
    void startRouter() {
        crashRouter();
        startCount++;
        addLine("starts");
        history.starts.add(createMoment());
        getRouter().start();
        process = new HostProcess(getRouter().getNode(), Objects.requireNonNull(environment));
        process.registry.start();
        recordListing();
    }

    void crashRouter() {
        if (isRunning()) {
            boolean losesWrites = database.discardUnsyncedWrites();
            writeLossCount += losesWrites ? 1 : 0;
            addLine(losesWrites ? "crashes with unsynced writes" : "crashes");
            getRouter().crash();
            process = null;
        }
    }

    /** Returns the first call of the open publication, which has fixed its key and its role. */
    @Nullable
    Call findPublicationCall() {
        return getProcess().firstPublicationCall;
    }

    @Nullable
    Call findRegisteredCall() {
        return getProcess().registry.list().join().stream()
                .map(service -> cluster.findCall(service.record()))
                .findAny()
                .orElse(null);
    }

    Call submitCall(Kind kind, Arguments arguments) {
        Call call = new Call(history.calls.size(), kind, arguments, createMoment());
        history.calls.add(call);
        addLine(call + " " + kind + " " + arguments);
        var unused = getProcess().startCall(call).whenComplete((result, error) -> {
            call.end = createMoment();
            call.result = error == null ? result.orElse(null) : cluster.convertException(error);
            addLine(call + " ends: " + call.result);
        });
        return call;
    }

    void recordListing() {
        if (isActive()) {
            history.listings.add(new Listing(
                    createMoment(), findRegisteredCall(), getProcess().isHosting()));
        }
    }

    void addLine(String text) {
        history.addLine(cluster.getMillis(getRouter()), "host " + index + " " + text);
    }

    @Override
    public Environment customizeEnvironment(int routerIndex, Environment original) {
        environment = original.withStorage(database.openNamespace("core", original.scheduler()))
                .withTransport(
                        uplinkDelayMillis == 0
                                ? original.transport()
                                : (destination, datagram) -> original.scheduler()
                                        .schedule(
                                                uplinkDelayMillis,
                                                () -> original.transport().send(destination, datagram)))
                .withCrypto(new ForwardingCryptoSuite(original.crypto()) {
                    /** The input of the last hash. A record's body is hashed just before its header is signed. */
                    private byte[][] hashedParts = {};

                    @Override
                    public byte[] hash(byte[]... parts) {
                        hashedParts = parts;
                        return super.hash(parts);
                    }

                    @Override
                    public byte[] sign(SigningKeyPair keyPair, byte[] message) {
                        byte[] signature = super.sign(keyPair, message);
                        int key = cluster.findKey(keyPair);
                        if (key >= 0) {
                            cluster.recordSignature(
                                    createMoment(),
                                    key,
                                    new ByteWriter()
                                            .writeBytes(message)
                                            .writeBytes(signature)
                                            .writeBytes(hashedParts[0])
                                            .toByteArray());
                        }
                        return signature;
                    }
                });
        return environment;
    }

    @Override
    public Interceptors createInterceptors(int routerIndex, Environment current) {
        return new Interceptors() {
            @Override
            public TunnelPool interceptPool(TunnelPool pool, Channel directChannel) {
                return new DecoratedTunnelPool(
                        pool,
                        tunnel -> (request, callback) -> sendRequest(current.scheduler(), tunnel, request, callback));
            }
        };
    }

    /** A claim reads the record, so it has the faults of lookups. Stores then fail after a granted claim too. */
    private static RequestType classifyRequest(byte[] payload) {
        RequestType type = RequestType.of(payload);
        return type == RequestType.STORE && StoreQuery.decode(payload).isClaim() ? RequestType.LOOKUP : type;
    }

    private Cancellable sendRequest(Scheduler scheduler, Channel tunnel, Request request, Consumer<Response> callback) {
        RequestFault fault = request.targets().isEmpty()
                ? RequestFault.NONE
                : requestFaults.getOrDefault(
                        classifyRequest(request.targets().get(0).payload()), RequestFault.NONE);
        AtomicBoolean cancelled = new AtomicBoolean();
        Consumer<Response> lateCallback = response -> {
            if (!cancelled.get()) {
                callback.accept(response);
            }
        };
        switch (fault) {
            case NONE -> {
                return tunnel.send(request, callback);
            }
            case DROP_REQUEST -> {}
            case DROP_RESPONSE -> tunnel.send(request, response -> {});
            // A request that is on its way cannot be recalled.
            case DELAY_REQUEST -> scheduler.schedule(FAULT_DELAY_MILLIS, () -> tunnel.send(request, lateCallback));
            case DELAY_RESPONSE ->
                tunnel.send(
                        request,
                        response -> scheduler.schedule(FAULT_DELAY_MILLIS, () -> lateCallback.accept(response)));
        }
        return () -> cancelled.set(true);
    }

    private Moment createMoment() {
        return history.createMoment(index, cluster.getMillis(getRouter()), startCount, writeLossCount);
    }

    private SimulatedRouter getRouter() {
        return cluster.getHostRouter(index);
    }

    private HostProcess getProcess() {
        return Objects.requireNonNull(process);
    }

    /** Wired as in {@link Router}. */
    private final class HostProcess {
        private final RouterNode node;
        private final CallDispatcher dispatcher =
                new CallDispatcher(Runnable::run, CALLBACK_POOL, ClientLimits.DEFAULT);
        private final PublisherTable publishers;
        private final DurabilityGate gate;
        private final ServiceRegistry registry;
        private @Nullable Publication publication;
        private @Nullable Call firstPublicationCall;

        private @Nullable PublishResult publicationResult;

        /** The updates of the open publication since its last withdrawal. */
        private final List<Call> publicationCalls = new ArrayList<>();

        HostProcess(RouterNode node, Environment current) {
            this.node = node;
            Scheduler scheduler = current.scheduler();
            ErasableStorage registryStorage = database.openNamespace("registry", scheduler);
            ErasableStorage coreStorage = database.openNamespace("core", scheduler);
            publishers = new PublisherTable(node::createPublisher, scheduler, StoreLimits.DEFAULT_HEAP_BYTES);
            gate = new DurabilityGate(
                    scheduler,
                    callback -> registryStorage.flush(RegistrationStore.TABLE, durable -> {
                        if (durable) {
                            coreStorage.flush(Storage.Table.RESTRICTIONS, callback);
                        } else {
                            callback.handleCompletion(false);
                        }
                    }));
            registry = new ServiceRegistry(
                    dispatcher,
                    node.getClock(),
                    scheduler,
                    cluster.parameters,
                    gate,
                    new RegistrationStore(registryStorage, current.crypto(), () -> fail("a registration is damaged")),
                    this::createPublisher);
        }

        boolean isHosting() {
            Call published = publicationCalls.stream()
                    .filter(call -> !call.isRejected())
                    .reduce((first, second) -> second)
                    .orElse(null);
            return (published != null && isHosting(published, publicationResult))
                    || registry.list().join().stream()
                            .anyMatch(service -> isHosting(
                                    cluster.findCall(service.record()),
                                    service.lastResult().orElse(null)));
        }

        /** The expired entry point of a rejected update is no reason to stop publishing the record of {@code call}. */
        private static boolean isHosting(Call call, @Nullable PublishResult lastResult) {
            return call.arguments.entryExpiryMillis() == NEVER
                    && (!(lastResult instanceof Failure.Rejected)
                            || lastResult.equals(HostingHistory.ENTRY_POINTS_EXPIRED));
        }

        CompletableFuture<Optional<PublishResult>> startCall(Call call) {
            ServiceIdentity service = cluster.keys.get(call.arguments.key());
            ServiceRecord record = cluster.createRecord(call);
            HostRole role = call.arguments.standby() ? HostRole.STANDBY : HostRole.PRIMARY;
            ReaderPolicy policy = call.arguments.widens() ? ReaderPolicy.WIDEN : ReaderPolicy.KEEP_RESTRICTION;
            return switch (call.kind) {
                case PUBLISH_ONCE ->
                    dispatcher
                            .submitPublish(callback -> createPublisher(service, PublicationObserver.NONE)
                                    .publishOnce(record, policy, gate.guardCall(callback)))
                            .thenApply(Optional::of);
                case WITHDRAW_ONCE ->
                    dispatcher
                            .submitPublish(callback -> createPublisher(service, PublicationObserver.NONE)
                                    .withdrawOnce(gate.guardCall(callback)))
                            .thenApply(Optional::of);
                case REGISTER ->
                    registry.register(service, record, role, policy).thenApply(Optional::of);
                case UNREGISTER ->
                    registry.unregisterWithoutWithdrawal(service.address()).thenApply(unused -> Optional.empty());
                case WITHDRAW_REGISTRATION -> registry.unregister(service.address());
                case UPDATE_PUBLICATION ->
                    updatePublication(call, service, record, role, policy).thenApply(Optional::of);
                case WITHDRAW_PUBLICATION -> {
                    publicationCalls.clear();
                    yield Objects.requireNonNull(publication).withdraw().thenApply(Optional::of);
                }
                case CLOSE_PUBLICATION -> {
                    Objects.requireNonNull(publication).close();
                    publication = null;
                    firstPublicationCall = null;
                    publicationCalls.clear();
                    yield CompletableFuture.completedFuture(Optional.empty());
                }
            };
        }

        private CompletableFuture<PublishResult> updatePublication(
                Call call, ServiceIdentity service, ServiceRecord record, HostRole role, ReaderPolicy policy) {
            CompletableFuture<PublishResult> result;
            if (publication == null) {
                PublicationObserver observer = new PublicationObserver() {
                    @Override
                    public void handleResult(PublishResult lastResult) {
                        publicationResult = lastResult;
                    }
                };
                publication = new Publication(
                        dispatcher,
                        gate,
                        createPublisher(service, observer),
                        PublicationObserver.NONE,
                        role,
                        (publisher, callback) -> publisher.keepAlive(record, role, policy, callback));
                firstPublicationCall = call;
                result = publication.getFirstResult();
            } else {
                result = publication.update(record, policy);
            }
            publicationCalls.add(call);
            return result;
        }

        private ServicePublisher createPublisher(ServiceIdentity service, PublicationObserver observer) {
            return new ServicePublisher(
                    publishers,
                    node.getClock(),
                    cluster.parameters,
                    new OperationMetrics(),
                    service,
                    new PublicationObserver() {
                        @Override
                        public void handleResult(PublishResult result) {
                            history.reports.add(
                                    new Report(createMoment(), cluster.findKey(service.signingKeyPair()), result));
                            addLine("reports " + result);
                            observer.handleResult(result);
                        }
                    });
        }
    }
}
