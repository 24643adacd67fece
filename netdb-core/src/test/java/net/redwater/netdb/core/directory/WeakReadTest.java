package net.redwater.netdb.core.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import net.redwater.netdb.core.client.DirectoryClient;
import net.redwater.netdb.core.client.LookupRequest;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.TestRecords;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.ReplicaGroups;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.tunnel.Tunnel;
import net.redwater.netdb.core.tunnel.TunnelPool;
import net.redwater.netdb.core.wire.RequestType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Lookups of a key that has lost its confirmed quorum, through a pool of four tunnels. */
class WeakReadTest {
    private static final long ROUND_TRIP_MILLIS = 400;

    /** The round trip and the last relay's timeout. */
    private static final long ATTEMPT_MILLIS = ROUND_TRIP_MILLIS + 600;

    private final DirectoryFixture fixture = new DirectoryFixture(64);
    private final ReplicaGroups groups = fixture.table.getReplicas(fixture.routingKey);
    private final List<DelayedTunnel> tunnels =
            IntStream.range(0, 4).mapToObj(DelayedTunnel::new).toList();
    private final List<Tunnel> offeredTunnels = new ArrayList<>(tunnels);
    private final List<Long> requestTimesMillis = new ArrayList<>();
    private final List<OperationResult> results = new ArrayList<>();
    private final SignedRecord firstRecord = ((OperationResult.Saved) fixture.publish(1)).record();
    private Runnable demandListener = () -> {};
    private final DirectoryClient client = fixture.clientRouter.factory.createClient("reader", new TunnelPool() {
        @Override
        public List<Tunnel> getTunnels() {
            return List.copyOf(offeredTunnels);
        }

        @Override
        public Cancellable addDemand(Runnable listener) {
            demandListener = listener;
            return Cancellable.NONE;
        }

        @Override
        public void close() {}
    });

    @ParameterizedTest
    @CsvSource({"true, 2", "false, 4"})
    void weakestReadPipelinesItsAttemptsOnlyWithSlack(boolean hasSlack, int expectedRoundCount) {
        crashReplicas(groups.getWitnesses());
        fixture.clientRouter.hasSlack = hasSlack;

        startLookup();
        fixture.advanceTime(4 * ATTEMPT_MILLIS + 1000);

        assertThat(results).singleElement().isInstanceOf(OperationResult.Found.class);
        assertThat(tunnels).allMatch(tunnel -> tunnel.requestCount == 1);
        assertThat(requestTimesMillis.stream().distinct()).hasSize(expectedRoundCount);
    }

