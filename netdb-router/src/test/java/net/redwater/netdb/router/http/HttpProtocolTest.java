package net.redwater.netdb.router.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.netty.handler.codec.http.HttpMethod;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Proxy;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import net.redwater.netdb.router.LoopbackNetwork;
import net.redwater.netdb.router.config.EndpointText;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Access control, limits and connection handling, with raw requests to a server that has only test routes. */
final class HttpProtocolTest {
    private static final String TOKEN = "0123456789abcdef";
    private static final String HOST = "Host: localhost\r\n";
    private static final String AUTHORIZATION = "Authorization: Bearer " + TOKEN + "\r\n";
    private static final String CLOSE = "Connection: close\r\n";
    private static final int TIMEOUT_MILLIS = 30_000;

    private final CompletableFuture<ApiResponse> deferredResponse = new CompletableFuture<>();
    private final CompletableFuture<Void> streamCancelled = new CompletableFuture<>();
    private RouteTable routes;
    private HttpApiServer server;

    @BeforeEach
    void startServer() throws IOException {
        routes = new RouteTable(new AccessPolicy(TOKEN, List.of("netdb")));
        routes.addRoute(HttpMethod.GET, "/public", request -> createResponse("public"));
        routes.addRoute(HttpMethod.GET, "/v1/echo/*", request -> createResponse(request.pathParameter()), "client");
        routes.addRoute(HttpMethod.POST, "/v1/length", request -> createResponse("length " + request.body().length));
        routes.addRoute(HttpMethod.GET, "/deferred", request -> deferredResponse);
        routes.addRoute(HttpMethod.GET, "/release", request -> {
            deferredResponse.complete(createResponse("first").join());
            return createResponse("second");
        });
        routes.addRoute(
                HttpMethod.GET,
                "/stream",
                request -> CompletableFuture.completedFuture(new StreamingResponse(subscriber -> {
                    subscriber.accept(JsonNodeFactory.instance.textNode("event"));
                    return () -> streamCancelled.complete(null);
                })));
        server = HttpApiServer.bind(EndpointText.parse("127.0.0.1:0"), routes);
    }

