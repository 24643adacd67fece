package net.redwater.netdb.testbed.resilience;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.exchange.RequestHandler;
import net.redwater.netdb.core.membership.roster.SlotSchedule;
import net.redwater.netdb.core.node.Interceptors;
import net.redwater.netdb.core.presence.FloodfillMode;
import net.redwater.netdb.core.presence.Reachability;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.RecordType;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.routing.NetworkRecovery;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.core.wire.RequestType;
import net.redwater.netdb.testbed.driver.NodeCustomizer;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import net.redwater.netdb.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What readers get when the floodfills change during a partition, or the founders forget that they have. */
class MembershipChangeTest {
    private static final int SERVICE_COUNT = 16;

    /** The floodfills whose probes a router drops, by its index. They do not admit it. */
    private final Map<Integer, Set<Endpoint>> ignoredEndpoints = new HashMap<>();

    /** The volunteers are due 16 s after their start, so with a lead of 15 s they are listed before the split is detected. */
    @ParameterizedTest
    @CsvSource({"0, 9", "15000, 13"})
    void smallerSideMissesNoSaveAfterTheLargerOneHasGainedVolunteers(long leadMillis, int expectedTableSize) {
        SimulatedNetwork network = startNetwork(9);
        network.advanceTime(44_000 - network.getTimeMillis() % 10_000);
        List<SimulatedRouter> volunteers = startVolunteers(network, 4);
        Set<Endpoint> smallerSide = network.getRouters().stream()
                .limit(4)
                .map(router -> router.getContact().endpoint())
                .collect(Collectors.toSet());
        volunteers.forEach(volunteer -> ignoredEndpoints.put(volunteer.getIndex(), smallerSide));
        network.advanceTime(leadMillis);
        network.partitionRouters(
                Stream.of(0, 1, 2, 3, 9, 10, 11).map(network::getRouter).toList());
        network.advanceTime(200_000);
        volunteers.get(0).start();
        network.advanceTime(40_000);

        List<OperationResult.Status> statuses = new ArrayList<>();
        for (int index = 0; index < 2 * SERVICE_COUNT; index++) {
            ServiceIdentity service = network.createService();
            if (network.getRouter(20).publish(service, network.createRecord()) instanceof OperationResult.Saved) {
                statuses.add(network.getRouter(9).lookup(service.address()).getStatus());
            }
        }

        assertThat(network.getRouter(20).getNode().getMembership().getTable().size())
                .isEqualTo(expectedTableSize);
        assertThat(network.getRouter(9).getNode().getMembership().getTable().size())
                .isEqualTo(9);
        assertThat(statuses).containsOnly(OperationResult.Status.UNAVAILABLE);
        assertThat(network.getRouter(20).getNode().getStatus().problems())
                .anyMatch(problem -> problem.contains("split"));
    }

    @Test
    void readerThatIsCutOffWithRemovedOptOutsMissesNoSaveOfARestartedPublisher() {
        SimulatedNetwork network = startNetwork(8);
        Map<ServiceIdentity, ServiceRecord> records = growAndPublish(network, 0);
        List<SimulatedRouter> leaving = network.getRouters().subList(0, 5);
        SimulatedRouter publisher = network.getRouter(19);
        leaving.forEach(router -> router.getNode().getMembership().optOut());
        publisher.crash();
        network.advanceTime(50_000);
        // No later poll of the reader is answered, so it keeps the table of 8.
        SimulatedRouter reader = network.getRouter(9);
        IntStream.range(0, 8)
                .forEach(index ->
                        ignoredEndpoints.put(index, Set.of(reader.getContact().endpoint())));
        network.runUntil(
                () -> network.getRouters().subList(5, 8).stream()
                        .allMatch(router ->
                                router.getNode().getMembership().getTable().size() == 3),
                100_000);
        // The 3 catch up from the removed ones before they acknowledge anything.
        network.advanceTime(1500);
        List<SimulatedRouter> readers = network.getRouters().subList(9, 14);
        network.partitionRouters(
                Stream.concat(leaving.stream(), readers.stream()).toList());
        publisher.start();

        for (int index = 0; index < 6; index++) {
            ServiceIdentity service = network.createService();
            if (publisher.publish(service, network.createRecord()) instanceof OperationResult.Saved) {
                assertThat(reader.lookup(service.address()).getStatus()).isNotEqualTo(OperationResult.Status.NOT_FOUND);
            }
        }
        network.removePartitions();
        ignoredEndpoints.clear();
        assertRecovered(network, reader, 3, records);
    }

