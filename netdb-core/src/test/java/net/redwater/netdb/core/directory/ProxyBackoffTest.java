package net.redwater.netdb.core.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import net.redwater.netdb.core.attestation.ProxyAnswer;
import net.redwater.netdb.core.attestation.ProxyRanking;
import net.redwater.netdb.core.client.DirectoryClient;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.RecordType;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.QuorumPolicy;
import net.redwater.netdb.core.routing.ReplicaGroups;
import net.redwater.netdb.core.wire.RequestType;
import net.redwater.netdb.testing.FailureRate;
import org.junit.jupiter.api.Test;

/** Batches fail, as they do while the processors of the key's replicas are saturated (O5). */
class ProxyBackoffTest extends ProxyTestBase {
    ProxyBackoffTest() {
        super(130);
        fixture.publish(1);
    }

    @Test
    @FailureRate(runCount = 12, maxFailureCount = 5, failure = "usual number of batches")
    void proxyWithFewClientsBacksOffUntilABatchSucceeds() {
        overrideHandlers(replicas, RequestType.ATTEST, request -> {});

        sendQueries(60, 500);

        long batchCount = sumCounters("proxy_batches");
        assertThat(batchCount).as("batches in 30 s").isBetween(4L, 10L);
        replicas.forEach(replica -> replica.handlerOverrides.remove(RequestType.ATTEST));
        sendQueries(20, 500);
        assertThat(sendQueries(10, 500)).hasSize(10).allMatch(ProxyBackoffTest::hasAttestations);
        assertThat(batchCount).as("usual number of batches").isLessThanOrEqualTo(8L);
    }

    @Test
    void proxyWithManyClientsContinuesItsBatches() {
        overrideHandlers(replicas, RequestType.ATTEST, request -> {});
        sendQueries(400, 50);

        replicas.forEach(replica -> replica.handlerOverrides.remove(RequestType.ATTEST));

        assertThat(sendQueries(40, 50)).hasSize(40).allMatch(ProxyBackoffTest::hasAttestations);
    }

    /** The first ranks have enough clients to continue their batches, while all other proxies postpone theirs. */
    @Test
    void lateLookupsReturnToTheFirstRanksAfterAFailedBatch() {
        referral = new Referral(24, 100);
        keepKeyHot();
        overrideHandlers(replicas, RequestType.PROXY, IncomingRequest::shedHotKeyQuery);
        byte[] failure = new ProxyAnswer(1000, List.of(), List.of(), new byte[0]).encode();

        List<Contact> askedProxies = new ArrayList<>();
        for (DirectoryFixture.Router proxy : proxies) {
            proxy.handlerOverrides.put(RequestType.PROXY, request -> {
                askedProxies.add(proxy.contact);
                request.reply(new byte[0], failure);
            });
        }

        List<Contact> lateProxies = new ArrayList<>();
        for (int index = 0; index < 20; index++) {
            client.lookup(fixture.records.service.address(), result -> {});
            fixture.advanceTime(3100);
            askedProxies.clear();
            fixture.advanceTime(7000);
            lateProxies.addAll(askedProxies);
        }

        List<Contact> firstRanks = ProxyRanking.findProxies(
                fixture.table,
                fixture.routingKey,
                fixture.table.getReplicas(fixture.routingKey).getMembers(),
                referral.proxyCount());
        assertThat((double) lateProxies.stream().filter(firstRanks::contains).count() / lateProxies.size())
                .as("fraction of the late queries that go to the first 24 of about 120 ranks")
                .isBetween(0.3, 0.7);
    }

    /** Each further proxy would send its own batches to the replicas (bug 691). */
    @Test
    void lateLookupsShareFewProxiesAlsoIfTheReplicasRefuse() {
        referral = new Referral(4, 100);
        keepKeyHot();
        List<DirectoryClient> readers = IntStream.range(0, 60)
                .mapToObj(index -> createClient("reader " + index))
                .toList();
        readers.forEach(this::lookup);
        overrideHandlers(replicas, RequestType.PROXY, IncomingRequest::shedHotKeyQuery);
        overrideHandlers(replicas, RequestType.ATTEST, request -> {});
        fixture.advanceTime(60_000 - fixture.getWallMillis() % 60_000);

        for (DirectoryClient reader : readers) {
            reader.lookup(fixture.records.service.address(), result -> {});
            fixture.advanceTime(100);
        }
        fixture.advanceTime(10_000);

        assertThat(proxies.stream().filter(proxy -> proxy.host.getCounterValue("proxy_batches") > 0))
                .as("proxies that have sent a batch, of %d", proxies.size())
                .hasSizeBetween(16, 64);
    }

    /** Bug 732. */
    @Test
    void batchesDoNotAwaitSilentWitnessesUntilOneReturns() {
        ReplicaGroups groups = fixture.table.getReplicas(fixture.routingKey);
        List<DirectoryFixture.Router> witnesses =
                groups.getWitnesses().stream().map(fixture.floodfills::get).toList();
        overrideHandlers(witnesses, RequestType.ATTEST, request -> {});
        sendQueries(4, 500);

        long startMillis = fixture.getWallMillis();
        Response response = fixture.awaitResult(callback -> sendProxyQuery(fixture.routingKey, callback));

        assertThat(fixture.getWallMillis() - startMillis)
                .as("milliseconds until the answer")
                .isLessThan(500);
        assertThat(findSigners(response))
                .containsAll(groups.senior()
                        .subList(witnesses.size(), groups.senior().size()))
                .matches(signers ->
                        QuorumPolicy.getGroupReadQuorum(groups.closest()).isMet(signers::contains));
        witnesses.forEach(witness -> witness.handlerOverrides.remove(RequestType.ATTEST));
        List<Contact> laterSigners = findSigners(sendQueries(14, 500).get(13));
        assertThat(QuorumPolicy.isConfirmedRead(groups, laterSigners::contains))
                .as("confirmed read")
                .isTrue();
    }

    private List<Contact> findSigners(Response response) {
        CryptoSuite crypto = fixture.clientRouter.host.getEnvironment().crypto();
        List<RecordKey> signerKeys = ProxyAnswer.decode(
                        response.replies().get(0).attachment())
                .attestations()
                .stream()
                .map(attestation -> RecordKey.derive(crypto, RecordType.ROUTER, attestation.publicKey()))
                .toList();
        return replicas.stream()
                .map(replica -> replica.contact)
                .filter(contact -> signerKeys.contains(contact.routerKey()))
                .toList();
    }

    private List<Response> sendQueries(int queryCount, long intervalMillis) {
        List<Response> responses = new ArrayList<>();
        for (int index = 0; index < queryCount; index++) {
            sendProxyQuery(fixture.routingKey, responses::add);
            fixture.advanceTime(intervalMillis);
        }
        fixture.advanceTime(2000);
        return responses;
    }

    private static boolean hasAttestations(Response response) {
        return response.replies().stream()
                .anyMatch(reply -> reply.attachment() != null
                        && !ProxyAnswer.decode(reply.attachment())
                                .attestations()
                                .isEmpty());
    }
}
