package net.redwater.netdb.router.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.handler.codec.http.HttpMethod;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Proxy;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import jdk.net.ExtendedSocketOptions;
import net.redwater.netdb.core.client.ClientLimits;
import net.redwater.netdb.router.config.EndpointText;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** What one client can occupy of the HTTP server: memory, connections and file descriptors. */
@Timeout(60)
final class HttpLimitsTest {
    private static final String AUTHORIZATION = "Authorization: Bearer token\r\n";
    private static final String CLOSE = "Connection: close\r\n";

    /** Leaves 68 connections, of which 64 may be streams. */
    private static final int MAX_FILE_COUNT = 196;

    private final List<Socket> sockets = new ArrayList<>();
    private final CompletableFuture<ApiResponse> deferredResponse = new CompletableFuture<>();
    private final Semaphore deferredRequests = new Semaphore(0);
    private final Semaphore closedStreams = new Semaphore(0);
    private HttpApiServer server;

    @BeforeEach
    void startServer() throws IOException {
        RouteTable routes = new RouteTable(new AccessPolicy("token", List.of()));
        routes.addRoute(
                HttpMethod.GET,
                "/length",
                request -> CompletableFuture.completedFuture(createResponse("length " + request.body().length)));
        routes.addRoute(HttpMethod.GET, "/deferred", request -> {
            deferredRequests.release();
            return deferredResponse.copy();
        });
        routes.addRoute(
                HttpMethod.GET,
                "/v1/stream",
                request ->
                        CompletableFuture.completedFuture(new StreamingResponse(subscriber -> closedStreams::release)));
        server = HttpApiServer.bind(EndpointText.parse("127.0.0.1:0"), routes, ClientLimits.DEFAULT, MAX_FILE_COUNT);
    }

