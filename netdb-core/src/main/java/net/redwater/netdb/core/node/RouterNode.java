package net.redwater.netdb.core.node;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import net.redwater.netdb.core.audit.Auditor;
import net.redwater.netdb.core.bridge.DualStack;
import net.redwater.netdb.core.bridge.Ipv6Field;
import net.redwater.netdb.core.client.ClientFactory;
import net.redwater.netdb.core.client.ClientLimits;
import net.redwater.netdb.core.client.DirectoryClient;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.directory.RelayRecord;
import net.redwater.netdb.core.document.DocumentStore;
import net.redwater.netdb.core.exchange.DirectChannel;
import net.redwater.netdb.core.exchange.Exchange;
import net.redwater.netdb.core.exchange.RequestHandler;
import net.redwater.netdb.core.floodfill.FloodfillServer;
import net.redwater.netdb.core.floodfill.StoreLimits;
import net.redwater.netdb.core.hosting.PublishObserver;
import net.redwater.netdb.core.hosting.Publisher;
import net.redwater.netdb.core.hosting.PublisherFactory;
import net.redwater.netdb.core.membership.Membership;
import net.redwater.netdb.core.membership.MembershipStatus;
import net.redwater.netdb.core.overload.LoadControl;
import net.redwater.netdb.core.overload.PathDelay;
import net.redwater.netdb.core.presence.OwnRecord;
import net.redwater.netdb.core.presence.Presence;
import net.redwater.netdb.core.presence.PresenceSettings;
import net.redwater.netdb.core.presence.PresenceStatus;
import net.redwater.netdb.core.presence.RecentDestinations;
import net.redwater.netdb.core.quota.TrafficQuota;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.RouterIdentity;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.routing.DestinationPolicy;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.routing.ReplicaGroups;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.runtime.Clock;
import net.redwater.netdb.core.runtime.Counter;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.NetworkClock;
import net.redwater.netdb.core.tunnel.PoolKind;
import net.redwater.netdb.core.tunnel.TunnelManager;
import net.redwater.netdb.core.tunnel.TunnelPool;
import net.redwater.netdb.core.tunnel.TunnelStatus;
import net.redwater.netdb.core.wire.DatagramType;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.core.wire.Envelope;
import net.redwater.netdb.core.wire.MalformedMessageException;
import net.redwater.netdb.core.wire.RequestType;
import org.jspecify.annotations.Nullable;

/**
 * One router's protocol logic. The host delivers datagrams to {@link #handleDatagram} and runs the timers and storage
 * callbacks of the {@link Environment}, all on one thread. It stops a router by ceasing to do so: everything that must
 * survive is already durable, so a clean stop and a crash are the same.
 */
public final class RouterNode {
    private static final long PREVIOUS_RECORD_RETRY_MILLIS = 1000;

    private final Environment environment;
    private final NetworkDefinition network;
    private final RouterIdentity identity;
    private final RecordKey routerKey;
    private final Interceptors interceptors;
    private final DestinationPolicy destinationPolicy;
    private final DualStack dualStack;
    private final @Nullable TrafficQuota quota;
    private final Exchange exchange;
    private final NetworkClock clock;
    private final Membership membership;
    private final FloodfillServer floodfillServer;
    private final ClientFactory clientFactory;
    private final PublisherFactory publisherFactory;
    private final OwnRecord ownRecord;
    private final Presence presence;
    private final TunnelManager tunnelManager;
    private final Auditor auditor;
    private final NetworkIdExchange networkIdExchange;
    private final Counter malformedDatagramCounter;
    private final Counter forbiddenSourceCounter;
    private final List<DirectoryClient> clients = new ArrayList<>();
    private UnaryOperator<TunnelPool> auditPoolDecorator = UnaryOperator.identity();

