package net.redwater.netdb.testbed.benchmark;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.pool.AbstractChannelPoolHandler;
import io.netty.channel.pool.ChannelPool;
import io.netty.channel.pool.FixedChannelPool;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.AttributeKey;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.util.List;
import java.util.function.LongConsumer;
import net.redwater.netdb.core.wire.Endpoint;

/** An ordinary HTTP client: one request at a time on each connection of a pool. */
@SuppressWarnings("FutureReturnValueIgnored")
public final class HttpLookupDriver implements GatewayLoad.Driver, AutoCloseable {
    private static final AttributeKey<LongConsumer> CALLBACK = AttributeKey.valueOf("callback");
    private static final int MAX_RESPONSE_BYTES = 64 * 1024;
    private static final ObjectMapper MAPPER = new ObjectMapper();

    private final EventLoopGroup group = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    private final ChannelPool pool;
    private final String authorization;
    private final List<String> addresses;

    public HttpLookupDriver(Endpoint server, String token, int maxConnectionCount, List<String> addresses) {
        this.addresses = addresses;
        authorization = "Bearer " + token;
        pool = new FixedChannelPool(
                new Bootstrap().group(group).channel(NioSocketChannel.class).remoteAddress(server.toSocketAddress()),
                new AbstractChannelPoolHandler() {
                    @Override
                    public void channelCreated(Channel channel) {
                        channel.pipeline()
                                .addLast(
                                        new HttpClientCodec(),
                                        new HttpObjectAggregator(MAX_RESPONSE_BYTES),
                                        new ResponseHandler());
                    }
                },
                maxConnectionCount);
    }

    /** Returns what {@link GatewayLoad.Driver} reports for a result in JSON. */
    public static long getOutcome(JsonNode result) {
        return switch (result.path("status").asText()) {
            case "FOUND" ->
                result.path("entry_points").path(0).path("tunnel_id").asLong();
            case "NOT_FOUND" -> GatewayLoad.NOT_FOUND;
            default -> GatewayLoad.FAILED;
        };
    }

    @Override
    public void startLookup(int serviceIndex, LongConsumer callback) {
        Future<Channel> acquisition = pool.acquire();
        acquisition.addListener(unused -> {
            if (!acquisition.isSuccess()) {
                callback.accept(GatewayLoad.FAILED);
                return;
            }
            HttpRequest request = new DefaultFullHttpRequest(
                    HttpVersion.HTTP_1_1, HttpMethod.GET, "/v1/records/" + addresses.get(serviceIndex));
            request.headers().set(HttpHeaderNames.HOST, "localhost").set(HttpHeaderNames.AUTHORIZATION, authorization);
            acquisition.getNow().attr(CALLBACK).set(callback);
            acquisition.getNow().writeAndFlush(request);
        });
    }

    @Override
    public void close() {
        group.shutdownGracefully().awaitUninterruptibly();
    }

    private final class ResponseHandler extends SimpleChannelInboundHandler<FullHttpResponse> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) throws IOException {
            finishLookup(context.channel(), getOutcome(MAPPER.readTree(ByteBufUtil.getBytes(response.content()))));
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            finishLookup(context.channel(), GatewayLoad.FAILED);
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.close();
        }

        private void finishLookup(Channel channel, long outcome) {
            LongConsumer callback = channel.attr(CALLBACK).getAndSet(null);
            if (callback != null) {
                pool.release(channel);
                callback.accept(outcome);
            }
        }
    }
}
