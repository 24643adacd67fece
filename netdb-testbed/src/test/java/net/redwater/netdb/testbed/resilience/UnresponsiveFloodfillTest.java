package net.redwater.netdb.testbed.resilience;

import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertFoundByAll;
import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertSaved;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.testbed.hostile.MisbehaviorMode;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** 5% of the floodfills drop or stall requests, while they answer membership checks and audits, and so stay in every table. */
class UnresponsiveFloodfillTest {
    private static final int FLOODFILL_COUNT = 100;
    private static final int FAULTY_COUNT = 5;
    private static final int RELAY_COUNT = 20;

    private final SimulatedNetwork network = SimulatedNetwork.builder()
            .floodfillCount(FLOODFILL_COUNT)
            .relayCount(RELAY_COUNT)
            .start();
    private final List<SimulatedRouter> relays =
            network.getRouters().subList(FLOODFILL_COUNT, FLOODFILL_COUNT + RELAY_COUNT);

    @ParameterizedTest
    @EnumSource(names = {"EVASIVE_DROP", "EVASIVE_STALL"})
    void noLookupOrPublishFailsWithUpToFourOfTheClosestFaulty(MisbehaviorMode mode) {
        for (int keyIndex = 0; keyIndex < 3 * FAULTY_COUNT; keyIndex++) {
            ServiceIdentity service = network.createService();
            List<SimulatedRouter> faulty = selectFaultyFloodfills(service, keyIndex % FAULTY_COUNT);
            faulty.forEach(router -> router.getMisbehavior().setFloodfillMode(mode));

            for (int publishIndex = 0; publishIndex < 2; publishIndex++) {
                ServiceRecord body = network.createRecord();
                assertSaved(relays.get(keyIndex), service, body);
                assertFoundByAll(network, relays, service, body);
            }
            faulty.forEach(router -> router.getMisbehavior().setFloodfillMode(null));
        }
    }

    /** Three of the closest are less than half of the group, so R6 allows no save. */
    @ParameterizedTest
    @EnumSource(names = {"EVASIVE_DROP", "EVASIVE_STALL"})
    void noLookupFailsAndNoPublishIsSavedWithFiveOfTheClosestFaulty(MisbehaviorMode mode) {
        for (int keyIndex = 0; keyIndex < 3; keyIndex++) {
            ServiceIdentity service = network.createService();
            ServiceRecord body = network.createRecord();
            assertSaved(relays.get(keyIndex), service, body);
            List<SimulatedRouter> faulty = selectFaultyFloodfills(service, FAULTY_COUNT);
            faulty.forEach(router -> router.getMisbehavior().setFloodfillMode(mode));

            assertFoundByAll(network, relays, service, body);
            assertThat(relays.get(keyIndex).publish(service, body)).isInstanceOf(OperationResult.Unavailable.class);
            assertFoundByAll(network, relays, service, body);

            faulty.forEach(router -> router.getMisbehavior().setFloodfillMode(null));
        }
    }

    /** Returns the {@code closestCount} closest replicas, then the oldest floodfills outside the closest group. */
    private List<SimulatedRouter> selectFaultyFloodfills(ServiceIdentity service, int closestCount) {
        List<SimulatedRouter> closest = network.getClosestReplicas(service.address());
        return Stream.concat(
                        closest.stream().limit(closestCount),
                        network.getRouters().stream().filter(router -> !closest.contains(router)))
                .limit(FAULTY_COUNT)
                .toList();
    }
}
