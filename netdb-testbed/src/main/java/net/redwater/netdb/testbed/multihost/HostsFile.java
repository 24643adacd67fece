package net.redwater.netdb.testbed.multihost;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.testbed.socket.HostLayout;

/**
 * The hosts of a run, as seen from the one at {@code localIndex}. Routers are assigned round-robin, and a host's routers
 * listen on consecutive ports.
 *
 * @param firstEndpoints the address of each host, with the port of its first router
 */
public record HostsFile(List<Endpoint> firstEndpoints, int localIndex) implements HostLayout {
    /** Below the ephemeral ranges of common systems, with room for 6,000 routers under 16384. */
    private static final int DEFAULT_FIRST_PORT = 10_000;

    public HostsFile {
        firstEndpoints = List.copyOf(firstEndpoints);
        if (localIndex < 0 || localIndex >= firstEndpoints.size()) {
            throw new IllegalArgumentException("host index is " + localIndex + ", but the hosts file lists "
                    + firstEndpoints.size() + " hosts, counted from 0");
        }
    }

    /** Reads one {@code HOST} or {@code HOST:FIRST_PORT} per line. Blank lines and {@code #} comments are skipped. */
    public static HostsFile read(Path file, int localIndex) throws IOException {
        Set<Endpoint> endpoints = new LinkedHashSet<>();
        List<String> lines = Files.readAllLines(file);
        for (int index = 0; index < lines.size(); index++) {
            String text = lines.get(index).replaceAll("^\\x{FEFF}|#.*", "").strip();
            try {
                if (!text.isEmpty() && !endpoints.add(parseEndpoint(text))) {
                    throw new IllegalArgumentException("an earlier line has the same address and port");
                }
            } catch (IllegalArgumentException | UnknownHostException exception) {
                throw new IllegalArgumentException(
                        file + ":" + (index + 1) + ": cannot use host \"" + text + "\": " + exception.getMessage(),
                        exception);
            }
        }
        return new HostsFile(List.copyOf(endpoints), localIndex);
    }

    static int getHostIndex(int routerIndex, int hostCount) {
        return routerIndex % hostCount;
    }

    @Override
    public Endpoint getEndpoint(int routerIndex) {
        Endpoint first = firstEndpoints.get(getHostIndex(routerIndex, firstEndpoints.size()));
        return first.withPort(first.port() + routerIndex / firstEndpoints.size());
    }

    @Override
    public boolean isLocal(int routerIndex) {
        return getHostIndex(routerIndex, firstEndpoints.size()) == localIndex;
    }

    private static Endpoint parseEndpoint(String text) throws UnknownHostException {
        InetSocketAddress address = parseHostAndPort(text);
        return Endpoint.of(new InetSocketAddress(InetAddress.getByName(address.getHostString()), address.getPort()));
    }

    private static InetSocketAddress parseHostAndPort(String text) {
        URI uri = URI.create("udp://" + text);
        if (uri.getHost() == null || uri.getUserInfo() != null || !text.equals(uri.getRawAuthority())) {
            throw new IllegalArgumentException("expected HOST or HOST:FIRST_PORT");
        }
        int port = uri.getPort() < 0 ? DEFAULT_FIRST_PORT : uri.getPort();
        if (port == 0) {
            throw new IllegalArgumentException("expected a port from 1 to 65535");
        }
        return InetSocketAddress.createUnresolved(uri.getHost(), port);
    }
}
