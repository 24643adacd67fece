package net.redwater.netdb.testbed.simulator;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.membership.roster.MembershipCache;
import net.redwater.netdb.core.node.NodeOptions;
import net.redwater.netdb.core.presence.FloodfillMode;
import net.redwater.netdb.core.presence.Reachability;
import net.redwater.netdb.core.record.EntryPoint;
import net.redwater.netdb.core.record.Identity;
import net.redwater.netdb.core.record.LookupTarget;
import net.redwater.netdb.core.record.RecordHeader;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.RouterIdentity;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.routing.ReplicaGroups;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.router.config.RouterConfig;
import net.redwater.netdb.testbed.driver.NodeCustomizer;
import net.redwater.netdb.testbed.network.AddressTable;
import net.redwater.netdb.testbed.network.LinkModel;
import net.redwater.netdb.testbed.network.Partition;
import net.redwater.netdb.testbed.plan.Plan;

/**
 * A network of production routers for hand-written whole-system tests. It runs on the caller's thread, and time advances
 * only within calls that say so. It holds no resources.
 *
 * <pre>{@code
 * SimulatedNetwork network = SimulatedNetwork.builder().start();
 * ServiceIdentity service = network.createService();
 * network.getRouter(20).publish(service, network.createRecord());
 * network.getClosestReplicas(service.address()).get(0).crash();
 * OperationResult result = network.getRouter(21).lookup(service.address());
 * }</pre>
 */
public final class SimulatedNetwork {
    private static final long CONDITION_POLL_INTERVAL_MILLIS = 10;
    private static final long HEALTH_TIMEOUT_MILLIS = 120_000;
    private static final long OPERATION_TIMEOUT_MILLIS = 10_000;
    private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

    final LinkModel linkModel;
    final NodeCustomizer customizer;
    final AddressTable addresses = new Addresses();
    private final MembershipCache membershipCache = new MembershipCache();

    private final RandomGenerator random;
    private final CryptoSuite crypto;
    private final SimulatedHost host;
    private final NetworkDefinition definition;
    private final List<SimulatedRouter> routers = new ArrayList<>();
    private final Map<Endpoint, SimulatedRouter> routersByEndpoint = new HashMap<>();

    SimulatedNetwork(SimulatedNetworkBuilder settings) {
        SimulationOptions options = new SimulationOptions(1, settings.realCrypto);
        linkModel = new LinkModel(settings.seed, settings.minRttMillis, settings.maxRttMillis, settings.lossPercent);
        customizer = settings.customizer;
        random = new SplittableRandom(settings.seed);
        crypto = options.createCrypto();
        host = new SimulatedHost(
                settings.seed,
                settings.floodfillCount + settings.relayCount,
                linkModel.getMinOneWayDelayMicros(),
                options,
                settings.processor);
        List<Floodfill> founders = new ArrayList<>();
        for (int ageDays = settings.floodfillCount + 1; ageDays > 1; ageDays--) {
            Contact contact = addRouter(Reachability.PUBLIC, FloodfillMode.ON).getContact();
            founders.add(new Floodfill(contact, Plan.START_MILLIS - ageDays * DAY_MILLIS));
        }
        for (int index = 0; index < settings.relayCount; index++) {
            addRouter(Reachability.PUBLIC, FloodfillMode.OFF);
        }
        List<Contact> seeds = founders.stream()
                .limit(settings.seedCount)
                .map(Floodfill::contact)
                .toList();
        definition = new NetworkDefinition(settings.parameters, settings.epochSchedule, founders, seeds);
    }

    public static SimulatedNetworkBuilder builder() {
        return new SimulatedNetworkBuilder();
    }

    public NetworkDefinition getDefinition() {
        return definition;
    }

    public CryptoSuite getCrypto() {
        return crypto;
    }

    /** Returns the true Unix time. */
    public long getTimeMillis() {
        return host.getTimeMicros() / 1000;
    }

    public List<SimulatedRouter> getRouters() {
        return List.copyOf(routers);
    }

    public SimulatedRouter getRouter(int routerIndex) {
        return routers.get(routerIndex);
    }

    /** Adds a router with a new identity. It joins from the seeds once it is started. */
    public SimulatedRouter addRouter(Reachability reachability, FloodfillMode floodfillMode) {
        return addRouter(RouterIdentity.derive(crypto, generateSeed()), reachability, floodfillMode);
    }

    /** Adds a stopped router at a new address. A {@code FIREWALLED} one is behind a NAT. */
    public SimulatedRouter addRouter(RouterIdentity identity, Reachability reachability, FloodfillMode floodfillMode) {
        int index = routers.size();
        NodeOptions options = RouterConfig.builder()
                .reachability(reachability)
                .floodfill(floodfillMode)
                .build()
                .createNodeOptions(SimulatedHost.getEndpoint(index), membershipCache);
        SimulatedRouter router = new SimulatedRouter(this, index, host.createRouterHost(index), identity, options);
        routers.add(router);
        routersByEndpoint.put(options.endpoint(), router);
        routersByEndpoint.put(router.getIpv6Endpoint(), router);
        return router;
    }

    public ServiceIdentity createService() {
        return ServiceIdentity.derive(crypto, generateSeed());
    }

