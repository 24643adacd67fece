package net.redwater.netdb.core.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.redwater.netdb.core.attestation.ProxyRanking;
import net.redwater.netdb.core.client.DirectoryClient;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.directory.ProxyFallbackTest.Fault;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.ReplicaGroups;
import net.redwater.netdb.core.wire.RequestType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Faulty floodfills have the first ranks of both orders of a hot key's proxies. All replicas are honest. */
class LateProxyCaptureTest extends ProxyTestBase {
    private static final int READER_COUNT = 20;
    private static final int CAPTURED_FIRST_RANK_COUNT = 8;
    private static final int CAPTURED_LATE_RANK_COUNT = 24;
    private static final long LATE_ORDER_PERIOD_MILLIS = 60_000;

    LateProxyCaptureTest() {
        super(200);
        fixture.publish(1);
        keepKeyHot();
        SignedRecord record = fixture.getClosest().get(0).server.getRecords().get(fixture.routingKey);
        overrideHandlers(
                replicas,
                RequestType.LOOKUP,
                request -> request.reply(
                        new DirectoryReply.Answer(
                                        record.getStamp(), ReplicaGroups.ALL_GROUPS, referral, fixture.getWallMillis())
                                .encode(),
                        record.getBytes()));
    }

    @ParameterizedTest
    @EnumSource(names = {"STALLING", "FAILED_BATCH"})
    void idleReplicasServeTheLateLookups(Fault fault) {
        assertThat(runLookups(fault, 0)).allSatisfy(result -> assertFound(result, 1));
    }

    /** Bug 900. */
    @ParameterizedTest
    @EnumSource(names = {"STALLING", "FAILED_BATCH"})
    void lateLookupsSucceedWhileTheReplicasHaveAStandingQueue(Fault fault) {
        assertThat(runLookups(fault, 20)).allSatisfy(result -> assertFound(result, 1));
    }

    @Test
    void consecutiveLookupsSucceedWhenEveryProxyStallsAndTheReplicasHaveAStandingQueue() {
        overrideHandlers(proxies, RequestType.PROXY, Fault.STALLING);
        fixture.network.getScheduler().setLagMillis(20);

        for (int index = 0; index < 4; index++) {
            assertFound(lookup(client), 1);
        }
    }

    @Test
    void replicaWithAStandingQueueOffersNoDirectLookupToALargeCrowd() {
        fixture.network.getScheduler().setLagMillis(20);
        fixture.<Response>awaitResult(callback -> sendProxyQuery(replicas.get(0), fixture.routingKey, callback));
        fixture.advanceTime(500);
        List<Response> responses = new ArrayList<>();

        // 2,000 queries a second.
        for (int index = 0; index < 1000; index++) {
            sendProxyQuery(replicas.get(0), fixture.routingKey, responses::add);
            fixture.advanceTime(index % 2);
        }
        fixture.advanceTime(5000);

        assertThat(responses)
                .hasSize(1000)
                .anyMatch(response -> !response.refusals().isEmpty());
        assertThat(responses.stream().filter(response -> !response.replies().isEmpty()))
                .hasSizeBetween(1, 250);
    }

    /** The lookups overlap, and all end within one period of the late order. Every router's timers lag by {@code lagMillis}. */
    private List<OperationResult> runLookups(Fault fault, int lagMillis) {
        List<DirectoryClient> readers = IntStream.range(0, READER_COUNT)
                .mapToObj(index -> createClient("reader " + index))
                .toList();
        readers.forEach(this::lookup);
        fixture.advanceTime(LATE_ORDER_PERIOD_MILLIS - fixture.getWallMillis() % LATE_ORDER_PERIOD_MILLIS);
        List<Contact> members = fixture.table.getReplicas(fixture.routingKey).getMembers();
        List<DirectoryFixture.Router> hostileProxies = Stream.concat(
                        ProxyRanking.findProxies(fixture.table, fixture.routingKey, members, CAPTURED_FIRST_RANK_COUNT)
                                .stream(),
                        ProxyRanking.findLateProxies(
                                fixture.table,
                                fixture.routingKey,
                                members,
                                fixture.getWallMillis(),
                                CAPTURED_LATE_RANK_COUNT)
                                .stream())
                .map(fixture.floodfills::get)
                .toList();
        overrideHandlers(hostileProxies, RequestType.PROXY, fault);
        fixture.network.getScheduler().setLagMillis(lagMillis);

        List<OperationResult> results = new ArrayList<>();
        for (DirectoryClient reader : readers) {
            reader.lookup(fixture.records.service.address(), results::add);
            fixture.advanceTime(250);
        }
        fixture.advanceTime(10_000);
        assertThat(results).hasSize(READER_COUNT);
        return results;
    }
}
