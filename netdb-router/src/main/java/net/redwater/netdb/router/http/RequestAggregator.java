package net.redwater.netdb.router.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Collects a request's body. Netty would answer an oversized one by itself, out of order and without a message, so
 * the error is passed to {@link ConnectionHandler} instead. The rest of that body is read and discarded.
 */
final class RequestAggregator extends HttpObjectAggregator {
    /** Enough for a 4 KiB record in which every character is a six-byte JSON escape. */
    static final int MAX_BODY_BYTES = 32 * 1024;

    private final BooleanSupplier continueDeferrer;

    private final boolean collectsBatches;

    /** Whether the arriving request is of this aggregator's kind. */
    private boolean isCollecting;

    /** An aggregator has one limit, so a connection has one for batches and one for all other requests. */
    RequestAggregator(boolean collectsBatches, BooleanSupplier continueDeferrer) {
        super(collectsBatches ? HttpApiServer.MAX_BATCH_BYTES : MAX_BODY_BYTES);
        this.collectsBatches = collectsBatches;
        this.continueDeferrer = continueDeferrer;
    }

    @Override
    public boolean acceptInboundMessage(Object message) throws Exception {
        if (message instanceof HttpRequest request) {
            isCollecting = request.uri().startsWith(BatchRoutes.PATH_PREFIX) == collectsBatches;
        }
        return isCollecting && super.acceptInboundMessage(message);
    }

    /**
     * The result is written at once, outside the order and the limits of {@link ConnectionHandler}. So it is only ever a
     * 100 Continue that overtakes no response. Other expectations are ignored.
     */
    @Override
    protected @Nullable Object newContinueResponse(HttpMessage start, int maxContentLength, ChannelPipeline pipeline) {
        if (!HttpUtil.is100ContinueExpected(start)
                || isContentLengthInvalid(start, maxContentLength)
                || continueDeferrer.getAsBoolean()) {
            return null;
        }
        // Removes any further Expect header, which the superclass would refuse.
        HttpUtil.set100ContinueExpected(start, true);
        return super.newContinueResponse(start, maxContentLength, pipeline);
    }

    @Override
    protected void handleOversizedMessage(ChannelHandlerContext context, HttpMessage oversized) {
        if (context.pipeline().get(LingeringCloseHandler.class) == null) {
            context.pipeline().addFirst(new LingeringCloseHandler());
        }
        context.fireExceptionCaught(new ApiException(
                HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE, "request body exceeds " + maxContentLength() + " bytes"));
    }
}
