package net.redwater.netdb.router;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.document.DocumentService;
import net.redwater.netdb.core.document.SignedDocument;
import net.redwater.netdb.core.document.SubmissionResult;
import net.redwater.netdb.core.membership.Membership;
import net.redwater.netdb.core.membership.roster.MembershipCache;
import net.redwater.netdb.core.node.Interceptors;
import net.redwater.netdb.core.node.NodeStatus;
import net.redwater.netdb.core.node.RouterNode;
import net.redwater.netdb.core.node.RunMarker;
import net.redwater.netdb.core.record.HostRole;
import net.redwater.netdb.core.record.ReaderPolicy;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.RouterIdentity;
import net.redwater.netdb.core.record.RouterRecord;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.routing.ReplicaGroups;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.router.config.DataDirectory;
import net.redwater.netdb.router.config.RouterConfig;
import net.redwater.netdb.router.monitoring.ConnectionDiagnosis;
import net.redwater.netdb.router.monitoring.HealthLogger;
import net.redwater.netdb.router.monitoring.Monitor;
import net.redwater.netdb.router.monitoring.OperationMetrics;
import net.redwater.netdb.router.monitoring.ReplyMonitor;
import net.redwater.netdb.router.monitoring.RouterSampler;
import net.redwater.netdb.router.monitoring.RouterSnapshot;
import net.redwater.netdb.router.monitoring.TableChangeCounter;
import net.redwater.netdb.router.monitoring.TableSnapshot;
import net.redwater.netdb.router.runtime.AsyncLogger;
import net.redwater.netdb.router.runtime.UdpSocket;

/**
 * A running router. It relays for others, may serve as a floodfill, and keeps the JVM alive until it is closed.
 *
 * <pre>{@code
 * try (Router router = Router.start(dataDirectory);
 *         Client client = router.createClient("browser")) {
 *     if (client.lookup(LookupTarget.parse(address)).join() instanceof LookupResult.Found found) {
 *         connect(((ServiceRecord) found.body()).entryPoints());
 *     }
 * }
 * }</pre>
 *
 * <p>Once it is closed, lookups and publishes give {@link Failure.Unavailable}, and other futures fail with
 * {@link IllegalStateException}.
 */
public final class Router implements AutoCloseable {
    /** Each client maintains tunnels, which use the bandwidth of this router and of its relays. */
    static final int MAX_CLIENT_COUNT = 256;

    private final Semaphore clientPermits = new Semaphore(MAX_CLIENT_COUNT);
    private final Semaphore watchLookupPermits = new Semaphore(WatchTable.MAX_LOOKUP_COUNT);
    private final RouterResources resources;
    private final NetworkDefinition network;
    private final RouterConfig config;
    private final RecordKey key;
    private final String apiToken;
    private final CallDispatcher dispatcher;
    private final RouterNode node;
    private final OperationMetrics operationMetrics;
    private final Monitor monitor;
    private final PublisherTable publishers;
    private final DurabilityGate durabilityGate;
    private final ServiceRegistry services;
    private final RouterOptions options;
    private final SampleDispatcher samples;
    private final Environment environment;
    private final DuplicateDetector duplicateDetector;
    private final ConnectionDiagnosis connectionDiagnosis;

