package net.redwater.netdb.core.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalLong;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.HostRole;
import net.redwater.netdb.core.record.ReaderPolicy;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.wire.RequestType;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The permission to add client 1 lasts until it is saved, or until another host excludes that client. */
class PendingWideningTest extends HostingTestBase {
    private final Host host = new Host(master);
    private final Host otherHost = new Host(master);

    @BeforeEach
    void publishForOneClient() {
        assertSaved(host.publishOnce(createRestrictedBody(1, 0)));
    }

    @Test
    void updateInheritsThePermissionUntilItsSave() {
        failWidening();
        host.hostService(createRestrictedBody(3, 0, 1), HostRole.PRIMARY);

        host.deliverAllRequests();
        fixture.advanceTime(60_000);

        assertThat(findTunnelIdAs(1)).isEqualTo(3);
        assertThat(host.publisher.findPendingWidening()).isEmpty();
    }

    @Test
    void updateWithAFurtherClientInheritsNoPermission() {
        failWidening();
        host.hostService(createRestrictedBody(3, 0, 1, 2), HostRole.PRIMARY);

        host.deliverAllRequests();
        fixture.advanceTime(60_000);

        assertThat(findTunnelIdAs(2)).isEqualTo(NO_TUNNEL);
    }

    @Test
    void standbysUpdateThatOverlapsItsWideningIsSaved() {
        assertSaved(host.withdrawOnce());

        host.publisher.hostService(createRestrictedBody(2, 0, 1), HostRole.STANDBY, ReaderPolicy.WIDEN, host);
        host.hostService(createRestrictedBody(3, 0, 1), HostRole.STANDBY);

        assertThat(host.results).isNotEmpty().hasOnlyElementsOfType(OperationResult.Saved.class);
        assertThat(findTunnelIdAs(1)).isEqualTo(3);
    }

    @Test
    void restartedHostContinuesTheWidening() {
        failWidening();
        restartHost();

        host.deliverAllRequests();
        fixture.advanceTime(60_000);

        assertThat(findTunnelIdAs(1)).isEqualTo(2);
    }

    @ParameterizedTest(name = "restart: {0}")
    @ValueSource(booleans = {false, true})
    void laterRecordOfAnotherHostEndsThePermission(boolean restarts) {
        failWidening();
        assertSaved(otherHost.publishOnce(createRestrictedBody(99, 0)));
        if (restarts) {
            restartHost();
        }

        host.deliverAllRequests();
        host.dropRequests(RequestType.LOOKUP);
        fixture.advanceTime(60_000);
        host.deliverAllRequests();
        fixture.advanceTime(60_000);

        assertThat(findTunnelIdAs(0)).isEqualTo(99);
        assertThat(host.publisher.isBlockedByRestriction()).isTrue();
        assertThat(host.publisher.findPendingWidening()).isEmpty();
    }

    @ParameterizedTest(name = "restart: {0}")
    @ValueSource(booleans = {false, true})
    void removalDuringTheFailedCallEndsThePermission(boolean restarts) {
        assertSaved(otherHost.publishOnce(createRestrictedBody(98, 0, 2), ReaderPolicy.WIDEN));
        host.dropAllRequests();
        ServiceRecord widened = createRestrictedBody(2, 0, 1, 2);
        host.publisher.hostService(widened, HostRole.PRIMARY, ReaderPolicy.WIDEN, host);
        fixture.advanceTime(2000);
        assertSaved(otherHost.publishOnce(createRestrictedBody(99, 0)));
        if (restarts) {
            OptionalLong pendingWidening = host.publisher.findPendingWidening();
            host.restartRouter();
            host.publisher.hostService(
                    widened, HostRole.PRIMARY, ReaderPolicy.KEEP_RESTRICTION, pendingWidening, false, host);
        } else {
            fixture.advanceTime(8000);
        }

        host.deliverAllRequests();
        fixture.advanceTime(60_000);

        assertThat(findTunnelIdAs(2)).as("tunnel that the removed client finds").isEqualTo(NO_TUNNEL);
        assertThat(host.publisher.isBlockedByRestriction()).isTrue();
    }

    private void failWidening() {
        host.dropAllRequests();
        host.publisher.hostService(createRestrictedBody(2, 0, 1), HostRole.PRIMARY, ReaderPolicy.WIDEN, host);
        fixture.advanceTime(30_000);
        assertThat(host.results).isNotEmpty().hasOnlyElementsOfType(OperationResult.Unavailable.class);
    }

    private void restartHost() {
        OptionalLong pendingWidening = host.publisher.findPendingWidening();
        host.restartRouter();
        host.publisher.hostService(
                createRestrictedBody(2, 0, 1),
                HostRole.PRIMARY,
                ReaderPolicy.KEEP_RESTRICTION,
                pendingWidening,
                false,
                host);
    }
}
