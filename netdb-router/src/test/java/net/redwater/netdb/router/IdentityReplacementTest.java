package net.redwater.netdb.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.router.config.ClientKeyFile;
import net.redwater.netdb.router.config.ServiceKeyFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A router that gets a new {@code identity.key} keeps the restrictions in its {@code state.db}. */
@Timeout(120)
class IdentityReplacementTest {
    @Test
    void restrictionOutlastsTheIdentity(@TempDir Path directory) throws IOException {
        ServiceIdentity service = ServiceKeyFile.create(directory.resolve("service.key"));
        ServiceRecord restrictedRecord =
                new ServiceRecord(List.of(), Map.of(), List.of(ClientKeyFile.create(directory.resolve("client.key"))));
        try (LoopbackNetwork network = new LoopbackNetwork(directory)) {
            try (Router host = network.startRouter("host")) {
                LoopbackNetwork.waitForResult(
                        "the record is saved",
                        () -> host.publishOnce(service, restrictedRecord),
                        PublishResult.Saved.class::isInstance);
                LoopbackNetwork.waitForResult(
                        "the withdrawal is saved", () -> host.withdraw(service), PublishResult.Saved.class::isInstance);
            }
            Files.delete(directory.resolve("host/identity.key"));
            Router host = network.startRouter("host");

            LoopbackNetwork.waitForResult(
                    "the publish is rejected",
                    () -> host.publishOnce(service, new ServiceRecord(List.of(), Map.of())),
                    result -> {
                        assertThat(result).as("publish without the list").isNotInstanceOf(PublishResult.Saved.class);
                        return result instanceof Failure.Rejected;
                    });
        }
    }
}
