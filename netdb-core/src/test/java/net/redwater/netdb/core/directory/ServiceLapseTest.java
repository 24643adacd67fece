package net.redwater.netdb.core.directory;

import static net.redwater.netdb.core.record.TestRecords.createBody;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.EntryPoint;
import net.redwater.netdb.core.record.HostRole;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.wire.RequestType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A hosted service stays live, or its host reports the lapse for as long as it lasts. */
class ServiceLapseTest extends HostingTestBase {
    private final Host host = new Host(master);

    @ParameterizedTest
    @ValueSource(longs = {40_000, 600_000, 3_600_000})
    void entryPointWithALifetimeIsRenewedBeforeAStandbyTakesOver(long lifetimeMillis) {
        EntryPoint entryPoint = new EntryPoint(new RecordKey(1, 2, 3, 4), 1, EntryPoint.RECORD_EXPIRY, lifetimeMillis);
        host.hostService(new ServiceRecord(List.of(entryPoint), Map.of()), HostRole.PRIMARY);
        Host standby = new Host(master);
        standby.hostService(createBody(2), HostRole.STANDBY);

        for (int stepCount = 0; stepCount < 150; stepCount++) {
            fixture.advanceTime(10_000);
            assertThat(lookupAs(0))
                    .isInstanceOfSatisfying(
                            OperationResult.Found.class,
                            found -> assertThat(((ServiceRecord) found.body())
                                            .entryPoints()
                                            .get(0)
                                            .expiresAtMillis())
                                    .isBetween(
                                            fixture.getWallMillis(), fixture.getWallMillis() + lifetimeMillis + 2000));
        }

        assertThat(standby.results).isEmpty();
        assertThat(host.warnedExpiries).isEmpty();
    }

    @ParameterizedTest
    @EnumSource(HostRole.class)
    void hostReportsALapseUntilItsNextSave(HostRole role) {
        assertSaved(new Host(master).publishOnce(createBody(1)));
        host.dropRequests(RequestType.STORE);
        host.hostService(createBody(2), role);
        fixture.advanceTime(LIFETIME_MILLIS - 10_000);
        assertThat(host.publisher.hasLapsed()).isFalse();

        for (int stepCount = 0; stepCount < 3; stepCount++) {
            fixture.advanceTime(LIFETIME_MILLIS / 2);
            assertThat(host.publisher.hasLapsed()).isTrue();
        }

        host.deliverAllRequests();
        fixture.advanceTime(60_000);
        assertThat(host.publisher.hasLapsed()).isFalse();
    }

    @ParameterizedTest
    @EnumSource(HostRole.class)
    void hostWhoseDiskFailsResumesAfterALapse(HostRole role) {
        Host delegatedHost = new Host(delegateKey());
        assertSaved(delegatedHost.publishOnce(createBody(1)));
        delegatedHost.router.host.getStorage().setFailing(true);
        fixture.advanceTime(2 * RETENTION_MILLIS);

        delegatedHost.hostService(createBody(2), role);

        assertThat(findTunnelId()).isEqualTo(2);
    }

    @Test
    void unsavedVersionOfAnEarlierProcessDoesNotHideALapse() {
        host.dropRequests(RequestType.STORE);
        host.publishOnce(createBody(1));
        host.restartRouter();

        host.hostService(createBody(1), HostRole.PRIMARY);
        fixture.advanceTime(20_000);

        assertThat(host.publisher.hasLapsed()).isTrue();
    }
}
