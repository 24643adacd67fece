package net.redwater.netdb.router.http;

import io.netty.channel.ChannelInitializer;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.handler.timeout.IdleStateHandler;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.Semaphore;
import net.redwater.netdb.core.client.ClientLimits;

/** Builds the pipeline of each connection, and limits their number. Runs on the server's only thread. */
@SuppressWarnings("FutureReturnValueIgnored")
final class ConnectionInitializer extends ChannelInitializer<SocketChannel> {
    static final int MAX_STREAM_COUNT = 1024;

    /** Streams last indefinitely, so they must leave connections for calls and monitoring. */
    static final int DEFAULT_CONNECTION_COUNT = MAX_STREAM_COUNT + 64;

    private static final int CALLS_PER_CONNECTION = ClientLimits.DEFAULT.maxCallCount() / MAX_STREAM_COUNT;

    /** Over all connections. It bounds the memory of responses that clients without the token do not read. */
    static final int MAX_ANONYMOUS_PIPELINED_REQUESTS = 256;

    /** Counts from the last response, so that sending a request slowly does not keep a connection open. */
    private static final int IDLE_TIMEOUT_SECONDS = 60;

    private final RouteTable routes;
    private final Set<SocketChannel> connections = new HashSet<>();

    /** Those that have not sent the token, oldest first. They yield to new connections, so they cannot lock the API out. */
    private final Set<SocketChannel> anonymousConnections = new LinkedHashSet<>();

    private final int maxConnectionCount;
    private final Semaphore pipeliningPermits = new Semaphore(MAX_ANONYMOUS_PIPELINED_REQUESTS);
    private final Semaphore streamPermits;

    ConnectionInitializer(RouteTable routes, int maxConnectionCount) {
        this.routes = routes;
        this.maxConnectionCount = maxConnectionCount;
        streamPermits = new Semaphore(
                Math.min(MAX_STREAM_COUNT, maxConnectionCount * MAX_STREAM_COUNT / DEFAULT_CONNECTION_COUNT));
    }

    /** A client that does not pipeline needs a connection for each lookup in progress, so a gateway accepts more. */
    static int getMaxConnectionCount(ClientLimits limits) {
        return DEFAULT_CONNECTION_COUNT - MAX_STREAM_COUNT + limits.maxCallCount() / CALLS_PER_CONNECTION;
    }

    @Override
    protected void initChannel(SocketChannel channel) {
        if (connections.size() == maxConnectionCount) {
            if (anonymousConnections.isEmpty()) {
                channel.close();
                return;
            }
            SocketChannel oldest = anonymousConnections.iterator().next();
            removeConnection(oldest);
            // From the head of the pipeline, which skips a lingering close.
            oldest.pipeline().firstContext().close();
        }
        connections.add(channel);
        anonymousConnections.add(channel);
        channel.closeFuture().addListener(closed -> removeConnection(channel));
        ConnectionHandler handler = new ConnectionHandler(
                routes, () -> anonymousConnections.remove(channel), pipeliningPermits, streamPermits);
        channel.pipeline()
                .addLast(
                        new IdleStateHandler(0, IDLE_TIMEOUT_SECONDS, 0),
                        new HttpServerCodec(new HttpDecoderConfig()
                                .setHeadersFactory(new BoundedHeadersFactory())
                                .setTrailersFactory(new BoundedHeadersFactory())),
                        new HttpServerKeepAliveHandler(),
                        new AnonymousBodyFilter(routes),
                        new RequestAggregator(true, handler::deferContinue),
                        new RequestAggregator(false, handler::deferContinue),
                        handler);
    }

    private void removeConnection(SocketChannel channel) {
        connections.remove(channel);
        anonymousConnections.remove(channel);
    }
}
