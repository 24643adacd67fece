package net.redwater.netdb.router.http;

import io.netty.channel.ChannelInitializer;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.handler.timeout.IdleStateHandler;

/** Builds the pipeline of each connection, and limits their number. Runs on the server's only thread. */
@SuppressWarnings("FutureReturnValueIgnored")
final class ConnectionInitializer extends ChannelInitializer<SocketChannel> {
    private static final int MAX_CONNECTION_COUNT = 1024;

    /** Counts from the last response, so that sending a request slowly does not keep a connection open. */
    private static final int IDLE_TIMEOUT_SECONDS = 60;

    private final RouteTable routes;
    private int connectionCount;

    ConnectionInitializer(RouteTable routes) {
        this.routes = routes;
    }

    @Override
    protected void initChannel(SocketChannel channel) {
        if (connectionCount == MAX_CONNECTION_COUNT) {
            channel.close();
            return;
        }
        connectionCount++;
        channel.closeFuture().addListener(closed -> connectionCount--);
        channel.pipeline()
                .addLast(
                        new IdleStateHandler(0, IDLE_TIMEOUT_SECONDS, 0),
                        new HttpServerCodec(),
                        new HttpServerKeepAliveHandler(),
                        new RequestAggregator(),
                        new ConnectionHandler(routes));
    }
}
