package net.redwater.netdb.testbed.volunteer;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.node.ConnectionOptions;
import net.redwater.netdb.core.node.NodeStatus;
import net.redwater.netdb.core.presence.FloodfillMode;
import net.redwater.netdb.core.presence.Reachability;
import net.redwater.netdb.core.quota.QuotaSettings;
import net.redwater.netdb.core.quota.QuotaStatus;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.testbed.driver.NodeCustomizer;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import org.junit.jupiter.api.Test;

/** A floodfill and a relay use up their quotas shortly before a period ends. */
class MonthlyQuotaTest {
    private static final QuotaSettings QUOTA = new QuotaSettings(1_000_000_000, 2);
    private static final long MINUTE_MILLIS = 60_000;

    /** Simulated time starts at noon on 1 January 2030, so the period ends after 40 minutes. */
    private static final long CLOCK_OFFSET_MILLIS = Duration.ofHours(12).toMillis() - 40 * MINUTE_MILLIS;

    private static final int DECEMBER_2029 = 12 * 59 + 11;
    private static final int FLOODFILL_INDEX = 0;
    private static final int RELAY_INDEX = 12;

    private boolean storingLedgers = true;

    private final SimulatedNetwork network = SimulatedNetwork.builder()
            .parameters(new NetworkParameters(
                    1, MINUTE_MILLIS, 11 * MINUTE_MILLIS, 66 * MINUTE_MILLIS, MINUTE_MILLIS, false))
            .customizer(new NodeCustomizer() {
                @Override
                public Environment customizeEnvironment(int routerIndex, Environment environment) {
                    if (storingLedgers) {
                        storeNearlyFullLedger(environment.storage());
                    }
                    return environment;
                }
            })
            .build();

    @Test
    void routersStopServingKeepTheirOwnCallsAndResume() {
        network.getRouters().forEach(router -> router.setClockOffsetMillis(CLOCK_OFFSET_MILLIS));
        network.getRouters().forEach(SimulatedRouter::start);
        network.runUntilHealthy();
        storingLedgers = false;
        SimulatedRouter floodfill = network.getRouter(FLOODFILL_INDEX);
        SimulatedRouter relay = network.getRouter(RELAY_INDEX);
        SimulatedRouter other = network.getRouter(RELAY_INDEX + 1);
        List<SimulatedRouter> meteredRouters = List.of(floodfill, relay);
        for (SimulatedRouter router : meteredRouters) {
            router.updateOptions(options -> options.withConnection(new ConnectionOptions(null, QUOTA)));
            router.start();
        }
        network.runUntilHealthy();
        assertThat(meteredRouters).noneMatch(router -> getQuota(router).isSuspended());
        ServiceIdentity service = network.createService();
        ServiceRecord record = network.createRecord();

        // Calls of the metered routers and of others succeed through the departure.
        long endMillis = network.getTimeMillis() + 16 * MINUTE_MILLIS;
        while (network.getTimeMillis() < endMillis) {
            assertThat(relay.publish(service, record)).isInstanceOf(OperationResult.Saved.class);
            for (SimulatedRouter reader : List.of(floodfill, relay, other)) {
                assertThat(reader.lookup(service.address())).isInstanceOf(OperationResult.Found.class);
            }
            network.advanceTime(5000);
        }
        assertThat(other.getNode().getMembership().getTable().size()).isEqualTo(11);
        for (SimulatedRouter router : meteredRouters) {
            NodeStatus status = router.getNode().getStatus();
            assertThat(status.problems()).isEmpty();
            assertThat(status.role()).isEqualTo(NodeStatus.Role.CLIENT);
            assertThat(status.roleReason()).contains("quota", "2030-01-02T00:02");
            assertThat(status.transitTunnelCount()).isZero();
        }

        meteredRouters.forEach(SimulatedRouter::start);
        network.advanceTime(MINUTE_MILLIS);
        assertThat(meteredRouters).allSatisfy(router -> {
            assertThat(router.getNode().getStatus().role()).isEqualTo(NodeStatus.Role.CLIENT);
            assertThat(getQuota(router).usedBytes()).isGreaterThan(QUOTA.limitBytes());
            assertThat(router.publish(network.createService(), record)).isInstanceOf(OperationResult.Saved.class);
        });

        network.runUntil(
                () -> meteredRouters.stream()
                        .noneMatch(router -> getQuota(router).isSuspended()),
                30 * MINUTE_MILLIS);
        network.runUntil(() -> other.getNode().getMembership().getTable().size() == 12, 10 * MINUTE_MILLIS);
        assertThat(relay.getNode().getStatus().role()).isEqualTo(NodeStatus.Role.RELAY);
        long acceptedCount = countAcceptedBuilds(relay);
        network.runUntil(() -> countAcceptedBuilds(relay) > acceptedCount, 30 * MINUTE_MILLIS);
    }

    @Test
    void smallQuotaKeepsARouterFromVolunteeringByItself() {
        storingLedgers = false;
        SimulatedRouter volunteer = network.addRouter(Reachability.PUBLIC, FloodfillMode.AUTO);
        volunteer.updateOptions(options -> options.withConnection(new ConnectionOptions(null, QUOTA)));
        volunteer.start();

        assertThat(volunteer.getNode().getStatus().roleReason()).contains("quota is below the required 300 GB");
    }

    /** Has the stored format of a ledger with a resume delay of 2 minutes, which later releases must read. */
    private static void storeNearlyFullLedger(Storage storage) {
        byte[] ledger = new ByteWriter()
                .writeInt(DECEMBER_2029)
                .writeInt((int) (2 * MINUTE_MILLIS))
                .writeLong(QUOTA.limitBytes() - 200_000)
                .toByteArray();
        storage.put(
                Storage.Table.ROUTER_STATE,
                "traffic_quota".getBytes(StandardCharsets.US_ASCII),
                ledger,
                Storage.WriteCallback.NONE);
    }

    private static long countAcceptedBuilds(SimulatedRouter router) {
        return router.getMetrics().getCounter("relay_builds_accepted", "").getValue();
    }

    private static QuotaStatus getQuota(SimulatedRouter router) {
        return Objects.requireNonNull(router.getNode().getStatus().connection().quota());
    }
}
