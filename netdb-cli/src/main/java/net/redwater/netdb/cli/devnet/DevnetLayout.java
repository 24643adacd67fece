package net.redwater.netdb.cli.devnet;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import net.redwater.netdb.cli.router.NetworkOptions;
import net.redwater.netdb.core.presence.FloodfillMode;
import net.redwater.netdb.core.presence.Reachability;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.routing.QuorumPolicy;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.router.config.DataDirectory;
import net.redwater.netdb.router.config.NetworkFile;
import net.redwater.netdb.router.config.RouterConfig;
import net.redwater.netdb.router.runtime.LoopbackPorts;

/**
 * The files of a local network: {@code DIR/network.toml}, and a data directory {@code DIR/router-N} for each router.
 * The first {@code floodfillCount} routers are its founders.
 */
public record DevnetLayout(Path directory, int floodfillCount, int routerCount) {

    /** Enough for a full closest group after two floodfills are lost. */
    public static final int DEFAULT_FLOODFILL_COUNT = 10;

    /** Enough for two disjoint tunnels that contain no floodfill, from any router. */
    public static final int DEFAULT_RELAY_COUNT = 7;

    /** Each router is a JVM; larger networks are what scenarios are for. */
    private static final int MAX_ROUTER_COUNT = 500;

    public DevnetLayout {
        requireInRange("--floodfills", floodfillCount, QuorumPolicy.MIN_REPLICA_COUNT);
        requireInRange(
                "--routers, which includes the floodfills,",
                routerCount,
                Math.max(NetworkOptions.MIN_ROUTER_COUNT, floodfillCount));
        directory = directory.toAbsolutePath().normalize();
    }

    public List<Path> getDataDirectories() {
        return IntStream.range(0, routerCount).mapToObj(this::getDataDirectory).toList();
    }

    /** Creates the network, or verifies that the existing one matches, in which case it keeps its keys and records. */
    public void prepareFiles(NetworkOptions options) throws IOException {
        Path networkFile = new DataDirectory(directory).getNetworkFile();
        if (Files.exists(networkFile)) {
            requireSameNetwork(NetworkFile.read(networkFile), options);
            return;
        }
        if (Files.exists(getDataDirectory(0))) {
            throw new IllegalArgumentException(
                    "--dir " + directory + " contains an incomplete devnet; delete it or use another directory");
        }
        List<Contact> founders = new ArrayList<>();
        for (int index = 0; index < routerCount; index++) {
            Endpoint endpoint = LoopbackPorts.reserveEndpoint();
            DataDirectory dataDirectory = new DataDirectory(getDataDirectory(index));
            dataDirectory.initialize(createConfig(endpoint, index < floodfillCount));
            if (index < floodfillCount) {
                founders.add(Contact.of(dataDirectory.loadIdentity(), endpoint));
            }
        }
        NetworkDefinition network = options.createNetwork(founders, false);
        NetworkFile.write(networkFile, network);
        for (Path dataDirectory : getDataDirectories()) {
            NetworkFile.write(new DataDirectory(dataDirectory).getNetworkFile(), network);
        }
    }

    private Path getDataDirectory(int index) {
        return directory.resolve("router-" + index);
    }

    private void requireSameNetwork(NetworkDefinition network, NetworkOptions options) {
        long existingCount = IntStream.iterate(0, index -> Files.exists(getDataDirectory(index)), index -> index + 1)
                .count();
        if (existingCount != routerCount
                || network.founders().size() != floodfillCount
                || !options.matchesParameters(network.parameters())) {
            throw new IllegalArgumentException(
                    "--dir " + directory + " contains a devnet with other options (--floodfills "
                            + network.founders().size() + " --routers " + existingCount
                            + "; durations in network.toml); repeat those or use another directory");
        }
    }

    public static RouterConfig createConfig(Endpoint endpoint, boolean floodfill) {
        return RouterConfig.builder()
                .udpListen(endpoint)
                .apiListen(endpoint)
                .reachability(Reachability.PUBLIC)
                .floodfill(floodfill ? FloodfillMode.ON : FloodfillMode.OFF)
                .build();
    }

    private static void requireInRange(String option, int value, int min) {
        if (value < min || value > MAX_ROUTER_COUNT) {
            throw new IllegalArgumentException(
                    option + " is " + value + ", expected " + min + " to " + MAX_ROUTER_COUNT);
        }
    }
}
