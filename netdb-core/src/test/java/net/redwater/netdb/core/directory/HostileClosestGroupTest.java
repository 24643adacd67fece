package net.redwater.netdb.core.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.exchange.RequestHandler;
import net.redwater.netdb.core.record.EntryPoint;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.TestRecords;
import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.wire.RequestType;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The members of the closest group that are no seniors collude, and are enough for its read and write quorums. */
class HostileClosestGroupTest {
    private final DirectoryFixture fixture = new DirectoryFixture(24);
    private final List<DirectoryFixture.Router> sybils = fixture.getClosest();
    private List<DirectoryFixture.Router> seniors;

    @BeforeEach
    void makeTheClosestGroupTheYoungest() {
        List<Contact> closest = fixture.table.getReplicas(fixture.routingKey).closest();
        fixture.table = FloodfillTable.of(fixture.floodfills.keySet().stream()
                .map(contact -> new Floodfill(contact, closest.contains(contact) ? 1 : 0))
                .toList());
        fixture.floodfills.values().forEach(DirectoryFixture.Router::restart);
        fixture.advanceTime(4000);
        seniors = fixture.table.getReplicas(fixture.routingKey).senior().stream()
                .map(fixture.floodfills::get)
                .toList();
        assertThat(fixture.publish(1)).isInstanceOf(OperationResult.Saved.class);
    }

    @Test
    void attachmentsOfFasterSybilsDoNotDisplaceTheRecord() {
        // An answer that does not count is asked for again, and the attachment of one that claims no version proves no
        // fault.
        overrideLookups(request -> request.reply(
                new DirectoryReply.Answer(VersionStamp.NONE, 2, Referral.NONE, fixture.getWallMillis()).encode(),
                new byte[100]));
        seniors.forEach(senior -> senior.handlerOverrides.put(
                RequestType.LOOKUP,
                request -> senior.host
                        .getEnvironment()
                        .scheduler()
                        .schedule(5, () -> senior.server.handleRequest(request))));

        assertThat(fixture.lookup()).isInstanceOf(OperationResult.Found.class);
    }

    @Test
    void attemptThatReplacesAFailedTunnelAsksNoSeniorThatTheReadQuorumsDoNotNeed() {
        List<IncomingRequest> queries = new ArrayList<>();
        seniors.subList(4, 8).forEach(senior -> senior.handlerOverrides.put(RequestType.LOOKUP, queries::add));
        fixture.network.setLossProbability(1);
        fixture.network.getScheduler().schedule(100, () -> {
            fixture.network.setLossProbability(0);
            fixture.clientRouter.firstTunnelName = 3;
            fixture.clientRouter.lastDemandListener.run();
        });

        assertThat(fixture.lookup()).isInstanceOf(OperationResult.Found.class);
        assertThat(queries).isEmpty();
    }

    @Test
    void silentClosestGroupDelaysALookupByOneHedge() {
        overrideLookups(request -> {});
        long startMillis = fixture.network.getScheduler().getMonotonicMillis();

        fixture.assertFound(1, false);

        assertThat(fixture.network.getScheduler().getMonotonicMillis() - startMillis)
                .isLessThan(750);
    }

    @Test
    void absenceIsNotReportedWithoutThreeSeniors() {
        overrideLookups(request ->
                request.reply(new DirectoryReply.Answer(VersionStamp.NONE, fixture.getWallMillis()).encode(), null));
        crashSeniors(8);

        assertThat(fixture.lookup()).isInstanceOf(OperationResult.Unavailable.class);
    }

    @Test
    void liveRecordIsFoundWithoutAnySenior() {
        crashSeniors(8);

        assertThat(fixture.lookup()).isInstanceOf(OperationResult.Found.class);
    }

    @Test
    void saveNeedsHalfOfTheSeniors() {
        crashSeniors(4);
        assertThat(fixture.publish(2)).isInstanceOf(OperationResult.Saved.class);
        crashSeniors(5);
        assertThat(fixture.publish(3)).isInstanceOf(OperationResult.Unavailable.class);
    }