    @ParameterizedTest
    @CsvSource({"3, 3, 9, 0", "3, 2, 9, 0", "3, 3, 1, 0", "7, 7, 3, 0", "3, 3, 9, 150000"})
    void erasedFoundersReturnToTheGrownNetwork(int founderCount, int erasedCount, int laterCount, long downtimeMillis) {
        SimulatedNetwork network = startNetwork(founderCount);
        Map<ServiceIdentity, ServiceRecord> records = growAndPublish(network, laterCount);
        List<SimulatedRouter> erased = network.getRouters().subList(0, erasedCount);
        erased.forEach(SimulatedRouter::eraseDisk);
        network.advanceTime(downtimeMillis);

        erased.forEach(SimulatedRouter::start);
        SimulatedRouter newcomer = startRouter(network, FloodfillMode.OFF);

        assertNoneDenied(newcomer, records);
        assertRecovered(network, newcomer, founderCount + laterCount, records);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void foundersThatLostTheirRosterBehindAPartitionReturnWhenItHeals(boolean restored) {
        SimulatedNetwork network = startNetwork(3);
        List<SimulatedRouter> founders = network.getRouters().subList(0, 3);
        List<Integer> backupIds =
                founders.stream().map(SimulatedRouter::createBackup).toList();
        Map<ServiceIdentity, ServiceRecord> records = growAndPublish(network, 4);
        network.partitionRouters(founders);
        founders.forEach(
                restored
                        ? founder -> founder.restoreBackup(backupIds.get(founder.getIndex()))
                        : SimulatedRouter::eraseDisk);
        founders.forEach(SimulatedRouter::start);
        network.advanceTime(40_000);

        network.removePartitions();

        assertRecovered(network, founders.get(0), 7, records);
    }

    @Test
    @KnownIssue(bug = "19", failure = "lookups of saved records")
    void erasedFoundersThatNoLaterFloodfillReachesDenyNoRecord() {
        SimulatedNetwork network = startNetwork(3);
        List<SimulatedRouter> foundersAndRelays = network.getRouters();
        Map<ServiceIdentity, ServiceRecord> records = growAndPublish(network, 4);
        network.partitionRouters(foundersAndRelays);
        foundersAndRelays.forEach(SimulatedRouter::eraseDisk);

        foundersAndRelays.forEach(SimulatedRouter::start);
        // They refuse lookups until what they have lost has expired. The later floodfills keep saving meanwhile.
        network.advanceTime(network.getDefinition().parameters().getRetentionMillis(RecordType.SERVICE));
        records.forEach((service, record) -> DirectoryAssertions.assertSaved(
                network.getRouters().get(network.getRouters().size() - 1), service, record));
        network.advanceTime(100_000);

        assertNoneDenied(network.getRouter(3), records);
    }

    @Test
    void replicasWithoutASourceAnswerForAServiceAfterTheServiceRetention() {
        NetworkParameters parameters = new NetworkParameters(1, 1000, 40_000, 3_600_000, 5000, false);
        SimulatedNetwork network = SimulatedNetwork.builder()
                .floodfillCount(50)
                .relayCount(4)
                .parameters(parameters)
                .start();
        ServiceIdentity service = network.createService();
        Stream.concat(
                        network.getClosestReplicas(service.address()).stream(),
                        network.getSeniorReplicas(service.address()).stream())
                .distinct()
                .forEach(SimulatedRouter::crash);

        network.advanceTime(180_000 + parameters.getRetentionMillis(RecordType.SERVICE));

        assertThat(network.getRouter(50).getNode().getMembership().getWriteTables())
                .allMatch(table -> table.size() <= 42);
        assertThat(network.getRouter(50).lookup(service.address()).getStatus())
                .as("lookup after the service retention")
                .isEqualTo(OperationResult.Status.NOT_FOUND);
    }

    @Test
    void survivorsServeAgainAfterARecoveryAndLostFloodfillsRejoin() {
        SimulatedNetwork network = startNetwork(8);
        Map<ServiceIdentity, ServiceRecord> records = growAndPublish(network, 0);
        List<SimulatedRouter> lost = network.getRouters().subList(0, 5);
        List<SimulatedRouter> survivors = network.getRouters().subList(5, 8);
        lost.forEach(SimulatedRouter::crash);
        network.advanceTime(60_000);
        NetworkDefinition original = network.getDefinition();
        NetworkDefinition recovered = new NetworkDefinition(
                original.parameters(),
                original.epochSchedule(),
                original.founders(),
                survivors.stream().map(SimulatedRouter::getContact).toList(),
                new NetworkRecovery(
                        network.getTimeMillis(),
                        survivors.stream()
                                .map(router -> router.getIdentity().key())
                                .collect(Collectors.toSet())));

        survivors.forEach(router -> router.start(recovered));
        assertRecovered(network, network.getRouter(15), 3, records);

        lost.forEach(router -> router.start(recovered));
        assertRecovered(network, lost.get(0), 8, records);
    }

    private static void assertNoneDenied(SimulatedRouter reader, Map<ServiceIdentity, ServiceRecord> records) {
        assertThat(records.keySet().stream()
                        .map(service -> reader.lookup(service.address()).getStatus()))
                .as("lookups of saved records")
                .doesNotContain(OperationResult.Status.NOT_FOUND);
    }

    private static void assertRecovered(
            SimulatedNetwork network,
            SimulatedRouter reader,
            int tableSize,
            Map<ServiceIdentity, ServiceRecord> records) {
        awaitTableSize(network, tableSize);
        network.advanceTime(SlotSchedule.MAX_VIEW_LAG_MILLIS);
        network.runUntilHealthy();
        records.forEach((service, record) -> DirectoryAssertions.assertFound(reader, service, record));
        DirectoryAssertions.assertSaved(reader, network.createService(), network.createRecord());
    }

    private static Map<ServiceIdentity, ServiceRecord> growAndPublish(SimulatedNetwork network, int volunteerCount) {
        int founderCount = network.getDefinition().founders().size();
        startVolunteers(network, volunteerCount);
        awaitTableSize(network, founderCount + volunteerCount);
        network.advanceTime(70_000);
        Map<ServiceIdentity, ServiceRecord> records = new LinkedHashMap<>();
        for (int index = 0; index < SERVICE_COUNT; index++) {
            records.put(network.createService(), network.createRecord());
        }
        records.forEach(
                (service, record) -> DirectoryAssertions.assertSaved(network.getRouter(founderCount), service, record));
        network.advanceTime(2000);
        return records;
    }

    private static void awaitTableSize(SimulatedNetwork network, int tableSize) {
        network.runUntil(
                () -> network.getRouters().stream()
                        .filter(SimulatedRouter::isActive)
                        .allMatch(router ->
                                router.getNode().getMembership().getTable().size() == tableSize),
                150_000);
    }

    private static List<SimulatedRouter> startVolunteers(SimulatedNetwork network, int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> startRouter(network, FloodfillMode.ON))
                .toList();
    }

    private static SimulatedRouter startRouter(SimulatedNetwork network, FloodfillMode mode) {
        SimulatedRouter router = network.addRouter(Reachability.PUBLIC, mode);
        router.start();
        return router;
    }

    private SimulatedNetwork startNetwork(int founderCount) {
        NetworkParameters defaults = NetworkParameters.createDefault(1);
        return SimulatedNetwork.builder()
                .floodfillCount(founderCount)
                .parameters(new NetworkParameters(
                        1,
                        1000,
                        defaults.serviceLifetimeMillis(),
                        defaults.routerLifetimeMillis(),
                        defaults.maxClockSkewMillis(),
                        false))
                .customizer(new NodeCustomizer() {
                    @Override
                    public Interceptors createInterceptors(int routerIndex, Environment environment) {
                        return createSourceFilter(routerIndex);
                    }
                })
                .start();
    }

    private Interceptors createSourceFilter(int routerIndex) {
        return new Interceptors() {
            @Override
            public RequestHandler interceptHandler(RequestType type, RequestHandler handler) {
                return request -> {
                    if (!ignoredEndpoints.getOrDefault(routerIndex, Set.of()).contains(request.getSource())) {
                        handler.handleRequest(request);
                    }
                };
            }
        };
    }
}