    public RouterNode(
            Environment systemEnvironment,
            NetworkDefinition networkFile,
            RouterIdentity identity,
            NodeOptions options,
            Interceptors interceptors) {
        clock = new NetworkClock(systemEnvironment.clock(), systemEnvironment.scheduler());
        Environment hostEnvironment = systemEnvironment.withClock(clock);
        DocumentStore documentStore = new DocumentStore(hostEnvironment, networkFile);
        network = documentStore.getNetwork();
        NetworkParameters parameters = network.parameters();
        Environment metered = WorkMetrics.meterEnvironment(hostEnvironment);
        ConnectionOptions connection = options.connection();
        quota = connection.quota() == null
                ? null
                : new TrafficQuota(metered.withRandomStream("quota"), connection.quota(), this::handleConnectionChange);
        RecentDestinations destinations = new RecentDestinations(
                metered.withTransport(new LocalDelivery(
                        quota == null ? metered : metered.withTransport(quota),
                        this::isOwnEndpoint,
                        this::dispatchDatagram)),
                parameters,
                options.reachability());
        LoadControl loadControl = new LoadControl(
                metered.withTransport(destinations).withRandomStream("overload"),
                parameters,
                options.bandwidthBytesPerSecond(),
                source -> getMembership().hasFloodfillAt(source));
        destinationPolicy = DestinationPolicy.of(network);
        dualStack = new DualStack(
                metered.withRandomStream("bridge"),
                network,
                connection.ipv6Endpoint(),
                loadControl,
                this::getMembership,
                this::handleIpVersionChange);
        environment = metered.withStorage(loadControl.getStorage())
                .withTransport(new DestinationFilter(dualStack.getTransport(), destinationPolicy, metered.metrics()));

        this.interceptors = interceptors;
        this.identity = identity;
        routerKey = identity.key();
        exchange = new Exchange(
                environment.withRandomStream("exchange"),
                parameters,
                identity,
                position -> getMembership().resolveRelayedTarget(position),
                loadControl,
                () -> getMembership().getMedianTimeMillis());
        DirectChannel directChannel = interceptors.interceptDirectChannel(exchange.getDirectChannel());
        membership = new Membership(
                environment.withRandomStream("membership"),
                clock,
                documentStore,
                identity,
                directChannel,
                loadControl,
                loadControl.getRedundancyBudget(),
                options.membershipCache());
        membership.setOwnExtensions(interceptors.interceptOwnExtensions(
                Ipv6Field.addEndpoint(membership.getOwnExtensions(), connection.ipv6Endpoint())));
        exchange.setOwnVersions(membership.getProtocolStatus().supportedVersions());
        exchange.setMedianLagSupplier(membership::getMedianLagMillis);
        floodfillServer = new FloodfillServer(
                environment.withRandomStream("floodfill"),
                network,
                identity,
                membership,
                directChannel,
                loadControl,
                StoreLimits.ofHeap(options.maxRecordCount(), options.heapBytes()),
                this::createSingleRequestPool);
        Environment clientEnvironment = environment.withRandomStream("client");
        clientFactory = new ClientFactory(
                clientEnvironment,
                network,
                identity,
                membership,
                loadControl,
                ClientLimits.derive(options.firstHopCount(), options.heapBytes()));
        publisherFactory = new PublisherFactory(clientEnvironment, network.parameters(), identity, clientFactory);
        ownRecord = new OwnRecord(
                publisherFactory.createDirectPublisher(identity, directChannel, interceptors::interceptOwnPublish),
                callback -> clientFactory.createDirectClient(directChannel).lookup(routerKey, callback),
                interceptors::handleRetainedRecord);
        presence = new Presence(
                environment.withRandomStream("presence"),
                parameters,
                identity,
                new PresenceSettings(
                        options.endpoint(),
                        options.endpointFixed(),
                        options.reachability(),
                        options.floodfillMode(),
                        options.bandwidthBytesPerSecond(),
                        connection.ipv6Endpoint(),
                        options.firstHopCount()),
                membership,
                directChannel,
                loadControl,
                destinations,
                ownRecord,
                dualStack,
                quota,
                () -> computeRoutingKey(routerKey));
        tunnelManager = new TunnelManager(
                environment.withRandomStream("tunnel"),
                parameters,
                identity,
                presence,
                exchange,
                membership,
                options.firstHopCount());
        tunnelManager.setRelayCondition(() -> getRelayState() == TrafficQuota.State.SERVING);
        auditor = new Auditor(
                environment.withRandomStream("audit"),
                network,
                routerKey.getPosition(),
                membership,
                () -> auditPoolDecorator.apply(createSingleRequestPool()),
                this::getStoredRecords);
        networkIdExchange =
                new NetworkIdExchange(environment, identity.encryptionKeyPair().getPublicKey(), parameters.networkId());
        malformedDatagramCounter = environment
                .metrics()
                .getCounter("malformed_datagrams", "Datagrams dropped because they did not parse.");
        forbiddenSourceCounter = environment
                .metrics()
                .getCounter(
                        "forbidden_source_datagrams",
                        "Datagrams dropped because the network does not permit their source address.");

        registerHandler(RequestType.MEMBERSHIP, membership);
        registerHandler(RequestType.DOCUMENT, membership.getDocuments());
        FloodfillServer.REQUEST_TYPES.forEach(type -> registerHandler(type, floodfillServer));
        presence.registerHandlers(this::registerHandler, this::getStoredRecords);
    }