    /** Returns a record with one random entry point, which a lookup returns unchanged. */
    public ServiceRecord createRecord() {
        RecordKey gateway = RouterIdentity.deriveKey(crypto, generateSeed());

        return new ServiceRecord(List.of(new EntryPoint(gateway, 1, RecordHeader.MAX_INTEGER)), Map.of());
    }

    /** Returns the closest group of {@code target} at the true time, closest first, considering the founders only. */
    public List<SimulatedRouter> getClosestReplicas(LookupTarget target) {
        return resolveContacts(getFounderGroups(target).closest());
    }

    /** Like {@link #getClosestReplicas}, for the senior group. */
    public List<SimulatedRouter> getSeniorReplicas(LookupTarget target) {
        return resolveContacts(getFounderGroups(target).senior());
    }

    private ReplicaGroups getFounderGroups(LookupTarget target) {
        RoutingKey routingKey = definition.getRoutingKeyAt(crypto, target.getKey(), getTimeMillis());
        return FloodfillTable.of(definition.founders()).getReplicas(routingKey);
    }

    /** Returns the routers at the endpoints of {@code contacts}, in the same order. */
    public List<SimulatedRouter> resolveContacts(List<Contact> contacts) {
        return contacts.stream()
                .map(contact -> Objects.requireNonNull(
                        routersByEndpoint.get(contact.endpoint()), () -> "no router at " + contact.endpoint()))
                .toList();
    }

    /** Separates {@code members}, as a group, from all other routers until {@link #removePartitions}. */
    public void partitionRouters(Collection<SimulatedRouter> members) {
        BitSet memberIndexes = new BitSet();
        members.forEach(router -> memberIndexes.set(router.getIndex()));
        linkModel.addPartition(new Partition(memberIndexes, host.getTimeMicros(), Long.MAX_VALUE));
    }

    public void removePartitions() {
        linkModel.removePartitions();
    }

    public void advanceTime(long durationMillis) {
        host.runUntil(host.getTimeMicros() + durationMillis * 1000);
    }

    /** Advances time in steps of 10 ms until {@code condition} holds, or throws {@link IllegalStateException}. */
    public void runUntil(BooleanSupplier condition, long timeoutMillis) {
        runUntil(condition, timeoutMillis, () -> "the condition is false");
    }

    private void runUntil(BooleanSupplier condition, long timeoutMillis, Supplier<String> failureDescription) {
        long deadlineMillis = getTimeMillis() + timeoutMillis;
        while (!condition.getAsBoolean()) {
            if (getTimeMillis() > deadlineMillis) {
                throw new IllegalStateException(
                        "after timeoutMillis=" + timeoutMillis + ", " + failureDescription.get());
            }
            advanceTime(CONDITION_POLL_INTERVAL_MILLIS);
        }
    }

    /** Advances time until every router that is neither stopped nor paused is healthy, for at most 2 minutes. */
    public void runUntilHealthy() {
        runUntil(
                () -> findProblems().findAny().isEmpty(),
                HEALTH_TIMEOUT_MILLIS,
                () -> findProblems().collect(Collectors.joining("; ")));
    }

    /** Starts {@code operation} with a callback, and advances time until its result arrives, for at most 10 s. */
    public OperationResult awaitResult(Consumer<Consumer<OperationResult>> operation) {
        List<OperationResult> results = new ArrayList<>();
        operation.accept(results::add);
        runUntil(() -> !results.isEmpty(), OPERATION_TIMEOUT_MILLIS, () -> "the operation has no result");
        return results.get(0);
    }

    private Stream<String> findProblems() {
        return routers.stream()
                .filter(SimulatedRouter::isActive)
                .flatMap(router ->
                        router.getNode().getStatus().problems().stream().map(problem -> router + ": " + problem));
    }

    private byte[] generateSeed() {
        byte[] seed = new byte[Identity.SEED_BYTES];
        random.nextBytes(seed);
        return seed;
    }

    private final class Addresses implements AddressTable {
        @Override
        public Endpoint getEndpoint(int routerIndex) {
            return SimulatedHost.getEndpoint(routerIndex);
        }

        @Override
        public int findRouterIndex(Endpoint endpoint) {
            SimulatedRouter router = routersByEndpoint.get(endpoint);
            return router == null ? -1 : router.getIndex();
        }

        @Override
        public int findDestinationIndex(int sourceIndex, Endpoint destination) {
            int index = findRouterIndex(destination);
            return index >= 0 && destination.isIpv4() != needsIpv6(sourceIndex, index) ? index : -1;
        }

        @Override
        public Endpoint getSourceEndpoint(int sourceIndex, int destinationIndex) {
            return needsIpv6(sourceIndex, destinationIndex)
                    ? routers.get(sourceIndex).getIpv6Endpoint()
                    : getEndpoint(sourceIndex);
        }

        /** Two routers that have IPv4 have no IPv6 path, so that the routers of a datagram determine its IP version. */
        private boolean needsIpv6(int firstIndex, int secondIndex) {
            return routers.get(firstIndex).isIpv6Only()
                    || routers.get(secondIndex).isIpv6Only();
        }
    }
}
