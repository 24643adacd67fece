package net.redwater.netdb.router.http;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.PrematureChannelClosureException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.timeout.IdleStateEvent;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.router.Failure;
import net.redwater.netdb.router.runtime.AsyncLogger;
import org.slf4j.Logger;

/** Answers the requests of one connection in their order. Reads run concurrently; a request that may change state runs alone. */
@SuppressWarnings("FutureReturnValueIgnored")
final class ConnectionHandler extends SimpleChannelInboundHandler<FullHttpRequest> {
    private static final Logger LOG = AsyncLogger.getLogger(ConnectionHandler.class);
    private static final int MAX_PIPELINED_REQUESTS = 16;

    /** A client that has closed only its output looks like one that has gone. It gets the responses that are ready within this time. */
    private static final long HALF_CLOSE_TIMEOUT_MILLIS = 250;

    private static final Failure TOO_MANY_STREAMS = new Failure.Busy(
            Duration.ofSeconds(1),
            "the HTTP API has reached its limit of open watches and publications; close one first");

    private final RouteTable routes;
    private final Runnable tokenListener;
    private final Semaphore pipeliningPermits;
    private final Semaphore streamPermits;

    /** A response stays at the head until it is written completely. */
    private final Queue<PendingResponse> pendingResponses = new ArrayDeque<>();

    private int pipeliningPermitCount;
    private boolean continueDeferred;
    private boolean streaming;
    private boolean inputClosed;

    /**
     * All connections of a server share the two semaphores.
     *
     * @param tokenListener runs for each request that has the API token
     * @param pipeliningPermits one is held for each request without the token that waits behind another
     * @param streamPermits one is held for each {@link StreamingResponse}
     */
    ConnectionHandler(RouteTable routes, Runnable tokenListener, Semaphore pipeliningPermits, Semaphore streamPermits) {
        this.tokenListener = tokenListener;
        this.routes = routes;
        this.pipeliningPermits = pipeliningPermits;
        this.streamPermits = streamPermits;
    }

    /** Returns whether the arriving request's 100 Continue would overtake a response. Then this handler sends it after the last one. */
    boolean deferContinue() {
        continueDeferred = !pendingResponses.isEmpty();
        return continueDeferred;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
        boolean hasToken = routes.hasToken(request);
        if (hasToken) {
            tokenListener.run();
        }
        // The pooled buffer is released when this method returns.
        FullHttpRequest copy = request.replace(Unpooled.wrappedBuffer(ByteBufUtil.getBytes(request.content())));
        Endpoint client = Endpoint.of((InetSocketAddress) context.channel().remoteAddress());
        Endpoint server = Endpoint.of((InetSocketAddress) context.channel().localAddress());
        boolean readOnly =
                request.method().equals(HttpMethod.GET) || request.method().equals(HttpMethod.HEAD);
        enqueueResponse(
                context, hasToken, new PendingResponse(readOnly, () -> routes.dispatchRequest(copy, client, server)));
    }

    /** No one is left to read the responses, so their lookups must not keep capacity. */
    @Override
    public void channelInactive(ChannelHandlerContext context) {
        pendingResponses.forEach(PendingResponse::cancelRequest);
        releasePipeliningPermits(0);
        context.fireChannelInactive();
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof IdleStateEvent
                && (pendingResponses.isEmpty() || !context.channel().isWritable())) {
            context.close();
        } else if (event instanceof ChannelInputShutdownEvent) {
            inputClosed = true;
            if (pendingResponses.isEmpty() || streaming) {
                context.close();
            } else {
                context.executor().schedule(() -> context.close(), HALF_CLOSE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
            }
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof ApiException exception) {
            enqueueResponse(
                    context,
                    false,
                    new PendingResponse(true, () -> CompletableFuture.completedFuture(exception.toResponse())));
            return;
        }
        if (!(cause instanceof IOException || cause instanceof PrematureChannelClosureException)) {
            LOG.error("HTTP connection failed", cause);
        }
        context.close();
    }

    private void enqueueResponse(ChannelHandlerContext context, boolean hasToken, PendingResponse response) {
        if (!canRespond(context)) {
            return;
        }
        continueDeferred = false;
        boolean needsPermit = !hasToken && !pendingResponses.isEmpty();
        if (pendingResponses.size() == MAX_PIPELINED_REQUESTS || (needsPermit && !pipeliningPermits.tryAcquire())) {
            // From the head of the pipeline, which skips a lingering close: no later request may be executed.
            context.pipeline().firstContext().close();
            return;
        }
        if (needsPermit) {
            pipeliningPermitCount++;
        }
        pendingResponses.add(response);
        if (!hasToken) {
            // It can change nothing, and must not be retained.
            var unused = response.dispatchRequest();
        }
        dispatchLeadingReads();
        if (pendingResponses.size() == 1) {
            writeNextResponse(context);
        }
    }

    /** During a lingering close, requests still arrive. They must not be executed, since no response can be sent. */
    private static boolean canRespond(ChannelHandlerContext context) {
        return context.channel().isActive()
                && !(context.channel() instanceof DuplexChannel duplex && duplex.isOutputShutdown());
    }

    private void writeNextResponse(ChannelHandlerContext context) {
        pendingResponses
                .element()
                .dispatchRequest()
                .thenAcceptAsync(
                        response -> writeResponse(response, context.channel())
                                .addListener(write -> handleResponseWritten(context)),
                        context.executor())
                .exceptionally(failure -> {
                    if (!(failure.getCause() instanceof CancellationException)) {
                        exceptionCaught(context, failure);
                    }
                    return null;
                });
    }

    private void handleResponseWritten(ChannelHandlerContext context) {
        pendingResponses.remove();
        releasePipeliningPermits(Math.max(0, pendingResponses.size() - 1));
        if (!pendingResponses.isEmpty() && canRespond(context)) {
            dispatchLeadingReads();
            writeNextResponse(context);
        } else if (inputClosed) {
            context.close();
        } else if (continueDeferred) {
            continueDeferred = false;
            context.writeAndFlush(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
        }
    }

    private ChannelFuture writeResponse(ApiResponse response, Channel channel) {
        if (response instanceof StreamingResponse) {
            if (inputClosed) {
                return channel.close();
            }
            if (!streamPermits.tryAcquire()) {
                // Refused streams must not occupy the remaining connections.
                return ResultJson.toResponse(ResultJson.encodeLookup(TOO_MANY_STREAMS))
                        .withHeaders(Map.of("Connection", "close"))
                        .writeTo(channel);
            }
            channel.closeFuture().addListener(closed -> streamPermits.release());
            streaming = true;
        }
        return response.writeTo(channel);
    }

    private void releasePipeliningPermits(int maxRetainedCount) {
        if (pipeliningPermitCount > maxRetainedCount) {
            pipeliningPermits.release(pipeliningPermitCount - maxRetainedCount);
            pipeliningPermitCount = maxRetainedCount;
        }
    }

    private void dispatchLeadingReads() {
        for (PendingResponse response : pendingResponses) {
            if (!response.isReadOnly()) {
                return;
            }
            var unused = response.dispatchRequest();
        }
    }
}