    /**
     * Starts the timers. {@code isFirstStart} must be true only if the identity has never {@link #runOnFirstTable had a table}:
     * it lets a founder count its empty record store as complete (R7).
     */
    public void start(boolean isFirstStart) {
        tunnelManager.start();
        if (isFirstStart) {
            exchange.recordFirstStart();
            ownRecord.recordFirstStart();
        } else {
            membership.recordRestart();
        }
        membership.start();
        floodfillServer.start(isFirstStart);
        OptionalLong storedTimeMillis = floodfillServer.findLatestPublishTimeMillis();
        membership.recordFormerTableSize(floodfillServer.getMinTableSize(), storedTimeMillis);
        storedTimeMillis.ifPresent(clock::recordStoredTime);
        if (!isFirstStart && storedTimeMillis.isEmpty()) {
            membership.reportRecordLoss();
        }
        membership.setRecordLossListener(() -> {
            publisherFactory.discardStoredSchedules();
            presence.requestPublish();
        });
        presence.start();
        if (quota != null) {
            quota.start();
        }
        auditor.start();
    }

    /** Wraps the pool of each audit in {@code decorator}, outside the earlier ones. For test networks. */
    public void decorateAuditPools(UnaryOperator<TunnelPool> decorator) {
        UnaryOperator<TunnelPool> inner = auditPoolDecorator;
        auditPoolDecorator = pool -> decorator.apply(inner.apply(pool));
    }

    /** Runs {@code task} once, when this router has a table and before it acknowledges any record. Call it before {@link #start}. */
    public void runOnFirstTable(Runnable task) {
        Queue<Runnable> pendingTasks = new ArrayDeque<>(List.of(task));
        membership.addListener(() -> {
            if (!pendingTasks.isEmpty() && membership.isReadable()) {
                pendingTasks.remove().run();
            }
        });
    }

    public void handleDatagram(Endpoint source, byte[] receivedBytes) {
        if (quota != null) {
            quota.countDatagram(source, receivedBytes);
        }
        dispatchDatagram(source, receivedBytes);
    }

    private void dispatchDatagram(Endpoint peer, byte[] receivedBytes) {
        if (!destinationPolicy.isPermitted(peer) && !destinationPolicy.isPermittedIpv6Peer(peer)) {
            forbiddenSourceCounter.increment();
            return;
        }
        try {
            // No field of a datagram is known yet. None is passed on, so none can mark a tunnel (R11).
            byte[] datagram = Envelope.decode(receivedBytes).message();
            DatagramType type = DatagramType.of(datagram);
            Endpoint source = dualStack.resolveSender(peer, type, datagram);
            if (source == null
                    || (type == DatagramType.BUILD_REQUEST && getRelayState() == TrafficQuota.State.SUSPENDED)) {
                return;
            }
            if (type.isTunnelTraffic()) {
                tunnelManager.handleDatagram(source, type, datagram);
            } else if (type == DatagramType.NETWORK_ID_REQUEST || type == DatagramType.NETWORK_ID_REPLY) {
                // A reply belongs to the socket of a diagnosis, and never to this one.
                if (type == DatagramType.NETWORK_ID_REQUEST && !membership.isOptedOut()) {
                    networkIdExchange.handleRequest(source, datagram);
                }
            } else if (type == DatagramType.HOT_KEY_PUSH) {
                membership.handleHotKeyPush(source, datagram);
            } else {
                exchange.handleDatagram(source, type, datagram);
            }
        } catch (MalformedMessageException exception) {
            malformedDatagramCounter.increment();
        }
    }

    /** Creates a client identity. The same {@code identityName} resumes the same memory of versions after a restart. */
    public DirectoryClient createClient(String identityName) {
        DirectoryClient client = clientFactory.createClient(identityName, createPool(PoolKind.CLIENT));
        clients.removeIf(DirectoryClient::isClosed);
        clients.add(client);
        return client;
    }

    public Publisher createPublisher(ServiceIdentity service) {
        return createPublisher(service, UnaryOperator.identity());
    }

    /** {@code interceptor} decorates the observer of each publish, renewals and retries included. */
    public Publisher createPublisher(ServiceIdentity service, UnaryOperator<PublishObserver> interceptor) {
        return publisherFactory.createPublisher(service, createPool(PoolKind.SERVICE), interceptor);
    }

    /** Sets the options of this router's record. {@code listener} gets the result of each publish that has them. */
    public void setOptions(Map<String, String> options, Consumer<OperationResult> listener) {
        presence.setOptions(options, listener);
    }

