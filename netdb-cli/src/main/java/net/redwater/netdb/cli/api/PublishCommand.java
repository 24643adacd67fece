package net.redwater.netdb.cli.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import net.redwater.netdb.cli.common.ExitCodes;
import net.redwater.netdb.cli.common.Output;
import net.redwater.netdb.cli.common.OutputException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code netdb publish}. */
@Command(name = "publish", description = "Publish a service's entry points through a running router.")
public final class PublishCommand implements Callable<Integer> {

    @Mixin
    private DataDirectoryOption dataDirectory;

    @Mixin
    private ServiceRecordOptions record;

    @Option(
            names = "--keep-alive",
            description = "Republish until interrupted, and print each result. Reconnects if the router restarts.")
    private boolean keepAlive;

    @Mixin
    private TimeoutOption timeout;

    @Mixin
    private Output output;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (record.isStandby() && !keepAlive) {
            throw new IllegalArgumentException("--standby needs --keep-alive, or 'netdb service register'");
        }
        ObjectNode request = record.toRequest();
        if (!keepAlive) {
            return ResultPrinter.reportResult(
                    output, dataDirectory.createApiClient().publishRecord(request, timeout.getTimeout()));
        }
        timeout.requireAbsent("--keep-alive");
        AtomicBoolean isReconnecting = new AtomicBoolean();
        Reconnector.streamForever(dataDirectory::createApiClient, output::printProgress, api -> {
            if (isReconnecting.getAndSet(true)) {
                api.resumePublication(request, this::printResult);
            } else {
                api.streamPublication(request, this::printResult);
            }
            // A reconnection is a new call, whose permission could readmit a client that has been removed since.
            request.remove("widen_readers");
            output.printProgress(
                    "Lost the connection to the router; the record expires unless it returns. Reconnecting.");
        });
        return ExitCodes.SUCCESS;
    }

    private void printResult(JsonNode result) {
        try {
            ResultPrinter.reportResult(output, result);
        } catch (OutputException exception) {
            // A full disk under the log must not end the service's publication.
            output.printProgress("Still publishing, but " + exception.getMessage() + ".");
        }
    }
}
