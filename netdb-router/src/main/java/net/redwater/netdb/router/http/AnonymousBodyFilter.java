package net.redwater.netdb.router.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpRequest;

/** Discards the body of a request without the token. No public route reads one, and each chunk would retain a read buffer. */
final class AnonymousBodyFilter extends ChannelInboundHandlerAdapter {
    private final RouteTable routes;
    private boolean anonymous;

    AnonymousBodyFilter(RouteTable routes) {
        this.routes = routes;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (message instanceof HttpRequest request) {
            anonymous = !routes.hasToken(request);
        } else if (anonymous && message instanceof HttpContent content) {
            HttpContent emptyContent = content.replace(Unpooled.EMPTY_BUFFER);
            emptyContent.setDecoderResult(content.decoderResult());
            content.release();
            context.fireChannelRead(emptyContent);
            return;
        }
        context.fireChannelRead(message);
    }
}