    /** Fetches records of random other routers through tunnels of their own. {@code sampleCallback} gets one list per floodfill. */
    public Cancellable sampleRouters(
            Consumer<List<List<RelayRecord>>> sampleCallback, Consumer<OperationResult> failureCallback) {
        return clientFactory.sampleRouters(
                createPool(PoolKind.SERVICE),
                sources -> sampleCallback.accept(sources.stream()
                        .map(source -> source.stream()
                                .filter(relay -> !relay.contact().routerKey().equals(routerKey))
                                .toList())
                        .toList()),
                failureCallback);
    }

    /** Looks up this router's own record, without a tunnel. */
    public void lookupOwnRecord(Consumer<OperationResult> callback) {
        clientFactory.createDirectClient(exchange.getDirectChannel()).lookup(routerKey, callback);
    }

    /** Returns the last version of this router's record that was signed on this disk, or 0. */
    public long getLastOwnVersion() {
        return ownRecord.getLastVersion();
    }

    public RunMarker createRunMarker() {
        return new RunMarker(
                environment, identity, clientFactory, publisherFactory, exchange.getDirectChannel(), presence);
    }

    /**
     * Looks up the record of this router's last run, and repeats a failed lookup if {@code repeatsFailure}. Call it before {@link #start};
     * the first publish waits for its result.
     */
    public void lookupPreviousRecord(boolean repeatsFailure, Consumer<OperationResult> callback) {
        presence.pausePublishing();
        schedulePreviousRecordLookup(0, repeatsFailure, callback);
    }

    private void schedulePreviousRecordLookup(
            long delayMillis, boolean repeatsFailure, Consumer<OperationResult> callback) {
        environment
                .scheduler()
                .schedule(
                        delayMillis,
                        () -> lookupOwnRecord(result -> {
                            boolean failed = result instanceof OperationResult.Unavailable
                                    || result instanceof OperationResult.Busy;
                            if (failed && repeatsFailure) {
                                schedulePreviousRecordLookup(PREVIOUS_RECORD_RETRY_MILLIS, repeatsFailure, callback);
                            } else {
                                callback.accept(result);
                                presence.resumePublishing();
                            }
                        }));
    }

    /** Returns the current replicas of {@code key} in the local table. Sends nothing. */
    public ReplicaGroups getReplicas(RecordKey key) {
        return membership.getTable().getReplicas(computeRoutingKey(key));
    }

    /** Returns the clock by which this router judges expiry: the host's, unless the floodfills have shown it to be wrong. */
    public Clock getClock() {
        return environment.clock();
    }

    /** Returns the parameters as the operators' changes leave them at each use. Only the router's thread may read them. */
    public NetworkParameters getParameters() {
        return network.parameters();
    }

    /** Returns a network file with the latest documents, and with seniors of the table as its seeds. */
    public NetworkDefinition exportNetwork() {
        NetworkDefinition exported =
                membership.getDocuments().exportNetwork(position -> !membership.isSilent(position));
        return exported.withSeeds(
                Stream.concat(exported.seeds().stream(), dualStack.getDirectory().exportSeeds().stream())
                        .toList());
    }

    /** Returns the endpoints at which this router asks others to reach it. Its requests should leave from their addresses. */
    public List<Endpoint> getAdvertisedEndpoints() {
        return presence.getAdvertisedEndpoints();
    }

    /** Returns whether this router uses an IPv4 network over IPv6. */
    public boolean isBridged() {
        return dualStack.isBridged();
    }

    public Membership getMembership() {
        return membership;
    }

    /** Returns a live view of the records that this router holds durably as a floodfill. */
    public Map<RoutingKey, SignedRecord> getStoredRecords() {
        return floodfillServer.getRecords();
    }

    public NodeStatus getStatus() {
        MembershipStatus membershipStatus = membership.getStatus();
        PresenceStatus presenceStatus = presence.getStatus();
        TunnelStatus tunnelStatus = tunnelManager.getStatus();
        long clockOffsetMillis = membershipStatus.clockOffsetMillis().orElse(0);
        NodeStatus.Role role = switch (membershipStatus.state()) {
            case ESTABLISHED -> NodeStatus.Role.FLOODFILL;
            case CANDIDATE -> NodeStatus.Role.CANDIDATE;
            case NONE -> presenceStatus.relay() ? NodeStatus.Role.RELAY : NodeStatus.Role.CLIENT;
        };
        return new NodeStatus(
                routerKey,
                findProblems(clockOffsetMillis),
                role,
                presenceStatus.roleReason(),
                membershipStatus.probationLeftMillis(),
                presenceStatus.reachability(),
                clockOffsetMillis,
                membership.getTable(),
                membershipStatus.candidatePositions(),
                presence.getRelays().size(),
                tunnelStatus.readyTunnelCount(),
                tunnelStatus.relayedTunnelCount(),
                getStoredRecords().size(),
                membership.getProtocolStatus(),
                membership.getDocuments().getStatus(),
                new ConnectionStatus(dualStack.getBridgeCount(), quota == null ? null : quota.getStatus()));
    }

