package net.redwater.netdb.core.directory;

import static org.assertj.core.api.Assertions.assertThat;

import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.ReaderPolicy;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.wire.RequestType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A host that has missed the removal of client 1, and whose lookups fail, signs no version above that removal (R16). */
class ConditionalVersionTest extends HostingTestBase {
    private final ServiceIdentity key = delegateKey();
    private final Host host = new Host(key);
    private final Host outdatedHost = new Host(key);

    @Test
    void removalThatRestoresThePublishersOwnListIsNotSuperseded() {
        assertSaved(host.publishOnce(createRestrictedBody(1, 0)));
        assertSaved(outdatedHost.publishOnce(createRestrictedBody(99, 0, 1), ReaderPolicy.WIDEN));

        assertSaved(host.publishOnce(createRestrictedBody(2, 0)));

        assertRemovalOutlastsConditionalVersions();
    }

    @ParameterizedTest(name = "its lookup fails: {0}")
    @ValueSource(booleans = {false, true})
    void swapOfAClientIsNotSuperseded(boolean lookupFails) {
        assertSaved(outdatedHost.publishOnce(createRestrictedBody(99, 0, 1)));
        fixture.advanceTime(45_000);
        if (lookupFails) {
            host.dropRequests(RequestType.LOOKUP);
        }

        assertSaved(host.publishOnce(createRestrictedBody(2, 0, 2), ReaderPolicy.WIDEN));

        assertRemovalOutlastsConditionalVersions();
    }

    @Test
    void conditionalRemovalIsNotSuperseded() {
        assertSaved(outdatedHost.publishOnce(createRestrictedBody(99, 0, 1)));
        assertThat(host.publishOnce(createRestrictedBody(2, 0, 2))).isEqualTo(WIDENED);
        host.dropRequests(RequestType.LOOKUP);

        assertSaved(host.publishOnce(createRestrictedBody(2, 0)));

        assertRemovalOutlastsConditionalVersions();
    }

    @Test
    void unsavedVersionsDoNotExtendTheConditionalRange() {
        assertSaved(outdatedHost.publishOnce(createRestrictedBody(99, 0, 1)));
        outdatedHost.dropRequests(RequestType.STORE);
        publishOutdatedList(20);

        assertSaved(host.publishOnce(createRestrictedBody(2, 0)));

        assertRemovalOutlastsConditionalVersions();
    }

    @Test
    void removalWithALowerVersionAfterALapseIsNotSuperseded() {
        for (int clientIndex = 5; clientIndex >= 1; clientIndex--) {
            assertSaved(outdatedHost.publishOnce(createRestrictedBody(99, 0, clientIndex), ReaderPolicy.WIDEN));
        }
        fixture.advanceTime(2 * RETENTION_MILLIS);

        assertSaved(host.publishOnce(createRestrictedBody(2, 0)));

        assertRemovalOutlastsConditionalVersions();
    }

    private void assertRemovalOutlastsConditionalVersions() {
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
