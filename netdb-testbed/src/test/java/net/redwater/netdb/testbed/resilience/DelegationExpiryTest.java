package net.redwater.netdb.testbed.resilience;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.HostRole;
import net.redwater.netdb.core.record.RejectionReason;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import org.junit.jupiter.api.Test;

class DelegationExpiryTest {
    @Test
    void endOfADelegationCausesNoBurstOfPublishes() {
        SimulatedNetwork network = SimulatedNetwork.builder().start();
        Instant now = Instant.ofEpochMilli(network.getTimeMillis());
        ServiceIdentity key = network.createService().delegate(network.getCrypto(), now, now.plusSeconds(45));

        RecordedPublication publication =
                RecordedPublication.start(network.getRouter(20), key, network.createRecord(), HostRole.PRIMARY);
        network.advanceTime(75_000);

        assertThat(publication.results)
                .hasSizeLessThanOrEqualTo(7)
                .endsWith(new OperationResult.Rejected(RejectionReason.DELEGATION_EXPIRED));
    }
}
