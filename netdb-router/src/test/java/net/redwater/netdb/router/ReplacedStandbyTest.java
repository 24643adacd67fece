package net.redwater.netdb.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import net.redwater.netdb.core.record.EntryPoint;
import net.redwater.netdb.core.record.HostRole;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.router.config.ServiceKeyFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A standby that has found another host's record is no longer the active host. */
@Timeout(120)
class ReplacedStandbyTest {
    private static final ServiceRecord PUBLIC_RECORD = new ServiceRecord(
            List.of(new EntryPoint(new RecordKey(1, 2, 3, 4), 1, EntryPoint.RECORD_EXPIRY)), Map.of());

    @Test
    void standbyWithAnOutdatedListDoesNotWithdrawTheRecordOfThePrimary(@TempDir Path directory) throws IOException {
        try (LoopbackNetwork network = new LoopbackNetwork(directory)) {
            ServiceIdentity service = ServiceKeyFile.create(directory.resolve("service.key"));
            ServiceRegistry standby = network.startRouter("standby").getServices();
            Router primary = network.getFounders().get(0);
            LoopbackNetwork.waitForResult(
                    "the standby has taken over",
                    () -> standby.register(service, PUBLIC_RECORD, HostRole.STANDBY),
                    PublishResult.Saved.class::isInstance);
            LoopbackNetwork.waitForResult(
                    "the primary has restricted the service",
                    () -> primary.publishOnce(service, PUBLIC_RECORD.withAuthorizedClients(List.of())),
                    PublishResult.Saved.class::isInstance);
            LoopbackNetwork.waitForResult(
                    "the standby has found the restriction",
                    () -> standby.register(service, PUBLIC_RECORD),
                    Failure.Rejected.class::isInstance);

            assertThat(standby.unregister(service.address()).join())
                    .as("result of the standby's withdrawal")
                    .containsInstanceOf(Failure.Rejected.class);
        }
    }
}
