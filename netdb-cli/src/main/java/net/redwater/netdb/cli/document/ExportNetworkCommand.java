package net.redwater.netdb.cli.document;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import net.redwater.netdb.cli.api.ApiClient;
import net.redwater.netdb.cli.api.DataDirectoryOption;
import net.redwater.netdb.cli.common.ExitCodes;
import net.redwater.netdb.cli.common.Output;
import net.redwater.netdb.cli.common.UnavailableException;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.routing.Operators;
import net.redwater.netdb.router.config.NetworkFile;
import net.redwater.netdb.router.toml.ConfigurationException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code netdb export-network}. */
@Command(
        name = "export-network",
        description = {
            "Write a network file with current seeds and the latest document, from a running router.",
            "With --operator, it adds operator keys to a network that has none."
        })
public final class ExportNetworkCommand implements Callable<Integer> {
    @Mixin
    private DataDirectoryOption dataDirectory;

    @Option(
            names = "--out",
            required = true,
            paramLabel = "FILE",
            description = "The file to write. Only a file of the same network is replaced.")
    private Path file;

    @Mixin
    private OperatorOptions operatorOptions;

    @Mixin
    private Output output;

    @Override
    public Integer call() throws IOException {
        NetworkSource.State state = NetworkSource.readRouterState(new ApiClient(dataDirectory.getPath()));
        if (!state.healthy()) {
            throw new UnavailableException(
                    "the router is not healthy, so its seeds may be outdated; see: netdb status --data-dir "
                            + dataDirectory.getPath());
        }
        Operators current = state.network().operators();
        NetworkDefinition network = state.network().withOperators(operatorOptions.applyOptions(current));
        if (current != null && !current.equals(network.operators())) {
            throw new IllegalArgumentException(
                    "the network already has operator keys; replace them with: netdb document create --operator KEY...");
        }
        if (Files.exists(file) && isSameNetwork(network)) {
            NetworkFile.replace(file, network);
        } else {
            NetworkFile.write(file, network);
        }
        String fingerprint = NetworkFile.computeFingerprint(network);
        output.printResult(
                JsonNodeFactory.instance
                        .objectNode()
                        .put("fingerprint", fingerprint)
                        .put("seed_count", network.seeds().size()),
                "Wrote " + file + " with " + network.seeds().size()
                        + " seeds. To join with a copy on a web server, run:\n"
                        + "  netdb join --data-dir DIR --network https://HOST/PATH --fingerprint " + fingerprint);
        return ExitCodes.SUCCESS;
    }

    private boolean isSameNetwork(NetworkDefinition network) throws IOException {
        try {
            return NetworkFile.read(file).parameters().networkId()
                    == network.parameters().networkId();
        } catch (ConfigurationException exception) {
            return false;
        }
    }
}
