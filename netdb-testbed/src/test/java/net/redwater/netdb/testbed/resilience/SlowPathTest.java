package net.redwater.netdb.testbed.resilience;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.presence.FloodfillMode;
import net.redwater.netdb.core.presence.Reachability;
import net.redwater.netdb.core.record.HostRole;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.testbed.driver.NodeCustomizer;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import net.redwater.netdb.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One router whose uplink delays every datagram, and loses none (O4). */
@Execution(ExecutionMode.CONCURRENT)
class SlowPathTest {
    /** More than the sources of a relay sample, so that the router lacks the address tokens of some. */
    private static final int FLOODFILL_COUNT = 50;

    private static final int RELAY_COUNT = 20;

    /** One interval of the survey and a few round trips, in which the router measures the delay. */
    private static final long ADAPTATION_MILLIS = 40_000;

    private long uplinkDelayMillis;
    private long otherDelayMillis;

    private final SimulatedNetwork network = SimulatedNetwork.builder()
            .floodfillCount(FLOODFILL_COUNT)
            .relayCount(RELAY_COUNT)
            .customizer(new NodeCustomizer() {
                @Override
                public Environment customizeEnvironment(int routerIndex, Environment environment) {
                    return environment.withTransport((destination, datagram) -> environment
                            .scheduler()
                            .schedule(
                                    routerIndex < FLOODFILL_COUNT + RELAY_COUNT ? otherDelayMillis : uplinkDelayMillis,
                                    () -> environment.transport().send(destination, datagram)));
                }
            })
            .start();
    private final SimulatedRouter router = network.addRouter(Reachability.FIREWALLED, FloodfillMode.OFF);
    private final SimulatedRouter otherRouter = network.getRouter(FLOODFILL_COUNT);
    private final ServiceIdentity service = network.createService();

    @ParameterizedTest
    @ValueSource(longs = {1200, 2500, 3200, 5000, 8000})
    void runningRouterWorksAfterTheDelayBegins(long delayMillis) {
        startRouterWithService();

        uplinkDelayMillis = delayMillis;
        network.advanceTime(ADAPTATION_MILLIS);
        publishWithoutTunnels();

        assertRouterWorks();
    }

    @ParameterizedTest
    @ValueSource(longs = {1200, 2500, 3200, 5000, 8000})
    void routerStartsBehindTheDelay(long delayMillis) {
        uplinkDelayMillis = delayMillis;

        startRouterWithService();

        assertRouterWorks();
    }

    @Test
    @KnownIssue(bug = "271", failure = "first publish of a service")
    void firstPublishIsSavedBehindADelayOfFiveSeconds() {
        uplinkDelayMillis = 5000;
        router.start();
        network.runUntilHealthy();

        assertThat(publishRecord().getStatus())
                .as("first publish of a service")
                .isEqualTo(OperationResult.Status.SAVED);
    }

    @ParameterizedTest
    @ValueSource(longs = {9500, 20_000})
    void runningRouterNamesTheLatencyIfNoLookupFits(long delayMillis) {
        startRouterWithService();

        uplinkDelayMillis = delayMillis;

        assertLatencyIsNamed();
    }

    @ParameterizedTest
    @ValueSource(longs = {9500, 20_000})
    void newRouterNamesTheLatencyIfNoLookupFits(long delayMillis) {
        uplinkDelayMillis = delayMillis;
        router.start();

        assertLatencyIsNamed();
    }

    @Test
    void routerWorksIfEveryLinkHasARoundTripOfOverASecond() {
        uplinkDelayMillis = 550;
        otherDelayMillis = 550;
        network.advanceTime(ADAPTATION_MILLIS);

        startRouterWithService();

        for (int count = 0; count < 5; count++) {
            assertThat(publishRecord()).isInstanceOf(OperationResult.Saved.class);
            assertThat(router.lookup(service.address())).isInstanceOf(OperationResult.Found.class);
        }
    }

    @Test
    void routerThatIsCutOffBehindTheDelayNamesTheIsolation() {
        uplinkDelayMillis = 3200;
        startRouterWithService();

        network.partitionRouters(List.of(router));
        network.advanceTime(60_000);

        assertThat(router.lookup(service.address()).toString()).contains("cannot reach most floodfills");
    }