    @Test
    void silentClosestGroupPreventsASaveButTheSeniorsServeTheRecord() {
        sybils.forEach(sybil -> sybil.host.crashProcess());

        OperationResult result = fixture.publish(2);

        assertThat(result).isInstanceOf(OperationResult.Unavailable.class);
        assertThat(result.getServedRecord()).isNotNull();
        fixture.assertFound(2, false);
    }

    @Test
    void deferredPublishThatOnlyTheSeniorsConfirmIsBusy() {
        sybils.forEach(sybil -> sybil.host.crashProcess());
        fixture.clientRouter.pressure = 1;
        fixture.network.getScheduler().schedule(4000, () -> fixture.clientRouter.pressure = 0);

        assertThat(fixture.publish(2)).isInstanceOf(OperationResult.Busy.class);
        fixture.assertFound(2, false);
    }

    @Test
    void versionOnThreeSeniorsIsNotSavedBecauseTheOtherFiveMakeARead() {
        List<DirectoryFixture.Router> silentSeniors = seniors.subList(3, 8);
        for (RequestType type : List.of(RequestType.STORE, RequestType.FLOOD)) {
            silentSeniors.forEach(senior -> senior.handlerOverrides.put(type, request -> {}));
        }

        assertThat(fixture.publish(2).getServedRecord()).isNull();
    }

    @Test
    void sybilsAloneCannotDenyARecordWithAVersionThatExpiresDuringTheLookup() {
        SignedRecord oldRecord =
                fixture.records.signAt(fixture.getWallMillis() - TestRecords.PARAMETERS.serviceLifetimeMillis() + 3000);
        sybils.forEach(sybil -> sybil.serveRecord(oldRecord));
        crashSeniors(8);
        // An unbacked claim keeps the lookup from ending before its timeout.
        seniors.get(0).restart();
        seniors.get(0)
                .handlerOverrides
                .put(
                        RequestType.LOOKUP,
                        request -> request.reply(
                                new DirectoryReply.Answer(
                                                fixture.records
                                                        .signAt(fixture.getWallMillis())
                                                        .getStamp(),
                                                fixture.getWallMillis())
                                        .encode(),
                                null));

        assertThat(fixture.lookup()).isInstanceOf(OperationResult.Unavailable.class);
    }

    @Test
    void sybilsAloneCannotDenyARecordWithAVersionWhoseEntryPointsHaveExpired() {
        ServiceRecord oldBody = new ServiceRecord(
                List.of(new EntryPoint(new RecordKey(1, 2, 3, 4), 1, fixture.getWallMillis() + 5000)), Map.of());
        assertUnavailableWhenOnlySybilsServe(oldBody);
    }

    @Test
    void sybilsAloneCannotRejectAReaderWithAnOldRestrictedVersion() {
        ServiceRecord oldBody = new ServiceRecord(List.of(), Map.of(), List.of());
        assertUnavailableWhenOnlySybilsServe(oldBody);
    }

    private void assertUnavailableWhenOnlySybilsServe(ServiceRecord oldBody) {
        OperationResult oldResult = fixture.awaitResult(
                callback -> fixture.clientRouter.createPublisher().publish(oldBody, callback));
        fixture.advanceTime(6000);
        assertThat(fixture.publish(2)).isInstanceOf(OperationResult.Saved.class);
        sybils.forEach(sybil -> sybil.serveRecord(oldResult.getServedRecord()));
        crashSeniors(8);

        assertThat(fixture.lookup()).isInstanceOf(OperationResult.Unavailable.class);
    }

    private void overrideLookups(RequestHandler handler) {
        sybils.forEach(sybil -> sybil.handlerOverrides.put(RequestType.LOOKUP, handler));
    }

    private void crashSeniors(int count) {
        seniors.subList(0, count).forEach(senior -> senior.host.crashProcess());
    }
}
