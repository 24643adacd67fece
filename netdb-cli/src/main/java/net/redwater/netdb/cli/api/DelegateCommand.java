package net.redwater.netdb.cli.api;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.concurrent.Callable;
import net.redwater.netdb.cli.common.ExitCodes;
import net.redwater.netdb.cli.common.Output;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.router.config.ServiceKeyFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code netdb delegate}. */
@Command(
        name = "delegate",
        description = "Create an expiring key for a service's hosts, which supersedes all earlier ones. Works offline.")
public final class DelegateCommand implements Callable<Integer> {
    @Option(
            names = "--key",
            required = true,
            paramLabel = "FILE",
            description = "The service's master key file, from 'netdb keygen'.")
    private Path masterFile;

    @Mixin
    private NewKeyFileOption out;

    @Option(
            names = "--valid-for",
            paramLabel = "DURATION",
            defaultValue = "30d",
            description = "How long the key can publish. Default: ${DEFAULT-VALUE}.")
    private Duration validity;

    @Option(
            names = "--private",
            description =
                    "The key never publishes without --authorized-clients. That is implied if the master key is private.")
    private boolean isPrivate;

    @Mixin
    private Output output;

    @Override
    public Integer call() throws IOException, InterruptedException {
        ServiceIdentity master = ServiceKeyFile.read(masterFile);
        ServiceIdentity delegated = ServiceKeyFile.createDelegated(
                out.getKeyFile(), isPrivate ? master.withPrivateFlag() : master, validity);
        String address = delegated.address().toString();
        Instant expiresAt = Instant.ofEpochMilli(
                Objects.requireNonNull(delegated.delegation()).getExpiresAtMillis());

        output.printResult(
                JsonNodeFactory.instance.objectNode().put("address", address).put("expires_at", expiresAt.toString()),
                "The key can publish " + address + " until " + expiresAt + ".");
        return ExitCodes.SUCCESS;
    }
}
