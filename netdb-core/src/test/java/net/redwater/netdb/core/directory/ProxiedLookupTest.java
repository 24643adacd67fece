package net.redwater.netdb.core.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import net.redwater.netdb.core.attestation.Attestation;
import net.redwater.netdb.core.attestation.ProxyAnswer;
import net.redwater.netdb.core.attestation.ProxyQuery;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.membership.hotkey.HotKeyList;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.TestRecords;
import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.routing.ReplicaGroups;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.wire.RequestType;
import org.junit.jupiter.api.Test;

/** Lookups of a key whose replicas have no bandwidth for clients. */
class ProxiedLookupTest extends ProxyTestBase {
    @Test
    void newClientSucceedsWhenReplicasAreBusy() {
        fixture.publish(1);
        refuseLookups(replicas);

        assertFound(lookup(client), 1);
    }

    @Test
    void attestationsOfRepairedReplicasConfirmNothing() {
        SignedRecord record = ((OperationResult.Saved) fixture.publish(1)).record();
        DirectoryReply.Answer answer = new DirectoryReply.Answer(
                record.getStamp(), ReplicaGroups.ALL_GROUPS, false, referral, 0, HotKeyList.EMPTY, false, true);
        fixture.getClosest().subList(0, 4).forEach(replica -> attestAnswer(replica, answer, record.getBytes()));
        refuseLookups(replicas);

        assertThat(lookup(client))
                .isInstanceOfSatisfying(
                        OperationResult.Found.class,
                        found -> assertThat(found.confirmed()).isFalse());
    }

    @Test
    void newClientSucceedsWhenOneSeniorRefersAndTheOtherReplicasSendNothing() {
        fixture.publish(1);
        overrideHandlers(replicas, RequestType.LOOKUP, request -> {});
        refuseLookups(List.of(fixture.floodfills.get(
                fixture.table.getReplicas(fixture.routingKey).senior().get(0))));

        assertFound(lookup(client), 1);
    }

    @Test
    void routerWithoutSlackLeavesAWithdrawnTunnelBeforeTheTimeoutOfTheProxies() {
        fixture.publish(1);
        keepKeyHot();
        fixture.clientRouter.hasSlack = false;
        List<OperationResult> results = new ArrayList<>();
        fixture.clientRouter.firstTunnelName = DirectoryFixture.SILENT_TUNNEL_NAME;
        client.lookup(fixture.records.service.address(), results::add);
        fixture.clientRouter.firstTunnelName = 3;
        fixture.clientRouter.lastDemandListener.run();
        fixture.advanceTime(500);
        assertThat(results).as("results of a hedge").isEmpty();

        fixture.advanceTime(2000);
        assertThat(results).singleElement().isInstanceOf(OperationResult.Found.class);
    }

    @Test
    void missingHotKeyIsConfirmedAbsent() {
        refuseLookups(replicas);

        assertThat(lookup(client)).isEqualTo(new OperationResult.NotFound(true));
    }

    @Test
    void proxyThatHoldsTheOldRecordServesARepublishAtOnce() {
        refuseLookups(replicas);
        for (int tunnelId = 1; tunnelId <= 3; tunnelId++) {
            fixture.publish(tunnelId);
            assertFound(lookup(client), tunnelId);
        }
    }

    @Test
    void twoCrashedReplicasAreLeftOut() {
        fixture.publish(1);
        refuseLookups(replicas);
        fixture.getClosest().subList(0, 2).forEach(replica -> replica.host.crashProcess());

        assertFound(lookup(client), 1);
    }

    @Test
    void replicasThatAttestToAnUnbackedVersionDoNotSpoilTheBatch() {
        fixture.publish(1);
        refuseLookups(replicas);
        DirectoryReply.Answer claim =
                new DirectoryReply.Answer(new VersionStamp(Long.MAX_VALUE, 0), fixture.getWallMillis());
        for (DirectoryFixture.Router replica : fixture.getClosest().subList(0, 2)) {
            attestAnswer(replica, claim, new byte[200]);
        }

        assertFound(lookup(client), 1);
    }

