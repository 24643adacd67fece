package net.redwater.netdb.cli.devnet;

import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.ServerSocket;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import net.redwater.netdb.core.wire.Endpoint;

/**
 * Chooses ports for local routers. They are below the kernel's ephemeral range, in which any outgoing connection could
 * take a port before its router starts or while it is down.
 */
public final class LoopbackPorts {
    private static final int MIN_PORT = 10_000;
    private static final int MAX_PORT = 32_767;
    private static final int MAX_ATTEMPT_COUNT = 10_000;

    private LoopbackPorts() {}

    /** Returns {@code count} distinct endpoints that are free for both UDP and TCP. */
    public static List<Endpoint> findFreeEndpoints(int count) throws IOException {
        Set<Endpoint> endpoints = new LinkedHashSet<>();
        for (int attempt = 0; endpoints.size() < count; attempt++) {
            if (attempt == MAX_ATTEMPT_COUNT) {
                throw new IOException(
                        "cannot find " + count + " free loopback ports from " + MIN_PORT + " to " + MAX_PORT);
            }
            Endpoint endpoint = Endpoint.ofLoopback(ThreadLocalRandom.current().nextInt(MIN_PORT, MAX_PORT + 1));
            if (isFree(endpoint)) {
                endpoints.add(endpoint);
            }
        }
        return List.copyOf(endpoints);
    }

    private static boolean isFree(Endpoint endpoint) throws IOException {
        try (DatagramSocket udpSocket = new DatagramSocket(null);
                ServerSocket tcpSocket = new ServerSocket()) {
            udpSocket.bind(endpoint.toSocketAddress());
            tcpSocket.bind(endpoint.toSocketAddress());
            return true;
        } catch (BindException exception) {
            return false;
        }
    }
}
