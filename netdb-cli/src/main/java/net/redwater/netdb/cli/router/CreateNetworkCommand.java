package net.redwater.netdb.cli.router;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.Callable;
import net.redwater.netdb.cli.common.ExitCodes;
import net.redwater.netdb.cli.common.Output;
import net.redwater.netdb.cli.document.OperatorOptions;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.routing.QuorumPolicy;
import net.redwater.netdb.router.config.NetworkFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code netdb create-network}. */
@Command(name = "create-network", description = "Write the network file of a new network, from its founders' contacts.")
public final class CreateNetworkCommand implements Callable<Integer> {
    @Option(
            names = "--out",
            required = true,
            paramLabel = "FILE",
            description = "The network file to create. It is never overwritten.")
    private Path networkFile;

    @Option(
            names = "--founder",
            required = true,
            arity = "1..*",
            paramLabel = "CONTACT",
            description = "A contact from 'netdb init'. At least 3; list the most trusted first.")
    private List<Contact> founders;

    @Option(
            names = "--no-address-prefix-rules",
            description =
                    "Allow the relays of a tunnel to share an IPv4 /16 or IPv6 /32. Needed on a LAN; unsafe on the Internet.")
    private boolean noAddressPrefixRules;

    @Mixin
    private NetworkOptions networkOptions;

    @Mixin
    private OperatorOptions operatorOptions;

    @Mixin
    private Output output;

    @Override
    public Integer call() throws IOException {
        if (founders.size() < QuorumPolicy.MIN_REPLICA_COUNT) {
            throw new IllegalArgumentException("--founder has " + founders.size() + " contacts, expected at least "
                    + QuorumPolicy.MIN_REPLICA_COUNT);
        }
        NetworkDefinition network = networkOptions
                .createNetwork(founders, !noAddressPrefixRules)
                .withOperators(operatorOptions.applyOptions(null));
        NetworkFile.write(networkFile, network);
        warnIfTunnelsAreImpossible();
        String networkId = HexFormat.of().toHexDigits(network.parameters().networkId());
        output.printResult(
                JsonNodeFactory.instance
                        .objectNode()
                        .put("network_id", networkId)
                        .put("founder_count", founders.size())
                        .put("fingerprint", NetworkFile.computeFingerprint(network)),
                "Created network " + networkId + " with " + founders.size()
                        + " founders. On every host, run:\n  netdb join --data-dir DIR --network " + networkFile);
        return ExitCodes.SUCCESS;
    }

    private void warnIfTunnelsAreImpossible() {
        long prefixCount = founders.stream()
                .map(founder -> founder.endpoint().getAddressPrefix())
                .distinct()
                .count();
        if (!noAddressPrefixRules && prefixCount < NetworkOptions.MIN_ROUTER_COUNT) {
            output.printProgress("Warning: lookups need reachable routers in " + NetworkOptions.MIN_ROUTER_COUNT
                    + " address prefixes, and the founders cover " + prefixCount
                    + ". On a LAN, use --no-address-prefix-rules.");
        } else if (founders.size() < NetworkOptions.MIN_ROUTER_COUNT) {
            output.printProgress("Warning: the founders' own lookups need " + NetworkOptions.MIN_ROUTER_COUNT
                    + " reachable routers in the network.");
        }
    }
}