    /** The other last relays respond first, and forward only replicas that lie about the newest version. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void slowHonestLastRelayDecidesTheWeakestRead(int honestIndex) {
        fixture.publish(2);
        fixture.advanceTime(1000);
        crashReplicas(groups.getWitnesses());
        Contact holder = groups.senior().get(7);
        serveFirstRecordExceptAt(List.of(holder));
        tunnels.forEach(tunnel -> tunnel.omittedReplicas = List.of(holder));
        tunnels.get(honestIndex).omittedReplicas = List.of();
        tunnels.get(honestIndex).delayMillis += 90;

        assertFindsSecondRecord();
    }

    /** Five seniors and any second tunnel make a result, so a pipelined attempt must not overtake the second one. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void fastHostileLastRelayIsNotTheSecondTunnel(boolean isSecondWithheld) {
        fixture.publish(2);
        fixture.advanceTime(1000);
        List<Contact> holders = groups.getWitnesses().subList(0, 3);
        serveFirstRecordExceptAt(holders);
        for (int index : List.of(0, 2, 3)) {
            tunnels.get(index).omittedReplicas = holders;
            tunnels.get(index).delayMillis = 0;
        }
        // With only these, the second attempt cannot end before a holder has answered.
        tunnels.get(1).omittedReplicas = groups.senior().subList(4, 8);
        if (isSecondWithheld) {
            fixture.network.getScheduler().schedule(ROUND_TRIP_MILLIS / 2, () -> {
                offeredTunnels.remove(1);
                demandListener.run();
            });
        }

        assertFindsSecondRecord();
        assertThat(tunnels).allMatch(tunnel -> tunnel.requestCount == 1);
    }

    @Test
    void lateFirstResponseStartsTheNextRequestWithoutAwaitingItsRepetition() {
        crashReplicas(groups.getWitnesses().subList(0, 3));
        startLookup();
        fixture.advanceTime(ATTEMPT_MILLIS - 500);
        tunnels.get(1).delayMillis = 10_000;
        offeredTunnels.remove(0);
        demandListener.run();
        assertThat(requestTimesMillis).hasSize(2);

        fixture.advanceTime(500 + ROUND_TRIP_MILLIS + 100);

        assertThat(results).singleElement().isInstanceOf(OperationResult.Found.class);
    }

    @Test
    void provisionalReadAwaitsTheSilentReplicaThroughEveryTunnelInThreeRounds() {
        byte[] answer = new DirectoryReply.Answer(firstRecord.getStamp(), fixture.getWallMillis())
                .withProvisional(true)
                .encode();
        fixture.floodfills
                .values()
                .forEach(router -> router.handlerOverrides.put(
                        RequestType.LOOKUP, request -> request.reply(answer, firstRecord.getBytes())));
        crashReplicas(List.of(groups.senior().get(7)));

        startLookup();
        fixture.advanceTime(3 * ATTEMPT_MILLIS);

        assertThat(results).singleElement().isInstanceOf(OperationResult.Found.class);
        assertThat(tunnels).extracting(tunnel -> tunnel.requestCount).containsExactly(2, 1, 1, 1);
    }

    @Test
    void provisionalReadFindsTheRenewalOfARecordThatExpiresDuringItsSearch() {
        fixture.advanceTime(firstRecord.getHeader().expiresAtMillis() - fixture.getWallMillis() - 20_000);
        assertThat(fixture.publish(2)).isInstanceOf(OperationResult.Saved.class);
        fixture.advanceTime(firstRecord.getHeader().expiresAtMillis() - fixture.getWallMillis() - ATTEMPT_MILLIS);
        byte[] answer = new DirectoryReply.Answer(firstRecord.getStamp(), fixture.getWallMillis())
                .withProvisional(true)
                .encode();
        for (DirectoryFixture.Router router : fixture.floodfills.values()) {
            router.handlerOverrides.put(RequestType.LOOKUP, request -> request.reply(answer, firstRecord.getBytes()));
        }
        tunnels.forEach(
                tunnel -> tunnel.omittedReplicas = List.of(groups.senior().get(7)));
        // Only a replica whose answer is in the first response shows the renewal, and only after that answer.
        DirectoryFixture.Router holder = fixture.getClosest().get(0);
        fixture.network.getScheduler().schedule(ROUND_TRIP_MILLIS / 2, holder.handlerOverrides::clear);

        assertFindsSecondRecord();
    }

    @Test
    void keyWithoutAQuorumGetsOneAttemptPerTunnelAndOneBeforeTheDeadline() {
        crashAllButThreeReplicas();

        startLookup();
        fixture.advanceTime(9500);

        assertThat(results)
                .singleElement()
                .isInstanceOfSatisfying(
                        OperationResult.Unavailable.class,
                        unavailable -> assertThat(unavailable.lastKnown()).isNotNull());
        assertThat(requestTimesMillis).hasSize(5);
    }

    @Test
    void earlyLastKnownRecordIsAFailureAndEndsNoOtherCall() {
        crashAllButThreeReplicas();
        startLookup();

        startEarlyLookup();
        fixture.advanceTime(4 * ATTEMPT_MILLIS);

        assertThat(results).singleElement().isInstanceOfSatisfying(OperationResult.Unavailable.class, unavailable -> {
            assertThat(unavailable.lastKnown().record().getStamp()).isEqualTo(firstRecord.getStamp());
            assertThat(unavailable.lastKnown().confirmed()).isFalse();
        });
    }

    @Test
    void earlyLookupStillReturnsAWeakRead() {
        crashReplicas(groups.getWitnesses());

        startEarlyLookup();
        fixture.advanceTime(2 * ATTEMPT_MILLIS + 100);

        assertThat(results).singleElement().isInstanceOf(OperationResult.Found.class);
    }

    @Test
    void earlyLastKnownRecordIsNeverOlderThanAnEarlierResult() {
        fixture.publish(2);
        assertFindsSecondRecord();
        results.clear();
        crashAllButThreeReplicas();
        serveFirstRecordExceptAt(List.of());

        startEarlyLookup();
        fixture.advanceTime(9500);

        assertThat(results)
                .singleElement()
                .isInstanceOfSatisfying(
                        OperationResult.Unavailable.class,
                        unavailable -> assertThat(unavailable.lastKnown()).isNull());
    }

    @Test
    void finalAttemptFindsReplicasThatHaveReturned() {
        tunnels.forEach(tunnel -> tunnel.omittedReplicas = getAllButThreeReplicas());
        startLookup();
        fixture.advanceTime(7000);
        assertThat(results).isEmpty();

        tunnels.forEach(tunnel -> tunnel.omittedReplicas = List.of());
        fixture.advanceTime(2000);

        assertThat(results).singleElement().isInstanceOf(OperationResult.Found.class);
    }

    private void startLookup() {
        client.lookup(fixture.records.service.address(), results::add);
    }

    private void startEarlyLookup() {
        client.lookup(new LookupRequest(fixture.records.service.address(), true), results::add);
    }

    private void assertFindsSecondRecord() {
        startLookup();
        fixture.advanceTime(9500);
        assertThat(results)
                .singleElement()
                .isInstanceOfSatisfying(
                        OperationResult.Found.class,
                        found -> assertThat(found.body()).isEqualTo(TestRecords.createBody(2)));
    }

    private void serveFirstRecordExceptAt(List<Contact> holders) {
        groups.getMembers().stream()
                .filter(member -> !holders.contains(member))
                .forEach(member -> fixture.floodfills.get(member).serveRecord(firstRecord));
    }

    private List<Contact> getAllButThreeReplicas() {
        return groups.getMembers().stream()
                .filter(member -> !groups.closest().subList(0, 3).contains(member))
                .toList();
    }

    private void crashAllButThreeReplicas() {
        crashReplicas(getAllButThreeReplicas());
    }

    private void crashReplicas(List<Contact> replicas) {
        replicas.forEach(replica -> fixture.floodfills.get(replica).host.crashProcess());
    }

    private final class DelayedTunnel implements Tunnel {
        private final RecordKey lastRelayKey;
        long delayMillis = ROUND_TRIP_MILLIS;
        List<Contact> omittedReplicas = List.of();
        int requestCount;

        DelayedTunnel(int index) {
            lastRelayKey = new RecordKey(index, 0, 0, 0);
        }

        @Override
        public long getRoundTripMillis() {
            return ROUND_TRIP_MILLIS;
        }

        @Override
        public List<RecordKey> getRelayKeys() {
            return List.of(lastRelayKey);
        }

        @Override
        public Cancellable send(Request request, Consumer<Response> callback) {
            requestCount++;
            requestTimesMillis.add(fixture.getWallMillis());
            // Without rules, the replies that are left do not depend on how fast the omitted ones were.
            Request forwarded = omittedReplicas.isEmpty()
                    ? request
                    : new Request(
                            request.targets().stream()
                                    .filter(target -> !omittedReplicas.contains(target.floodfill()))
                                    .map(target -> new Request.Target(target.floodfill(), target.payload(), false))
                                    .toList(),
                            List.of(),
                            request.attachmentLimit(),
                            null,
                            false,
                            request.timeoutMillis());
            return fixture.clientRouter.channel.send(
                    forwarded,
                    response -> fixture.network.getScheduler().schedule(delayMillis, () -> callback.accept(response)));
        }
    }
}
