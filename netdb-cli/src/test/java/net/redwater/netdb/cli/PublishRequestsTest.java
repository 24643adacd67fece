package net.redwater.netdb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.router.config.DataDirectory;
import net.redwater.netdb.router.config.RouterConfig;
import net.redwater.netdb.router.http.ServerProof;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What {@code netdb publish} sends to a mock router, which answers the first request with UNAVAILABLE and rejects later ones. */
@Timeout(60)
final class PublishRequestsTest {
    private final List<JsonNode> requests = new CopyOnWriteArrayList<>();

    private final List<String> uris = new CopyOnWriteArrayList<>();

    @TempDir
    private Path directory;

    private HttpServer server;

    @BeforeEach
    void startServer() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        Endpoint endpoint = Endpoint.ofLoopback(server.getAddress().getPort());
        DataDirectory dataDirectory = new DataDirectory(directory);
        dataDirectory.initialize(RouterConfig.builder().apiListen(endpoint).build());
        server.createContext(ServerProof.PATH_PREFIX, exchange -> {
            String nonce = exchange.getRequestURI().getPath().substring(ServerProof.PATH_PREFIX.length());
            sendResponse(
                    exchange,
                    ServerProof.computeProof(
                            dataDirectory.readApiToken(),
                            HexFormat.of().parseHex(nonce),
                            Endpoint.ofLoopback(exchange.getRemoteAddress().getPort()),
                            endpoint));
        });
        server.createContext("/v1", exchange -> {
            uris.add(exchange.getRequestURI().toString());
            requests.add(new ObjectMapper().readTree(exchange.getRequestBody()));
            String status = requests.size() == 1 ? "UNAVAILABLE" : "REJECTED";
            sendResponse(exchange, "{\"status\":\"" + status + "\",\"message\":\"mock result\"}\n");
        });
        server.start();
    }

    @AfterEach
    void stopServer() {
        server.stop(0);
    }

    @Test
    void reconnectionDoesNotRenewThePermissionToWiden() {
        runPublish(TestService.GATEWAY + ":1", "--keep-alive", "--widen-readers")
                .assertBadInput("mock result");

        assertThat(requests)
                .map(request -> request.path("widen_readers").asBoolean())
                .containsExactly(true, false);
    }

    @Test
    void reconnectionResumesTheSchedule() {
        runPublish(TestService.GATEWAY + ":1", "--keep-alive").assertBadInput("mock result");

        assertThat(uris).containsExactly("/v1/publications", "/v1/publications?resume=true");
    }

    @Test
    void singlePublishLeavesADurationToTheClockOfTheRouter() {
        runPublish(TestService.GATEWAY + ":1@40s").assertExitCode(3);

        JsonNode entryPoint = requests.get(0).at("/entry_points/0");
        assertThat(entryPoint.has("expires_at")).as("has expires_at").isFalse();
        assertThat(entryPoint.path("expires_in").asText()).isEqualTo("40s");
    }

    private CommandResult runPublish(String entryPoint, String... options) {
        Path keyFile = directory.resolve("service.key");
        NetdbCommandTest.runCommand("keygen", "--out", keyFile).assertExitCode(0);
        return NetdbCommandTest.runCommand(Stream.concat(
                        Stream.of("publish", "--data-dir", directory, "--key", keyFile, "--entry-point", entryPoint),
                        Stream.of(options))
                .toArray());
    }

    private static void sendResponse(HttpExchange exchange, String body) throws IOException {
        byte[] bytes = body.getBytes(StandardCharsets.UTF_8);
        exchange.sendResponseHeaders(200, bytes.length);
        exchange.getResponseBody().write(bytes);
        exchange.close();
    }
}
