package net.redwater.netdb.router.http;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A response with one JSON document per line, which continues until the connection closes or {@code end} completes. */
@SuppressWarnings("FutureReturnValueIgnored")
record StreamingResponse(Source source, CompletableFuture<?> end, boolean chunked) implements ApiResponse {
    private static final String CONTENT_TYPE = "application/x-ndjson";

    StreamingResponse(Source source, CompletableFuture<?> end) {
        this(source, end, true);
    }

    StreamingResponse(Source source) {
        this(source, new CompletableFuture<>());
    }

    /** Produces the documents, on any thread. */
    interface Source {
        /** Starts producing, and returns the action that stops it. */
        Runnable subscribe(Consumer<JsonNode> subscriber);
    }

    /** HEAD starts no stream. HTTP/1.0 has no chunks, so the end of the connection delimits its body. */
    @Override
    public ApiResponse adaptToRequest(HttpMethod method, HttpVersion version) {
        return method.equals(HttpMethod.HEAD)
                ? CompleteResponse.ofText(HttpResponseStatus.OK, CONTENT_TYPE, "")
                : new StreamingResponse(source, end, !version.equals(HttpVersion.HTTP_1_0));
    }

    static void writeHead(Channel channel, boolean chunked) {
        HttpResponse response = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
        ApiResponse.setCommonHeaders(response, CONTENT_TYPE);
        HttpUtil.setTransferEncodingChunked(response, chunked);
        channel.writeAndFlush(response);
    }

    @Override
    public ChannelFuture writeTo(Channel channel) {
        writeHead(channel, chunked);
        Runnable unsubscribe = source.subscribe(document -> writeLine(channel, document));
        end.thenRun(channel::close);
        return channel.closeFuture().addListener(closed -> unsubscribe.run());
    }

    /** A client that has stopped reading is disconnected, which bounds the output buffer. */
    private static void writeLine(Channel channel, JsonNode document) {
        if (channel.isWritable()) {
            channel.writeAndFlush(
                    new DefaultHttpContent(Unpooled.copiedBuffer(document + "\n", StandardCharsets.UTF_8)));
        } else if (channel.isOpen()) {
            channel.close();
        }
    }
}
