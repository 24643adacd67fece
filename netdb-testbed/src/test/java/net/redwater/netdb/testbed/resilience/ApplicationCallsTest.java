package net.redwater.netdb.testbed.resilience;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.directory.RelayRecord;
import net.redwater.netdb.core.record.RouterRecord;
import net.redwater.netdb.core.record.ServiceAddress;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.runtime.Counter;
import net.redwater.netdb.testbed.history.DecoratedTunnelPool;
import net.redwater.netdb.testbed.hostile.MisbehaviorMode;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import org.junit.jupiter.api.Test;

/** Cancellation, router options and samples, on whole routers with real tunnels. */
class ApplicationCallsTest {
    private static final int FLOODFILL_COUNT = 20;

    private final SimulatedNetwork network = SimulatedNetwork.builder()
            .floodfillCount(FLOODFILL_COUNT)
            .relayCount(20)
            .start();
    private final SimulatedRouter origin = network.getRouter(FLOODFILL_COUNT);

    @Test
    void cancelledLookupsFreeTheirCapacityAtOnce() {
        ServiceIdentity service = network.createService();
        network.getRouter(FLOODFILL_COUNT + 1).publish(service, network.createRecord());
        // After a start the lookups wait for the clock. Were they sent, 5,000 at once would overload the uplink.
        origin.crash();
        origin.start();
        List<OperationResult> results = new ArrayList<>();

        for (int batch = 0; batch < 50; batch++) {
            Stream.generate(() -> origin.getClient().lookup(service.address(), results::add))
                    .limit(100)
                    .toList()
                    .forEach(Cancellable::cancel);
        }

        assertThat(origin.lookup(service.address())).isInstanceOf(OperationResult.Found.class);
        network.advanceTime(15_000);
        assertThat(results).isEmpty();
    }

    @Test
    void cancelledLookupIsNotRetried() {
        ServiceAddress address = network.createService().address();
        origin.lookup(address);
        for (SimulatedRouter floodfill : network.getRouters().subList(0, FLOODFILL_COUNT)) {
            floodfill.getMisbehavior().setFloodfillMode(MisbehaviorMode.DROP);
            // A floodfill's counters cannot tell audits from retries.
            floodfill
                    .getNode()
                    .decorateAuditPools(
                            pool -> new DecoratedTunnelPool(pool, tunnel -> (request, callback) -> Cancellable.NONE));
        }
        List<OperationResult> results = new ArrayList<>();
        Cancellable lookup = origin.getClient().lookup(address, results::add);
        network.advanceTime(100);

        lookup.cancel();

        network.advanceTime(4000);
        long queryCount = countLookupQueries();
        network.advanceTime(11_000);
        assertThat(countLookupQueries()).isPositive().isEqualTo(queryCount);
        assertThat(results).isEmpty();
    }

    @Test
    void sampleHasTheCurrentOptionsOfTheLargestSize() {
        Map<String, String> options = Map.of("k", "x".repeat(RelayRecord.MAX_OPTION_BYTES - 5));
        network.advanceTime(60_000);
        for (SimulatedRouter router : network.getRouters()) {
            assertThat(network.awaitResult(callback -> router.getNode().setOptions(options, callback)))
                    .isInstanceOf(OperationResult.Saved.class);
        }
        network.advanceTime(3000);

        List<List<RelayRecord>> sources = fetchSample();

        assertThat(sources)
                .hasSizeGreaterThanOrEqualTo(12)
                .allSatisfy(relays -> assertThat(relays)
                        .hasSizeGreaterThanOrEqualTo(5)
                        .allSatisfy(relay -> assertThat(
                                        RouterRecord.decode(relay.signedRecord().getBody())
                                                .options())
                                .isEqualTo(options)));
    }

    @Test
    void sampleSurvivesCrashedFloodfills() {
        network.advanceTime(60_000);
        network.getRouters().subList(0, 4).forEach(SimulatedRouter::crash);

        assertThat(fetchSample()).hasSizeGreaterThan(8);
    }

    private List<List<RelayRecord>> fetchSample() {
        List<List<RelayRecord>> sources = new ArrayList<>();
        origin.getNode().sampleRouters(sources::addAll, failure -> {
            throw new AssertionError(failure);
        });
        network.runUntil(() -> !sources.isEmpty(), 10_000);
        return sources;
    }

    private long countLookupQueries() {
        return network.getRouters().stream()
                .flatMap(router -> router.getMetrics().getCounters().stream())
                .filter(counter -> counter.getName().equals("served_lookup_queries"))
                .mapToLong(Counter::getValue)
                .sum();
    }
}