    @Test
    void unbackedClaimOfADirectAnswerDoesNotDelayTheResultUntilTheTimeout() {
        fixture.publish(1);
        keepKeyHot();
        refuseLookups(replicas);
        byte[] claim = new DirectoryReply.Answer(new VersionStamp(Long.MAX_VALUE, 0), fixture.getWallMillis()).encode();
        List<DirectoryFixture.Router> liar = fixture.getClosest().subList(0, 1);
        overrideHandlers(liar, RequestType.LOOKUP, request -> request.reply(claim, null));
        overrideHandlers(liar, RequestType.ATTEST, request -> {});
        fixture.getClosest().get(1).handlerOverrides.remove(RequestType.LOOKUP);
        long startMillis = fixture.network.getScheduler().getMonotonicMillis();

        assertFound(lookup(createClient("other reader")), 1);

        assertThat(fixture.network.getScheduler().getMonotonicMillis() - startMillis)
                .isLessThan(2000);
    }

    @Test
    void clocksOnOppositeSidesOfTheMedianCauseNoSecondRoundThatAwaitsASilentReplica() {
        long offsetMillis = TestRecords.PARAMETERS.maxClockSkewMillis() / 3;
        proxies.get(0).host.setClockOffsetMillis(offsetMillis);
        replicas.forEach(replica -> replica.host.setClockOffsetMillis(-offsetMillis));
        overrideHandlers(fixture.getClosest().subList(0, 1), RequestType.ATTEST, request -> {});
        long startMillis = fixture.network.getScheduler().getMonotonicMillis();

        Response response = fixture.awaitResult(callback -> sendProxyQuery(fixture.routingKey, callback));

        assertThat(ProxyAnswer.decode(response.replies().get(0).attachment()).attestations())
                .hasSizeBetween(5, 7);
        assertThat(fixture.network.getScheduler().getMonotonicMillis() - startMillis)
                .isLessThan(500);
    }

    @Test
    void attestationsThatDoNotCountDisplaceNoOthers() {
        fixture.getClosest()
                .subList(0, 2)
                .forEach(replica -> attestAnswer(
                        replica,
                        new DirectoryReply.Answer(VersionStamp.NONE, 2, new Referral(1, 1), fixture.getWallMillis()),
                        null));

        Response response = fixture.awaitResult(callback -> sendProxyQuery(fixture.routingKey, callback));

        assertThat(ProxyAnswer.decode(response.replies().get(0).attachment()).attestations())
                .hasSizeBetween(5, 7)
                .noneMatch(attestation -> attestation.answer().referral().equals(new Referral(1, 1)));
    }

    @Test
    void replicasDoNotAttestBeforeTheyHaveCaughtUp() {
        fixture.publish(1);
        refuseLookups(replicas);
        fixture.advanceTime(3000);
        replicas.forEach(replica -> replica.host.getStorage().eraseTables());
        replicas.forEach(DirectoryFixture.Router::restart);
        client.lookup(fixture.records.service.address(), result -> {});
        fixture.advanceTime(2000);

        assertThat(sumCounters("proxy_batches")).isPositive();
        assertThat(sumCounters("floodfill_attestations")).isZero();
    }

    @Test
    void replayedAnswerOfAnEarlierBatchIsNotAccepted() {
        fixture.publish(1);
        Response response = fixture.awaitResult(callback -> sendProxyQuery(fixture.routingKey, callback));
        byte[] oldAnswer = response.replies().get(0).attachment();
        assertThat(ProxyAnswer.decode(oldAnswer).attestations()).hasSizeBetween(5, 7);
        fixture.publish(2);
        refuseLookups(replicas);
        overrideHandlers(proxies, RequestType.PROXY, request -> request.reply(new byte[0], oldAnswer));

        assertFound(lookup(client), 2);

        overrideHandlers(replicas, RequestType.PROXY, request -> request.reply(new byte[0], oldAnswer));
        assertThat(lookup(createClient("other reader"))).isInstanceOf(OperationResult.Busy.class);
    }