    private List<String> findProblems(long clockOffsetMillis) {
        List<String> problems = new ArrayList<>();
        long delayMillis = exchange.getLoadControl().getPathDelayMillis();
        String latency = PathDelay.describeLatency(delayMillis);
        if (latency != null
                && (PathDelay.isUnusable(delayMillis) || !membership.isReady() || membership.isIsolated())) {
            problems.add("Lookups and publishes time out, because " + latency + ". Check the uplink for a queue.");
        }
        String mismatch = membership.findIncompatibility();
        if (mismatch != null) {
            problems.add("Lookups and publishes are refused, because " + mismatch + ".");
        } else if (!membership.isReady() && latency == null) {
            problems.add("No current floodfill table: too few seeds or floodfills have answered"
                    + (getClock().isVerified() ? "." : " and confirmed the clock."));
        }
        if (membership.isIsolated() && latency == null) {
            problems.add("Most floodfills are unreachable, so this router assumes that it is cut off.");
        }
        String membershipProblem = membership.findProblem();
        if (membershipProblem != null && latency == null) {
            problems.add(membershipProblem);
        }
        Endpoint unreachable = membership.findUnreachableEndpoint();
        if (unreachable != null) {
            problems.add("Floodfills get no answer from " + unreachable + ", so they do not list this router there. "
                    + (latency == null
                            ? "Check udp_advertise and the firewall."
                            : "The likely cause is that " + latency + "."));
        }
        Endpoint unreachableRelay = presence.findUnreachableEndpoint();
        if (unreachableRelay != null && unreachable == null && latency == null) {
            problems.add("Floodfills get no answer from " + unreachableRelay
                    + ", which this router's record advertises. Check udp_advertise and the firewall.");
        }
        if (clientFactory.isVersionMemoryFull()) {
            problems.add(
                    "Lookups of further keys are BUSY until older ones expire, because a client identity has filled its share of the memory of versions. Reuse identities, or divide the lookups among more routers.");
        }
        String floodfillProblem = floodfillServer.findProblem();
        if (floodfillProblem != null) {
            problems.add(floodfillProblem);
        }
        clients.removeIf(DirectoryClient::isClosed);
        if (!clients.isEmpty() && clients.stream().noneMatch(DirectoryClient::isReady)) {
            problems.add("No tunnel is ready; " + presence.getRelays().size() + " relays are known.");
        }
        // Two clocks may differ by the maximum skew, so each may be off by half of it.
        if (Math.abs(clockOffsetMillis) > network.parameters().maxClockSkewMillis() / 2) {
            problems.add("The clock is " + Math.abs(clockOffsetMillis) / 1000 + " s "
                    + (clockOffsetMillis > 0 ? "ahead of" : "behind") + " the network's; correct the system time.");
        }
        return problems;
    }

    private void handleIpVersionChange() {
        if (dualStack.isBridged()) {
            membership.restartPolling();
        }
        handleConnectionChange();
    }

    private void handleConnectionChange() {
        presence.handleConnectionChange();
    }

    /** Routers build tunnels through any member of the table, so a floodfill relays until it has been removed. */
    private TrafficQuota.State getRelayState() {
        return quota == null || membership.getTable().contains(routerKey)
                ? TrafficQuota.State.SERVING
                : quota.getState();
    }

    private boolean isOwnEndpoint(Endpoint endpoint) {
        return presence.isOwnEndpoint(endpoint);
    }

    private RoutingKey computeRoutingKey(RecordKey key) {
        return network.getRoutingKeyAt(
                environment.crypto(), key, environment.clock().getWallTimeMillis());
    }

    private void registerHandler(RequestType type, RequestHandler handler) {
        exchange.registerHandler(
                type,
                WorkMetrics.meterHandler(environment.metrics(), type, interceptors.interceptHandler(type, handler)));
    }

    private TunnelPool createSingleRequestPool() {
        return tunnelManager.createPool(PoolKind.SINGLE_REQUEST);
    }

    private TunnelPool createPool(PoolKind kind) {
        return interceptors.interceptPool(tunnelManager.createPool(kind), exchange.getDirectChannel());
    }
}
