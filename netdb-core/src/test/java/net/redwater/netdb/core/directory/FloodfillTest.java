package net.redwater.netdb.core.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.exchange.RequestHandler;
import net.redwater.netdb.core.hosting.Publisher;
import net.redwater.netdb.core.membership.TableState;
import net.redwater.netdb.core.record.RecordHeader;
import net.redwater.netdb.core.record.RecordType;
import net.redwater.netdb.core.record.RejectionReason;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.TestRecords;
import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.core.wire.RequestType;
import net.redwater.netdb.testing.FailureRate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class FloodfillTest {
    private final DirectoryFixture fixture = new DirectoryFixture(12);
    private final DirectoryFixture.Router floodfill = fixture.getClosest().get(0);
    private final long nowMillis = floodfill.host.getEnvironment().clock().getWallTimeMillis();
    private final SignedRecord record = fixture.records.signAt(nowMillis);

    @ParameterizedTest
    @EnumSource(
            mode = EnumSource.Mode.EXCLUDE,
            names = {
                "MALFORMED",
                "ROLLED_BACK",
                "ENTRY_POINTS_EXPIRED",
                "DELEGATION_SUPERSEDED",
                "VERSIONS_EXHAUSTED",
                "NOT_AUTHORIZED",
                "LIST_REQUIRED",
                "READERS_WIDENED"
            })
    void refusesAnInvalidRecordWithItsReason(RejectionReason reason) {
        assertThat(store(fixture.records.createInvalid(reason, nowMillis)))
                .isEqualTo(new DirectoryReply.Rejected(reason));
        assertThat(floodfill.server.getRecords()).isEmpty();
    }

    @Test
    void refusesAnOlderVersion() {
        assertThat(store(record)).isInstanceOf(DirectoryReply.Stored.class);
        assertThat(store(fixture.records.signAt(nowMillis - 1)))
                .isEqualTo(new DirectoryReply.Rejected(RejectionReason.ROLLED_BACK));
    }

    @Test
    void acknowledgesOneRecordPerVersionAcrossARestart() {
        List<SignedRecord> tiedRecords = Stream.of(new byte[] {1}, new byte[] {2})
                .map(body -> SignedRecord.sign(
                        fixture.records.crypto,
                        TestRecords.PARAMETERS,
                        fixture.records.service,
                        nowMillis,
                        nowMillis,
                        body))
                .sorted(Comparator.comparing(SignedRecord::getStamp))
                .toList();
        DirectoryReply refusal = new DirectoryReply.Rejected(RejectionReason.ROLLED_BACK);
        assertThat(store(tiedRecords.get(0))).isInstanceOf(DirectoryReply.Stored.class);
        assertThat(store(tiedRecords.get(1))).isEqualTo(refusal);

        floodfill.restart();
        fixture.advanceTime(15_000);

        assertThat(store(tiedRecords.get(1))).isEqualTo(refusal);
        assertAnswer(floodfill, tiedRecords.get(1).getStamp());
    }

    @Test
    void floodsAStoreToEveryReplicaAndNoOtherFloodfill() {
        store(record);
        fixture.advanceTime(200);
        assertThat(fixture.floodfills.values().stream()
                        .filter(router -> !router.server.getRecords().isEmpty())
                        .map(router -> router.contact))
                .containsExactlyInAnyOrderElementsOf(
                        fixture.table.getReplicas(fixture.routingKey).getMembers());
    }

    @Test
    void failedFsyncGivesBusyAndServesNothing() {
        floodfill.host.getStorage().setFailing(true);
        assertThat(store(record)).isInstanceOf(DirectoryReply.Busy.class);
        assertAnswer(floodfill, VersionStamp.NONE);
    }

    @Test
    void restartedFloodfillAnswersOnlyAfterFetchingWhatItMissed() {
        floodfill.host.crashProcess();
        OperationResult.Saved saved = (OperationResult.Saved) fixture.publish(1);
        fixture.advanceTime(20_000);
        floodfill.restart();
        assertThat(fixture.query(floodfill)).isEqualTo(new DirectoryReply.NotReady());
        fixture.advanceTime(3500);
        assertAnswer(floodfill, saved.record().getStamp());
    }

    @Test
    void sessionsAfterARemovalAreSpacedUnderPressure() {
        fixture.advanceTime(125_000);
        fixture.network.getScheduler().setLagMillis(20);
        fixture.network
                .getScheduler()
                .runUntil(() -> floodfill.exchange.getLoadControl().hasStandingQueue(), 5000);
        List<Long> startTimesMillis = new ArrayList<>();
        fixture.floodfills
                .values()
                .forEach(peer -> peer.handlerOverrides.put(RequestType.RECONCILE, request -> {
                    if (request.isSentBy(floodfill.contact)) {
                        startTimesMillis.add(fixture.getWallMillis());
                    }
                    peer.server.handleRequest(request);
                }));

        fixture.removeFloodfills(fixture.getClosest().subList(1, 3));
        fixture.network.getScheduler().runUntil(() -> startTimesMillis.size() >= 9, 20_000);

        assertThat(startTimesMillis.get(8) - startTimesMillis.get(4)).isGreaterThanOrEqualTo(900);
    }

    @Test
    void emptiedFloodfillRefusesUntilItHasReadAQuorum() {
        store(record);
        fixture.advanceTime(5000);
        List<DirectoryFixture.Router> crashed = fixture.getClosest().subList(1, 7);
        crashed.forEach(router -> router.host.crashProcess());
        floodfill.host.getStorage().eraseTables();
        floodfill.restart();
        fixture.advanceTime(7000);
        assertThat(fixture.query(floodfill)).isEqualTo(new DirectoryReply.NotReady());

        floodfill.restart();
        fixture.advanceTime(7000);
        assertThat(fixture.query(floodfill)).as("after another restart").isEqualTo(new DirectoryReply.NotReady());

        crashed.forEach(DirectoryFixture.Router::restart);
        fixture.advanceTime(7000);
        assertAnswer(floodfill, record.getStamp());
    }

    @Test
    void catchesUpFromPeersThatReplyAfterTwoSeconds() {
        store(record);
        fixture.advanceTime(5000);
        for (DirectoryFixture.Router peer : listPeers()) {
            RequestHandler delayedHandler = request ->
                    peer.host.getEnvironment().scheduler().schedule(2000, () -> peer.server.handleRequest(request));
            peer.handlerOverrides.put(RequestType.RECONCILE, delayedHandler);
            peer.handlerOverrides.put(RequestType.FETCH, delayedHandler);
        }
        floodfill.host.getStorage().eraseTables();
        floodfill.restart();
        fixture.advanceTime(8000);
        assertAnswer(floodfill, record.getStamp());
    }

    @Test
    void peerThatLosesItsDiskBetweenListingAndFetchIsNoSource() {
        store(record);
        fixture.advanceTime(5000);
        DirectoryFixture.Router lastHolder = fixture.getClosest().get(1);
        lastHolder.handlerOverrides.put(RequestType.RECONCILE, request -> {});
        listPeers().forEach(peer -> peer.handlerOverrides.put(RequestType.FETCH, request -> {}));
        floodfill.host.getStorage().eraseTables();
        floodfill.restart();
        fixture.advanceTime(20_000);
        for (DirectoryFixture.Router peer : listPeers()) {
            peer.handlerOverrides.put(RequestType.FETCH, request -> {
                if (request.isSentBy(floodfill.contact)) {
                    peer.handlerOverrides.clear();
                    peer.host.crashProcess();
                    peer.host.getStorage().eraseTables();
                    peer.restart();
                }
            });
        }
        fixture.advanceTime(60_000);
        assertThat(fixture.query(floodfill)).isEqualTo(new DirectoryReply.NotReady());

        lastHolder.handlerOverrides.clear();
        fixture.advanceTime(10_000);
        assertAnswer(floodfill, record.getStamp());
    }

    @Test
    void answersDuringAndAfterAnIsolation() {
        store(record);
        floodfill.setIsolated(true);
        assertAnswer(floodfill, record.getStamp());
        floodfill.setIsolated(false);
        assertAnswer(floodfill, record.getStamp());
    }

    @Test
    void silenceDuringAnIsolationDoesNotEndTheCatchUpAfterAStart() {
        store(record);
        floodfill.restart();
        floodfill.setIsolated(true);
        fixture.network.setFilter(datagram -> datagram.source().equals(fixture.clientRouter.contact.endpoint())
                || datagram.destination().equals(fixture.clientRouter.contact.endpoint()));
        fixture.advanceTime(20_000);

        floodfill.setIsolated(false);

        assertThat(fixture.query(floodfill)).isEqualTo(new DirectoryReply.NotReady());
    }

    @Test
    void refusedQueryShortensTheBackoffOfACatchUp() {
        List<DirectoryFixture.Router> peers = listPeers();
        peers.forEach(router -> router.host.crashProcess());
        floodfill.restart();
        fixture.advanceTime(90_000);
        peers.forEach(DirectoryFixture.Router::restart);

        assertThat(fixture.query(floodfill)).isEqualTo(new DirectoryReply.NotReady());
        fixture.advanceTime(1500);
        assertAnswer(floodfill, VersionStamp.NONE);
    }

    @Test
    void reportsCatchingUpAfterEveryPeerHasFailedUntilItCanAnswer() {
        fixture.floodfills.values().forEach(router -> router.host.crashProcess());
        floodfill.restart();
        fixture.advanceTime(10_000);
        assertThat(fixture.query(floodfill)).isEqualTo(new DirectoryReply.NotReady());
        assertThat(floodfill.server.findProblem()).contains("catching up");
        fixture.floodfills.values().stream()
                .filter(router -> !router.equals(floodfill))
                .forEach(DirectoryFixture.Router::restart);
        fixture.advanceTime(10_000);
        assertThat(fixture.query(floodfill)).isInstanceOf(DirectoryReply.Answer.class);
        assertThat(floodfill.server.findProblem()).isNull();
    }

    @Test
    void recordThatOnlyItsPeersAcceptBlocksNoOtherKey() {
        SignedRecord future =
                new TestRecords("fast clock").signAt(nowMillis + TestRecords.PARAMETERS.maxClockSkewMillis());
        RoutingKey futureKey = fixture.definition.getRoutingKey(fixture.records.crypto, future.getKey(), 0);
        DirectoryFixture.Router replica = fixture.getClosest().stream()
                .filter(router -> fixture.table.getReplicas(futureKey).closest().contains(router.contact))
                .findFirst()
                .orElseThrow();
        assertThat(fixture.store(replica, futureKey, future)).isInstanceOf(DirectoryReply.Stored.class);
        fixture.advanceTime(200);
        replica.host.getStorage().getDurableEntries(Storage.Table.RECORDS).clear();
        replica.host.setClockOffsetMillis(-20_000);

        replica.restart();
        fixture.advanceTime(3500);

        assertAnswer(replica, VersionStamp.NONE);
    }

    @Test
    void newReplicaReadsFromTheFormerGroups() {
        store(record);
        fixture.advanceTime(200);
        fixture.removeFloodfills(fixture.getClosest().subList(0, 4));
        List<DirectoryFixture.Router> newcomers = fixture.getClosest().stream()
                .filter(router -> router.server.getRecords().isEmpty())
                .toList();
        assertThat(newcomers).isNotEmpty().map(fixture::query).containsOnly(new DirectoryReply.NotReady());
        fixture.advanceTime(7000);
        newcomers.forEach(newcomer -> assertAnswer(newcomer, record.getStamp()));
    }

    @Test
    void catchUpEndsWhenTheRemovedReplicasReturnWithErasedDisks() {
        DirectoryFixture network = new DirectoryFixture(8);
        List<DirectoryFixture.Router> removed = network.getClosest().subList(0, 5);
        network.publish(1);
        network.removeFloodfills(removed);
        network.advanceTime(10_000);
        assertThat(network.lookup()).isInstanceOf(OperationResult.Unavailable.class);

        for (DirectoryFixture.Router router : removed) {
            router.host.getStorage().eraseTables();
            router.knowsRetiredTables = false;
            router.restart();
        }

        assertThat(network.lookup()).isInstanceOf(OperationResult.Found.class);
    }

    @Test
    void twoPeersCannotFillTheStoreOfAReplicaThatCatchesUp() {
        DirectoryFixture network = new DirectoryFixture(8);
        List<DirectoryFixture.Router> routers = network.getClosest();
        network.advanceTime(3000);
        for (int index = 0; index < DirectoryFixture.MAX_RECORD_COUNT; index++) {
            SignedRecord unpaid = new TestRecords("unpaid " + index).signAt(nowMillis);
            routers.subList(0, 2).forEach(router -> putDurableRecord(network, router, unpaid));
        }
        routers.subList(3, 8).forEach(router -> router.host.crashProcess());
        routers.get(2).host.getStorage().eraseTables();
        routers.subList(0, 3).forEach(DirectoryFixture.Router::restart);
        network.advanceTime(100_000);

        assertThat(routers.get(2).server.getRecords()).hasSize(DirectoryFixture.MAX_RECORD_COUNT * 3 / 4);
    }

    @Test
    void nearlyFullStoreTakesAKeyOnceItsHoldersMakeASave() {
        DirectoryFixture network = new DirectoryFixture(8);
        List<DirectoryFixture.Router> routers = network.getClosest();
        int heldCount = DirectoryFixture.MAX_RECORD_COUNT * 95 / 100;
        for (int index = 0; index < heldCount; index++) {
            SignedRecord heldRecord = new TestRecords("held " + index).signAt(nowMillis);
            routers.forEach(router -> putDurableRecord(network, router, heldRecord));
        }
        routers.forEach(DirectoryFixture.Router::restart);
        network.advanceTime(10_000);
        routers.subList(1, 8).forEach(router -> router.host.crashProcess());
        routers.subList(1, 4).forEach(router -> putDurableRecord(network, router, record));
        routers.subList(1, 4).forEach(DirectoryFixture.Router::restart);
        network.advanceTime(60_000);
        assertThat(routers.get(0).server.getRecords()).as("with 3 holders").hasSize(heldCount);

        routers.subList(4, 8).forEach(DirectoryFixture.Router::restart);
        network.advanceTime(60_000);
        assertThat(routers.get(0).server.getRecords()).as("with 7 holders").hasSize(heldCount + 1);
    }

    @Test
    @FailureRate(runCount = 16, maxFailureCount = 7, failure = "too few replicas answered")
    void earlyUpdatePaysTheSpacePriceOfReplicasThatMissedTheKey() {
        DirectoryFixture network = new DirectoryFixture(8);
        Publisher publisher = network.clientRouter.createPublisher();
        List<DirectoryFixture.Router> routers = network.getClosest();
        for (int index = 0; index < DirectoryFixture.MAX_RECORD_COUNT * 80 / 100; index++) {
            SignedRecord heldRecord = new TestRecords("held " + index).signAt(nowMillis);
            routers.forEach(router -> putDurableRecord(network, router, heldRecord));
        }
        routers.subList(2, 8).forEach(DirectoryFixture.Router::restart);
        routers.subList(0, 2).forEach(router -> router.host.crashProcess());
        assertThat(network.<OperationResult>awaitResult(
                        callback -> publisher.publish(TestRecords.createBody(1), callback)))
                .isInstanceOf(OperationResult.Saved.class);
        for (DirectoryFixture.Router router : routers.subList(2, 8)) {
            router.handlerOverrides.put(RequestType.RECONCILE, request -> {});
        }
        network.advanceTime(5000);
        routers.subList(0, 2).forEach(DirectoryFixture.Router::restart);
        routers.get(2).host.crashProcess();

        assertThat(network.<OperationResult>awaitResult(
                        callback -> publisher.publish(TestRecords.createBody(2), callback)))
                .isInstanceOf(OperationResult.Saved.class);
    }

    @Test
    void reconcilesWhileItsTableIsUnconfirmed() {
        store(record);
        fixture.advanceTime(5000);
        floodfill.tableState = TableState.EXPIRED;
        floodfill.host.getStorage().eraseTables();
        floodfill.restart();
        fixture.advanceTime(45_000);
        assertThat(floodfill.server.getRecords()).containsKey(fixture.routingKey);
    }

    @Test
    void opensADiskOfTheFirstReleaseAsAKeptOne() {
        List<DirectoryFixture.Router> routers = List.copyOf(fixture.floodfills.values());
        routers.forEach(router -> router.host.crashProcess());
        routers.forEach(router -> router.host.getStorage().eraseTables());
        routers.forEach(router -> putDurableRecord(fixture, router, record));
        // Lost disks would have to wait for the absent replica.
        routers.stream()
                .filter(router -> !router.equals(fixture.getClosest().get(1)))
                .forEach(DirectoryFixture.Router::restart);
        fixture.advanceTime(5200);

        assertAnswer(floodfill, record.getStamp(), true);
        fixture.getClosest().get(1).restart();
        fixture.advanceTime(5000);
        assertAnswer(floodfill, record.getStamp(), false);
    }

    @Test
    void damagedRecordCountsAsALostDisk() {
        assertRowIsRepaired(new byte[1]);
    }

    /** The offsets are in the version, the signature and the body. */
    @ParameterizedTest
    @ValueSource(ints = {43, RecordHeader.BYTES, SignedRecord.OVERHEAD_BYTES})
    void recordWithAFlippedBitCountsAsALostDisk(int offset) {
        byte[] damagedValue = record.getBytes().clone();
        damagedValue[offset] ^= 1;
        assertRowIsRepaired(damagedValue);
    }

    @Test
    void rowWithADamagedRoutingKeyBlocksNoCatchUpOfOtherKeys() {
        store(record);
        fixture.advanceTime(200);
        byte[] damagedKey = fixture.routingKey.toByteArray();
        damagedKey[RoutingKey.BYTES - 1] ^= 1;
        damagedKey[Long.BYTES - 1] ^= 1;
        for (DirectoryFixture.Router peer : listPeers()) {
            peer.host.getStorage().getDurableEntries(Storage.Table.RECORDS).put(damagedKey, record.getBytes());
            peer.restart();
        }
        floodfill.restart();

        fixture.advanceTime(60_000);
        assertAnswer(floodfill, record.getStamp());
    }

    private void assertRowIsRepaired(byte[] damagedValue) {
        store(record);
        fixture.advanceTime(200);
        floodfill.host.getStorage().getDurableEntries(Storage.Table.RECORDS).replaceAll((key, value) -> damagedValue);
        floodfill.restart();
        fixture.advanceTime(2000);
        assertThat(fixture.query(floodfill)).isEqualTo(new DirectoryReply.NotReady());
        fixture.advanceTime(60_000);
        assertAnswer(floodfill, record.getStamp());
        assertThat(floodfill
                        .host
                        .getStorage()
                        .getDurableEntries(Storage.Table.RECORDS)
                        .values())
                .containsExactly(record.getBytes());
    }

    @Test
    void keepsARecordThroughAClockStepUntilItsRetentionEnds() {
        store(record);
        floodfill.host.setClockOffsetMillis(Duration.ofDays(1).toMillis());
        fixture.advanceTime(TestRecords.PARAMETERS.serviceLifetimeMillis());
        assertThat(floodfill.server.getRecords()).hasSize(1);
        fixture.advanceTime(3 * TestRecords.PARAMETERS.maxClockSkewMillis());
        assertThat(floodfill.server.getRecords()).isEmpty();
        assertThat(floodfill.host.getStorage().getDurableEntries(Storage.Table.RECORDS))
                .isEmpty();
    }

    @ParameterizedTest(name = "clock step of {0} days")
    @ValueSource(ints = {-1, 0, 1})
    void retentionContinuesAcrossRestarts(int stepDays) {
        long retentionMillis = TestRecords.PARAMETERS.getRetentionMillis(RecordType.SERVICE);
        long runMillis = retentionMillis / 4;
        store(record);
        fixture.advanceTime(200);
        listPeers().forEach(peer -> peer.host.crashProcess());
        floodfill.host.setClockOffsetMillis(Duration.ofDays(stepDays).toMillis());

        for (int run = 0; run < 4; run++) {
            floodfill.restart();
            fixture.advanceTime(runMillis - 1);
            assertThat(floodfill.server.getRecords()).hasSize(1);
        }
        for (int run = 0; run < 2; run++) {
            floodfill.restart();
            fixture.advanceTime(runMillis);
        }

        assertThat(floodfill.host.getStorage().getDurableEntries(Storage.Table.RECORDS))
                .isEmpty();
    }

    private List<DirectoryFixture.Router> listPeers() {
        return fixture.floodfills.values().stream()
                .filter(router -> !router.equals(floodfill))
                .toList();
    }

    private void assertAnswer(DirectoryFixture.Router replica, VersionStamp expectedStamp) {
        assertAnswer(replica, expectedStamp, false);
    }

    private void assertAnswer(DirectoryFixture.Router replica, VersionStamp expectedStamp, boolean isProvisional) {
        int expectedGroupMask =
                fixture.table.getReplicas(fixture.routingKey).getGroupMask(replica.contact.getPosition());
        assertThat(fixture.query(replica)).isInstanceOfSatisfying(DirectoryReply.Answer.class, answer -> {
            assertThat(answer)
                    .isEqualTo(new DirectoryReply.Answer(
                                    expectedStamp, expectedGroupMask, Referral.NONE, answer.timeMillis())
                            .withProvisional(isProvisional));
            long replicaMillis = replica.host.getEnvironment().clock().getWallTimeMillis();
            assertThat(answer.isTimeWithin(replicaMillis - 100, replicaMillis, 0))
                    .as("time of the answer")
                    .isTrue();
        });
    }

    private static void putDurableRecord(
            DirectoryFixture network, DirectoryFixture.Router router, SignedRecord signedRecord) {
        RoutingKey routingKey = network.definition.getRoutingKey(network.records.crypto, signedRecord.getKey(), 0);
        router.host
                .getStorage()
                .getDurableEntries(Storage.Table.RECORDS)
                .put(routingKey.toByteArray(), signedRecord.getBytes());
    }

    private DirectoryReply store(SignedRecord signedRecord) {
        return fixture.store(floodfill, fixture.routingKey, signedRecord);
    }
}
