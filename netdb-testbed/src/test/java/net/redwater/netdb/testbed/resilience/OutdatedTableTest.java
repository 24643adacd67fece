package net.redwater.netdb.testbed.resilience;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.exchange.RequestHandler;
import net.redwater.netdb.core.membership.state.MembershipMessage;
import net.redwater.netdb.core.node.Interceptors;
import net.redwater.netdb.core.presence.FloodfillMode;
import net.redwater.netdb.core.presence.Reachability;
import net.redwater.netdb.core.record.RecordType;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.core.wire.RequestType;
import net.redwater.netdb.testbed.driver.ForwardingStorage;
import net.redwater.netdb.testbed.driver.NodeCustomizer;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import net.redwater.netdb.testing.FailureRate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Lookups by a reader whose floodfills keep a table that the publisher's side has replaced. */
class OutdatedTableTest {
    private static final int SERVICE_COUNT = 4;
    private static final String DENIED_LOOKUP = "lookup of the saved record";
    private static final Set<Storage.Table> RECORD_TABLES =
            EnumSet.of(Storage.Table.RECORDS, Storage.Table.REPLICA_STATE, Storage.Table.RETIREMENTS);

    /** Whether the router with an index sends no datagram to an endpoint. */
    private BiPredicate<Integer, Endpoint> isLinkDown = (routerIndex, destination) -> false;

    /** Whether the router with an index drops a request. */
    private BiPredicate<Integer, IncomingRequest> isRequestLost = (routerIndex, request) -> false;

    /** Whether routers that start find no row of {@code state.db}. */
    private boolean stateDatabaseLost;

    /** The membership rows that the router with an index finds instead. */
    private Map<Integer, List<Map.Entry<byte[], byte[]>>> restoredRows = Map.of();

    private final Map<Integer, Storage> storages = new HashMap<>();

    @ParameterizedTest
    @ValueSource(longs = {1000, 20, 1})
    void floodfillsThatStoppedJustBeforeARemovalConfirmNoOldTable(long leadMillis) {
        // The simulation is deterministic, so a first run gives the time of the removal.
        SimulatedNetwork referenceNetwork = startNetworkAndCrashThreeOfTwelve();
        referenceNetwork.runUntil(() -> getTableSize(referenceNetwork.getRouter(3)) < 12, 150_000);
        SimulatedNetwork network = startNetworkAndCrashThreeOfTwelve();
        network.advanceTime(referenceNetwork.getTimeMillis() - network.getTimeMillis() - leadMillis);
        getRouters(network, 3, 5).forEach(SimulatedRouter::crash);
        network.advanceTime(150_000);
        getRouters(network, 5, 7).forEach(SimulatedRouter::crash);
        network.advanceTime(90_000);

        List<SimulatedRouter> removedSide = concat(getRouters(network, 0, 7), getRouters(network, 12, 18));
        network.partitionRouters(removedSide);
        removedSide.forEach(SimulatedRouter::start);
        // Both sides refuse lookups until what they may lack has expired.
        awaitServiceRetention(network);

        for (int index = 0; index < SERVICE_COUNT; index++) {
            ServiceIdentity service = network.createService();
            assertNotDenied(
                    network.getRouter(12), service, network.getRouter(23).publish(service, network.createRecord()));
        }
    }

    @Test
    void removedSideWhoseBridgePollsLateMissesNoSave() {
        SimulatedNetwork network = startNetwork(13);
        // The side is half of both groups of the service, which makes a read. The bridge is in neither group.
        ServiceIdentity service = findService(
                network, candidate -> findCommonReplicas(network, candidate).size() == 4);
        List<SimulatedRouter> side = findCommonReplicas(network, service);
        List<SimulatedRouter> majority = new ArrayList<>(getRouters(network, 0, 13));
        SimulatedRouter bridge = majority.stream()
                .filter(router -> !network.getClosestReplicas(service.address()).contains(router)
                        && !network.getSeniorReplicas(service.address()).contains(router))
                .findFirst()
                .orElseThrow();
        majority.removeAll(concat(side, List.of(bridge)));
        separateSides(concat(side, getRouters(network, 13, 19)), concat(majority, getRouters(network, 19, 25)));
        isRequestLost = (routerIndex, request) -> majority.contains(network.getRouter(routerIndex))
                && bridge.getContact().endpoint().equals(request.getSource())
                && RequestType.of(request.getPayload()) == RequestType.MEMBERSHIP
                && MembershipMessage.read(RequestType.createReader(request.getPayload())) == MembershipMessage.POLL;
        network.advanceTime(200_000);

        OperationResult result = network.getRouter(24).publish(service, network.createRecord());
        dropLookups(network, majority);

        assertNotDenied(network.getRouter(13), service, result);
    }

