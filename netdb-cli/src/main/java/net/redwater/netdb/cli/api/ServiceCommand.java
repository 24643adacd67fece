package net.redwater.netdb.cli.api;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import net.redwater.netdb.cli.common.ExitCodes;
import net.redwater.netdb.cli.common.Output;
import net.redwater.netdb.core.record.ServiceAddress;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code netdb service} and its subcommands. */
@Command(
        name = "service",
        subcommands = ServiceBatchCommand.class,
        description = "Manage the services that a router republishes, also after restarts.")
public final class ServiceCommand {
    @Command(name = "register", description = "Store a service's key and record in the router, or update them.")
    int registerService(
            @Mixin DataDirectoryOption dataDirectory,
            @Mixin ServiceRecordOptions record,
            @Mixin TimeoutOption timeout,
            @Mixin Output output)
            throws IOException {
        JsonNode request = record.toRequest();
        return ResultPrinter.reportResult(
                output, dataDirectory.createApiClient().registerService(request, timeout.getTimeout()));
    }

    @Command(name = "list", description = "List the registered services and their latest results.")
    void listServices(@Mixin DataDirectoryOption dataDirectory, @Mixin Output output) throws IOException {
        JsonNode response = dataDirectory.createApiClient().listServices();
        List<String> entries = new ArrayList<>();
        for (JsonNode service : response.path("services")) {
            String lastResult = service.has("last_result")
                    ? ResultPrinter.formatSummary(service.path("last_result"))
                    : "no result yet";
            entries.add(service.path("address").asText() + "\n  " + lastResult + ResultPrinter.formatRecord(service));
        }
        output.printResult(response, entries.isEmpty() ? "No service is registered." : String.join("\n", entries));
    }

    @Command(name = "withdraw", description = "Unregister a service and withdraw its record from the network.")
    int withdrawService(
            @Mixin DataDirectoryOption dataDirectory,
            @Parameters(paramLabel = "ADDRESS", description = "The service's address.") ServiceAddress address,
            @Mixin TimeoutOption timeout,
            @Mixin Output output)
            throws IOException {
        int exitCode = ResultPrinter.reportResult(
                output, dataDirectory.createApiClient().withdrawService(address, timeout.getTimeout()));
        if (exitCode == ExitCodes.UNAVAILABLE) {
            output.printProgress(
                    "The record may stay live until it expires. If the service is no longer registered, retry with: netdb withdraw --key FILE");
        }
        return exitCode;
    }

    @Command(
            name = "unregister",
            description = "Unregister a service, and leave its record to other hosts or to expire.")
    int unregisterService(
            @Mixin DataDirectoryOption dataDirectory,
            @Parameters(paramLabel = "ADDRESS", description = "The service's address.") ServiceAddress address,
            @Mixin Output output)
            throws IOException {
        return ResultPrinter.reportResult(
                output, dataDirectory.createApiClient().unregisterService(address));
    }
}
