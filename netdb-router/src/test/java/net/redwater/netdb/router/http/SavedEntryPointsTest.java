package net.redwater.netdb.router.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import net.redwater.netdb.core.record.EntryPoint;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.router.LoopbackNetwork;
import net.redwater.netdb.router.Router;
import net.redwater.netdb.router.config.ServiceKeyFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
final class SavedEntryPointsTest {
    @Test
    void resultOmitsExpiredEntryPointNearTheEndOfADelegation(@TempDir Path directory) throws Exception {
        RecordKey gateway = new RecordKey(1, 2, 3, 4);
        ServiceRecord record = new ServiceRecord(
                List.of(
                        new EntryPoint(gateway, 1, System.currentTimeMillis() - 120_000),
                        new EntryPoint(gateway, 2, EntryPoint.RECORD_EXPIRY)),
                Map.of());
        Path keyFile = directory.resolve("host.key");
        ServiceKeyFile.createDelegated(
                keyFile, ServiceKeyFile.create(directory.resolve("master.key")), Duration.ofMinutes(5));

        try (LoopbackNetwork network = new LoopbackNetwork(directory);
                Router host = network.startRouter("host");
                HttpApiServer server = HttpApiServer.start(host)) {
            JsonNode result = new ValidatingApiClient(server, host.getApiToken())
                    .callOperation(
                            "publishRecord", TestRequests.createPublishBody(Files.readString(keyFile), record), 200);

            assertThat(result.findValuesAsText("tunnel_id"))
                    .as("tunnel IDs of the SAVED result")
                    .containsExactly("2");
        }
    }
}
