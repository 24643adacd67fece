package net.redwater.netdb.router.http;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A response with one JSON document for each element of a batch. The batch bounds the output, so a client may read it at any speed. */
@SuppressWarnings("FutureReturnValueIgnored")
record BatchResponse(Batch batch, boolean chunked) implements ApiResponse {
    interface Batch {
        /** Starts the batch, and returns a future that completes after its last document. It is cancelled if the client disconnects. */
        CompletableFuture<?> start(Consumer<JsonNode> subscriber);
    }

    @Override
    public ApiResponse adaptToRequest(HttpMethod method, HttpVersion version) {
        return new BatchResponse(batch, !version.equals(HttpVersion.HTTP_1_0));
    }

    @Override
    public ChannelFuture writeTo(Channel channel) {
        StreamingResponse.writeHead(channel, chunked);
        CompletableFuture<?> end = batch.start(document -> channel.writeAndFlush(
                new DefaultHttpContent(Unpooled.copiedBuffer(document + "\n", StandardCharsets.UTF_8))));
        ChannelFutureListener canceller = closed -> end.cancel(false);
        channel.closeFuture().addListener(canceller);
        ChannelPromise written = channel.newPromise();
        // Queued behind the documents, also if the batch has ended by now.
        end.whenCompleteAsync(
                (results, error) -> {
                    channel.closeFuture().removeListener(canceller);
                    channel.writeAndFlush(LastHttpContent.EMPTY_LAST_CONTENT, written);
                },
                channel.eventLoop());
        return written;
    }
}
