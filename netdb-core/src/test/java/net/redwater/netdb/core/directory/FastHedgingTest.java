package net.redwater.netdb.core.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import net.redwater.netdb.core.client.DirectoryClient;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.routing.ReplicaGroups;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.tunnel.Tunnel;
import net.redwater.netdb.core.tunnel.TunnelPool;
import net.redwater.netdb.core.wire.RequestType;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Lookups through tunnels that lose requests, and whose round trip leaves time for 5 sequential attempts. */
class FastHedgingTest {
    private static final int SEQUENTIAL_ATTEMPT_COUNT = 5;

    private DirectoryFixture fixture = new DirectoryFixture(8);
    private final LossyPool pool = new LossyPool();
    private DirectoryClient client = fixture.clientRouter.factory.createClient("reader", pool);
    private final List<Tunnel> requestTunnels = new ArrayList<>();
    private final List<Integer> fanOutTimeoutsMillis = new ArrayList<>();
    private final List<Integer> attachmentLimits = new ArrayList<>();
    private final List<Integer> targetCounts = new ArrayList<>();
    private long roundTripMillis = 1_200;
    private Predicate<Tunnel> deliveryFilter = tunnel -> false;

    @BeforeEach
    void publishRecord() {
        fixture.publish(1);
    }

    @Test
    void lookupSucceedsAfterFifteenLostAttempts() {
        deliveryFilter = tunnel -> requestTunnels.size() > 15;

        assertThat(awaitLookup()).isInstanceOf(OperationResult.Found.class);
    }

    @Test
    void withheldTunnelGetsOneAttempt() {
        Tunnel withheldTunnel = pool.addWithheldTunnel();

        awaitLookup();

        assertThat(requestTunnels).containsOnlyOnce(withheldTunnel);
    }

    @Test
    void tunnelBuiltJustBeforeTheTimeoutIsUsedBeforeItsProbeReturns() {
        deliveryFilter = tunnel -> !pool.getTunnels().contains(tunnel);
        fixture.network.getScheduler().schedule(9_200, pool::addWithheldTunnel);

        assertThat(awaitLookup()).isInstanceOf(OperationResult.Found.class);
    }

    @Test
    void fanOutTimeoutFallsToOneRoundTripBeforeTheDeadline() {
        awaitLookup();

        assertThat(fanOutTimeoutsMillis).startsWith(1_800).endsWith(1_200, 1_200, 1_200, 1_200, 1_200, 1_200, 1_200);
    }

    @Test
    void lateAttemptSucceedsWithTwoSilentReplicas() {
        fixture.getClosest().subList(0, 2).forEach(replica -> replica.host.crashProcess());
        fixture.network.getScheduler().schedule(7_100, () -> deliveryFilter = tunnel -> true);

        assertThat(awaitLookup()).isInstanceOf(OperationResult.Found.class);
    }

    @Test
    void lateAttemptStillHasTimeToPullTheRecord() {
        fixture.network.setDelayMillis(220);
        fixture.network.getScheduler().schedule(7_100, () -> deliveryFilter = tunnel -> true);

        assertThat(awaitLookup()).isInstanceOf(OperationResult.Found.class);
    }

    @Test
    void silentReplicasCauseNoFastHedge() {
        deliveryFilter = tunnel -> true;
        Tunnel withheldTunnel = pool.addWithheldTunnel();
        fixture.getClosest().forEach(replica -> replica.host.crashProcess());

        assertThat(awaitLookup()).isInstanceOf(OperationResult.Unavailable.class);
        assertThat(requestTunnels).doesNotContain(withheldTunnel);
    }

    @Test
    void refusalOfARelayPreventsFastHedgesOfAnIdentityWithManyCalls() {
        fixture.network.getScheduler().schedule(1_000, () -> {
            int requestCount = requestTunnels.size();
            IntStream.range(0, 8)
                    .forEach(index -> client.lookup(fixture.records.service.address(), result -> {})
                            .cancel());
            requestTunnels.subList(requestCount, requestTunnels.size()).clear();
        });

        assertThatRefusalPreventsHedges();
    }