    /** Runs on the loop, like all code that touches the core. */
    private Router(
            RouterResources resources,
            CallDispatcher dispatcher,
            NetworkDefinition network,
            RouterConfig config,
            RouterIdentity identity,
            String apiToken,
            UnaryOperator<Interceptors> interceptorDecorator) {
        this.resources = resources;
        this.network = network;
        this.config = config;
        this.key = identity.key();
        this.apiToken = apiToken;
        UdpSocket socket = resources.getSocket();
        operationMetrics = new OperationMetrics();
        Environment hostEnvironment = resources.createEnvironment();
        ReplyMonitor replyMonitor = new ReplyMonitor(socket, hostEnvironment.clock());
        CryptoSuite crypto = new ParallelCryptoSuite(
                hostEnvironment.crypto(),
                hostEnvironment.clock(),
                resources.getScheduler(),
                dispatcher.getCallbackExecutor());
        environment =
                hostEnvironment.withCrypto(crypto).withTransport(replyMonitor).withTracer(operationMetrics.getTracer());
        this.dispatcher = dispatcher;
        duplicateDetector = new DuplicateDetector(environment, resources.createOwnPublishObserver());
        node = new RouterNode(
                environment,
                network,
                identity,
                config.createNodeOptions(socket.getLocalEndpoint(), new MembershipCache())
                        .withHeapBytes(Runtime.getRuntime().maxMemory()),
                interceptorDecorator.apply(duplicateDetector));
        ProtocolLogger protocolLogger = new ProtocolLogger();
        TableChangeCounter tableChanges = new TableChangeCounter(environment.metrics());
        Membership membership = node.getMembership();
        membership.addListener(() -> {
            protocolLogger.logChange(membership.getProtocolStatus());
            tableChanges.recordTable(membership.getTable());
        });
        DocumentService documents = membership.getDocuments();
        connectionDiagnosis = new ConnectionDiagnosis(
                environment, documents.getStore()::getNetwork, key, membership, replyMonitor, socket::getLocalEndpoint);
        documents.getStore().addListener(() -> ProtocolLogger.logDocument(documents.getStatus()));
        dispatcher.setPublishRefusalListener(
                refusal -> operationMetrics.recordPublish(ResultMapper.toOperationResult(refusal)));
        RouterSampler sampler = new RouterSampler(
                environment,
                () -> new TableSnapshot(
                        createStatus(),
                        membership.getRoster()::findMember,
                        membership.getCandidates(),
                        // The monitor sees no bridged query, only the few that test IPv4.
                        node.isBridged() ? Map.of() : replyMonitor.copyStates()),
                config.bandwidthKbytesPerSecond() * 1000L,
                socket::getTraffic,
                this::countServices,
                operationMetrics);
        monitor = new Monitor(operationMetrics, () -> dispatcher.submitQuery(sampler::takeSnapshot));
        publishers = new PublisherTable(
                node::createPublisher,
                environment.scheduler(),
                Runtime.getRuntime().maxMemory());
        durabilityGate = new DurabilityGate(environment.scheduler(), resources::flushServiceState);
        services = new ServiceRegistry(
                dispatcher,
                node.getClock(),
                environment.scheduler(),
                network.parameters(),
                durabilityGate,
                resources.createRegistrationStore(),
                this::createPublisher);
        options = new RouterOptions(dispatcher, environment, resources.getOptionsMirror(), node::setOptions);
        samples = new SampleDispatcher(dispatcher, node);
        socket.setReceiver((source, datagram) -> {
            replyMonitor.recordReceivedDatagram(source, datagram);
            node.handleDatagram(source, datagram);
        });
        if (config.udpListen().isWildcard()) {
            socket.permitWildcard();
        }
        socket.followAddresses(environment.scheduler(), node::getAdvertisedEndpoints);
        node.runOnFirstTable(resources::deleteFirstStartMarker);
        RunMarker runMarker = node.createRunMarker();
        resources.recordStoredVersion(Math.max(node.getLastOwnVersion(), runMarker.getLastVersion()));
        if (resources.needsPreviousRecord() || options.needsPreviousRecord()) {
            node.lookupPreviousRecord(options.needsPreviousRecord(), result -> {
                resources.handlePreviousRecord(result);
                options.handlePreviousRecord(result);
            });
        }
        if (!resources.isFirstStart()) {
            runMarker.replaceRecord(
                    resources::handlePreviousRunMarker,
                    resources.createRunMarkerObserver().andThen(duplicateDetector.createRunMarkerObserver()));
        }
        node.start(resources.isFirstStart());
        services.start();
        sampler.start();
        connectionDiagnosis.start();
        new HealthLogger(environment.scheduler(), () -> createStatus().problems(), AsyncLogger.getLogger(Router.class))
                .start();
        duplicateDetector.scheduleLookup(node, runMarker);
    }

