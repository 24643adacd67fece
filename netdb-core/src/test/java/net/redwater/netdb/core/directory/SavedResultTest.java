package net.redwater.netdb.core.directory;

import static net.redwater.netdb.core.record.TestRecords.createBody;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.SignedRecord;
import org.junit.jupiter.api.Test;

/** A saved result has a record that a quorum holds: that of the call, or a later one of its publisher (R6). */
class SavedResultTest extends HostingTestBase {
    private final ServiceIdentity key = delegateKey();
    private final Host firstHost = new Host(key);
    private final Host secondHost = new Host(key);

    @Test
    void anotherHostsRecordDoesNotConfirmTheFirstOfTwoOverlappingWithdrawals() {
        long liveVersion = assertSaved(firstHost.publishOnce(createRestrictedBody(1, 0)));

        OperationResult result = fixture.awaitResult(callback -> {
            secondHost.publisher.withdraw(callback);
            fixture.advanceTime(5);
            secondHost.publisher.withdraw(laterResult -> {});
        });
        secondHost.router.host.crashProcess();

        assertThat(assertSaved(result)).isGreaterThan(liveVersion);
        assertThat(findTunnelId()).isEqualTo(NO_TUNNEL);
    }

    @Test
    void callThatALaterOneCompletesReportsTheStoredVersion() {
        assertSaved(secondHost.publishOnce(createBody(1)));
        assertSaved(firstHost.publishOnce(createRestrictedBody(1, 0)));
        secondHost.publisher.publish(createBody(2), secondHost.results::add);
        secondHost.publisher.publish(createBody(3), secondHost.results::add);
        fixture.advanceTime(10_000);

        SignedRecord stored = ((OperationResult.Found) lookupAs(0)).record();
        assertThat(secondHost.results)
                .hasOnlyElementsOfType(OperationResult.Saved.class)
                .extracting(result -> result.getServedRecord().getStamp())
                .containsExactly(stored.getStamp(), stored.getStamp());
    }

    @Test
    void steadyStreamOfCallsIsSavedAlthoughTheNetworkReordersDatagrams() {
        SplittableRandom random = new SplittableRandom(1);
        fixture.network.setDelayFunction(datagram -> random.nextLong(10, 200));

        for (int tunnelId = 1; tunnelId <= 600; tunnelId++) {
            firstHost.publisher.publish(createBody(tunnelId), firstHost.results::add);
            fixture.advanceTime(20);
        }
        fixture.advanceTime(1000);

        assertThat(firstHost.results).hasSize(600).hasOnlyElementsOfType(OperationResult.Saved.class);
        assertThat(findTunnelId()).isEqualTo(600);
    }
}