    @ParameterizedTest
    @ValueSource(longs = {3200, 8000})
    void serviceDoesNotLapseAfterTheDelayBegins(long delayMillis) {
        startRouterWithService();
        RecordedPublication.start(router, service, network.createRecord(), HostRole.PRIMARY);
        uplinkDelayMillis = delayMillis;

        for (long elapsedMillis = 0;
                elapsedMillis < 2 * network.getDefinition().parameters().serviceLifetimeMillis();
                elapsedMillis += 10_000) {
            network.advanceTime(10_000);
            assertThat(otherRouter.lookup(service.address())).isInstanceOf(OperationResult.Found.class);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1200, 2500, 3200, 4000})
    void lookupsSucceedWhileTheDelayIsStillUnknown(long delayMillis) {
        startRouterWithService();
        List<OperationResult> results = new ArrayList<>();

        uplinkDelayMillis = delayMillis;
        for (int count = 0; count < 30; count++) {
            router.getClient().lookup(service.address(), results::add);
            network.advanceTime(1000);
        }
        network.advanceTime(10_000);

        assertThat(results).hasSize(30).hasOnlyElementsOfType(OperationResult.Found.class);
    }

    @Test
    void slowConfirmationsDoNotCountAroundTheCatchUpOfAReplica() {
        uplinkDelayMillis = 5000;
        startRouterWithService();
        SimulatedRouter replica = network.getClosestReplicas(service.address()).get(0);

        replica.eraseDisk();
        replica.start();

        assertThat(publishRecord().toString()).startsWith("Unavailable").contains("latency");
        network.advanceTime(20_000);
        assertThat(publishRecord()).isInstanceOf(OperationResult.Saved.class);
    }

    private void startRouterWithService() {
        router.start();
        network.runUntilHealthy();
        publishWithoutTunnels();
    }

    /** A service keeps tunnels only once it has published on a slow path. A build, a claim and a store take a round trip each, and a retry continues after those that have ended. */
    private void publishWithoutTunnels() {
        OperationResult result = publishRecord();
        long roundTripMillis = uplinkDelayMillis + 7 * otherDelayMillis;
        long callCount = 3 * roundTripMillis < 9000 ? 1 : 2 * roundTripMillis < 9000 ? 2 : 3;
        for (int count = 1; count < callCount && !(result instanceof OperationResult.Saved); count++) {
            assertThat(result.toString()).startsWith("Unavailable").contains("latency");
            result = publishRecord();
        }
        assertThat(result).isInstanceOf(OperationResult.Saved.class);
    }

    private OperationResult publishRecord() {
        return router.publish(service, network.createRecord());
    }

    private void assertRouterWorks() {
        long failureCount =
                router.getMetrics().getCounter("tunnel_failures", "").getValue();
        List<OperationResult> publishes = new ArrayList<>();
        for (int count = 0; count < 14; count++) {
            publishes.add(publishRecord());
            assertThat(router.lookup(service.address())).isInstanceOf(OperationResult.Found.class);
            assertThat(otherRouter.lookup(service.address())).isInstanceOf(OperationResult.Found.class);
            assertThat(router.getNode().getStatus().problems()).isEmpty();
            network.advanceTime(7_000);
        }
        assertThat(publishes).allMatch(result -> result instanceof OperationResult.Saved saved && saved.confirmed());
        assertThat(router.getMetrics().getCounter("tunnel_failures", "").getValue())
                .isEqualTo(failureCount);
    }

    private void assertLatencyIsNamed() {
        network.advanceTime(90_000);
        for (int count = 0; count < 5; count++) {
            assertThat(router.lookup(service.address()).toString()).contains("latency");
            assertThat(publishRecord().toString()).contains("latency");
            assertThat(router.getNode().getStatus().problems())
                    .first()
                    .asString()
                    .contains("latency");
        }

        uplinkDelayMillis = 0;
        network.advanceTime(ADAPTATION_MILLIS);

        assertThat(router.getNode().getStatus().problems()).isEmpty();
        assertThat(publishRecord()).isInstanceOf(OperationResult.Saved.class);
    }
}
