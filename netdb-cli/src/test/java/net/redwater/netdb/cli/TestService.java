package net.redwater.netdb.cli;

import static net.redwater.netdb.cli.NetdbProcess.runJsonCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A service that a test creates, publishes and looks up with commands. */
record TestService(Path keyFile, String address) {
    static final String GATEWAY = "ab".repeat(32);

    static TestService create(Path directory) throws Exception {
        Path keyFile = Files.createTempDirectory(directory, "service").resolve("service.key");
        return new TestService(
                keyFile,
                runJsonCommand("keygen", "--out", keyFile).get("address").asText());
    }

    Path delegateKey(String fileName) throws Exception {
        Path delegatedKeyFile = keyFile.resolveSibling(fileName);
        assertThat(runJsonCommand("delegate", "--key", keyFile, "--out", delegatedKeyFile)
                        .get("address")
                        .asText())
                .isEqualTo(address);
        return delegatedKeyFile;
    }

    JsonNode publishRecord(Path dataDirectory, int tunnelId, String optionValue) throws Exception {
        JsonNode saved = runJsonCommand(
                "publish",
                "--data-dir",
                dataDirectory,
                "--key",
                keyFile,
                "--entry-point",
                GATEWAY + ":" + tunnelId,
                "--option",
                "data=" + optionValue);
        assertThat(saved.get("status").asText()).isEqualTo("SAVED");
        assertThat(saved.at("/entry_points/0/tunnel_id").asInt()).isEqualTo(tunnelId);
        assertThat(saved.at("/options/data").asText()).isEqualTo(optionValue);
        return saved;
    }

    /** Promise 1. A router ends a lookup after 10 s, so FOUND also shows that it took less. */
    void assertLookupReturns(Path dataDirectory, JsonNode saved) throws Exception {
        assertFound(runJsonCommand("lookup", "--data-dir", dataDirectory, address), saved);
    }

    private static void assertFound(JsonNode found, JsonNode saved) {
        assertThat(found.get("status").asText()).isEqualTo("FOUND");
        for (String field : List.of("version", "expires_at", "entry_points", "options")) {
            assertThat(found.get(field)).as(field).isNotNull().isEqualTo(saved.get(field));
        }
    }
}
