package net.redwater.netdb.cli.api;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import net.redwater.netdb.cli.common.Output;
import net.redwater.netdb.core.record.AuthorizedAddress;
import net.redwater.netdb.core.record.LookupTarget;
import net.redwater.netdb.core.record.ServiceAddress;
import net.redwater.netdb.router.config.ClientKeyFile;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code netdb lookup}. */
@Command(name = "lookup", description = "Look up a service or a router through a running router.")
public final class LookupCommand implements Callable<Integer> {
    @Mixin
    private DataDirectoryOption dataDirectory;

    @Parameters(paramLabel = "ADDRESS_OR_ROUTER_KEY", description = "A service address or a router key.")
    private LookupTarget target;

    @Option(
            names = "--client",
            paramLabel = "NAME",
            description = "The client identity to use. Identities share no tunnel and no state.")
    private @Nullable String clientName;

    @Option(
            names = "--watch",
            description = "Print each newer version until interrupted. Reconnects if the router restarts.")
    private boolean watch;

    @Option(
            names = "--client-key",
            paramLabel = "FILE",
            description = "A key from 'netdb keygen --client', for a service that admits only authorized clients.")
    private @Nullable Path clientKeyFile;

    @Option(
            names = "--early-last-known",
            description =
                    "If too few replicas answer, print the last known record without waiting for the others. It may be outdated.")
    private boolean earlyLastKnown;

    @Mixin
    private TimeoutOption timeout;

    @Mixin
    private Output output;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (clientKeyFile != null) {
            if (!(target instanceof ServiceAddress address)) {
                throw new IllegalArgumentException("--client-key needs a plain service address as the target");
            }
            target = new AuthorizedAddress(address, ClientKeyFile.read(clientKeyFile));
        }
        if (watch) {
            timeout.requireAbsent("--watch");
            if (earlyLastKnown) {
                throw new IllegalArgumentException("--early-last-known cannot be combined with --watch");
            }
            Reconnector.streamForever(dataDirectory::createApiClient, output::printProgress, api -> {
                api.watchRecord(target, clientName, result -> ResultPrinter.reportResult(output, result));
                output.printProgress("Lost the connection to the router. Reconnecting.");
            });
        }
        return ResultPrinter.reportResult(
                output,
                dataDirectory.createApiClient().lookupRecord(target, clientName, timeout.getTimeout(), earlyLastKnown));
    }
}
