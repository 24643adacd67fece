package net.redwater.netdb.core.directory;

import static net.redwater.netdb.core.record.TestRecords.createBody;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.EntryPoint;
import net.redwater.netdb.core.record.HostRole;
import net.redwater.netdb.core.record.ReaderPolicy;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.wire.RequestType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A standby signs only while no other host keeps the record alive. */
class StandbyTakeoverTest extends HostingTestBase {
    private final ServiceIdentity key = delegateKey();
    private final Host primary = new Host(key);
    private final Host standby = new Host(key);

    @ParameterizedTest(name = "stores succeed before lookups do: {0}")
    @ValueSource(booleans = {false, true})
    void standbyThatReconnectsAfterItsTakeoverTimeLeavesThePrimarysRecord(boolean storesSucceedFirst) {
        // The margin of a restricted record keeps the versions ahead of the clock, so that renewals add only 1.
        primary.hostService(createRestrictedBody(1, 0), HostRole.PRIMARY);
        standby.hostService(createRestrictedBody(99, 0), HostRole.STANDBY);
        standby.dropAllRequests();
        fixture.advanceTime(LIFETIME_MILLIS + 200_000);
        primary.hostService(createRestrictedBody(2, 0), HostRole.PRIMARY);

        if (storesSucceedFirst) {
            standby.deliverAllRequests();
            standby.dropRequests(RequestType.LOOKUP);
            fixture.advanceTime(60_000);
        }
        standby.deliverAllRequests();
        fixture.advanceTime(60_000);

        assertThat(findTunnelId()).isEqualTo(2);
        assertThat(standby.results).hasOnlyElementsOfType(OperationResult.Unavailable.class);
        assertThat(standby.standbyVersions).hasSize(2);
    }

    @Test
    void demotedPrimaryWaitsForTheNewOne() {
        standby.hostService(createBody(99), HostRole.PRIMARY);
        primary.hostService(createBody(2), HostRole.PRIMARY);

        standby.hostService(createBody(99), HostRole.STANDBY);

        assertThat(findTunnelId()).isEqualTo(2);
        assertThat(standby.results).hasSize(1);
        assertThat(standby.standbyVersions).containsExactly(assertSaved(primary.results.get(0)));
    }

    @Test
    void demotedPrimaryWithHigherUnsavedVersionsWaitsForTheNewOne() {
        standby.dropRequests(RequestType.STORE);
        for (int count = 0; count < 5; count++) {
            standby.hostService(createBody(99), HostRole.PRIMARY);
        }
        primary.hostService(createBody(2), HostRole.PRIMARY);

        standby.hostService(createBody(99), HostRole.STANDBY);
        standby.deliverAllRequests();
        fixture.advanceTime(100_000);

        assertThat(findTunnelId()).isEqualTo(2);
    }

    @Test
    void standbyDoesNotSignAboveAPrimaryThatReturnsDuringTheTakeover() {
        standby.dropRequests(RequestType.STORE);
        standby.hostService(createBody(99), HostRole.STANDBY);
        primary.hostService(createBody(1), HostRole.PRIMARY);
        primary.hostService(createBody(2), HostRole.PRIMARY);

        standby.deliverAllRequests();
        fixture.advanceTime(10_000);

        assertThat(findTunnelId()).isEqualTo(2);
        assertThat(standby.results).isEmpty();
        assertThat(standby.standbyVersions).hasSize(1);
    }

    @Test
    void standbyWithAFullDiskTakesOverOnlyAfterItsPrimaryStops() {
        primary.hostService(createBody(1), HostRole.PRIMARY);
        standby.hostService(createBody(99), HostRole.STANDBY);
        standby.router.host.getStorage().setFailing(true);

        fixture.advanceTime(LIFETIME_MILLIS + 100_000);
        assertThat(findTunnelId()).isEqualTo(1);

        primary.router.host.crashProcess();
        fixture.advanceTime(LIFETIME_MILLIS);
        assertThat(findTunnelId()).isEqualTo(99);
    }

    @Test
    void standbyWhoseUpdatesAreFasterThanItsLookupsWaitsAndThenTakesOver() {
        publishShortLivedRecord(10_000);
        fixture.network.setDelayMillis(200);

        for (int count = 0; count < 30; count++) {
            standby.publisher.hostService(createBody(99), HostRole.STANDBY, ReaderPolicy.KEEP_RESTRICTION, standby);
            fixture.advanceTime(333);
        }

        assertThat(standby.standbyVersions).isNotEmpty();
        assertThat(standby.results).isNotEmpty();
        fixture.advanceTime(10_000);
        assertThat(standby.results).hasOnlyElementsOfType(OperationResult.Saved.class);
        assertThat(standby.results.size() + standby.standbyVersions.size()).isGreaterThanOrEqualTo(30);
        assertThat(findTunnelId()).isEqualTo(99);
    }

    @Test
    void standbyKeepsItsMarginBeforeAnEarlyExpiryOfTheEntryPoints() {
        publishShortLivedRecord(90_000);
        standby.hostService(createBody(99), HostRole.STANDBY);

        fixture.advanceTime(42_000);
        assertThat(findTunnelId()).isEqualTo(1);
        fixture.advanceTime(8000);
        assertThat(findTunnelId()).isEqualTo(99);
    }

    @ParameterizedTest(name = "entry point lifetime: {0} ms")
    @ValueSource(longs = {3000, 4000, 10_000, 40_000})
    void standbyDoesNotDisplaceAPrimaryWithShortLivedEntryPoints(long lifetimeMillis) {
        // Cancels the service's clock offset, which extends the life of its entry points by up to 2 s.
        SignedRecord first = primary.publishOnce(createBody(1)).getServedRecord();
        standby.router.host.setClockOffsetMillis(first.getHeader().publishTimeMillis() - fixture.getWallMillis());
        EntryPoint entryPoint = new EntryPoint(new RecordKey(1, 2, 3, 4), 1, EntryPoint.RECORD_EXPIRY, lifetimeMillis);
        primary.hostService(new ServiceRecord(List.of(entryPoint), Map.of()), HostRole.PRIMARY);
        standby.hostService(createBody(99), HostRole.STANDBY);

        fixture.advanceTime(200_000);

        assertThat(standby.results).as("publishes of the standby").isEmpty();
        primary.router.host.crashProcess();
        fixture.advanceTime(lifetimeMillis + 2000);
        assertThat(findTunnelId()).isEqualTo(99);
    }

    @Test
    void activeStandbyWithAFullDiskYieldsToItsPrimaryForGood() {
        standby.hostService(createBody(99), HostRole.STANDBY);
        standby.router.host.getStorage().setFailing(true);
        primary.hostService(createBody(1), HostRole.PRIMARY);

        for (int count = 0; count < 100; count++) {
            fixture.advanceTime(LIFETIME_MILLIS / 20);
            assertThat(findTunnelId()).isEqualTo(1);
        }
    }

    private void publishShortLivedRecord(long lifetimeMillis) {
        EntryPoint entryPoint = new EntryPoint(new RecordKey(1, 2, 3, 4), 1, fixture.getWallMillis() + lifetimeMillis);
        assertSaved(primary.publishOnce(new ServiceRecord(List.of(entryPoint), Map.of())));
    }

    @Test
    void activeStandbyPublishesItsUpdates() {
        standby.hostService(createBody(98), HostRole.STANDBY);
        standby.hostService(createBody(99), HostRole.STANDBY);

        assertThat(standby.results).hasSize(2).hasOnlyElementsOfType(OperationResult.Saved.class);
        assertThat(findTunnelId()).isEqualTo(99);
    }
}
