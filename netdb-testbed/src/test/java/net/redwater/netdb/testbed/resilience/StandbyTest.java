package net.redwater.netdb.testbed.resilience;

import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertFound;
import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertSaved;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.AuthorizedAddress;
import net.redwater.netdb.core.record.ClientKey;
import net.redwater.netdb.core.record.ClientPublicKey;
import net.redwater.netdb.core.record.EntryPoint;
import net.redwater.netdb.core.record.HostRole;
import net.redwater.netdb.core.record.LookupTarget;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Several hosts of one service. */
class StandbyTest {
    private static final long LIFETIME_MILLIS = 660_000;

    private final SimulatedNetwork network = SimulatedNetwork.builder().start();
    private final ServiceIdentity master = network.createService();
    private final SimulatedRouter firstHost = network.getRouter(20);
    private final SimulatedRouter secondHost = network.getRouter(21);
    private final SimulatedRouter reader = network.getRouter(22);
    private final ServiceRecord firstRecord = network.createRecord();
    private final ServiceRecord secondRecord = network.createRecord();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void standbyPublishesOnlyAfterTheActiveHostDiesAndNoLookupMissesTheRecord(boolean delegatedAndRestricted) {
        Instant now = Instant.ofEpochMilli(network.getTimeMillis());
        ServiceIdentity key = delegatedAndRestricted
                ? master.delegate(network.getCrypto(), now, now.plusSeconds(365 * 86_400))
                : master;
        ClientKey clientKey = ClientKey.of(new byte[32]);
        List<ClientPublicKey> clients =
                delegatedAndRestricted ? List.of(clientKey.derivePublicKey(network.getCrypto())) : null;
        LookupTarget target = new AuthorizedAddress(master.address(), clientKey);
        RecordedPublication.start(
                firstHost, key, new ServiceRecord(firstRecord.entryPoints(), Map.of(), clients), HostRole.PRIMARY);
        network.advanceTime(10_000);
        RecordedPublication standby = RecordedPublication.start(
                secondHost, key, new ServiceRecord(secondRecord.entryPoints(), Map.of(), clients), HostRole.STANDBY);

        network.advanceTime(LIFETIME_MILLIS + 50_000);
        assertThat(standby.results).isEmpty();
        assertThat(standby.standbyVersions).hasSize(2);

        firstHost.crash();
        long expiryMillis = lookupRecord(target).record().getHeader().expiresAtMillis();
        network.advanceTime(expiryMillis - 60_000 - network.getTimeMillis());
        assertThat(lookupRecord(target).body()).isEqualTo(firstRecord);
        while (network.getTimeMillis() < expiryMillis - 20_000) {
            lookupRecord(target);
            network.advanceTime(1000);
        }
        assertThat(lookupRecord(target).body()).isEqualTo(secondRecord);
        network.advanceTime(LIFETIME_MILLIS);
        assertThat(lookupRecord(target).body()).isEqualTo(secondRecord);
    }

    @Test
    void activeStandbyLearnsThatItWasSupersededAndStopsPublishing() {
        RecordedPublication standby = RecordedPublication.start(secondHost, master, secondRecord, HostRole.STANDBY);
        network.advanceTime(10_000);
        assertFound(reader, master, secondRecord);

        RecordedPublication primary = RecordedPublication.start(firstHost, master, firstRecord, HostRole.PRIMARY);
        network.advanceTime(LIFETIME_MILLIS);

        assertThat(standby.supersedingVersions)
                .containsExactly(
                        primary.results.get(0).getServedRecord().getHeader().version());
        assertThat(standby.results).hasSize(1);
        assertThat(primary.supersedingVersions).isEmpty();
        assertFound(reader, master, firstRecord);
    }

    @Test
    void primaryLearnsThatItWasSupersededAndPublishesAgain() {
        RecordedPublication primary = RecordedPublication.start(firstHost, master, firstRecord, HostRole.PRIMARY);
        network.advanceTime(10_000);
        SignedRecord other = assertSaved(secondHost, master, secondRecord);

        network.advanceTime(LIFETIME_MILLIS - 50_000);
        assertThat(primary.supersedingVersions)
                .containsExactly(other.getHeader().version());
        assertFound(reader, master, firstRecord);
    }

    @Test
    void primaryThatUpdatedItsRecordJustBeforeLearnsWithinTenMinutesThatItWasSuperseded() {
        RecordedPublication.start(firstHost, master, firstRecord, HostRole.PRIMARY);
        network.advanceTime(400_000);
        RecordedPublication update =
                RecordedPublication.start(firstHost, master, network.createRecord(), HostRole.PRIMARY);
        network.advanceTime(10_000);
        SignedRecord other = assertSaved(secondHost, master, secondRecord);

        network.advanceTime(595_000);
        assertThat(update.supersedingVersions).containsExactly(other.getHeader().version());
    }

    @Test
    void primaryThatUpdatesItsRecordOftenStillLearnsThatItWasSuperseded() {
        RecordedPublication.start(firstHost, master, firstRecord, HostRole.PRIMARY);
        network.advanceTime(400_000);
        RecordedPublication.start(firstHost, master, network.createRecord(), HostRole.PRIMARY);
        network.advanceTime(10_000);
        SignedRecord other = assertSaved(secondHost, master, secondRecord);
        network.advanceTime(120_000);
        RecordedPublication update =
                RecordedPublication.start(firstHost, master, network.createRecord(), HostRole.PRIMARY);

        network.advanceTime(10_000);
        assertThat(update.supersedingVersions).containsExactly(other.getHeader().version());
    }

    @Test
    void standbyTakesOverBeforeTheLastEntryPointExpires() {
        long expiryMillis = network.getTimeMillis() + 200_000;
        assertSaved(
                firstHost,
                master,
                new ServiceRecord(List.of(new EntryPoint(reader.getIdentity().key(), 1, expiryMillis)), Map.of()));
        RecordedPublication standby = RecordedPublication.start(secondHost, master, secondRecord, HostRole.STANDBY);

        network.advanceTime(expiryMillis - 47_000 - network.getTimeMillis());
        assertThat(standby.results).isEmpty();
        network.advanceTime(expiryMillis - 35_000 - network.getTimeMillis());
        assertFound(reader, master, secondRecord);
    }

    @Test
    void standbyReplacesAWithdrawalAtItsNextCheck() {
        assertSaved(firstHost, master, firstRecord);
        RecordedPublication.start(secondHost, master, secondRecord, HostRole.STANDBY);
        network.advanceTime(10_000);
        assertThat(network.awaitResult(firstHost.getPublisher(master)::withdraw))
                .isInstanceOf(OperationResult.Saved.class);

        network.advanceTime(85_000);
        assertFound(reader, master, secondRecord);
    }

    private OperationResult.Found lookupRecord(LookupTarget target) {
        OperationResult result = reader.lookup(target);
        assertThat(result).isInstanceOf(OperationResult.Found.class);
        return (OperationResult.Found) result;
    }
}
