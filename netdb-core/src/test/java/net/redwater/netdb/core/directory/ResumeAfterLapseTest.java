package net.redwater.netdb.core.directory;

import static net.redwater.netdb.core.record.TestRecords.createBody;
import static org.assertj.core.api.Assertions.assertThat;

import net.redwater.netdb.core.record.HostRole;
import net.redwater.netdb.core.record.ReaderPolicy;
import net.redwater.netdb.core.record.ServiceIdentity;
import org.junit.jupiter.api.Test;

/** A host whose service has lapsed publishes it again with unchanged readers. */
class ResumeAfterLapseTest extends HostingTestBase {
    private static final String RESUMED_TUNNEL = "tunnel of the resumed service";

    @Test
    void hostWithAFullDiskResumesWithTheMasterKey() {
        assertResumesWithAFullDisk(master);
    }

    @Test
    void hostWithAFullDiskResumesWithADelegatedKey() {
        assertResumesWithAFullDisk(delegateKey());
    }

    @Test
    void hostResumesItsListAfterAWithdrawalThatFoundNoRecord() {
        Host host = new Host(master);
        assertSaved(host.publishOnce(createRestrictedBody(1, 0)));
        fixture.advanceTime(2 * RETENTION_MILLIS);
        assertSaved(new Host(master).withdrawOnce());

        host.publishOnce(createRestrictedBody(2, 0));

        assertThat(findTunnelIdAs(0)).as(RESUMED_TUNNEL).isEqualTo(2);
    }

    @Test
    void supersededWithdrawalDoesNotRestrictAPublicService() {
        Host firstHost = new Host(master);
        assertSaved(firstHost.publishOnce(createRestrictedBody(1, 0)));
        assertSaved(firstHost.withdrawOnce());
        fixture.advanceTime(2 * RETENTION_MILLIS);
        Host host = new Host(master);
        assertSaved(host.publishOnce(createBody(2), ReaderPolicy.WIDEN));
        assertThat(findTunnelIdAs(1)).isEqualTo(2);
        fixture.advanceTime(2 * RETENTION_MILLIS);

        host.publishOnce(createBody(3));

        assertThat(findTunnelIdAs(1)).as(RESUMED_TUNNEL).isEqualTo(3);
    }

    private void assertResumesWithAFullDisk(ServiceIdentity key) {
        Host host = new Host(key);
        host.hostService(createBody(1), HostRole.PRIMARY);
        assertThat(findTunnelId()).isEqualTo(1);
        host.router.host.getStorage().setFailing(true);
        host.dropAllRequests();
        fixture.advanceTime(2 * RETENTION_MILLIS);

        host.deliverAllRequests();
        fixture.advanceTime(120_000);

        assertThat(findTunnelId()).as(RESUMED_TUNNEL).isEqualTo(1);
    }
}
