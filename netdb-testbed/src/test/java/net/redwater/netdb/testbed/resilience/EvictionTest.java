package net.redwater.netdb.testbed.resilience;

import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertFoundByAll;
import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertSaved;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import net.redwater.netdb.core.exchange.Channel;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.node.NodeOptions;
import net.redwater.netdb.core.node.RouterNode;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.RecordType;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.tunnel.Tunnel;
import net.redwater.netdb.testbed.driver.NodeCustomizer;
import net.redwater.netdb.testbed.history.DecoratedTunnelPool;
import net.redwater.netdb.testbed.hostile.MisbehaviorMode;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Floodfills that answer probes and fail audits are evicted, and no others (R20). */
class EvictionTest {
    private static final int FLOODFILL_COUNT = 20;
    private static final int RELAY_COUNT = 20;
    private static final int SERVICE_COUNT = 60;
    private static final long MINUTE_MILLIS = 60_000;

    /** As last relays of audits, they discard the replies of {@link #framedKey}. */
    private final Set<RecordKey> hostileRelayKeys = new HashSet<>();

    private RecordKey framedKey;
    private SimulatedNetwork network;
    private List<SimulatedRouter> floodfills;
    private List<SimulatedRouter> relays;

    @ParameterizedTest
    @EnumSource(names = {"DROP", "STALL", "ACK_AND_DROP", "NOT_FOUND"})
    void floodfillsThatDoNotServeAreReplaced(MisbehaviorMode mode) {
        startNetwork(FLOODFILL_COUNT, RELAY_COUNT);
        List<SimulatedRouter> hostile = floodfills.subList(2, 4);
        hostile.forEach(router -> router.getMisbehavior().setFloodfillMode(mode));
        // Surveys notice a floodfill that forgets only by the records that are published from now on.
        if (mode == MisbehaviorMode.ACK_AND_DROP) {
            for (int index = 0; index < SERVICE_COUNT; index++) {
                assertSaved(relays.get(index % RELAY_COUNT), network.createService(), network.createRecord());
            }
        }

        network.runUntil(() -> hostile.stream().allMatch(router -> countListings(router) == 0), 20 * MINUTE_MILLIS);

        assertThat(relays.get(0).getNode().getMembership().getTable().size()).isEqualTo(FLOODFILL_COUNT - 2);
        assertThat(getCount(floodfills.get(0), "membership_evictions")).isGreaterThanOrEqualTo(2);
        network.advanceTime(MINUTE_MILLIS);
        ServiceIdentity service = network.createService();
        ServiceRecord body = network.createRecord();
        assertSaved(relays.get(0), service, body);
        assertFoundByAll(network, relays, service, body);
    }

    @Test
    void floodfillThatAlwaysSaysBusyIsEvictedOnlyAfterTenMinutes() {
        startNetwork(FLOODFILL_COUNT, RELAY_COUNT);
        SimulatedRouter busy = floodfills.get(3);
        busy.getMisbehavior().setFloodfillMode(MisbehaviorMode.BUSY);

        assertListedThroughout(busy, 11 * MINUTE_MILLIS);
        network.runUntil(() -> countListings(busy) == 0, 15 * MINUTE_MILLIS);
    }

    /** At 60% of its limit a store asks for proof of work, and at 100% it refuses new keys. */
    @ParameterizedTest
    @ValueSource(ints = {60, 100})
    void floodfillWhoseStoreRefusesCanariesIsNotConvicted(int occupancyPercent) {
        startNetwork(FLOODFILL_COUNT, RELAY_COUNT);
        SimulatedRouter honest = floodfills.get(3);
        int maxRecordCount = honest.getNode().getStoredRecords().size() * 100 / occupancyPercent;
        honest.updateOptions(options -> new NodeOptions(
                options.endpoint(),
                options.reachability(),
                options.floodfillMode(),
                options.bandwidthBytesPerSecond(),
                maxRecordCount,
                options.membershipCache()));
        honest.start();
        network.runUntilHealthy();
        network.advanceTime(MINUTE_MILLIS);

        floodfills.forEach(router -> reportFalsely(router, List.of(honest)));
        assertListedThroughout(honest, 2 * MINUTE_MILLIS);

        assertThat(getCount(honest, "floodfill_busy_replies")).isPositive();
        assertThat(floodfills)
                .noneMatch(router -> router.getNode()
                        .getMembership()
                        .getAuditSuspects()
                        .isSuspected(honest.getContact().getPosition()));
    }

    @Test
    void evictedFounderIsBannedForAnHourAndThenStartsANewProbation() {
        startNetwork(17, 16);
        SimulatedRouter evicted = floodfills.get(3);
        evicted.getMisbehavior().setFloodfillMode(MisbehaviorMode.DROP);
        network.runUntil(() -> countListings(evicted) == 0, 10 * MINUTE_MILLIS);
        long evictionMillis = network.getTimeMillis();
        evicted.getMisbehavior().setFloodfillMode(null);
        for (SimulatedRouter router : floodfills) {
            router.crash();
            router.start();
            network.advanceTime(10_000);
        }
        assertThat(evicted.getNode().getMembership().findProblem()).contains("evicted");

        // The observer may keep an announcement from before its own removal of the member, which it must never list.
        RouterNode observer = floodfills.get(0).getNode();
        while (observer.getMembership().getCandidates().stream()
                .noneMatch(candidate -> candidate.getOptInMillis() > evictionMillis - MINUTE_MILLIS)) {
            assertThat(network.getTimeMillis()).isLessThan(evictionMillis + 70 * MINUTE_MILLIS);
            network.advanceTime(10_000);
            assertThat(countListings(evicted)).isZero();
        }

        assertThat(observer.getMembership().getCandidates().get(0).getOptInMillis())
                .isGreaterThan(evictionMillis + 58 * MINUTE_MILLIS);
    }