    private void assertThatRefusalPreventsHedges() {
        fixture.tunnelsRefusing.set(true);
        deliveryFilter = tunnel -> requestTunnels.size() == 1;
        Tunnel withheldTunnel = pool.addWithheldTunnel();

        assertThat(awaitLookup()).isInstanceOf(OperationResult.Busy.class);
        assertThat(requestTunnels)
                .hasSizeLessThanOrEqualTo(1 + SEQUENTIAL_ATTEMPT_COUNT)
                .doesNotContain(withheldTunnel);
    }

    @Test
    void refusedLatestCallIsHedgedOnlyInTheSecondHalfOfItsTimeAndOncePerRoundTrip() {
        fixture.tunnelsRefusing.set(true);
        List<Long> attemptTimesMillis = recordAttemptTimes(tunnel -> requestTunnels.size() == 1);

        assertThat(awaitLookup()).isInstanceOf(OperationResult.Busy.class);
        assertThat(attemptTimesMillis).hasSize(3 + 4).endsWith(4_650L, 5_850L, 7_050L, 8_250L);
    }

    @Test
    void refusalOfARelayPreventsFastHedgesOnARouterUnderPressure() {
        fixture.clientRouter.pressure = 0.1;
        assertThatRefusalPreventsHedges();
    }

    @Test
    void congestedIdentitySendsNoAttemptWhoseResponseWouldMissTheDeadline() {
        fixture.tunnelsRefusing.set(true);
        List<Long> attemptTimesMillis = recordAttemptTimes(tunnel -> true);

        assertThat(awaitLookup()).isInstanceOf(OperationResult.Busy.class);
        assertThat(Collections.max(attemptTimesMillis)).isBetween(6_000L, 9_300 - roundTripMillis);
    }