    /**
     * Starts the router of a directory that holds {@code router.toml} and {@code network.toml}. It joins the network in
     * the background; lookups and publishes may be started at once.
     *
     * @throws IOException if a file cannot be read, or the directory or the UDP port is in use
     * @throws IllegalArgumentException if a file has invalid contents
     */
    public static Router start(Path dataDirectory) throws IOException {
        DataDirectory directory = new DataDirectory(dataDirectory);
        RouterConfig config = directory.readConfig();
        return start(dataDirectory, directory.readNetwork(), config);
    }

    /** Like {@link #start(Path)}, with settings from the application. The directory and identity are created if absent. */
    public static Router start(Path dataDirectory, NetworkDefinition network, RouterConfig config) throws IOException {
        return start(dataDirectory, network, config, UnaryOperator.identity());
    }

    /** {@code interceptorDecorator} lets a test alter the protocol. */
    static Router start(
            Path dataDirectory,
            NetworkDefinition network,
            RouterConfig config,
            UnaryOperator<Interceptors> interceptorDecorator)
            throws IOException {
        DataDirectory directory = new DataDirectory(dataDirectory);
        directory.createMissingSecrets();
        RouterIdentity identity = directory.loadIdentity();
        String apiToken = directory.readApiToken();
        RouterResources resources =
                new RouterResources(directory, config.resolveUdpListen(network), config.firstHopCount());
        CallDispatcher dispatcher = new CallDispatcher(resources.getScheduler(), config.getClientLimits());
        try {
            return CompletableFuture.supplyAsync(
                            () -> new Router(
                                    resources, dispatcher, network, config, identity, apiToken, interceptorDecorator),
                            resources.getScheduler())
                    .join();
        } catch (CompletionException exception) {
            resources.close();
            dispatcher.close();
            throw new IOException(
                    "cannot start the router in " + dataDirectory + ": " + exception.getMessage(), exception);
        }
    }

    /**
     * Creates a client identity. Use one for each user or purpose that must not be linked to another, and keep it for
     * many lookups. The same {@code identityName} resumes the same version memory, also after a restart.
     *
     * @throws IllegalStateException if 256 clients are open, or clients are opened and closed faster than the router can follow
     */
    public Client createClient(String identityName) {
        Objects.requireNonNull(identityName, "identityName");
        if (!clientPermits.tryAcquire()) {
            throw new IllegalStateException("client \"" + identityName + "\" would exceed the limit of "
                    + MAX_CLIENT_COUNT + " open clients; close one first");
        }
        try {
            return Client.open(
                    dispatcher,
                    operationMetrics,
                    () -> node.createClient(identityName),
                    this::createWatchTable,
                    clientPermits::release);
        } catch (IllegalStateException refused) {
            clientPermits.release();
            throw refused;
        }
    }

    /** Returns the options of this router's own record. */
    public RouterOptions getOptions() {
        return options;
    }

    /**
     * Returns up to {@code count} random routers that {@code filter} accepts, for the application's own tunnels. The records
     * come from up to 16 random floodfills, through tunnels that serve only this call. The traffic does not depend on the
     * arguments: {@code filter} runs afterwards, on a callback thread. The result arrives within 10 s, and can be cancelled.
     *
     * @throws IllegalArgumentException unless {@code count} is 1 to 32
     */
    public CompletableFuture<SampleResult> sampleRouters(int count, Predicate<RouterRecord> filter) {
        return samples.sampleRouters(count, filter);
    }

    /**
     * Publishes {@code record} now and before each expiry. The first result is {@link Failure.Rejected}, and nothing is
     * published, if the service has another open publication on this router or is registered with it.
     */
    public Publication publish(ServiceIdentity service, ServiceRecord record, PublicationObserver observer) {
        return publish(service, record, HostRole.PRIMARY, observer);
    }

