package net.redwater.netdb.cli.api;

import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.function.UnaryOperator;
import net.redwater.netdb.cli.common.Output;
import net.redwater.netdb.core.record.LookupTarget;
import net.redwater.netdb.router.LookupOptions;
import net.redwater.netdb.router.Watch;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code netdb lookup}. */
@Command(name = "lookup", description = "Look up a service or a router through a running router.")
public final class LookupCommand implements Callable<Integer> {
    private static final String STANDARD_INPUT = "-";

    @Mixin
    private DataDirectoryOption dataDirectory;

    @Parameters(
            paramLabel = "ADDRESS_OR_ROUTER_KEY",
            description =
                    "A service address or a router key. With -, each line of stdin has one, and the results are in that order.")
    private String targetText;

    @Mixin
    private ClientOptions client;

    @Option(
            names = "--watch",
            description = "Print each newer version until interrupted. Reconnects if the router restarts.")
    private boolean watch;

    @Option(
            names = "--interval",
            paramLabel = "DURATION",
            description =
                    "With --watch, look up at least this often, from 1s to 1d. Default: only before the record expires.")
    private @Nullable Duration interval;

    @Option(
            names = "--max-age",
            paramLabel = "DURATION",
            description =
                    "Accept the answer to an earlier such lookup of this client identity, up to this age and 1h. Default: always ask the network.")
    private Duration maxAge = Duration.ZERO;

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
        LookupOptions options = new LookupOptions(timeout.getTimeout(), maxAge, earlyLastKnown);
        requireConsistentOptions();
        UnaryOperator<LookupTarget> authorizer = client.readAuthorizer();
        if (targetText.equals(STANDARD_INPUT)) {
            TargetReader targets =
                    new TargetReader(new InputStreamReader(System.in, StandardCharsets.UTF_8), authorizer);
            return new LookupStream(dataDirectory.createApiClient(), client.getClientName(), options, output)
                    .lookupTargets(targets);
        }
        LookupTarget target = authorizer.apply(parseTarget());
        if (watch) {
            Reconnector.streamForever(dataDirectory::createApiClient, output::printProgress, api -> {
                api.watchRecord(
                        target, client.getClientName(), interval, result -> ResultPrinter.reportResult(output, result));
                output.printProgress("Lost the connection to the router. Reconnecting.");
            });
        }
        return ResultPrinter.reportResult(
                output, dataDirectory.createApiClient().lookupRecord(target, client.getClientName(), options));
    }

    private LookupTarget parseTarget() {
        try {
            return LookupTarget.parse(targetText);
        } catch (IllegalArgumentException exception) {
            throw new IllegalArgumentException("ADDRESS_OR_ROUTER_KEY: " + exception.getMessage(), exception);
        }
    }

    private void requireConsistentOptions() {
        if (interval != null) {
            if (!watch) {
                throw new IllegalArgumentException("--interval needs --watch");
            }
            Watch.requireValidInterval(interval);
        }
        if (watch) {
            timeout.requireAbsent("--watch");
            requireAbsentFromWatch(earlyLastKnown, "--early-last-known");
            requireAbsentFromWatch(!maxAge.isZero(), "--max-age");
            requireAbsentFromWatch(targetText.equals(STANDARD_INPUT), "the target " + STANDARD_INPUT);
        }
    }

    private static void requireAbsentFromWatch(boolean isPresent, String argument) {
        if (isPresent) {
            throw new IllegalArgumentException(argument + " cannot be combined with --watch");
        }
    }
}
