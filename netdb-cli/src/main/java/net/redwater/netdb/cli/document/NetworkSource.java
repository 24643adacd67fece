package net.redwater.netdb.cli.document;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import net.redwater.netdb.cli.api.ApiClient;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import net.redwater.netdb.core.document.DocumentChain;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.router.config.NetworkFile;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that name the network's current state: a running router, or a network file for offline work. */
final class NetworkSource {
    @Option(names = "--data-dir", paramLabel = "DIR", description = "The data directory of a running router.")
    private @Nullable Path dataDirectory;

    @Option(
            names = "--network",
            paramLabel = "FILE",
            description = "Instead of --data-dir: a current file from 'netdb export-network'.")
    private @Nullable Path networkFile;

    /** {@code floodfillCount} is {@link Integer#MAX_VALUE} if it is unknown. */
    record State(NetworkDefinition network, int floodfillCount, boolean healthy) {
        DocumentChain createChain() {
            return DocumentChain.of(new StandardCryptoSuite(), network);
        }
    }

    boolean isPresent() {
        return dataDirectory != null || networkFile != null;
    }

    State readState() throws IOException {
        if (networkFile != null && dataDirectory == null) {
            return new State(NetworkFile.read(networkFile), Integer.MAX_VALUE, true);
        }
        if (dataDirectory == null || networkFile != null) {
            throw new IllegalArgumentException("expected either --data-dir DIR or --network FILE");
        }
        return readRouterState(new ApiClient(dataDirectory));
    }

    static State readRouterState(ApiClient api) {
        JsonNode export = api.exportNetwork();
        return new State(
                NetworkFile.parse(
                        "the router's network file", export.path("network_file").asText()),
                export.path("floodfill_count").asInt(),
                export.path("healthy").asBoolean());
    }
}