    @Test
    void lyingAndStallingProxiesFailNoLookup() {
        fixture.publish(1);
        refuseLookups(replicas);
        overrideHandlers(
                proxies.subList(0, 2), RequestType.PROXY, request -> request.reply(new byte[0], new byte[900]));
        overrideHandlers(proxies.subList(2, 4), RequestType.PROXY, request -> {});

        for (int index = 0; index < 20; index++) {
            assertFound(lookup(createClient("reader " + index)), 1);
        }
    }

    @Test
    void largeCrowdSurvivesAFifthOfItsProxiesClaimingFailedBatches() {
        fixture.publish(1);
        refuseLookups(replicas);
        byte[] failedBatch = new ProxyAnswer(50, List.of(), List.of(), new byte[0]).encode();
        overrideHandlers(
                proxies.subList(0, (proxies.size() + 4) / 5),
                RequestType.PROXY,
                request -> request.reply(new byte[0], failedBatch));

        for (int index = 0; index < 50; index++) {
            assertFound(lookup(createClient("reader " + index)), 1);
        }
    }

    @Test
    void crowdOfTwoProxiesReturnsToTheReplicasWhenEveryProxyIsSilent() {
        fixture.publish(1);
        keepKeyHot();
        replicas.forEach(replica -> replica.handlerOverrides.clear());
        overrideHandlers(proxies, RequestType.PROXY, request -> {});

        assertFound(lookup(client), 1);
    }

    @Test
    void falseReferralsOfTwoReplicasAreIgnored() {
        referLookups(fixture.getClosest().subList(0, 1));
        refuseLookups(fixture.getClosest().subList(1, 2));

        assertThat(List.of(lookup(client), lookup(client))).containsOnly(new OperationResult.NotFound(true));
        assertThat(sumCounters("proxy_batches")).isZero();
    }

    @Test
    void busyReplicasOfAColdKeyDoNotSendTheClientToProxies() {
        overrideHandlers(
                replicas, RequestType.LOOKUP, request -> request.refuse(new DirectoryReply.Busy(500).encode()));

        assertThat(lookup(client)).isInstanceOf(OperationResult.Busy.class);
        assertThat(sumCounters("proxy_batches")).isZero();
    }

    @Test
    void twoReplicasThatDenyTheCrowdDoNotKeepTheClientFromProxies() {
        refuseLookups(replicas);
        fixture.table
                .getReplicas(fixture.routingKey)
                .getWitnesses()
                .subList(0, 2)
                .forEach(witness ->
                        fixture.floodfills.get(witness).handlerOverrides.clear());

        assertThat(lookup(client)).isEqualTo(new OperationResult.NotFound(true));
    }

    @Test
    void referralIsRememberedByOneIdentityUntilTheReplicasWithdrawIt() {
        referLookups(replicas);
        lookup(client);
        replicas.forEach(replica -> replica.handlerOverrides.clear());
        fixture.advanceTime(100_000);

        lookup(createClient("other reader"));
        assertThat(sumCounters("proxy_answers")).isZero();
        lookup(client);
        assertThat(sumCounters("proxy_answers")).as("two drawn proxies").isEqualTo(2);
        lookup(client);
        assertThat(sumCounters("proxy_answers")).isEqualTo(2);
    }

    @Test
    void proxiedLookupTakesOneRoundTripMoreThanItsQuery() {
        fixture.publish(1);
        keepKeyHot();
        fixture.advanceTime(1000);
        long startMillis = fixture.network.getScheduler().getMonotonicMillis();

        assertFound(lookup(client), 1);

        assertThat(fixture.network.getScheduler().getMonotonicMillis() - startMillis)
                .isBetween(40L, 50L);
    }

    @Test
    void attestedReferralsKeepAClientAtOneProxy() {
        keepKeyHot();
        long directCount = countDirectQueries(() -> {
            for (int index = 0; index < 4; index++) {
                fixture.advanceTime(30_000);
                assertThat(lookup(client)).isEqualTo(new OperationResult.NotFound(true));
            }
        });

        assertThat(directCount).isZero();
        assertThat(sumCounters("proxy_answers")).isEqualTo(2 + 4);
    }

