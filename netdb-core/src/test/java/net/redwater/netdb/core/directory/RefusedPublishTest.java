package net.redwater.netdb.core.directory;

import static net.redwater.netdb.core.record.TestRecords.createBody;
import static org.assertj.core.api.Assertions.assertThat;

import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.ReaderPolicy;
import net.redwater.netdb.core.record.TestRecords;
import net.redwater.netdb.core.wire.RequestType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A publish that the current epoch's record forbids is not stored in the next epoch, whose replicas lack that record. */
class RefusedPublishTest extends HostingTestBase {
    @ParameterizedTest(name = "{0}, lookup fails: {1}")
    @CsvSource({"WIDEN, false", "WIDEN, true", "KEEP_RESTRICTION, true"})
    void retiredKeysRejectedRecordIsNotFoundAfterTheRotation(ReaderPolicy policy, boolean lookupFails) {
        fixture.rotationMillis = fixture.getWallMillis() + RETENTION_MILLIS - 30_000;
        Host host = new Host(delegateKey());
        assertSaved(host.publishOnce(createBody(1)));
        assertSaved(new Host(master).withdrawOnce());
        fixture.advanceTime(LIFETIME_MILLIS / 2);
        if (lookupFails) {
            host.dropRequests(RequestType.LOOKUP);
        }

        assertThat(host.publishOnce(createBody(2), policy)).isEqualTo(RETIRED);

        fixture.advanceTime(fixture.rotationMillis + 1000 - fixture.getWallMillis());
        assertThat(findTunnelId()).isEqualTo(NO_TUNNEL);
    }

    @Test
    void recordThatIsForbiddenAfterItsLookupIsNotFoundAfterTheRotation() {
        long skewMillis = TestRecords.PARAMETERS.maxClockSkewMillis();
        Host renewingHost = new Host(master);
        Host removingHost = new Host(master);
        fixture.rotationMillis = fixture.getWallMillis() + LIFETIME_MILLIS + 2 * skewMillis + skewMillis / 4;
        assertSaved(renewingHost.publishOnce(createRestrictedBody(1, 0, 1)));
        fixture.advanceTime(2 * skewMillis);
        renewingHost.router.host.setClockOffsetMillis(skewMillis / 2);
        removingHost.router.host.setClockOffsetMillis(-skewMillis * 9 / 10);
        fixture.network.setDelayMillis(100);

        removingHost.startPublish(createRestrictedBody(2, 0));
        fixture.advanceTime(150);
        renewingHost.startPublish(createRestrictedBody(3, 0, 1));
        fixture.advanceTime(10_000);

        assertSaved(removingHost.results.get(0));
        assertThat(renewingHost.results).containsExactly(WIDENED);
        fixture.advanceTime(fixture.rotationMillis + 1000 - fixture.getWallMillis());
        assertThat(findTunnelIdAs(1)).as("tunnel that the removed client finds").isEqualTo(NO_TUNNEL);
    }

    @Test
    void overlappingConditionalVersionsAreSavedInBothEpochs() {
        fixture.rotationMillis = fixture.getWallMillis() + RETENTION_MILLIS;
        Host host = new Host(master);
        assertSaved(host.publishOnce(createBody(1)));
        fixture.advanceTime(LIFETIME_MILLIS / 2);
        host.dropRequests(RequestType.LOOKUP);

        host.startPublish(createBody(2));
        assertSaved(host.publishOnce(createBody(3)));

        assertThat(host.results).singleElement().isInstanceOf(OperationResult.Saved.class);
        fixture.advanceTime(fixture.rotationMillis + 1000 - fixture.getWallMillis());
        assertThat(findTunnelId()).isEqualTo(3);
    }
}