    /** Publishes a service that has several hosts. A standby's first result is {@link PublishResult.Standby} if another is active. */
    public Publication publish(
            ServiceIdentity service, ServiceRecord record, HostRole role, PublicationObserver observer) {
        return publish(service, record, role, ReaderPolicy.KEEP_RESTRICTION, observer);
    }

    /** With {@link ReaderPolicy#WIDEN}, {@code record} may have readers that the service's current record excludes. */
    public Publication publish(
            ServiceIdentity service,
            ServiceRecord record,
            HostRole role,
            ReaderPolicy policy,
            PublicationObserver observer) {
        Objects.requireNonNull(policy, "policy");
        return openPublication(
                service,
                record,
                role,
                observer,
                (publisher, callback) -> publisher.keepAlive(record, role, policy, callback));
    }

    /**
     * Like {@link #publish}, for the start of an application or a reconnection. If this router's last save of an equal {@code record} is live,
     * that is the first result, and the next publish comes on that record's schedule. So its time shows no restart.
     */
    public Publication resumePublication(
            ServiceIdentity service, ServiceRecord record, HostRole role, PublicationObserver observer) {
        return openPublication(
                service,
                record,
                role,
                observer,
                (publisher, callback) -> publisher.resumeHosting(record, role, callback));
    }

    private Publication openPublication(
            ServiceIdentity service,
            ServiceRecord record,
            HostRole role,
            PublicationObserver observer,
            BiConsumer<ServicePublisher, Consumer<PublishResult>> firstCall) {
        Objects.requireNonNull(record, "record");
        Objects.requireNonNull(role, "role");
        Objects.requireNonNull(observer, "observer");
        dispatcher.requireTaskCapacity();
        AsyncObserver asyncObserver = new AsyncObserver(observer, dispatcher::runCallback);
        return new Publication(
                dispatcher,
                durabilityGate,
                createPublisher(service, durabilityGate.guardObserver(asyncObserver)),
                asyncObserver,
                role,
                firstCall);
    }

    /** Like {@link #publish}, but the record is not republished, and expires after the network's service lifetime. */
    public CompletableFuture<PublishResult> publishOnce(ServiceIdentity service, ServiceRecord record) {
        return publishOnce(service, record, ReaderPolicy.KEEP_RESTRICTION);
    }

    /** With {@link ReaderPolicy#WIDEN}, {@code record} may have readers that the service's current record excludes. */
    public CompletableFuture<PublishResult> publishOnce(
            ServiceIdentity service, ServiceRecord record, ReaderPolicy policy) {
        return publishOnce(service, record, policy, CallTimeout.DEFAULT);
    }

    /** After {@code timeout} the result is {@link Failure.Unavailable}, but the publish continues and may still be saved. */
    public CompletableFuture<PublishResult> publishOnce(
            ServiceIdentity service, ServiceRecord record, ReaderPolicy policy, CallTimeout timeout) {
        Objects.requireNonNull(timeout, "timeout");
        Objects.requireNonNull(policy, "policy");
        Objects.requireNonNull(record, "record");
        ServicePublisher publisher = createPublisher(service, PublicationObserver.NONE);
        return dispatcher.submitPublish(
                callback -> publisher.publishOnce(record, policy, durabilityGate.guardCall(callback)), timeout);
    }

    /** Withdraws the record that any host has published for {@code service}, unless this router republishes it. */
    public CompletableFuture<PublishResult> withdraw(ServiceIdentity service) {
        return withdraw(service, CallTimeout.DEFAULT);
    }

    /** After {@code timeout} the result is {@link Failure.Unavailable}, but the withdrawal continues and may still be saved. */
    public CompletableFuture<PublishResult> withdraw(ServiceIdentity service, CallTimeout timeout) {
        Objects.requireNonNull(timeout, "timeout");
        ServicePublisher publisher = createPublisher(service, PublicationObserver.NONE);
        return dispatcher.submitPublish(
                callback -> publisher.withdrawOnce(durabilityGate.guardCall(callback)), timeout);
    }

