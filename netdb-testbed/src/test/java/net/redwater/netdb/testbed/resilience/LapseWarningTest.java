package net.redwater.netdb.testbed.resilience;

import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertSaved;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import net.redwater.netdb.core.record.HostRole;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import org.junit.jupiter.api.Test;

/** A host that cannot publish warns before its service's record expires, whichever process saved that record. */
class LapseWarningTest {
    private final SimulatedNetwork network = SimulatedNetwork.builder().start();
    private final SimulatedRouter host = network.getRouter(20);
    private final ServiceIdentity service = network.createService();
    private final ServiceRecord record = network.createRecord();

    @Test
    void primaryWarnsAfterItsOwnSave() {
        RecordedPublication publication = RecordedPublication.start(host, service, record, HostRole.PRIMARY);
        network.advanceTime(10_000);
        network.partitionRouters(List.of(host));

        assertWarningWithinLifetime(publication);
    }

    @Test
    void restartedPrimaryWarns() {
        assertSaved(host, service, record);
        host.start();
        network.runUntilHealthy();
        network.partitionRouters(List.of(host));

        assertWarningWithinLifetime(RecordedPublication.start(host, service, record, HostRole.PRIMARY));
    }

    @Test
    void standbyWarnsIfItsTakeoverFails() {
        assertSaved(network.getRouter(21), service, record);
        RecordedPublication publication = RecordedPublication.start(host, service, record, HostRole.STANDBY);
        network.advanceTime(10_000);
        assertThat(publication.standbyVersions).hasSize(1);
        network.partitionRouters(List.of(host));

        assertWarningWithinLifetime(publication);
    }

    private void assertWarningWithinLifetime(RecordedPublication publication) {
        network.advanceTime(network.getDefinition().parameters().serviceLifetimeMillis());
        assertThat(publication.warnedExpiries).as("lapse warnings").isNotEmpty();
    }
}
