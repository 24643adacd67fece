package net.redwater.netdb.router.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import org.jspecify.annotations.Nullable;

/**
 * Collects a request's body. Netty would answer an oversized one by itself, out of order and without a message, so
 * the error is passed to {@link ConnectionHandler} instead. The rest of that body is read and discarded.
 */
final class RequestAggregator extends HttpObjectAggregator {
    /** Enough for a 4 KiB record in which every character is a six-byte JSON escape. */
    static final int MAX_BODY_BYTES = 32 * 1024;

    RequestAggregator() {
        super(MAX_BODY_BYTES);
    }

    @Override
    protected @Nullable Object newContinueResponse(HttpMessage start, int maxContentLength, ChannelPipeline pipeline) {
        return isContentLengthInvalid(start, maxContentLength)
                ? null
                : super.newContinueResponse(start, maxContentLength, pipeline);
    }

    @Override
    protected void handleOversizedMessage(ChannelHandlerContext context, HttpMessage oversized) {
        if (context.pipeline().get(LingeringCloseHandler.class) == null) {
            context.pipeline().addFirst(new LingeringCloseHandler());
        }
        context.fireExceptionCaught(new ApiException(
                HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE, "request body exceeds " + MAX_BODY_BYTES + " bytes"));
    }
}