    @AfterEach
    void stopServer() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
        server.close();
    }

    @Test
    void expectationGetsNoResponseThatOvertakesAnother() throws Exception {
        Socket socket = sendText(formatRequest("/deferred", "")
                + formatRequest("/length", "Expect: x\r\n")
                + formatRequest("/length", "Expect: 100-continue\r\n")
                + formatRequest("/deferred", CLOSE));
        deferredRequests.acquire(2);
        deferredResponse.complete(createResponse("deferred"));

        assertThat(readAll(socket).lines().filter(line -> line.startsWith("HTTP/")))
                .hasSize(4)
                .containsOnly("HTTP/1.1 200 OK");
    }

    @Test
    void firstRequestGetsItsContinueResponse() throws IOException {
        assertThat(readLine(sendText(
                        formatRequest("/length", "Expect: x\r\nExpect: 100-continue\r\nContent-Length: 1\r\n"))))
                .isEqualTo("HTTP/1.1 100 Continue");
    }

    @Test
    void pipelinedRequestsWithoutTokenShareOneLimit() throws Exception {
        for (int count = 0; count < ConnectionInitializer.MAX_ANONYMOUS_PIPELINED_REQUESTS; count += 8) {
            sendText(formatRequest("/deferred", "").repeat(8) + formatRequest("/deferred", CLOSE));
            deferredRequests.acquire(9);
        }
        List<Socket> waitingSockets = List.copyOf(sockets);

        assertThat(sendTwoRequests("")).isEmpty();
        assertThat(sendTwoRequests(AUTHORIZATION)).containsSubsequence("length 0", "length 0");
        assertThat(readAll(sendText(formatRequest("/length", CLOSE)))).contains("length 0");

        deferredResponse.complete(createResponse("deferred"));
        for (Socket socket : waitingSockets) {
            assertThat(readAll(socket)).contains("deferred");
        }
        assertThat(sendTwoRequests("")).containsSubsequence("length 0", "length 0");
    }

    @Test
    void bodyIsKeptOnlyWithTheToken() throws IOException {
        String headers = CLOSE + "Content-Length: 3\r\n";

        assertThat(readAll(sendText(formatRequest("/length", headers) + "abc"))).contains("length 0");
        assertThat(readAll(sendText(formatRequest("/length", headers + AUTHORIZATION) + "abc")))
                .contains("length 3");
    }

    @Test
    void limitsHeaderCount() throws IOException {
        String headers = "a:\r\n".repeat(BoundedHeadersFactory.MAX_HEADER_COUNT - 1);

        assertThat(readLine(sendText(formatRequest("/length", headers)))).startsWith("HTTP/1.1 200");
        assertThat(readLine(sendText(formatRequest("/length", headers + "a:\r\n"))))
                .startsWith("HTTP/1.1 400");
    }

    @Test
    void idleConnectionIsDisplacedBelowTheFileLimit() throws IOException {
        for (int count = 0; count < 68; count++) {
            sendText("");
        }

        assertThat(readLine(sendText(formatRequest("/length", AUTHORIZATION)))).startsWith("HTTP/1.1 200");
        assertThat(readAll(sockets.get(0))).isEmpty();
    }

    @Test
    void streamsLeaveConnectionsForCalls() throws Exception {
        String streamRequest = formatRequest("/v1/stream", AUTHORIZATION);
        for (int count = 0; count < 64; count++) {
            assertThat(readLine(sendText(streamRequest))).startsWith("HTTP/1.1 200");
        }

        assertThat(readAll(sendText(streamRequest))).startsWith("HTTP/1.1 429").contains("Retry-After", "BUSY");
        assertThat(readLine(sendText(formatRequest("/length", "")))).startsWith("HTTP/1.1 200");

        sockets.get(0).close();
        closedStreams.acquire();
        assertThat(readLine(sendText(streamRequest))).startsWith("HTTP/1.1 200");
    }

    @Test
    void acceptedSocketDetectsVanishedClientWithinTheIdleTimeout() throws Exception {
        inspectAcceptedSocket(false, config -> {
            assertThat(config.getOption(ChannelOption.SO_KEEPALIVE)).isTrue();
            assertThat(config.getOption(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE))
                            + config.getOption(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPINTERVAL))
                                    * config.getOption(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPCOUNT)))
                    .isLessThanOrEqualTo(60);
        });
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void acceptedSocketDetectsVanishedClientAlsoWithUnacknowledgedData() throws Exception {
        inspectAcceptedSocket(true, config -> {
            assertThat(config.getOption(ChannelOption.SO_KEEPALIVE)).isTrue();
            assertThat(config.getOption(EpollChannelOption.TCP_KEEPIDLE)
                            + config.getOption(EpollChannelOption.TCP_KEEPINTVL)
                                    * config.getOption(EpollChannelOption.TCP_KEEPCNT))
                    .isLessThanOrEqualTo(60);
            assertThat(config.getOption(EpollChannelOption.TCP_USER_TIMEOUT)).isBetween(1, 60_000);
        });
    }

    private static void inspectAcceptedSocket(boolean useEpoll, Consumer<ChannelConfig> inspector) throws Exception {
        ServerBootstrap bootstrap = ServerSockets.createBootstrap(useEpoll);
        CompletableFuture<Channel> accepted = new CompletableFuture<>();
        try (Socket socket = new Socket(Proxy.NO_PROXY)) {
            socket.connect(bootstrap
                    .childHandler(new ChannelInboundHandlerAdapter() {
                        @Override
                        public void channelActive(ChannelHandlerContext context) {
                            accepted.complete(context.channel());
                        }
                    })
                    .bind("127.0.0.1", 0)
                    .sync()
                    .channel()
                    .localAddress());
            inspector.accept(accepted.join().config());
        } finally {
            var unused = bootstrap.config().group().shutdownGracefully();
        }
    }

    private static ApiResponse createResponse(String text) {
        return CompleteResponse.ofJson(JsonNodeFactory.instance.textNode(text));
    }

    private static String formatRequest(String path, String headers) {
        return "GET " + path + " HTTP/1.1\r\nHost: localhost\r\n" + headers + "\r\n";
    }

    private String sendTwoRequests(String headers) throws IOException {
        return readAll(sendText(formatRequest("/length", headers) + formatRequest("/length", headers + CLOSE)));
    }

    private Socket sendText(String text) throws IOException {
        Socket socket = new Socket(Proxy.NO_PROXY);
        sockets.add(socket);
        socket.connect(server.getEndpoint().toSocketAddress());
        socket.setSoTimeout(30_000);
        socket.getOutputStream().write(text.getBytes(StandardCharsets.UTF_8));
        return socket;
    }

    private static String readAll(Socket socket) throws IOException {
        return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    }

    private static String readLine(Socket socket) throws IOException {
        return new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.UTF_8)).readLine();
    }
}