    @Test
    void knownVersionIsNamedOnlyThroughTheTunnelThatDeliveredIt() {
        fixture.publish(1);
        keepKeyHot();
        List<VersionStamp> knownStamps = new ArrayList<>();
        for (DirectoryFixture.Router proxy : proxies) {
            proxy.handlerOverrides.put(RequestType.PROXY, request -> {
                knownStamps.add(ProxyQuery.decode(request.getPayload()).knownStamp());
                proxy.server.handleRequest(request);
            });
        }

        assertFound(lookup(client), 1);
        assertThat(knownStamps).hasSize(1).doesNotContain(VersionStamp.NONE);

        knownStamps.clear();
        fixture.clientRouter.firstTunnelName = 3;
        assertFound(lookup(client), 1);
        assertThat(knownStamps).containsOnly(VersionStamp.NONE);
    }

    @Test
    void busyProxiesDoNotSendTheCrowdBackToTheReplicas() {
        keepKeyHot();
        overrideHandlers(proxies, RequestType.PROXY, request -> request.refuse(new DirectoryReply.Busy(1000).encode()));
        fixture.network.getScheduler().schedule(300, () -> proxies.forEach(proxy -> proxy.handlerOverrides.clear()));

        assertThat(countDirectQueries(() -> assertThat(lookup(client)).isEqualTo(new OperationResult.NotFound(true))))
                .isZero();
    }

    @Test
    void twoProxiesWithTheSeniorQuorumReplaceASilentClosestGroup() {
        keepKeyHot();
        overrideHandlers(getJuniorReplicas(), RequestType.ATTEST, request -> {});

        long directCount =
                countDirectQueries(() -> assertThat(lookup(client)).isEqualTo(new OperationResult.NotFound(false)));

        assertThat(directCount).isZero();
    }

    @Test
    void silentSeniorsOfAHotKeyGetNoDirectQueries() {
        keepKeyHot();
        overrideHandlers(
                replicas.stream()
                        .filter(replica -> !getJuniorReplicas().contains(replica))
                        .toList(),
                RequestType.ATTEST,
                request -> {});

        assertThat(countDirectQueries(() -> assertThat(lookup(client)).isInstanceOf(OperationResult.Unavailable.class)))
                .isZero();
    }

    @Test
    void silenceAloneSendsNoLookupToProxiesInASmallNetwork() {
        assertThat(countDirectQueries(() -> assertThat(lookup(client)).isInstanceOf(OperationResult.Unavailable.class)))
                .isPositive();

        assertThat(sumCounters("proxy_batches")).isZero();
    }

    @Test
    void referralsOfJuniorsCountWhenTheSeniorsAreSilent() {
        overrideHandlers(replicas, RequestType.LOOKUP, request -> {});
        referLookups(getJuniorReplicas());

        assertThat(lookup(client)).isEqualTo(new OperationResult.NotFound(true));
    }

    @Test
    void resultsAreConfirmedAgainAfterTheClosestGroupRecovers() {
        keepKeyHot();
        overrideHandlers(getJuniorReplicas(), RequestType.ATTEST, request -> {});
        lookup(client);
        getJuniorReplicas().forEach(replica -> replica.handlerOverrides.clear());
        for (int index = 0; index < 6; index++) {
            fixture.advanceTime(2000);
            lookup(client);
        }

        assertThat(lookup(client)).isEqualTo(new OperationResult.NotFound(true));
    }

    @Test
    void crowdSharesOneQuorumOfSignaturesPerBatch() {
        for (int index = 0; index < 100; index++) {
            sendProxyQuery(fixture.routingKey, response -> {});
        }
        fixture.advanceTime(1000);

        assertThat(sumCounters("proxy_answers")).isEqualTo(100);
        assertThat(sumCounters("proxy_batches"))
                .as("the first query, then all others")
                .isEqualTo(2);
        assertThat(sumCounters("floodfill_attestations")).isBetween(10L, 14L);
    }