    /** Returns the services that this router republishes across its restarts. */
    public ServiceRegistry getServices() {
        return services;
    }

    /** Returns health, role, peers and tunnels. */
    public CompletableFuture<NodeStatus> getStatus() {
        return dispatcher.submitQuery(this::createStatus);
    }

    /** Returns the floodfills that now hold {@code recordKey}, from the local table and without any traffic. */
    public CompletableFuture<ReplicaGroups> getReplicas(RecordKey recordKey) {
        return dispatcher.submitQuery(() -> node.getReplicas(recordKey));
    }

    /** Returns the floodfill table and then the known candidates, each by position, without any traffic. */
    public CompletableFuture<List<ListedFloodfill>> getFloodfills() {
        return monitor.getFloodfills();
    }

    /** Returns the source of the Prometheus metrics and the console's data. */
    public Monitor getMonitor() {
        return monitor;
    }

    /** Returns the key under which others look this router up. */
    public RecordKey getKey() {
        return key;
    }

    /** Returns the local address of the UDP socket, with the actual port if port 0 was configured. */
    public Endpoint getEndpoint() {
        return resources.getSocket().getLocalEndpoint();
    }

    /** Returns the network file with which this router was started. */
    public NetworkDefinition getNetwork() {
        return network;
    }

    /**
     * Returns a network file with the latest network document, and with seeds from the floodfill table, which is current if the router is healthy.
     */
    public CompletableFuture<NetworkDefinition> exportNetwork() {
        return dispatcher.submitQuery(node::exportNetwork);
    }

    /** Checks a signed network document against the network's state, stores it and sends it to floodfills, from which polls spread it. */
    public CompletableFuture<SubmissionResult> submitDocument(SignedDocument document) {
        Objects.requireNonNull(document, "document");
        return dispatcher.submitOperation(
                callback -> node.getMembership().submitDocument(document, callback),
                failure -> new SubmissionResult.Unavailable(failure.message()));
    }

    public RouterConfig getConfig() {
        return config;
    }

    /** Returns the bearer token of the HTTP API. */
    public String getApiToken() {
        return apiToken;
    }

    /**
     * Stops the router, completes the calls in progress, closes its clients, syncs its writes and releases the port and the directory.
     * The observer of each open publication gets {@link Failure.Unavailable}. Published records are not withdrawn.
     * It may be called repeatedly, and from a callback.
     */
    @Override
    public void close() {
        resources.close();
        dispatcher.close();
    }

    private ServicePublisher createPublisher(ServiceIdentity service, PublicationObserver observer) {
        return new ServicePublisher(
                publishers, node.getClock(), network.parameters(), operationMetrics, service, observer);
    }

    private RouterSnapshot.ServiceCounts countServices() {
        return new RouterSnapshot.ServiceCounts(publishers.countServices(), PublisherTable.MAX_SERVICE_COUNT);
    }

    /** The problems of the host come first, since they can cause all others. */
    private NodeStatus createStatus() {
        return node.getStatus()
                .withCauses(connectionDiagnosis.findProblem().stream().toList())
                .withCauses(resources.findProblems())
                .withProblems(publishers.findProblem().stream().toList())
                .withProblems(publishers.findLapseProblem().stream().toList())
                .withProblems(services.findProblem().stream().toList())
                .withProblems(operationMetrics.findProblems())
                .withProblems(duplicateDetector.findProblem().stream().toList());
    }

    private WatchTable createWatchTable(WatchTable.LookupStarter lookupStarter) {
        return new WatchTable(
                node.getClock(),
                environment.scheduler(),
                watchLookupPermits,
                target -> new WatchState(
                        environment.random(), node.getParameters().getLifetimeMillis(target.getRecordType())),
                lookupStarter);
    }
}