    @Test
    @FailureRate(runCount = 6, maxFailureCount = 2, failure = "publish by router 20")
    void bridgeThatMissedAStoreCompletesNoReadInTheOldTable() {
        SimulatedNetwork network = startNetwork(9);
        network.advanceTime(44_000 - network.getTimeMillis() % 10_000);
        List<SimulatedRouter> volunteers = addVolunteers(network, 4);
        List<SimulatedRouter> smallerSide = concat(getRouters(network, 0, 4), getRouters(network, 9, 15));
        separateSides(getRouters(network, 0, 4), volunteers);
        volunteers.forEach(SimulatedRouter::start);
        network.advanceTime(15_000);
        separateSides(smallerSide, concat(getRouters(network, 4, 8), getRouters(network, 15, 25)));
        network.advanceTime(120_000);

        // The smaller side makes a read of this service only with the bridge, so the volunteers accept its store.
        ServiceIdentity service = findService(
                network,
                candidate -> !network.getClosestReplicas(candidate.address()).containsAll(getRouters(network, 0, 4)));
        // Router 8 is the bridge. It misses the store, and relays none to the smaller side.
        Endpoint bridgeEndpoint = network.getRouter(8).getContact().endpoint();
        isRequestLost = (routerIndex, request) -> switch (RequestType.of(request.getPayload())) {
            case STORE, FLOOD -> routerIndex < 4 || routerIndex == 8;
            case RECONCILE -> bridgeEndpoint.equals(request.getSource());
            default -> false;
        };
        OperationResult result = network.getRouter(20).publish(service, network.createRecord());
        dropLookups(network, getRouters(network, 4, 8));

        assertNotDenied(network.getRouter(9), service, result);

        // With the bridge, the save is one in the common table too.
        isRequestLost = (routerIndex, request) -> routerIndex < 4
                && EnumSet.of(RequestType.STORE, RequestType.FLOOD).contains(RequestType.of(request.getPayload()));
        DirectoryAssertions.assertSaved(network.getRouter(20), service, network.createRecord());
    }

