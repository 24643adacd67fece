package net.redwater.netdb.core.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import net.redwater.netdb.core.client.DirectoryClient;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.exchange.Channel;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.exchange.RequestHandler;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.floodfill.FloodfillServer;
import net.redwater.netdb.core.hosting.Publisher;
import net.redwater.netdb.core.membership.TableState;
import net.redwater.netdb.core.record.BodyCodec;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.Rank;
import net.redwater.netdb.core.record.RejectionReason;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.TestRecords;
import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.wire.RequestType;
import net.redwater.netdb.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class ClientTest {
    private final DirectoryFixture fixture = new DirectoryFixture(8);
    private final List<DirectoryFixture.Router> closest = fixture.getClosest();
    private final long nowMillis =
            fixture.clientRouter.host.getEnvironment().clock().getWallTimeMillis();

    @ParameterizedTest
    @EnumSource(
            mode = EnumSource.Mode.EXCLUDE,
            names = {
                "MALFORMED",
                "ROLLED_BACK",
                "FUTURE_DATED",
                "LIFETIME_TOO_LONG",
                "EXPIRED",
                "ENTRY_POINTS_EXPIRED",
                "DELEGATION_SUPERSEDED",
                "VERSIONS_EXHAUSTED",
                "NOT_AUTHORIZED",
                "LIST_REQUIRED",
                "READERS_WIDENED"
            })
    void refusesAnInvalidRecordThatEveryReplicaServes(RejectionReason reason) {
        serveEverywhere(fixture.records.createInvalid(reason, nowMillis));
        assertThat(fixture.lookup()).isEqualTo(new OperationResult.Rejected(reason));
    }

    /** It may have been saved under an earlier network file. */
    @ParameterizedTest
    @CsvSource({"1, 0, FOUND", "1, 660000, UNAVAILABLE", "366, 0, REJECTED"})
    void recordWithALongerLifetimeIsReturnedOnlyForTheCurrentOne(
            long lifetimeDays, long ageMillis, OperationResult.Status expectedStatus) {
        NetworkParameters former =
                new NetworkParameters(7, 0, lifetimeDays * TestRecords.DAY_MILLIS, 1000, 1000, false);
        ServiceIdentity service = fixture.records.service;
        byte[] body = BodyCodec.encode(fixture.clientRouter.host.getEnvironment(), service, TestRecords.createBody(1));
        serveEverywhere(
                SignedRecord.sign(fixture.records.crypto, former, service, nowMillis, nowMillis - ageMillis, body));

        assertThat(fixture.lookup().getStatus()).isEqualTo(expectedStatus);
    }

    /** The record is authentic, and it may be this router's clock that is wrong. */
    @Test
    void futureDatedRecordIsNeitherReturnedNorBlamed() {
        serveEverywhere(fixture.records.createInvalid(RejectionReason.FUTURE_DATED, nowMillis));
        assertClockConflict(fixture.lookup());
    }

    @ParameterizedTest
    @CsvSource({"-3600, false", "-62, false", "-60, true", "60, true", "72, false", "3600, false"})
    void absenceNeedsReplicasThatShareTheClientsTime(long offsetSeconds, boolean shared) {
        DirectoryReply.Answer answer =
                new DirectoryReply.Answer(VersionStamp.NONE, fixture.getWallMillis() + offsetSeconds * 1000);
        fixture.floodfills
                .values()
                .forEach(router -> router.handlerOverrides.put(
                        RequestType.LOOKUP, request -> request.reply(answer.encode(), null)));

        if (shared) {
            assertThat(fixture.lookup()).isEqualTo(new OperationResult.NotFound(true));
        } else {
            assertClockConflict(fixture.lookup());
        }
    }

    private static void assertClockConflict(OperationResult result) {
        assertThat(result).isInstanceOfSatisfying(OperationResult.Unavailable.class, unavailable -> {
            assertThat(unavailable.message()).contains("max_clock_skew");
            assertThat(unavailable.lastKnown()).isNull();
        });
    }

    @Test
    void requestOnAWithdrawnTunnelIsRepeatedBeforeTheHedgeDelay() {
        fixture.publish(1);
        DirectoryFixture.Router router = fixture.clientRouter;
        List<OperationResult> results = new ArrayList<>();
        fixture.network.setLossProbability(1);
        router.factory.createClient("reader", router).lookup(fixture.records.service.address(), results::add);
        int initialCount = fixture.network.getCapturedDatagrams().size();

        router.lastDemandListener.run();
        assertThat(fixture.network.getCapturedDatagrams()).hasSize(initialCount);

        router.firstTunnelName = 3;
        fixture.network.setLossProbability(0);
        router.lastDemandListener.run();
        assertThat(fixture.network.getCapturedDatagrams()).hasSizeGreaterThan(initialCount);
        fixture.advanceTime(100);
        assertThat(results).singleElement().isInstanceOf(OperationResult.Found.class);
    }

    @Test
    void lookupWhoseAnswersAllCameWithoutAReadableTableEndsBeforeItsTimeout() {
        fixture.publish(1);
        DirectoryFixture.Router router = fixture.clientRouter;
        List<OperationResult> results = new ArrayList<>();
        router.tableState = TableState.EXPIRED;
        router.factory.createClient("reader", router).lookup(fixture.records.service.address(), results::add);
        fixture.advanceTime(1000);
        assertThat(results).isEmpty();

        router.tableState = TableState.WRITABLE;
        fixture.advanceTime(2000);

        assertThat(results).singleElement().isInstanceOf(OperationResult.Found.class);
    }

    @Test
    void expiredRecordIsNotFound() {
        serveEverywhere(fixture.records.createInvalid(RejectionReason.EXPIRED, nowMillis));
        assertThat(fixture.lookup()).isEqualTo(new OperationResult.NotFound(true));
    }

    @Test
    void restartedClientRefusesAVersionOlderThanOneItHasSeen() {
        OperationResult.Saved older = (OperationResult.Saved) fixture.publish(1);
        fixture.publish(2);
        fixture.assertFound(2, true);
        fixture.clientRouter.restart();
        serveEverywhere(older.record());
        assertThat(fixture.lookup())
                .isEqualTo(new OperationResult.Unavailable(
                        "the replicas hold an older version than this client has seen"));
    }

    @Test
    @KnownIssue(bug = "1157", failure = "lookup after the holders of the unsaved version have crashed")
    void restartedClientFindsARecordAfterReadingAnUnsavedVersion() {
        Publisher publisher = fixture.clientRouter.createPublisher();
        fixture.publish(publisher, 1);
        List<DirectoryFixture.Router> holders = closest.subList(0, 2);
        holders.forEach(holder -> holder.handlerOverrides.put(RequestType.RECONCILE, request -> {}));
        for (DirectoryFixture.Router replica : closest.subList(2, 8)) {
            replica.handlerOverrides.put(RequestType.STORE, request -> {});
            replica.handlerOverrides.put(RequestType.FLOOD, request -> {});
        }
        assertThat(fixture.publish(publisher, 2)).isInstanceOf(OperationResult.Unavailable.class);
        closest.subList(5, 8).forEach(replica -> replica.handlerOverrides.put(RequestType.LOOKUP, request -> {}));
        fixture.assertFound(2, true);
        closest.forEach(replica -> replica.handlerOverrides.clear());
        holders.forEach(holder -> holder.host.crashProcess());
        fixture.clientRouter.restart();

        assertThat(fixture.lookup())
                .as("lookup after the holders of the unsaved version have crashed")
                .isInstanceOf(OperationResult.Found.class);
    }

    @Test
    void obsoleteDelegatedVersionNeitherHidesNorRollsBackTheMasterKeysRecord() {
        long earlierMillis = nowMillis - TestRecords.DAY_MILLIS;
        SignedRecord obsolete = fixture.records.signDelegated(
                fixture.records.delegate(earlierMillis, TestRecords.DAY_MILLIS), 7, earlierMillis);
        OperationResult.Saved older = (OperationResult.Saved) fixture.publish(1);
        fixture.publish(2);
        closest.subList(0, 2).forEach(router -> router.serveRecord(obsolete));
        fixture.assertFound(2, true);

        for (SignedRecord record : List.of(obsolete, older.record())) {
            serveEverywhere(record);
            assertThat(fixture.lookup())
                    .isEqualTo(new OperationResult.Unavailable(
                            "the replicas hold an older version than this client has seen"));
        }
    }

    /** The reader cannot tell this record from one that its expired version has superseded. */
    @Test
    void readerDoesNotDenyALiveRecordBelowAnExpiredVersion() {
        long lifetimeMillis = TestRecords.PARAMETERS.serviceLifetimeMillis();
        serveEverywhere(fixture.records.signRank(
                fixture.records.service, new Rank(0, 2, 0, 1), nowMillis - lifetimeMillis - 1000));
        assertThat(fixture.lookup()).isEqualTo(new OperationResult.NotFound(true));

        serveEverywhere(fixture.records.signRank(fixture.records.service, new Rank(0, 1, 0, 1), nowMillis - 2000));

        assertThat(fixture.lookup())
                .isEqualTo(new OperationResult.Unavailable(
                        "the replicas hold an older version than this client has seen"));
    }

    @Test
    void returnsAnAcceptedVersionWhoseFewHoldersHaveCrashed() {
        serveEverywhere(((OperationResult.Saved) fixture.publish(1)).record());
        SignedRecord newer = ((OperationResult.Saved) fixture.publish(2)).record();
        DirectoryClient client = fixture.clientRouter.factory.createClient("reader", fixture.clientRouter);
        Supplier<OperationResult> lookup =
                () -> fixture.awaitResult(callback -> client.lookup(fixture.records.service.address(), callback));
        List<DirectoryFixture.Router> holders = closest.subList(0, 4);
        holders.forEach(router -> router.serveRecord(newer));
        assertThat(((OperationResult.Found) lookup.get()).record().getStamp()).isEqualTo(newer.getStamp());

        holders.forEach(router -> router.host.crashProcess());

        assertThat(lookup.get())
                .isInstanceOfSatisfying(
                        OperationResult.Found.class,
                        found -> assertThat(found.record().getStamp()).isEqualTo(newer.getStamp()));
    }

    @ParameterizedTest
    @CsvSource({"2, FOUND", "4, UNAVAILABLE"})
    void acceptedVersionReplacesAnExpiredOneOnlyInAConfirmedRead(
            int crashedCount, OperationResult.Status expectedStatus) {
        SignedRecord expired = fixture.records.createInvalid(RejectionReason.EXPIRED, nowMillis);
        SignedRecord newer = ((OperationResult.Saved) fixture.publish(1)).record();
        DirectoryClient client = fixture.clientRouter.factory.createClient("reader", fixture.clientRouter);
        Supplier<OperationResult> lookup =
                () -> fixture.awaitResult(callback -> client.lookup(fixture.records.service.address(), callback));
        serveEverywhere(expired);
        closest.subList(0, 4).forEach(router -> router.serveRecord(newer));
        assertThat(lookup.get()).isInstanceOf(OperationResult.Found.class);

        serveEverywhere(expired);
        closest.subList(0, crashedCount).forEach(router -> router.host.crashProcess());

        assertThat(lookup.get().getStatus()).isEqualTo(expectedStatus);
    }

    @Test
    void slowLookupReturnsTheVersionThatAConcurrentOneHasAccepted() {
        SignedRecord older = ((OperationResult.Saved) fixture.publish(1)).record();
        fixture.publish(2);
        DirectoryClient client = fixture.clientRouter.factory.createClient("reader", fixture.clientRouter);
        List<OperationResult> results = new ArrayList<>();
        List<IncomingRequest> delayedRequests = new ArrayList<>();
        closest.forEach(router -> router.handlerOverrides.put(RequestType.LOOKUP, delayedRequests::add));
        client.lookup(fixture.records.service.address(), results::add);
        fixture.advanceTime(15);
        closest.forEach(router -> router.handlerOverrides.clear());
        client.lookup(fixture.records.service.address(), results::add);
        fixture.advanceTime(15);
        closest.forEach(router -> router.handlerOverrides.put(RequestType.LOOKUP, delayedRequests::add));
        fixture.advanceTime(85);
        assertThat(results).hasSize(2);

        serveEverywhere(older);
        delayedRequests.forEach(closest.get(0).handlerOverrides.get(RequestType.LOOKUP)::handleRequest);
        fixture.advanceTime(10_000);

        assertThat(results)
                .hasSize(2)
                .hasOnlyElementsOfType(OperationResult.Found.class)
                .containsOnly(results.get(0));
    }

    @Test
    void laterLookupReturnsTheVersionThatAnOverlappingOneHasAccepted() {
        SignedRecord older = ((OperationResult.Saved) fixture.publish(1)).record();
        SignedRecord newer = ((OperationResult.Saved) fixture.publish(2)).record();
        List<OperationResult> results = new ArrayList<>();
        List<IncomingRequest> delayedRequests = startOverlappingLookups(results);
        fixture.advanceTime(100);
        assertThat(results).hasSize(1);

        serveEverywhere(older);
        delayedRequests.forEach(closest.get(0).handlerOverrides.get(RequestType.LOOKUP)::handleRequest);
        closest.forEach(router -> router.handlerOverrides.clear());
        fixture.advanceTime(10_000);

        assertThat(results)
                .hasSize(2)
                .allSatisfy(result -> assertThat(result)
                        .isInstanceOfSatisfying(
                                OperationResult.Found.class,
                                found -> assertThat(found.record().getStamp()).isEqualTo(newer.getStamp())));
    }

    @Test
    void laterLookupWithOlderAnswersReturnsTheVersionThatAnEarlierOneHasAccepted() {
        SignedRecord older = ((OperationResult.Saved) fixture.publish(1)).record();
        fixture.publish(2);
        List<OperationResult> results = new ArrayList<>();
        List<IncomingRequest> delayedRequests = startOverlappingLookups(results);
        fixture.advanceTime(85);
        assertThat(results).hasSize(1);

        serveEverywhere(older);
        delayedRequests.forEach(closest.get(0).handlerOverrides.get(RequestType.LOOKUP)::handleRequest);
        fixture.advanceTime(10_000);

        assertThat(results.get(1)).isInstanceOf(OperationResult.Found.class).isEqualTo(results.get(0));
    }

    @Test
    void minorityWithAnOlderVersionYieldsItOnlyAsPossiblyOutdated() {
        SignedRecord older = ((OperationResult.Saved) fixture.publish(1)).record();
        fixture.publish(2);
        closest.subList(0, 3).forEach(router -> router.serveRecord(older));
        closest.subList(3, 8).forEach(router -> router.handlerOverrides.put(RequestType.LOOKUP, request -> {}));

        assertThat(fixture.lookup())
                .isInstanceOfSatisfying(
                        OperationResult.Unavailable.class,
                        result -> assertThat(result.lastKnown().record().getStamp())
                                .isEqualTo(older.getStamp()));

        closest.get(3).handlerOverrides.clear();
        fixture.assertFound(2, false);

        closest.get(3).host.crashProcess();
        assertThat(fixture.lookup()).isEqualTo(new OperationResult.Unavailable("too few replicas answered"));
    }

    @Test
    void twoIsolatedReplicasCostNoSecondAttempt() {
        fixture.publish(1);
        fixture.assertFound(1, true);
        long expectedMillis = measureLookupMillis();

        closest.subList(0, 2).forEach(router -> router.setIsolated(true));

        assertThat(measureLookupMillis()).isEqualTo(expectedMillis);
    }

    @Test
    void firstHopIsNeverAskedAndCountsAsMissing() {
        fixture.publish(1);
        closest.subList(0, 3).forEach(router -> router.host.crashProcess());
        fixture.clientRouter.firstHopKeys.add(closest.get(3).identity.key());

        fixture.assertFound(1, false);

        closest.get(4).host.crashProcess();
        assertThat(fixture.lookup()).isInstanceOf(OperationResult.Unavailable.class);
    }

    @Test
    void singleResponseWithoutWitnessesSufficesAtTheTimeout() {
        fixture.publish(1);
        closest.subList(0, 3).forEach(router -> router.host.crashProcess());
        fixture.clientRouter.channel =
                limitToOneRequest(fixture.clientRouter.channel, (request, callback) -> Cancellable.NONE);

        fixture.assertFound(1, false);
    }

    @Test
    void answersThatAreReadyInOnlyOneOfTheirGroupsDoNotReportAbsence() {
        byte[] answer =
                new DirectoryReply.Answer(VersionStamp.NONE, 2, Referral.NONE, fixture.getWallMillis()).encode();
        closest.subList(0, 5)
                .forEach(router ->
                        router.handlerOverrides.put(RequestType.LOOKUP, request -> request.reply(answer, null)));
        RequestHandler refusal = request -> request.refuse(new DirectoryReply.NotReady().encode());
        closest.subList(5, 8).forEach(router -> router.handlerOverrides.put(RequestType.LOOKUP, refusal));

        assertThat(fixture.lookup()).isInstanceOf(OperationResult.Unavailable.class);
    }

    @Test
    void refusalsThatALastRelayReportsEraseNoAnswer() {
        fixture.publish(1);
        closest.subList(0, 3).forEach(router -> router.host.crashProcess());
        Response forged = new Response(
                List.of(),
                closest.stream()
                        .map(router -> new Response.Refusal(router.contact, 100, false))
                        .toList(),
                false);
        fixture.clientRouter.channel = limitToOneRequest(
                fixture.clientRouter.channel,
                (request, callback) -> fixture.network.getScheduler().schedule(10, () -> callback.accept(forged)));

        fixture.assertFound(1, false);
    }

    @Test
    void quorumsOfBothGroupsNeedNoProofThatTheWitnessesAreSilent() {
        DirectoryFixture large = new DirectoryFixture(64);
        large.publish(1);
        // The farthest witnesses, so that fewer than 3 are in the closest group.
        large.table
                .getReplicas(large.routingKey)
                .getWitnesses()
                .subList(1, 4)
                .forEach(witness -> large.floodfills.get(witness).host.crashProcess());
        // Both tunnels now have the same last relay, which cannot establish silence.
        large.clientRouter.firstTunnelName = 2;
        long startMillis = large.network.getScheduler().getWallTimeMillis();

        assertThat(large.lookup()).isInstanceOf(OperationResult.Found.class);

        assertThat(large.network.getScheduler().getWallTimeMillis() - startMillis)
                .isLessThan(3000);
    }

    @Test
    void answerStaysValidWhenItsReplicaRestarts() {
        fixture.publish(1);
        closest.subList(4, 8).forEach(router -> router.host.crashProcess());
        RequestHandler refusal = request -> request.refuse(new DirectoryReply.NotReady().encode());
        fixture.network
                .getScheduler()
                .schedule(
                        100,
                        () -> closest.subList(0, 4)
                                .forEach(router -> router.handlerOverrides.put(RequestType.LOOKUP, refusal)));

        fixture.assertFound(1, false);
    }

    @Test
    void returnsNoRecordWhoseVersionItCannotSave() {
        fixture.publish(1);
        fixture.clientRouter.host.getStorage().setFailing(true);
        assertThat(fixture.lookup()).isInstanceOf(OperationResult.Unavailable.class);
    }

    @Test
    void newestVersionWinsOverTwoStaleOrLyingReplicas() {
        OperationResult.Saved older = (OperationResult.Saved) fixture.publish(1);
        fixture.publish(2);
        closest.get(0).serveRecord(older.record());
        closest.get(1)
                .handlerOverrides
                .put(
                        RequestType.LOOKUP,
                        request -> request.reply(
                                new DirectoryReply.Answer(new VersionStamp(Long.MAX_VALUE, 0), fixture.getWallMillis())
                                        .encode(),
                                null));
        fixture.assertFound(2, true);
    }

    @Test
    void savesOnAMajorityAndReadsOnHalfButNotOnFewer() {
        closest.subList(0, 3).forEach(router -> router.host.crashProcess());
        assertThat(((OperationResult.Saved) fixture.publish(1)).confirmed()).isFalse();

        closest.get(3).host.crashProcess();
        fixture.assertFound(1, false);
        assertThat(fixture.publish(2)).isInstanceOf(OperationResult.Unavailable.class);

        closest.get(4).host.crashProcess();
        assertThat(fixture.lookup()).isInstanceOf(OperationResult.Unavailable.class);
    }

    @Test
    void busyReplicasCountTowardNoQuorum() {
        RequestHandler busyHandler = request -> request.refuse(new DirectoryReply.Busy(700).encode());
        closest.subList(0, 5)
                .forEach(router ->
                        FloodfillServer.REQUEST_TYPES.forEach(type -> router.handlerOverrides.put(type, busyHandler)));

        assertThat(List.of(fixture.lookup(), fixture.publish(1))).containsOnly(new OperationResult.Busy(700));
    }

    @Test
    void publishIsBusyIfRefusingReplicasWouldHaveMadeUpSixOfTheClosest() {
        RequestHandler busyHandler = request -> request.refuse(new DirectoryReply.Busy(700).encode());
        closest.subList(0, 2).forEach(router -> router.host.crashProcess());
        closest.get(2).handlerOverrides.put(RequestType.STORE, busyHandler);

        assertThat(fixture.publish(1)).isEqualTo(new OperationResult.Busy(700));
    }

    private long measureLookupMillis() {
        long startMillis = fixture.network.getScheduler().getWallTimeMillis();
        fixture.assertFound(1, true);
        return fixture.network.getScheduler().getWallTimeMillis() - startMillis;
    }

    private static Channel limitToOneRequest(Channel channel, Channel laterChannel) {
        AtomicBoolean used = new AtomicBoolean();
        return (request, callback) -> (used.getAndSet(true) ? laterChannel : channel).send(request, callback);
    }

    private void serveEverywhere(SignedRecord record) {
        closest.forEach(router -> router.serveRecord(record));
    }

    /** Starts two lookups of one identity, and returns the queries of the second, which no replica answers. */
    private List<IncomingRequest> startOverlappingLookups(List<OperationResult> results) {
        DirectoryClient client = fixture.clientRouter.factory.createClient("reader", fixture.clientRouter);
        List<IncomingRequest> delayedRequests = new ArrayList<>();
        client.lookup(fixture.records.service.address(), results::add);
        fixture.advanceTime(15);
        closest.forEach(router -> router.handlerOverrides.put(RequestType.LOOKUP, delayedRequests::add));
        client.lookup(fixture.records.service.address(), results::add);
        return delayedRequests;
    }
}
