package net.redwater.netdb.router.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.SocketChannel;
import java.util.concurrent.TimeUnit;

/**
 * Closes a connection's output first, and its input only after a delay. Closing a socket with unread data resets the
 * connection, and a client that is still sending would get an I/O error instead of the response.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class LingeringCloseHandler extends ChannelOutboundHandlerAdapter {
    private static final long LINGER_SECONDS = 5;

    @Override
    public void close(ChannelHandlerContext context, ChannelPromise promise) {
        ((SocketChannel) context.channel()).shutdownOutput();
        context.executor().schedule(() -> context.close(promise), LINGER_SECONDS, TimeUnit.SECONDS);
        context.pipeline().remove(this);
    }
}
