package net.redwater.netdb.testbed.resilience;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.ReaderPolicy;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.routing.EpochSchedule;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import org.junit.jupiter.api.Test;

/** Retired keys stay retired when a change of the rotation gives their services other replicas. */
class RetirementMigrationTest {
    /** Enough for the former and the new replicas of many keys to be disjoint. */
    private static final int FLOODFILL_COUNT = 120;

    private static final long HALF_DAY_MILLIS = 43_200_000;

    private final SimulatedNetwork network = SimulatedNetwork.builder()
            .floodfillCount(FLOODFILL_COUNT)
            .relayCount(6)
            .parameters(new NetworkParameters(1, 60_000, 30_000, 3_600_000, 5000, false))
            .start();

    @Test
    void keysStayRetiredAfterTheRotationPeriodIsChanged() {
        assertKeysStayRetired(new EpochSchedule.Periodic(HALF_DAY_MILLIS, HALF_DAY_MILLIS));
    }

    @Test
    void keysStayRetiredWithTheSameRotationPeriod() {
        assertKeysStayRetired(network.getDefinition().epochSchedule());
    }

    private void assertKeysStayRetired(EpochSchedule schedule) {
        List<ServiceIdentity> services =
                Stream.generate(network::createService).limit(100).toList();
        Instant issuedAt = Instant.ofEpochMilli(network.getTimeMillis()).minus(Duration.ofDays(1));
        for (ServiceIdentity service : services) {
            assertThat(network.awaitResult(network.getRouter(FLOODFILL_COUNT).getPublisher(service)::withdraw))
                    .isInstanceOf(OperationResult.Saved.class);
        }
        // The retention of 40 s and a sweep.
        network.advanceTime(75_000);

        NetworkDefinition original = network.getDefinition();
        NetworkDefinition definition =
                new NetworkDefinition(original.parameters(), schedule, original.founders(), original.seeds());
        network.getRouters().forEach(router -> router.start(definition));
        network.runUntilHealthy();

        List<OperationResult> results = new ArrayList<>();
        for (ServiceIdentity service : services) {
            ServiceIdentity retiredKey =
                    service.delegate(network.getCrypto(), issuedAt, issuedAt.plus(Duration.ofDays(30)));
            network.getRouter(FLOODFILL_COUNT + 1)
                    .getPublisher(retiredKey)
                    .publishService(network.createRecord(), ReaderPolicy.KEEP_RESTRICTION, results::add);
        }
        network.runUntil(() -> results.size() == services.size(), 11_000);

        assertThat(results.stream()
                        .filter(OperationResult.Saved.class::isInstance)
                        .count())
                .as("saves with retired keys")
                .isZero();
    }
}