    @Test
    void replicasThatRefuseABatchAreNotAskedAgain() {
        List<DirectoryFixture.Router> askedReplicas = new ArrayList<>();
        for (DirectoryFixture.Router replica : replicas) {
            replica.handlerOverrides.put(RequestType.ATTEST, request -> {
                askedReplicas.add(replica);
                request.shedHotKeyQuery();
            });
        }

        fixture.<Response>awaitResult(callback -> sendProxyQuery(fixture.routingKey, callback));
        fixture.advanceTime(Request.MAX_TIMEOUT_MILLIS);

        assertThat(askedReplicas).doesNotHaveDuplicates();
        assertThat(Stream.of(
                        fixture.table.getReplicas(fixture.routingKey).closest(),
                        fixture.table.getReplicas(fixture.routingKey).senior()))
                .as("the batch ends only when neither group can give a read")
                .allSatisfy(
                        group -> assertThat(askedReplicas.stream().filter(replica -> group.contains(replica.contact)))
                                .hasSizeGreaterThanOrEqualTo(4));
    }

    @Test
    void batchThatTimesOutGetsNoSecondRoundAlthoughRefusalsMakeUpItsQuorums() {
        overrideHandlers(
                getJuniorReplicas(),
                RequestType.ATTEST,
                request -> request.refuse(new DirectoryReply.Busy(500).encode()));
        overrideHandlers(getJuniorReplicas().subList(0, 1), RequestType.ATTEST, request -> {});
        long startMillis = fixture.network.getScheduler().getMonotonicMillis();

        fixture.<Response>awaitResult(callback -> sendProxyQuery(fixture.routingKey, callback));

        assertThat(fixture.network.getScheduler().getMonotonicMillis() - startMillis)
                .isBetween(1000L, 1100L);
    }

    @Test
    void stallingProxiesAreHedgedBeforeTheirAnnouncedTime() {
        refuseLookups(replicas);
        Set<ByteBuffer> nonces = new HashSet<>();
        overrideHandlers(proxies, RequestType.PROXY, request -> {
            nonces.add(ByteBuffer.wrap(ProxyQuery.decode(request.getPayload()).nonce()));
            request.announceAttachment(2000);
        });

        client.lookup(fixture.records.service.address(), result -> {});
        fixture.advanceTime(500);
        assertThat(nonces).as("one attempt in flight (O1)").hasSize(1);
        fixture.advanceTime(500);

        assertThat(nonces).hasSize(2);
    }

    @Test
    void closestGroupIsNotLeftOutForRefusingDuringAnOverload() {
        referral = new Referral(Referral.MAX_PROXY_COUNT, 100);
        keepKeyHot();
        overrideHandlers(getJuniorReplicas(), RequestType.ATTEST, IncomingRequest::shedHotKeyQuery);
        fixture.<Response>awaitResult(callback -> sendProxyQuery(fixture.routingKey, callback));
        getJuniorReplicas().forEach(replica -> replica.handlerOverrides.clear());

        Response response = fixture.awaitResult(callback -> sendProxyQuery(fixture.routingKey, callback));

        List<Attestation> attestations =
                ProxyAnswer.decode(response.replies().get(0).attachment()).attestations();
        assertThat(fixture.getClosest())
                .filteredOn(replica -> attestations.stream()
                        .anyMatch(attestation -> Arrays.equals(
                                attestation.publicKey(),
                                replica.identity.signingKeyPair().publicKey())))
                .hasSizeGreaterThanOrEqualTo(5);
    }

    @Test
    void queriesForColdKeysAreNotAmplifiedAndDoNotDisplaceAHotKey() {
        for (int index = 0; index < 500; index++) {
            sendProxyQuery(new RoutingKey(index, index), response -> {});
            if (index % 10 == 0) {
                sendProxyQuery(fixture.routingKey, response -> {});
            }
            fixture.advanceTime(2);
        }
        fixture.advanceTime(3000);

        assertThat(sumCounters("floodfill_attestations")).isLessThan(300);
        assertThat(sumCounters("proxy_answers")).isBetween(58L, 75L);
    }
}
