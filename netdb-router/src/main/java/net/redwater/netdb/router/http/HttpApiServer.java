package net.redwater.netdb.router.http;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import net.redwater.netdb.core.client.ClientLimits;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.router.Router;
import net.redwater.netdb.router.runtime.AsyncLogger;
import org.slf4j.Logger;

/** Serves one router over HTTP. It has its own thread, so that parsing requests never delays a datagram. */
public final class HttpApiServer implements AutoCloseable {
    /** The limit on the body of a batch. */
    public static final int MAX_BATCH_BYTES = 16 << 20;

    private static final long SHUTDOWN_TIMEOUT_SECONDS = 2;
    private static final Logger LOG = AsyncLogger.getLogger(HttpApiServer.class);

    /** File descriptors that connections leave for the router's sockets and files. */
    private static final int RESERVED_FILE_COUNT = 128;

    private final EventLoopGroup eventLoop;
    private final Endpoint endpoint;

    private HttpApiServer(EventLoopGroup eventLoop, Endpoint endpoint) {
        this.eventLoop = eventLoop;
        this.endpoint = endpoint;
    }

    /**
     * Listens on the router's {@code api_listen} address.
     *
     * @throws IOException if that address cannot be bound
     */
    public static HttpApiServer start(Router router) throws IOException {
        RouteTable routes = new RouteTable(
                new AccessPolicy(router.getApiToken(), router.getConfig().apiHosts()));
        ServerProof.addRoute(routes, router.getApiToken());
        NamedClients clients = new NamedClients(router);
        clients.addRoutes(routes);
        new RecordRoutes(router, clients).addRoutes(routes);
        new ServiceRoutes(router).addRoutes(routes);
        new OverlayRoutes(router).addRoutes(routes);
        new NetworkRoutes(router).addRoutes(routes);
        new MonitoringRoutes(router, clients).addRoutes(routes);
        return bind(router.getConfig().apiListen(), routes, router.getConfig().getClientLimits(), getMaxFileCount());
    }

    static HttpApiServer bind(Endpoint endpoint, RouteTable routes) throws IOException {
        return bind(endpoint, routes, ClientLimits.DEFAULT, getMaxFileCount());
    }

    private static long getMaxFileCount() {
        return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
                ? system.getMaxFileDescriptorCount()
                : Long.MAX_VALUE;
    }

    static HttpApiServer bind(Endpoint endpoint, RouteTable routes, ClientLimits limits, long maxFileCount)
            throws IOException {
        int expectedCount = ConnectionInitializer.getMaxConnectionCount(limits);
        int maxConnectionCount =
                (int) Math.min(expectedCount, Math.max(maxFileCount / 4, maxFileCount - RESERVED_FILE_COUNT));
        if (maxConnectionCount < expectedCount) {
            LOG.warn(
                    "The HTTP API accepts {} connections instead of {}, because the limit on open files is {}",
                    maxConnectionCount,
                    expectedCount,
                    maxFileCount);
        }
        ServerBootstrap bootstrap = ServerSockets.createBootstrap(Epoll.isAvailable());
        EventLoopGroup eventLoop = bootstrap.config().group();
        ChannelFuture binding = bootstrap
                .childHandler(new ConnectionInitializer(routes, maxConnectionCount))
                .bind(endpoint.toSocketAddress())
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            stopEventLoop(eventLoop);
            throw new IOException(
                    "cannot listen on TCP " + endpoint + " (api_listen): "
                            + binding.cause().getMessage(),
                    binding.cause());
        }
        return new HttpApiServer(
                eventLoop, Endpoint.of((InetSocketAddress) binding.channel().localAddress()));
    }

    /** Returns the address that the server is bound to. */
    public Endpoint getEndpoint() {
        return endpoint;
    }

    /** Closes the socket and all connections. The router keeps running. */
    @Override
    public void close() {
        stopEventLoop(eventLoop);
    }

    private static void stopEventLoop(EventLoopGroup eventLoop) {
        eventLoop
                .shutdownGracefully(0, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .awaitUninterruptibly(SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }
}
