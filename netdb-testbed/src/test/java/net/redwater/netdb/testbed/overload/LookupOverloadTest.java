package net.redwater.netdb.testbed.overload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import net.redwater.netdb.core.client.OperationResult.Status;
import net.redwater.netdb.core.directory.LookupQuery;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.testbed.overload.LimitedNetwork.Load;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import net.redwater.netdb.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All 8 floodfills are replicas of every key, so all lookups compete for the same uplinks. */
class LookupOverloadTest {
    /** A lookup costs a floodfill about 175 bytes: an answer, and the record one time in seven. */
    private static final double CAPACITY_PER_SECOND = LimitedNetwork.BYTES_PER_SECOND / 175.0;

    private final LimitedNetwork fixture = new LimitedNetwork(8);
    private final List<ServiceIdentity> services =
            Stream.generate(fixture::publishService).limit(40).toList();

    @ParameterizedTest
    @ValueSource(ints = {3, 10})
    void surgeKeepsThroughputAndTheLimitAndEndsWithBusy(int loadFactor) {
        OperationResults before = measureLightLoad();
        double peakAnswersPerSecond = measureAnswersPerSecond(1.1, new OperationResults());
        OperationResults surge = new OperationResults();
        double answersPerSecond = measureAnswersPerSecond(loadFactor, surge);
        OperationResults draining = new OperationResults();
        fixture.runLoads(7000, createLightLoad(draining));
        OperationResults after = measureLightLoad();
        System.out.printf("before: %s; from 3 s after %dx: %s; from 10 s: %s%n", before, loadFactor, draining, after);

        assertThat(answersPerSecond).isGreaterThan(0.9 * peakAnswersPerSecond);
        assertThat(surge.counts).containsOnlyKeys(Status.FOUND, Status.BUSY);
        assertThat(draining.counts).containsOnlyKeys(Status.FOUND);
        assertThat(after.counts).containsOnlyKeys(Status.FOUND);
        assertThat(after.getLatencyMillis(0.9)).isLessThan(before.getLatencyMillis(0.9) * 5 / 4);
    }

    @Test
    @KnownIssue(bug = "1180", failure = "p90 from 3 s after the surge")
    void latencyIsUsualThreeSecondsAfterASurge() {
        OperationResults before = measureLightLoad();
        fixture.runLoads(
                10_000, fixture.createLookups(10 * CAPACITY_PER_SECOND, this::drawService, new OperationResults()));
        fixture.network.advanceTime(3000);

        OperationResults after = measureLightLoad();

        assertThat(after.getLatencyMillis(0.9))
                .as("p90 from 3 s after the surge")
                .isLessThan(before.getLatencyMillis(0.9) * 5 / 4);
    }

    @Test
    void hotKeyDoesNotDisplaceOtherKeys() {
        assertLightLoadIsUnaffectedBy(
                fixture.createLookups(3 * CAPACITY_PER_SECOND, () -> services.get(0), new OperationResults()));
    }

    @Test
    void oneSourceDoesNotDisplaceOtherSources() {
        assertLightLoadIsUnaffectedBy(createDirectQueries(() -> fixture.relays.get(1), 10));
    }

    @Test
    void floodfillsStayListedThroughAnOverloadThatOutlastsTheRemovalTimeout() {
        long catchUpCount = LimitedNetwork.sumCounter(fixture.floodfills, "floodfill_catch_ups");
        fixture.runLoads(100_000, createDirectQueries(fixture::drawRelay, 6));

        assertThat(LimitedNetwork.sumCounter(fixture.floodfills, "refusals_omitted"))
                .isPositive();
        assertThat(LimitedNetwork.sumCounter(fixture.floodfills, "floodfill_catch_ups"))
                .isEqualTo(catchUpCount);
        assertThat(fixture.network.getRouters()).allSatisfy(router -> {
            assertThat(router.getNode().getStatus().table().size()).isEqualTo(8);
            assertThat(router.getNode().getStatus().problems()).isEmpty();
        });
    }

    /** Returns queries for random keys to half of the floodfills, of which every read quorum needs one. */
    private Load createDirectQueries(Supplier<SimulatedRouter> sources, double loadFactor) {
        return new Load(loadFactor * CAPACITY_PER_SECOND, () -> {
            byte[] payload = new LookupQuery(
                            new RoutingKey(fixture.random.nextLong(), fixture.random.nextLong()), VersionStamp.NONE)
                    .encode();
            List<Request.Target> targets = fixture.floodfills.stream()
                    .limit(4)
                    .map(floodfill -> new Request.Target(floodfill.getContact(), payload, false))
                    .toList();
            fixture.getDirectChannel(sources.get())
                    .send(new Request(targets, List.of(), 0, null, false, 1000), response -> {})
                    .cancel();
        });
    }

    private void assertLightLoadIsUnaffectedBy(Load heavyLoad) {
        OperationResults before = measureLightLoad();
        OperationResults during = new OperationResults();
        fixture.runLoads(10_000, heavyLoad, createLightLoad(during));
        fixture.network.advanceTime(10_000);
        System.out.printf("light load alone: %s; beside the heavy load: %s%n", before, during);

        assertThat(during.counts).containsOnlyKeys(Status.FOUND);
        assertThat(during.getLatencyMillis(0.9)).isLessThan(before.getLatencyMillis(0.9) * 3 / 2);
    }

    /** Returns any service but the first, which is the hot key. */
    private ServiceIdentity drawService() {
        return services.get(fixture.random.nextInt(1, services.size()));
    }

    private Load createLightLoad(OperationResults results) {
        return fixture.createLookups(CAPACITY_PER_SECOND / 5, this::drawService, results);
    }

    private OperationResults measureLightLoad() {
        OperationResults results = new OperationResults();
        fixture.runLoads(5000, createLightLoad(results));
        fixture.network.advanceTime(10_000);
        return results;
    }

    private double measureAnswersPerSecond(double loadFactor, OperationResults results) {
        Load load = fixture.createLookups(loadFactor * CAPACITY_PER_SECOND, this::drawService, results);
        fixture.runLoads(4000, load);
        fixture.resetMeters();
        long earlierAnswerCount = LimitedNetwork.sumCounter(fixture.floodfills, "floodfill_answers");
        int earlierFoundCount = results.getCount(Status.FOUND);
        int seconds = 6;
        fixture.runLoads(seconds * 1000L, load);
        double answersPerSecond =
                (LimitedNetwork.sumCounter(fixture.floodfills, "floodfill_answers") - earlierAnswerCount)
                        / 8.0
                        / seconds;
        long maxBytes = fixture.floodfills.stream()
                .mapToLong(fixture::getSentBytes)
                .max()
                .orElseThrow();
        System.out.printf(
                "%.1fx: %.0f answers/s per floodfill, %d found/s, busiest %d B/s, %s%n",
                loadFactor,
                answersPerSecond,
                (results.getCount(Status.FOUND) - earlierFoundCount) / seconds,
                maxBytes / seconds,
                results);
        fixture.network.advanceTime(3000);

        assertThat(maxBytes).isLessThan((seconds + 1L) * LimitedNetwork.BYTES_PER_SECOND);
        assertThat(LimitedNetwork.sumCounter(fixture.floodfills, "bandwidth_dropped_datagrams"))
                .isZero();
        return answersPerSecond;
    }
}