    @Test
    void servingMembersThatMissTheRemovalOfOptOutsDenyNoSave() {
        SimulatedNetwork network = startNetwork(12);
        List<SimulatedRouter> optedOut = getRouters(network, 0, 6);
        List<SimulatedRouter> restarted = getRouters(network, 0, 8);
        optedOut.forEach(ShrinkingTableTest::restartOptedOut);
        network.advanceTime(45_000);
        restarted.forEach(SimulatedRouter::start);
        awaitTableSize(network, getRouters(network, 8, 12), 6);

        network.partitionRouters(concat(restarted, getRouters(network, 12, 18)));
        // The partition can interrupt the catch-up in the smaller table.
        awaitServiceRetention(network);

        assertSaveNotDenied(network, network.getRouter(23), network.getRouter(12));
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 9})
    void foundersThatLostOnlyTheirStateDatabaseDenyNoSave(int laterCount) {
        SimulatedNetwork network = startGrownNetwork(laterCount);
        ServiceIdentity service = network.createService();
        ServiceRecord record = network.createRecord();
        List<SimulatedRouter> founderSide = getRouters(network, 0, 9);
        network.partitionRouters(founderSide);

        restartWithoutStateDatabase(founderSide);
        network.advanceTime(60_000);
        // The evidence of the growth must outlast a further restart.
        restartWithoutStateDatabase(founderSide);
        network.advanceTime(60_000);
        DirectoryAssertions.assertSaved(network.getRouter(14), service, record);

        assertThat(network.getRouter(3).lookup(service.address()).getStatus())
                .as("lookup beside the founders")
                .isEqualTo(OperationResult.Status.UNAVAILABLE);
        assertThat(network.getRouter(0).getNode().getStatus().problems())
                .anyMatch(problem -> problem.contains("waits for a later floodfill"));

        network.removePartitions();
        awaitTableSize(network, network.getRouters(), 3 + laterCount);
        network.runUntilHealthy();
        DirectoryAssertions.assertFound(network.getRouter(3), service, record);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recoveryOrStateDatabaseFromBeforeTheGrowthDeniesNoSave(boolean restoresState) {
        SimulatedNetwork network = startNetwork(3);
        List<SimulatedRouter> founders = getRouters(network, 0, 3);
        NetworkDefinition definition =
                restoresState ? network.getDefinition() : ShrinkingTableTest.declareRecovery(network, founders);
        founders.forEach(router -> router.start(definition));
        network.advanceTime(60_000);
        Map<Integer, List<Map.Entry<byte[], byte[]>>> rowsBeforeGrowth = new HashMap<>();
        for (int index = 0; index < 3; index++) {
            List<Map.Entry<byte[], byte[]>> rows = new ArrayList<>();
            storages.get(index).load(Storage.Table.MEMBERSHIP, (key, value) -> rows.add(Map.entry(key, value)));
            rowsBeforeGrowth.put(index, rows);
        }
        addVolunteers(network, 9).forEach(SimulatedRouter::start);
        awaitTableSize(network, network.getRouters(), 12);
        network.advanceTime(70_000);
        List<SimulatedRouter> founderSide = getRouters(network, 0, 9);
        network.partitionRouters(founderSide);

        restoredRows = restoresState ? rowsBeforeGrowth : Map.of();
        stateDatabaseLost = true;
        founderSide.forEach(router -> router.start(definition));
        awaitServiceRetention(network);

        assertSaveNotDenied(network, network.getRouter(14), network.getRouter(3));
        network.removePartitions();
        awaitTableSize(network, network.getRouters(), 12);
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 9})
    void networkRecoversIfAllFloodfillsLoseOnlyTheirStateDatabase(int laterCount) {
        SimulatedNetwork network = startGrownNetwork(laterCount);
        ServiceIdentity service = network.createService();
        ServiceRecord record = network.createRecord();
        DirectoryAssertions.assertSaved(network.getRouter(3), service, record);

        restartWithoutStateDatabase(network.getRouters());
        awaitTableSize(network, network.getRouters(), 3 + laterCount);
        network.advanceTime(60_000);

        assertNotDenied(network.getRouter(4), service, network.getRouter(3).publish(service, record));
        awaitServiceRetention(network);
        DirectoryAssertions.assertSaved(network.getRouter(3), network.createService(), network.createRecord());
    }

    /** The founders of a network that never grew, or whose later floodfills make no split, need no operator. */
    @ParameterizedTest
    @CsvSource({"0, false", "1, false", "9, true"})
    void foundersThatLostOnlyTheirStateDatabaseServeAlone(int laterCount, boolean declaresRecovery) {
        SimulatedNetwork network = startGrownNetwork(laterCount);
        getRouters(network, 15, 15 + laterCount).forEach(SimulatedRouter::crash);
        List<SimulatedRouter> founders = getRouters(network, 0, 3);
        NetworkDefinition definition =
                declaresRecovery ? ShrinkingTableTest.declareRecovery(network, founders) : network.getDefinition();

        stateDatabaseLost = true;
        getRouters(network, 0, 15).forEach(router -> router.start(definition));
        awaitServiceRetention(network);

        DirectoryAssertions.assertSaved(network.getRouter(3), network.createService(), network.createRecord());
    }

    private void restartWithoutStateDatabase(List<SimulatedRouter> routers) {
        stateDatabaseLost = true;
        routers.forEach(SimulatedRouter::start);
        stateDatabaseLost = false;
    }

    /** Returns a network of 3 founders and 12 relays that has gained {@code laterCount} floodfills. */
    private SimulatedNetwork startGrownNetwork(int laterCount) {
        SimulatedNetwork network = startNetwork(3);
        addVolunteers(network, laterCount).forEach(SimulatedRouter::start);
        awaitTableSize(network, network.getRouters(), 3 + laterCount);
        network.advanceTime(70_000);
        return network;
    }

    private static void assertSaveNotDenied(
            SimulatedNetwork network, SimulatedRouter publisher, SimulatedRouter reader) {
        for (int index = 0; index < SERVICE_COUNT; index++) {
            ServiceIdentity service = network.createService();
            OperationResult result = publisher.publish(service, network.createRecord());
            assertThat(result).isInstanceOf(OperationResult.Saved.class);
            assertNotDenied(reader, service, result);
        }
    }

    /** Either side may be the one that refuses. */
    private static void assertNotDenied(
            SimulatedRouter reader, ServiceIdentity service, OperationResult publishResult) {
        assertThat(List.of(
                        publishResult.getStatus(),
                        reader.lookup(service.address()).getStatus()))
                .as("%s, with a table of %d at the reader", DENIED_LOOKUP, getTableSize(reader))
                .isNotEqualTo(List.of(OperationResult.Status.SAVED, OperationResult.Status.NOT_FOUND));
    }

    private static ServiceIdentity findService(SimulatedNetwork network, Predicate<ServiceIdentity> condition) {
        return Stream.generate(network::createService)
                .limit(1000)
                .filter(condition)
                .findFirst()
                .orElseThrow();
    }

    /** Makes {@code replicas} drop all lookups, because a reader's tunnel can reach them through a bridge. */
    private void dropLookups(SimulatedNetwork network, List<SimulatedRouter> replicas) {
        isRequestLost = isRequestLost.or((routerIndex, request) -> replicas.contains(network.getRouter(routerIndex))
                && RequestType.of(request.getPayload()) == RequestType.LOOKUP);
    }

    /** Takes down the links between {@code left} and {@code right}. The other routers reach both. */
    private void separateSides(List<SimulatedRouter> left, List<SimulatedRouter> right) {
        isLinkDown = createLinkFilter(left, right).or(createLinkFilter(right, left));
    }

    private static BiPredicate<Integer, Endpoint> createLinkFilter(
            List<SimulatedRouter> sources, List<SimulatedRouter> destinations) {
        List<Integer> indexes = sources.stream().map(SimulatedRouter::getIndex).toList();
        List<Endpoint> endpoints = destinations.stream()
                .map(router -> router.getContact().endpoint())
                .toList();
        return (routerIndex, destination) -> indexes.contains(routerIndex) && endpoints.contains(destination);
    }

    private static List<SimulatedRouter> findCommonReplicas(SimulatedNetwork network, ServiceIdentity service) {
        return network.getClosestReplicas(service.address()).stream()
                .filter(network.getSeniorReplicas(service.address())::contains)
                .toList();
    }

    private static List<SimulatedRouter> addVolunteers(SimulatedNetwork network, int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> network.addRouter(Reachability.PUBLIC, FloodfillMode.ON))
                .toList();
    }

    private static void awaitTableSize(SimulatedNetwork network, List<SimulatedRouter> routers, int tableSize) {
        network.runUntil(() -> routers.stream().allMatch(router -> getTableSize(router) == tableSize), 200_000);
    }

    private static void awaitServiceRetention(SimulatedNetwork network) {
        network.advanceTime(network.getDefinition().parameters().getRetentionMillis(RecordType.SERVICE) + 60_000);
    }

    private static int getTableSize(SimulatedRouter router) {
        return router.getNode().getMembership().getTable().size();
    }

    private static List<SimulatedRouter> getRouters(SimulatedNetwork network, int fromIndex, int toIndex) {
        return network.getRouters().subList(fromIndex, toIndex);
    }

    private static List<SimulatedRouter> concat(List<SimulatedRouter> first, List<SimulatedRouter> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }

    private SimulatedNetwork startNetworkAndCrashThreeOfTwelve() {
        SimulatedNetwork network = startNetwork(12);
        concat(getRouters(network, 0, 3), getRouters(network, 12, 18)).forEach(SimulatedRouter::crash);
        return network;
    }

    private SimulatedNetwork startNetwork(int founderCount) {
        return ShrinkingTableTest.configureNetwork(founderCount)
                .customizer(new FaultInjector())
                .start();
    }

    private final class FaultInjector implements NodeCustomizer {
        @Override
        public Environment customizeEnvironment(int routerIndex, Environment environment) {
            boolean hidesState = stateDatabaseLost;
            storages.put(routerIndex, environment.storage());
            return environment
                    .withTransport((destination, datagram) -> {
                        if (!isLinkDown.test(routerIndex, destination)) {
                            environment.transport().send(destination, datagram);
                        }
                    })
                    .withStorage(new ForwardingStorage(environment.storage()) {
                        @Override
                        public void load(Table table, BiConsumer<byte[], byte[]> visitor) {
                            if (!hidesState || RECORD_TABLES.contains(table)) {
                                super.load(table, visitor);
                            } else if (table == Table.MEMBERSHIP) {
                                restoredRows
                                        .getOrDefault(routerIndex, List.of())
                                        .forEach(row -> visitor.accept(row.getKey(), row.getValue()));
                            }
                        }
                    });
        }

        @Override
        public Interceptors createInterceptors(int routerIndex, Environment environment) {
            return new Interceptors() {
                @Override
                public RequestHandler interceptHandler(RequestType type, RequestHandler handler) {
                    return request -> {
                        if (!isRequestLost.test(routerIndex, request)) {
                            handler.handleRequest(request);
                        }
                    };
                }
            };
        }
    }
}
