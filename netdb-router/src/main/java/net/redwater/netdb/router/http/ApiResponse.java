package net.redwater.netdb.router.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpVersion;

/** The output of a handler. */
sealed interface ApiResponse permits BatchResponse, CompleteResponse, StreamingResponse {
    /** Starts writing, on the channel's thread, and returns a future of the end of the response. */
    ChannelFuture writeTo(Channel channel);

    /** Returns the form of this response for a request with {@code method} and {@code version}. */
    default ApiResponse adaptToRequest(HttpMethod method, HttpVersion version) {
        return this;
    }

    /** Sets the headers of every response. A cached result would be stale (R10), and would record a lookup on disk. */
    static void setCommonHeaders(HttpResponse response, String contentType) {
        response.headers()
                .set("Content-Type", contentType)
                .set("Cache-Control", "no-store")
                .set("X-Content-Type-Options", "nosniff")
                // A foreign web page that could embed any response would learn that its visitor runs a router.
                .set("Cross-Origin-Resource-Policy", "same-origin")
                .set("X-Frame-Options", "DENY");
    }
}
