package net.redwater.netdb.core.directory;

import static org.assertj.core.api.Assertions.assertThat;

import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.ReaderPolicy;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.wire.RequestType;
import org.junit.jupiter.api.Test;

/** A host that has missed the removal of client 1, and whose lookups and claims fail, saves nothing above that removal (T3). */
class DeposedHostTest extends HostingTestBase {
    private final ServiceIdentity key = delegateKey();
    private final Host host = new Host(key);
    private final Host outdatedHost = new Host(key);

    @Test
    void removalThatRestoresThePublishersOwnListIsNotSuperseded() {
        assertSaved(host.publishOnce(createRestrictedBody(1, 0)));
        assertSaved(outdatedHost.publishOnce(createRestrictedBody(99, 0, 1), ReaderPolicy.WIDEN));

        assertSaved(host.publishOnce(createRestrictedBody(2, 0)));

        assertRemovalOutlastsTheOutdatedHost();
    }

    @Test
    void swapOfAClientIsNotSuperseded() {
        assertSaved(outdatedHost.publishOnce(createRestrictedBody(99, 0, 1)));
        fixture.advanceTime(45_000);

        assertSaved(host.publishOnce(createRestrictedBody(2, 0, 2), ReaderPolicy.WIDEN));

        assertRemovalOutlastsTheOutdatedHost();
    }

    @Test
    void removalAfterARejectedCallIsNotSuperseded() {
        assertSaved(outdatedHost.publishOnce(createRestrictedBody(99, 0, 1)));
        assertThat(host.publishOnce(createRestrictedBody(2, 0, 2))).isEqualTo(WIDENED);

        assertSaved(host.publishOnce(createRestrictedBody(2, 0)));

        assertRemovalOutlastsTheOutdatedHost();
    }

    @Test
    void unsavedRecordsDoNotPassARemoval() {
        assertSaved(outdatedHost.publishOnce(createRestrictedBody(99, 0, 1)));
        outdatedHost.dropRequests(RequestType.STORE);
        publishOutdatedList(20);

        assertSaved(host.publishOnce(createRestrictedBody(2, 0)));

        assertRemovalOutlastsTheOutdatedHost();
    }

    @Test
    void removalAfterALapseIsNotSuperseded() {
        for (int clientIndex = 5; clientIndex >= 1; clientIndex--) {
            assertSaved(outdatedHost.publishOnce(createRestrictedBody(99, 0, clientIndex), ReaderPolicy.WIDEN));
        }
        fixture.advanceTime(2 * RETENTION_MILLIS);

        assertSaved(host.publishOnce(createRestrictedBody(2, 0)));

        assertRemovalOutlastsTheOutdatedHost();
    }

    private void assertRemovalOutlastsTheOutdatedHost() {
        outdatedHost.dropAllRequests();
        publishOutdatedList(30);
        outdatedHost.deliverAllRequests();
        outdatedHost.dropRequests(RequestType.LOOKUP);
        publishOutdatedList(1);

        assertThat(findTunnelIdAs(1)).isEqualTo(NO_TUNNEL);
        assertThat(findTunnelIdAs(0)).isEqualTo(2);
        assertThat(outdatedHost.results).doesNotHaveAnyElementsOfTypes(OperationResult.Saved.class);
    }

    private void publishOutdatedList(int callCount) {
        for (int index = 0; index < callCount; index++) {
            outdatedHost.startPublish(createRestrictedBody(99, 0, 1));
        }
        fixture.advanceTime(10_000);
    }
}
