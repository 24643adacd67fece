package net.redwater.netdb.testbed.resilience;

import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertFound;
import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertSaved;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.routing.EpochSchedule;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All routers restart with another value of one setting. Most records have other replicas if that changes the routing keys. */
class ChangedSettingsTest {
    private static final int FLOODFILL_COUNT = 48;
    private static final long DAY_MILLIS = 86_400_000;

    private final SimulatedNetwork network = SimulatedNetwork.builder()
            .floodfillCount(FLOODFILL_COUNT)
            .relayCount(8)
            .start();
    private final SimulatedRouter host = network.getRouter(FLOODFILL_COUNT);
    private final SimulatedRouter reader = network.getRouter(FLOODFILL_COUNT + 1);
    private final Map<ServiceIdentity, ServiceRecord> records = new LinkedHashMap<>();

    @ParameterizedTest
    @ValueSource(
            strings = {
                "rotation_period",
                "rotation_spread",
                "service_lifetime",
                "router_lifetime",
                "max_clock_skew",
                "probation"
            })
    void savedRecordsAreFoundAndReplaced(String setting) {
        saveRecords(12);

        startRouters(network.getRouters(), changeSetting(setting));
        network.runUntilHealthy();
        network.advanceTime(5000);

        assertRecordsAreFound();
        records.replaceAll((service, record) -> network.createRecord());
        records.forEach((service, record) -> assertSaved(host, service, record));
        assertRecordsAreFound();
    }

    @Test
    void recordsSurviveAnotherRestartAndTheReturnToTheFormerRotation() {
        saveRecords(8);
        NetworkDefinition changed = changeSetting("rotation_period");
        for (NetworkDefinition definition : List.of(changed, changed, network.getDefinition())) {
            startRouters(network.getRouters(), definition);
            network.runUntilHealthy();
            network.advanceTime(5000);
            assertRecordsAreFound();
            saveRecords(2);
        }
    }

    @Test
    void stoppedAndErasedFloodfillsHideNoRecord() {
        saveRecords(12);
        network.getRouters().forEach(SimulatedRouter::crash);
        network.getRouter(10).eraseDisk();

        startRouters(
                network.getRouters().stream()
                        .filter(router -> router.getIndex() != 11 && router.getIndex() != 12)
                        .toList(),
                changeSetting("rotation_period"));
        network.advanceTime(30_000);

        assertRecordsAreFound();
    }

    @Test
    void recordIsNotDeniedWhileAllItsFormerReplicasAreStopped() {
        saveRecords(1);
        ServiceIdentity service = records.keySet().iterator().next();
        Set<SimulatedRouter> holders = new LinkedHashSet<>(network.getClosestReplicas(service.address()));
        holders.addAll(network.getSeniorReplicas(service.address()));
        NetworkDefinition changed = changeSetting("rotation_period");
        network.getRouters().forEach(SimulatedRouter::crash);

        startRouters(
                network.getRouters().stream()
                        .filter(router -> !holders.contains(router))
                        .toList(),
                changed);
        network.advanceTime(150_000);
        assertThat(reader.lookup(service.address())).isInstanceOf(OperationResult.Unavailable.class);

        startRouters(List.copyOf(holders), changed);
        network.advanceTime(240_000);
        assertRecordsAreFound();
    }

    @Test
    void floodfillWithAMistypedSettingKeepsItsRecords() {
        saveRecords(12);
        SimulatedRouter floodfill = network.getRouter(0);
        Set<RoutingKey> heldKeys =
                Set.copyOf(floodfill.getNode().getStoredRecords().keySet());

        floodfill.start(changeSetting("rotation_period"));
        network.advanceTime(40_000);
        floodfill.start(network.getDefinition());

        assertThat(floodfill.getNode().getStoredRecords().keySet()).containsAll(heldKeys);
    }

    @Test
    void recordThatIsOlderThanTheShortenedLifetimeIsNeitherAcceptedNorDenied() {
        saveRecords(1);
        ServiceIdentity service = records.keySet().iterator().next();
        startRouters(network.getRouters(), changeSetting("service_lifetime"));

        // Beyond the retention of the new lifetime.
        network.advanceTime(480_000);

        assertThat(reader.lookup(service.address()))
                .isInstanceOfSatisfying(
                        OperationResult.Unavailable.class,
                        result -> assertThat(result.message()).contains("signed with a lifetime of 660 s"));
        records.put(service, network.createRecord());
        assertSaved(network.getRouter(FLOODFILL_COUNT + 2), service, records.get(service));
        assertRecordsAreFound();
    }

    private void saveRecords(int count) {
        Stream.generate(network::createService).limit(count).forEach(service -> {
            ServiceRecord record = network.createRecord();
            assertSaved(host, service, record);
            records.put(service, record);
        });
        network.advanceTime(5000);
    }

    private void assertRecordsAreFound() {
        records.forEach((service, record) -> assertFound(reader, service, record));
    }

    private static void startRouters(List<SimulatedRouter> routers, NetworkDefinition definition) {
        routers.forEach(router -> router.start(definition));
    }

    private NetworkDefinition changeSetting(String setting) {
        NetworkDefinition former = network.getDefinition();
        NetworkParameters parameters = former.parameters();
        EpochSchedule schedule = switch (setting) {
            case "rotation_period" -> new EpochSchedule.Periodic(DAY_MILLIS / 2, DAY_MILLIS / 2);
            case "rotation_spread" -> new EpochSchedule.Periodic(DAY_MILLIS, 0);
            default -> former.epochSchedule();
        };
        return new NetworkDefinition(
                new NetworkParameters(
                        parameters.networkId(),
                        parameters.probationMillis() + (setting.equals("probation") ? DAY_MILLIS : 0),
                        setting.equals("service_lifetime") ? 240_000 : parameters.serviceLifetimeMillis(),
                        setting.equals("router_lifetime") ? 900_000 : parameters.routerLifetimeMillis(),
                        setting.equals("max_clock_skew") ? 10_000 : parameters.maxClockSkewMillis(),
                        parameters.addressPrefixRules()),
                schedule,
                former.founders(),
                former.seeds());
    }
}
