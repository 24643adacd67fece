package net.redwater.netdb.cli.api;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.concurrent.Callable;
import net.redwater.netdb.cli.common.Output;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code netdb withdraw}. */
@Command(name = "withdraw", description = "Withdraw a service's published record through a running router.")
public final class WithdrawCommand implements Callable<Integer> {
    @Mixin
    private DataDirectoryOption dataDirectory;

    @Mixin
    private ServiceKeyOption key;

    @Mixin
    private TimeoutOption timeout;

    @Mixin
    private Output output;

    @Override
    public Integer call() throws IOException {
        JsonNode request = ServiceKeyOption.createRequest(key.getKeyFile());
        return ResultPrinter.reportResult(
                output, dataDirectory.createApiClient().withdrawRecord(request, timeout.getTimeout()));
    }
}
