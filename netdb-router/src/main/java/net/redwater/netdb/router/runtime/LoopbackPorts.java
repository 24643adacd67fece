package net.redwater.netdb.router.runtime;

import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import net.redwater.netdb.core.wire.Endpoint;

/**
 * Reserves ports for local routers whose addresses must be known before they start.
 *
 * <p>Such a port is unbound until its router starts, and while it is down. It is below the kernel's ephemeral range, so
 * no outgoing connection takes it. It is even, and the reserving process keeps the odd port above it bound as a lock,
 * so no other process that uses this class takes it either.
 */
public final class LoopbackPorts {
    private static final int MIN_PORT = 10_000;
    private static final int MAX_PORT = 32_767;
    private static final int MAX_ATTEMPT_COUNT = 1000;

    /** Referenced until the process ends, because the garbage collector closes an unreachable socket. */
    private static final List<DatagramSocket> LOCK_SOCKETS = new ArrayList<>();

    private LoopbackPorts() {}

    /** Returns an endpoint that is free for both UDP and TCP, and reserves it until this process ends. */
    public static synchronized Endpoint reserveEndpoint() throws IOException {
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
            int port = ThreadLocalRandom.current().nextInt(MIN_PORT, MAX_PORT) & ~1;
            Endpoint endpoint = Endpoint.ofLoopback(port);
            // The lock comes first, since probing another process's port could fail the bind of its router.
            if (tryLockPort(port) && isFree(endpoint)) {
                return endpoint;
            }
        }
        throw new IOException("cannot find a free loopback port from " + MIN_PORT + " to " + MAX_PORT);
    }

    private static boolean tryLockPort(int port) throws IOException {
        try {
            LOCK_SOCKETS.add(new DatagramSocket(Endpoint.ofLoopback(port + 1).toSocketAddress()));
            return true;
        } catch (BindException exception) {
            return false;
        }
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