    @Test
    void evasiveFloodfillStaysListed() {
        startNetwork(FLOODFILL_COUNT, RELAY_COUNT);
        floodfills.get(3).getMisbehavior().setFloodfillMode(MisbehaviorMode.EVASIVE_DROP);

        assertListedThroughout(floodfills.get(3), 6 * MINUTE_MILLIS);
    }

    @ParameterizedTest
    @CsvSource({"17, 5, 2", "20, 20, 9"})
    void minorityOfTheRelaysEvictsNoHonestFloodfill(int floodfillCount, int relayCount, int hostileCount) {
        startNetwork(floodfillCount, relayCount);
        SimulatedRouter honest = frameFloodfill(relays.subList(0, hostileCount));

        floodfills.forEach(router -> reportFalsely(router, List.of(honest)));
        assertListedThroughout(honest, 10 * MINUTE_MILLIS);
        assertThat(floodfills.stream()
                        .mapToLong(router -> getCount(router, "audit_failures"))
                        .sum())
                .isPositive();
    }

    @Test
    void honestFloodfillThatAllRelaysFrameStopsServingBeforeAnyTableLacksIt() {
        startNetwork(FLOODFILL_COUNT, RELAY_COUNT);
        SimulatedRouter honest = frameFloodfill(network.getRouters());

        network.runUntil(() -> countListings(honest) < network.getRouters().size(), 10 * MINUTE_MILLIS);

        assertThat(honest.getNode().getMembership().isReady()).isTrue();
        assertThat(honest.getNode().getMembership().mayAnswer()).isFalse();
        assertThat(honest.getNode().getMembership().isRemovalUnsettled()).isTrue();
    }

    @Test
    void falseReportsOfAllMembersFailNoAuditAndStoreFewRecords() {
        startNetwork(FLOODFILL_COUNT, RELAY_COUNT);
        SimulatedRouter auditor = floodfills.get(0);
        for (int index = 0; index < 3 * FLOODFILL_COUNT; index++) {
            reportFalsely(auditor, List.of(floodfills.get(index % FLOODFILL_COUNT)));
            network.advanceTime(3000);
        }

        assertThat(getCount(auditor, "audit_failures")).isZero();
        assertThat(floodfills.stream()
                        .flatMap(router -> router.getNode().getStoredRecords().values().stream())
                        .filter(record -> record.getHeader().type() == RecordType.SERVICE)
                        .map(SignedRecord::getKey)
                        .distinct()
                        .count())
                .isBetween(8L, 9L);
    }

    @Test
    void tableOfSixteenSendsNoAudit() {
        startNetwork(16, 4);
        network.advanceTime(3 * MINUTE_MILLIS);

        assertThat(floodfills).allMatch(router -> getCount(router, "audit_queries") == 0);
    }

    private void startNetwork(int floodfillCount, int relayCount) {
        network = SimulatedNetwork.builder()
                .floodfillCount(floodfillCount)
                .relayCount(relayCount)
                .customizer(new NodeCustomizer() {
                    @Override
                    public void observeNode(int routerIndex, RouterNode node, LongSupplier clockMicros) {
                        node.decorateAuditPools(
                                pool -> new DecoratedTunnelPool(pool, EvictionTest.this::decorateTunnel));
                    }
                })
                .start();
        floodfills = network.getRouters().subList(0, floodfillCount);
        relays = network.getRouters().subList(floodfillCount, floodfillCount + relayCount);
    }

    private SimulatedRouter frameFloodfill(List<SimulatedRouter> hostileRelays) {
        hostileRelays.forEach(relay -> hostileRelayKeys.add(relay.getIdentity().key()));
        framedKey = floodfills.get(3).getIdentity().key();
        return floodfills.get(3);
    }

    private static void reportFalsely(SimulatedRouter receiver, List<SimulatedRouter> subjects) {
        receiver.getNode()
                .getMembership()
                .getAuditSuspects()
                .handleReports(subjects.stream()
                        .map(subject -> subject.getContact().getPosition())
                        .toList());
    }

    private Channel decorateTunnel(Tunnel tunnel) {
        if (!hostileRelayKeys.contains(tunnel.getRelayKeys().get(2))) {
            return tunnel;
        }
        return (request, callback) -> tunnel.send(
                request,
                response -> callback.accept(new Response(
                        response.replies().stream()
                                .filter(reply -> !reply.floodfill().routerKey().equals(framedKey))
                                .toList(),
                        response.refusals(),
                        response.relayBusy())));
    }

    private void assertListedThroughout(SimulatedRouter floodfill, long durationMillis) {
        for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 5000) {
            network.advanceTime(5000);
            assertThat(countListings(floodfill))
                    .as("tables after %d ms", elapsedMillis)
                    .isEqualTo(network.getRouters().size());
            assertThat(floodfill.getNode().getMembership().mayAnswer()).isTrue();
        }
    }

    private long countListings(SimulatedRouter floodfill) {
        return network.getRouters().stream()
                .filter(router -> router.getNode()
                        .getMembership()
                        .getTable()
                        .contains(floodfill.getIdentity().key()))
                .count();
    }

    private static long getCount(SimulatedRouter router, String name) {
        return router.getMetrics().getCounter(name, "").getValue();
    }
}