    @AfterEach
    void stopServer() {
        server.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "Authorization: Bearer\r\n",
                "Authorization: Bearer 0123456789abcde\r\n",
                "Authorization: Basic " + TOKEN + "\r\n"
            })
    void refusesMissingOrWrongToken(String header) throws IOException {
        assertThat(sendRequest("GET /v1/echo/x", HOST + header, ""))
                .startsWith("HTTP/1.1 401")
                .contains("WWW-Authenticate: Bearer", "api.token");
    }

    @Test
    void requiresTokenForPercentEncodedPath() throws IOException {
        assertThat(sendRequest("GET /%761/echo/x", HOST, "")).startsWith("HTTP/1.1 401");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "Host: foreign.invalid\r\n",
                "Host: localhost.foreign.invalid\r\n",
                "Host: 127.0.0.1.invalid:80\r\n",
                "Host: netdb.foreign.invalid\r\n",
                HOST + "Host: foreign.invalid\r\n"
            })
    void refusesForeignHostEvenWithToken(String header) throws IOException {
        assertThat(sendRequest("GET /v1/echo/x", header + AUTHORIZATION, ""))
                .matches("(?s)HTTP/1.1 40[03].*REJECTED.*");
        assertThat(sendRequest("GET /public", header, "")).matches("(?s)HTTP/1.1 40[03].*REJECTED.*");
    }

    @ParameterizedTest
    @ValueSource(strings = {"localhost", "LOCALHOST:8080", "127.0.0.1:1", "[::1]:7651", "192.0.2.1:8000", "NetDB:7651"})
    void acceptsLocalHostWithAnyPort(String host) throws IOException {
        assertThat(sendRequest("GET /public", "Host: " + host + "\r\n", ""))
                .startsWith("HTTP/1.1 200")
                .contains(
                        "Cache-Control: no-store",
                        "Cross-Origin-Resource-Policy: same-origin",
                        "X-Frame-Options: DENY");
    }

    @Test
    void limitsBodySize() throws IOException {
        assertThat(postBody(RequestAggregator.MAX_BODY_BYTES))
                .startsWith("HTTP/1.1 200")
                .contains("length 32768");
        assertThat(postBody(RequestAggregator.MAX_BODY_BYTES + 1))
                .startsWith("HTTP/1.1 413")
                .contains("exceeds 32768 bytes");
    }

    @Test
    void refusalReachesClientThatSendsWholeBodyBeforeReading() throws IOException {
        assertThat(postBody(20_000_000)).startsWith("HTTP/1.1 413");
    }

    @Test
    void executesNoRequestBehindARefusalThatClosesTheConnection() throws IOException {
        AtomicInteger changeCount = new AtomicInteger();
        routes.addRoute(
                HttpMethod.POST, "/v1/change", request -> createResponse("change " + changeCount.incrementAndGet()));
        String change = "POST /v1/change HTTP/1.1\r\n" + HOST + AUTHORIZATION + "Content-Length: 0\r\n\r\n";
        int bodyLength = RequestAggregator.MAX_BODY_BYTES + 1;
        try (Socket socket = openConnection("POST /v1/length HTTP/1.1\r\n" + HOST + AUTHORIZATION + CLOSE
                + "Content-Length: " + bodyLength + "\r\n\r\n" + "x".repeat(bodyLength) + change)) {
            assertThat(createReader(socket).lines().filter(line -> line.contains("HTTP/1.1")))
                    .containsExactly("HTTP/1.1 413 Request Entity Too Large");

            // The server has one thread, which reads the earlier connection first.
            assertThat(sendRequest("POST /v1/change", HOST + AUTHORIZATION, "")).contains("change 1");
        }
    }

    @Test
    void answersAClientThatClosesItsOutputAfterTheRequest() throws IOException {
        for (int index = 0; index < 20; index++) {
            try (Socket socket = openConnection("GET /public HTTP/1.1\r\n" + HOST + "\r\n")) {
                socket.shutdownOutput();

                assertThat(createReader(socket).lines()).contains("HTTP/1.1 200 OK");
            }
        }
    }

    @Test
    void limitsChunkedBodySize() throws IOException {
        String chunks = ("4000\r\n" + "x".repeat(0x4000) + "\r\n").repeat(3) + "0\r\n\r\n";
        assertThat(sendRequest("POST /v1/length", HOST + AUTHORIZATION + "Transfer-Encoding: chunked\r\n", chunks))
                .startsWith("HTTP/1.1 413");
    }

    @Test
    void refusesAnnouncedOversizedBodyBeforeItIsSent() throws IOException {
        try (Socket socket = openConnection("POST /v1/length HTTP/1.1\r\n" + HOST + AUTHORIZATION
                + "Expect: 100-continue\r\nContent-Length: 5000000000\r\n\r\n")) {
            assertThat(createReader(socket).readLine()).startsWith("HTTP/1.1 413");
        }
    }

    @Test
    void reportsUnknownPathMethodAndQueryParameter() throws IOException {
        assertThat(sendRequest("GET /v1/unknown", HOST + AUTHORIZATION, ""))
                .startsWith("HTTP/1.1 404")
                .contains("REJECTED");
        assertThat(sendRequest("GET /v1/length", HOST + AUTHORIZATION, ""))
                .startsWith("HTTP/1.1 405")
                .contains("Allow: POST");
        assertThat(sendRequest("GET /v1/echo/x?cilent=mail", HOST + AUTHORIZATION, ""))
                .startsWith("HTTP/1.1 400")
                .contains("cilent");
        assertThat(sendRequest("GET /v1/echo/%zz", HOST + AUTHORIZATION, "")).startsWith("HTTP/1.1 400");
    }

    @Test
    void omitsBodyOfResponseToHead() throws IOException {
        assertThat(sendRequest("HEAD /public", HOST, ""))
                .startsWith("HTTP/1.1 200")
                .endsWith("\r\n\r\n");
    }

    @Test
    void closesConnectionAfterMalformedRequest() throws IOException {
        assertThat(sendText("this is not HTTP\r\n\r\n")).startsWith("HTTP/1.1 400");
    }

    @Test
    void answersPipelinedRequestsInOrder() throws IOException {
        assertThat(sendText("GET /deferred HTTP/1.1\r\n" + HOST + "\r\nGET /public HTTP/1.1\r\n" + HOST
                        + "\r\nGET /release HTTP/1.1\r\n" + HOST + CLOSE + "\r\n"))
                .containsSubsequence("\"first\"", "\"public\"", "\"second\"");
    }

    @Test
    void cancelsStreamWhenClientDisconnects() throws IOException {
        try (Socket socket = openConnection("GET /stream HTTP/1.1\r\n" + HOST + "\r\n")) {
            assertThat(createReader(socket)
                            .lines()
                            .filter(line -> line.contains("event"))
                            .findFirst())
                    .hasValue("\"event\"");
            assertThat(streamCancelled).isNotDone();
        }
        assertThat(streamCancelled).succeedsWithin(Duration.ofMillis(TIMEOUT_MILLIS));
    }

    @Test
    void reportsPortInUse() {
        assertThatThrownBy(() -> HttpApiServer.bind(server.getEndpoint(), routes))
                .isInstanceOf(IOException.class)
                .hasMessageContainingAll(server.getEndpoint().toString(), "api_listen");
    }

    private static CompletableFuture<ApiResponse> createResponse(String text) {
        return CompletableFuture.completedFuture(CompleteResponse.ofJson(JsonNodeFactory.instance.textNode(text)));
    }

    private String postBody(int byteCount) throws IOException {
        return sendRequest(
                "POST /v1/length",
                HOST + AUTHORIZATION + "Content-Length: " + byteCount + "\r\n",
                "x".repeat(byteCount));
    }

    private String sendRequest(String methodAndPath, String headers, String body) throws IOException {
        return sendText(methodAndPath + " HTTP/1.1\r\n" + headers + CLOSE + "\r\n" + body);
    }

    /** Returns all that the server sends until it closes the connection. */
    private String sendText(String text) throws IOException {
        try (Socket socket = openConnection(text)) {
            return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        }
    }

    private Socket openConnection(String text) throws IOException {
        Socket socket = new Socket();
        socket.connect(server.getEndpoint().toSocketAddress());
        socket.setSoTimeout(TIMEOUT_MILLIS);
        socket.getOutputStream().write(text.getBytes(StandardCharsets.UTF_8));
        return socket;
    }

    private static BufferedReader createReader(Socket socket) throws IOException {
        return new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.UTF_8));
    }

    @Test
    void closedConnectionCancelsItsRequest() throws IOException {
        try (Socket socket = new Socket(Proxy.NO_PROXY)) {
            socket.connect(server.getEndpoint().toSocketAddress());
            socket.getOutputStream()
                    .write(("GET /deferred HTTP/1.1\r\n" + HOST + "\r\n").getBytes(StandardCharsets.UTF_8));
        }

        LoopbackNetwork.waitUntil("the request is cancelled", deferredResponse::isCancelled);
    }

    @Test
    void connectionsWithoutTokenYieldToNewOnes() throws IOException {
        List<Socket> sockets = new ArrayList<>();
        try {
            for (int count = 0; count <= ConnectionInitializer.DEFAULT_CONNECTION_COUNT; count++) {
                Socket socket = new Socket(Proxy.NO_PROXY);
                sockets.add(socket);
                socket.connect(server.getEndpoint().toSocketAddress());
                if (count == 0) {
                    socket.getOutputStream()
                            .write(("GET /stream HTTP/1.1\r\n" + HOST + AUTHORIZATION + "\r\n")
                                    .getBytes(StandardCharsets.UTF_8));
                    assertThat(socket.getInputStream().read()).isEqualTo('H');
                }
            }

            assertThat(sendRequest("GET /v1/echo/x", HOST + AUTHORIZATION, "")).startsWith("HTTP/1.1 200");
            assertThat(streamCancelled).isNotDone();
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }
}
