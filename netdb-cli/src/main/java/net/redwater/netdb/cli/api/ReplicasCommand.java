package net.redwater.netdb.cli.api;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import net.redwater.netdb.cli.common.ExitCodes;
import net.redwater.netdb.cli.common.Output;
import net.redwater.netdb.core.record.LookupTarget;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code netdb replicas}. */
@Command(name = "replicas", description = "List a record's floodfills, from the local table and without traffic.")
public final class ReplicasCommand implements Callable<Integer> {
    @Mixin
    private DataDirectoryOption dataDirectory;

    @Parameters(paramLabel = "ADDRESS_OR_ROUTER_KEY", description = "A service address or a router key.")
    private LookupTarget target;

    @Mixin
    private Output output;

    @Override
    public Integer call() throws IOException {
        JsonNode groups = dataDirectory.createApiClient().getReplicas(target);
        List<String> lines = new ArrayList<>();
        groups.forEachEntry((groupName, routerKeys) -> {
            lines.add(groupName + ":");
            routerKeys.forEach(routerKey -> lines.add("  " + routerKey.asText()));
        });
        output.printResult(groups, String.join("\n", lines));
        return ExitCodes.SUCCESS;
    }
}
