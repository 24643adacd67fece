package net.redwater.netdb.testbed.resilience;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.document.SignedDocument;
import net.redwater.netdb.core.document.SubmissionResult;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A document changes the rotation and the lifetimes of a running network (R19). With 24 floodfills, most records get other replicas. */
class LiveParameterChangeTest {
    private static final int FLOODFILL_COUNT = 24;
    private static final long NOTICE_MILLIS = 460_000;
    private static final long PERIOD_MILLIS = 400_000;

    private final OperatedNetwork network = OperatedNetwork.start(FLOODFILL_COUNT, 12);
    private final SimulatedNetwork simulation = network.simulation;
    private final List<ServiceIdentity> services =
            Stream.generate(simulation::createService).limit(4).toList();

    /** The latest saved record of each service. A later one may have taken effect although its publish failed. */
    private final Map<ServiceIdentity, SignedRecord> savedRecords = new HashMap<>();

    private final List<OperationResult> failures = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(longs = {90_000, 360_000})
    void noCallFailsAndAbsentRoutersCatchUp(long lifetimeMillis) {
        List<SimulatedRouter> absent = List.of(simulation.getRouter(FLOODFILL_COUNT - 1), network.getRelay(2));
        absent.forEach(SimulatedRouter::crash);
        network.submitDocument(network.getRelay(0), signChange(lifetimeMillis));

        runCalls(NOTICE_MILLIS + 60_000, network.getRelay(0), List.of(network.getRelay(1)));
        absent.forEach(network::startRouter);
        runCalls(PERIOD_MILLIS, network.getRelay(0), List.of(network.getRelay(1), network.getRelay(2)));

        assertThat(failures).isEmpty();
        simulation.runUntilHealthy();
        assertThat(savedRecords.values()).allMatch(record -> record.getHeader().getLifetimeMillis() == lifetimeMillis);
        assertThat(services)
                .as("services that have left their former replicas")
                .anyMatch(service -> !simulation
                        .resolveContacts(network.getRelay(1)
                                .getNode()
                                .getReplicas(service.address().getKey())
                                .closest())
                        .equals(simulation.getClosestReplicas(service.address())));
    }

    @Test
    void documentThatArrivesAfterItsTimeCostsCallsButGivesNoWrongAnswer() {
        SignedDocument document = signChange(OperatedNetwork.LIFETIME_MILLIS);
        runCalls(NOTICE_MILLIS + PERIOD_MILLIS, network.getRelay(0), List.of(network.getRelay(1)));

        network.injectDocument(network.getRelay(3), document);
        runCalls(480_000, network.getRelay(0), List.of(network.getRelay(1), network.getRelay(3)));

        assertThat(failures).anyMatch(failure -> failure.toString().contains("has not reached all floodfills in time"));
        assertCallsSucceed();
    }

    @Test
    void splitThatHidesTheDocumentFromOneSideGivesNoWrongAnswer() {
        List<SimulatedRouter> side = new ArrayList<>(network.getRouters().subList(0, FLOODFILL_COUNT / 2));
        side.addAll(network.getRouters().subList(FLOODFILL_COUNT, FLOODFILL_COUNT + 6));
        SignedDocument document = signChange(OperatedNetwork.LIFETIME_MILLIS);
        simulation.partitionRouters(side);
        assertThat(network.trySubmission(network.getRelay(0), document))
                .isInstanceOf(SubmissionResult.Unavailable.class);
        network.injectDocument(network.getRelay(0), document);

        runCalls(NOTICE_MILLIS + 200_000, network.getRelay(7), List.of(network.getRelay(1), network.getRelay(8)));
        assertThat(network.getRelay(1).getNode().getMembership().getDocuments().isRefusing())
                .isTrue();
        simulation.removePartitions();
        runCalls(600_000, network.getRelay(7), List.of(network.getRelay(1), network.getRelay(8)));

        assertCallsSucceed();
    }

    @Test
    void routersWithoutTheOperatorKeysWorkUntilTheChangeIsDueAndThenSayWhy() {
        SimulatedRouter reader = network.getRelay(1);
        List.of(reader, simulation.getRouter(FLOODFILL_COUNT - 1)).forEach(SimulatedRouter::start);
        simulation.runUntilHealthy();
        network.submitDocument(network.getRelay(0), signChange(OperatedNetwork.LIFETIME_MILLIS));
        runCalls(120_000, network.getRelay(0), List.of(reader));
        assertThat(failures).isEmpty();

        runCalls(NOTICE_MILLIS, network.getRelay(0), List.of(reader));

        assertThat(failures).isNotEmpty().allMatch(failure -> failure.toString().contains("lacks their keys"));
        assertThat(OperatedNetwork.getTableSize(network.getRelay(0))).isEqualTo(FLOODFILL_COUNT - 1);
        network.startRouter(reader);
        assertCallsSucceed();
    }

    @Test
    void recordsSurviveARestartWithOtherOperatorKeysThatDropsTheChange() {
        network.submitDocument(network.getRelay(0), signChange(OperatedNetwork.LIFETIME_MILLIS));
        simulation.advanceTime(NOTICE_MILLIS + PERIOD_MILLIS);
        runCalls(45_000, network.getRelay(0), List.of());
        NetworkDefinition replaced = network.file.withOperators(network.createOperators());

        network.getRouters().forEach(router -> router.start(replaced));
        simulation.runUntilHealthy();
        simulation.advanceTime(5000);

        services.forEach(service -> checkLookup(network.getRelay(1), service));
        assertThat(failures).isEmpty();
    }

    private SignedDocument signChange(long lifetimeMillis) {
        return network.signDocument(draft ->
                draft.withChanges(List.of(network.createChange(NOTICE_MILLIS, lifetimeMillis, PERIOD_MILLIS))));
    }

    private void assertCallsSucceed() {
        failures.clear();
        runCalls(60_000, network.getRelay(0), List.of(network.getRelay(1)));
        assertThat(failures).isEmpty();
    }

    /** Publishes one service in turn, and then reads all. A failed call is recorded, and a wrong answer fails the test. */
    private void runCalls(long durationMillis, SimulatedRouter host, List<SimulatedRouter> readers) {
        long endMillis = simulation.getTimeMillis() + durationMillis;
        for (int round = 0; simulation.getTimeMillis() < endMillis; round++) {
            ServiceIdentity published = services.get(round % services.size());
            OperationResult result = host.publish(published, simulation.createRecord());
            if (result instanceof OperationResult.Saved saved) {
                savedRecords.put(published, saved.record());
            } else {
                failures.add(result);
            }
            readers.forEach(reader -> services.forEach(service -> checkLookup(reader, service)));
            simulation.advanceTime(10_000);
        }
    }

    private void checkLookup(SimulatedRouter reader, ServiceIdentity service) {
        OperationResult result = reader.lookup(service.address());
        SignedRecord saved = savedRecords.get(service);
        boolean live = saved != null && !saved.getHeader().isExpired(simulation.getTimeMillis());
        if (result instanceof OperationResult.Found found) {
            assertThat(found.record().getHeader().version())
                    .isGreaterThanOrEqualTo(live ? saved.getHeader().version() : 0);
        } else if (result instanceof OperationResult.NotFound) {
            assertThat(live).as("a live record was denied").isFalse();
        } else {
            failures.add(result);
        }
    }
}
