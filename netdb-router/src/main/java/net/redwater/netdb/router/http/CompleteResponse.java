package net.redwater.netdb.router.http;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.TreeMap;

/** A response whose whole body is known. */
record CompleteResponse(HttpResponseStatus status, String contentType, byte[] body, Map<String, String> headers)
        implements ApiResponse {
    static final String JSON_CONTENT_TYPE = "application/json";

    static CompleteResponse ofText(HttpResponseStatus status, String contentType, String text) {
        return new CompleteResponse(status, contentType, text.getBytes(StandardCharsets.UTF_8), Map.of());
    }

    static CompleteResponse ofJson(HttpResponseStatus status, JsonNode document) {
        return ofText(status, JSON_CONTENT_TYPE, document + "\n");
    }

    static CompleteResponse ofJson(JsonNode document) {
        return ofJson(HttpResponseStatus.OK, document);
    }

    CompleteResponse withHeaders(Map<String, String> newHeaders) {
        Map<String, String> allHeaders = new TreeMap<>(headers);
        allHeaders.putAll(newHeaders);
        return new CompleteResponse(status, contentType, body, allHeaders);
    }

    @Override
    public ChannelFuture writeTo(Channel channel) {
        HttpResponse response = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, Unpooled.wrappedBuffer(body));
        ApiResponse.setCommonHeaders(response, contentType);
        response.headers().setInt("Content-Length", body.length);
        headers.forEach(response.headers()::set);
        return channel.writeAndFlush(response);
    }
}