    @Test
    void congestionDoublesTheShortestFanOutTimeout() {
        roundTripMillis = 100;
        fixture.tunnelsRefusing.set(true);
        deliveryFilter = tunnel -> true;

        awaitLookup();

        assertThat(fanOutTimeoutsMillis).startsWith(600, 1_200);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void missingRecordIsRequestedInSeveralCopiesOnlyWithoutCongestion(boolean congested) {
        deliveryFilter = tunnel -> {
            fixture.tunnelsRefusing.set(congested && requestTunnels.size() % 2 == 1);
            return true;
        };
        withholdRecord();

        awaitLookup();

        assertThat(attachmentLimits).hasSizeGreaterThan(5);
        assertThat(attachmentLimits.contains(Request.MAX_ATTACHMENTS)).isEqualTo(!congested);
    }

    @Test
    void deliveredAttemptsAlternateTheirTargetsAlthoughEveryOtherOneIsLost() {
        fixture = new DirectoryFixture(24);
        client = fixture.clientRouter.factory.createClient("reader", pool);
        withholdRecord();
        List<Integer> deliveredTargetCounts = new ArrayList<>();
        deliveryFilter = tunnel ->
                targetCounts.size() % 2 == 1 && deliveredTargetCounts.add(targetCounts.get(targetCounts.size() - 1));

        awaitLookup();

        assertThat(deliveredTargetCounts.get(1)).isGreaterThan(ReplicaGroups.GROUP_SIZE);
        assertThat(deliveredTargetCounts.get(2)).isEqualTo(ReplicaGroups.GROUP_SIZE);
    }

    @Test
    void lastingLossExhaustsTheBudget() {
        for (int index = 0; index < 5; index++) {
            awaitLookup();
        }
        requestTunnels.clear();

        awaitLookup();

        assertThat(requestTunnels).hasSizeBetween(SEQUENTIAL_ATTEMPT_COUNT, SEQUENTIAL_ATTEMPT_COUNT + 2);
    }

    @Test
    void newTunnelIsUsedAtOnceAfterRepeatsHaveExhaustedTheirBudget() {
        lastingLossExhaustsTheBudget();

        tunnelBuiltJustBeforeTheTimeoutIsUsedBeforeItsProbeReturns();
    }

    @Test
    void replacementOfABrokenTunnelIsUsedAtOnceWithoutAnyBudget() {
        fixture.tunnelsRefusing.set(true);
        fixture.clientRouter.pressure = 0.1;
        deliveryFilter = tunnel -> requestTunnels.size() == 1;
        fixture.network.getScheduler().schedule(6_000, () -> {
            pool.offeredIndex = 2;
            pool.addWithheldTunnel();
        });

        client.lookup(fixture.records.service.address(), result -> {});
        fixture.advanceTime(6_000);

        assertThat(requestTunnels).endsWith(pool.getTunnels().get(0));
    }

    @Test
    void withdrawalEndsOnlyTheFirstAttemptAtOnceOnARouterWithoutSlack() {
        fixture.clientRouter.hasSlack = false;
        client.lookup(fixture.records.service.address(), result -> {});

        for (int offeredIndex = 1; offeredIndex <= 3; offeredIndex++) {
            fixture.advanceTime(100);
            pool.offeredIndex = offeredIndex;
            pool.addWithheldTunnel();
        }

        assertThat(requestTunnels)
                .containsExactlyElementsOf(pool.getAllTunnels().subList(0, 2));
    }

    @Test
    void withdrawalEndsNoAttemptUnderCongestion() {
        fixture.tunnelsRefusing.set(true);
        deliveryFilter = tunnel -> requestTunnels.size() == 1;
        Cancellable refusedLookup = client.lookup(fixture.records.service.address(), result -> {});
        fixture.advanceTime(100);
        refusedLookup.cancel();
        requestTunnels.clear();
        deliveryFilter = tunnel -> false;
        client.lookup(fixture.records.service.address(), result -> {});
        fixture.advanceTime(100);
        assertThat(requestTunnels).hasSize(1);

        pool.offeredIndex = 2;
        pool.addWithheldTunnel();

        assertThat(requestTunnels).hasSize(1);
    }

    private List<Long> recordAttemptTimes(Predicate<Tunnel> filter) {
        List<Long> attemptTimesMillis = new ArrayList<>();
        long startMillis = fixture.network.getScheduler().getMonotonicMillis();
        deliveryFilter =
                tunnel -> attemptTimesMillis.add(fixture.network.getScheduler().getMonotonicMillis() - startMillis)
                        && filter.test(tunnel);
        return attemptTimesMillis;
    }

    private void withholdRecord() {
        byte[] answer = new DirectoryReply.Answer(new VersionStamp(1, 1), fixture.getWallMillis()).encode();
        fixture.floodfills
                .values()
                .forEach(replica ->
                        replica.handlerOverrides.put(RequestType.LOOKUP, request -> request.reply(answer, null)));
    }

    private OperationResult awaitLookup() {
        return fixture.awaitResult(callback -> client.lookup(fixture.records.service.address(), callback));
    }

    private final class LossyPool implements TunnelPool {
        private final List<Tunnel> tunnels = new ArrayList<>(List.of(new LossyTunnel(0), new LossyTunnel(1)));
        private Runnable demandListener = () -> {};
        private int offeredIndex;

        Tunnel addWithheldTunnel() {
            Tunnel tunnel = new LossyTunnel(tunnels.size());
            tunnels.add(tunnel);
            demandListener.run();
            return tunnel;
        }

        @Override
        public List<Tunnel> getTunnels() {
            return List.copyOf(tunnels.subList(offeredIndex, Math.min(tunnels.size(), offeredIndex + 2)));
        }

        @Override
        public List<Tunnel> getAllTunnels() {
            return List.copyOf(tunnels);
        }

        @Override
        public Cancellable addDemand(Runnable listener) {
            demandListener = listener;
            return Cancellable.NONE;
        }

        @Override
        public void close() {}
    }

    private final class LossyTunnel implements Tunnel {
        private final RecordKey relayKey;

        LossyTunnel(int index) {
            relayKey = new RecordKey(index, 0, 0, 0);
        }

        @Override
        public long getRoundTripMillis() {
            return roundTripMillis;
        }

        @Override
        public boolean isWorking() {
            return pool.getTunnels().contains(this);
        }

        @Override
        public List<RecordKey> getRelayKeys() {
            return List.of(relayKey);
        }

        @Override
        public Cancellable send(Request request, Consumer<Response> callback) {
            requestTunnels.add(this);
            fanOutTimeoutsMillis.add(request.timeoutMillis());
            targetCounts.add(request.targets().size());
            attachmentLimits.add(request.attachmentLimit());
            return deliveryFilter.test(this)
                    ? fixture.clientRouter.getTunnels().get(0).send(request, callback)
                    : Cancellable.NONE;
        }
    }
}
