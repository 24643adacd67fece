package net.redwater.netdb.cli.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.List;
import net.redwater.netdb.cli.common.Output;
import net.redwater.netdb.router.RouterOptions;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code netdb options} and its subcommands. */
@Command(name = "options", description = "Manage the options in a router's public record, which outlast restarts.")
public final class OptionsCommand {
    @Command(name = "list", description = "List the router's options.")
    void listOptions(@Mixin DataDirectoryOption dataDirectory, @Mixin Output output) throws IOException {
        JsonNode response = dataDirectory.createApiClient().getOptions();
        output.printResult(
                response,
                response.path("options").isEmpty()
                        ? "No option is set."
                        : "Options:" + ResultPrinter.formatRecord(response));
    }

    @Command(name = "set", description = "Set options, keep the others, and publish the record.")
    int setOptions(
            @Mixin DataDirectoryOption dataDirectory,
            @Parameters(
                            paramLabel = "NAME=VALUE",
                            arity = "1..*",
                            description = "All options together have at most " + RouterOptions.MAX_BYTES + " bytes.")
                    List<String> texts,
            @Mixin TimeoutOption timeout,
            @Mixin Output output)
            throws IOException {
        ObjectNode request = JsonNodeFactory.instance.objectNode();
        OptionTexts.parseOptions("option", texts).forEach(request.putObject("options")::put);
        return ResultPrinter.reportResult(
                output, dataDirectory.createApiClient().updateOptions(request, timeout.getTimeout()));
    }

    @Command(name = "remove", description = "Remove options, and publish the record.")
    int removeOptions(
            @Mixin DataDirectoryOption dataDirectory,
            @Parameters(paramLabel = "NAME", arity = "1..*", description = "The name of an option.") List<String> names,
            @Mixin TimeoutOption timeout,
            @Mixin Output output)
            throws IOException {
        names.forEach(name -> OptionTexts.requireDecodedText("option", name));
        ObjectNode request = JsonNodeFactory.instance.objectNode();
        names.forEach(request.putObject("options")::putNull);
        return ResultPrinter.reportResult(
                output, dataDirectory.createApiClient().updateOptions(request, timeout.getTimeout()));
    }
}
