package net.redwater.netdb.router.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.TextNode;
import io.netty.handler.codec.http.HttpMethod;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Proxy;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import net.redwater.netdb.router.config.EndpointText;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The order of one connection's requests and the framing of its streams, on a server that has only test routes. */
@Timeout(120)
final class PipelinedRequestTest {
    private static final String HEADERS = "\r\nHost: localhost\r\nAuthorization: Bearer 0123456789abcdef\r\n\r\n";
    private static final String CLOSING_HEADERS = "\r\nConnection: close" + HEADERS;

    private final CountDownLatch publishStarted = new CountDownLatch(1);
    private final CompletableFuture<ApiResponse> publishResponse = new CompletableFuture<>();
    private final AtomicInteger subscriptionCount = new AtomicInteger();
    private HttpApiServer server;

    @BeforeEach
    void startServer() throws IOException {
        RouteTable routes = new RouteTable(new AccessPolicy("0123456789abcdef", List.of()));
        routes.addRoute(HttpMethod.POST, "/record", request -> {
            publishStarted.countDown();
            return publishResponse;
        });
        routes.addRoute(
                HttpMethod.GET,
                "/record",
                request -> createResponse(publishResponse.isDone() ? "new version" : "old version"));
        routes.addRoute(HttpMethod.GET, "/save", request -> {
            publishResponse.complete(createResponse("saved").join());
            return createResponse("saved");
        });
        routes.addRoute(
                HttpMethod.GET,
                "/stream",
                request -> CompletableFuture.completedFuture(new StreamingResponse(subscriber -> {
                    subscriptionCount.incrementAndGet();
                    subscriber.accept(new TextNode("event"));
                    return subscriptionCount::decrementAndGet;
                })));
        server = HttpApiServer.bind(EndpointText.parse("127.0.0.1:0"), routes);
    }

    @AfterEach
    void stopServer() {
        server.close();
    }

    @Test
    void lookupStartsAfterThePrecedingPublish() throws Exception {
        try (Socket socket =
                openConnection("POST /record HTTP/1.1" + HEADERS + "GET /record HTTP/1.1" + CLOSING_HEADERS)) {
            publishStarted.await();
            // The server has one thread, which decodes both requests of the segment before it accepts this connection.
            fetchPath("/save");

            assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                    .contains("new version");
        }
    }

    @Test
    void headOfAStreamLeavesNoSubscription() throws IOException {
        try (Socket socket = openConnection("HEAD /stream HTTP/1.1" + HEADERS)) {
            assertThat(readHeaders(socket)).startsWith("HTTP/1.");
            // The server has one thread, which finishes the HEAD request before it answers this one.
            fetchPath("/record");

            assertThat(subscriptionCount.get()).as("subscriptions after HEAD").isZero();
        }
    }

    @Test
    void streamForHttp10IsNotChunked() throws IOException {
        try (Socket socket = openConnection("GET /stream HTTP/1.0" + HEADERS)) {
            assertThat(readHeaders(socket)).startsWith("HTTP/1.").doesNotContain("chunked");
        }
    }

    private void fetchPath(String path) throws IOException {
        try (Socket socket = openConnection("GET " + path + " HTTP/1.1" + CLOSING_HEADERS)) {
            assertThat(readHeaders(socket)).startsWith("HTTP/1.1 200");
        }
    }

    private Socket openConnection(String requests) throws IOException {
        Socket socket = new Socket(Proxy.NO_PROXY);
        socket.connect(server.getEndpoint().toSocketAddress());
        socket.setSoTimeout(30_000);
        socket.getOutputStream().write(requests.getBytes(StandardCharsets.UTF_8));
        return socket;
    }

    private static String readHeaders(Socket socket) throws IOException {
        return new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.UTF_8))
                .lines()
                .takeWhile(line -> !line.isEmpty())
                .collect(Collectors.joining("\n"));
    }

    private static CompletableFuture<ApiResponse> createResponse(String text) {
        return CompletableFuture.completedFuture(CompleteResponse.ofJson(new TextNode(text)));
    }
}
