package net.redwater.netdb.cli.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Writer;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.stream.Stream;
import net.redwater.netdb.cli.common.UnavailableException;
import net.redwater.netdb.cli.router.NetworkOptions;
import net.redwater.netdb.core.record.LookupTarget;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.router.CallTimeout;
import net.redwater.netdb.router.Router;
import net.redwater.netdb.router.config.DataDirectory;
import net.redwater.netdb.router.config.EndpointText;
import net.redwater.netdb.router.config.RouterConfig;
import net.redwater.netdb.router.http.HttpApiServer;
import net.redwater.netdb.router.http.ServerProof;
import net.redwater.netdb.router.runtime.LoopbackPorts;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the process that holds the API port receives from a command. */
@Timeout(60)
final class ApiClientTest {
    private static final JsonNode REQUEST =
            JsonNodeFactory.instance.objectNode().put("key", "private key");

    @TempDir
    private Path directory;

    private Router router;
    private HttpApiServer server;
    private ServerSocket impostor;

    @BeforeEach
    void startServers() throws IOException {
        DataDirectory dataDirectory = new DataDirectory(directory);
        dataDirectory.createMissingSecrets();
        Contact founder = Contact.of(dataDirectory.loadIdentity(), LoopbackPorts.reserveEndpoint());
        router = Router.start(
                directory,
                new NetworkOptions().createNetwork(List.of(founder), false),
                RouterConfig.builder()
                        .udpListen(founder.endpoint())
                        .apiListen(Endpoint.ofLoopback(0))
                        .build());
        server = HttpApiServer.start(router);
        impostor = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    }

    @AfterEach
    void stopServers() throws IOException {
        impostor.close();
        server.close();
        router.close();
    }

    static Stream<Consumer<ApiClient>> listCalls() {
        return Stream.of(
                ApiClient::getStatus,
                client -> client.publishRecord(REQUEST, CallTimeout.DEFAULT),
                client -> client.registerService(REQUEST, CallTimeout.DEFAULT),
                client -> client.streamPublication(REQUEST, result -> {}));
    }

    @ParameterizedTest
    @ValueSource(strings = {"127.0.0.1", "0.0.0.0"})
    void acceptsRouter(String host) throws IOException {
        ApiClient client = createClient(
                EndpointText.parse(host + ":" + server.getEndpoint().port()));

        assertThat(client.getStatus().path("key").asText())
                .isEqualTo(router.getKey().toString());
        assertThatThrownBy(() -> client.streamPublication(REQUEST, result -> {}))
                .isInstanceOf(IllegalArgumentException.class);
    }

    @ParameterizedTest
    @MethodSource("listCalls")
    void sendsNoSecretToProcessThatRelaysToRouter(Consumer<ApiClient> call) throws Exception {
        Future<String> received = startThread(() -> {
            try (Socket downstream = impostor.accept();
                    Socket upstream = new Socket(
                            InetAddress.getLoopbackAddress(),
                            server.getEndpoint().port())) {
                Future<Long> unused =
                        startThread(() -> upstream.getInputStream().transferTo(downstream.getOutputStream()));
                StringBuilder text = new StringBuilder();
                InputStream input = downstream.getInputStream();
                for (int value = input.read(); value >= 0; value = input.read()) {
                    text.append((char) value);
                    upstream.getOutputStream().write(value);
                }
                return text.toString();
            }
        });

        assertOnlyProofIsRequested(call, received);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "HTTP/1.1 200 OK\r\nContent-Type: application/json\r\nContent-Length: 2\r\n\r\n{}",
                "HTTP/1.1 204 No Content\r\n\r\n",
                "HTTP/1.1 200 OK\r\nContent-Length: x\r\n\r\n",
                "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n\u001b[2J\r\n",
                "\u001b[2J\r\n\r\n",
                ""
            })
    void sendsNoSecretToOtherServer(String response) throws Exception {
        Future<String> received = startThread(() -> {
            try (Socket socket = impostor.accept()) {
                socket.getOutputStream().write(response.getBytes(StandardCharsets.US_ASCII));
                socket.shutdownOutput();
                return new String(socket.getInputStream().readAllBytes(), StandardCharsets.US_ASCII);
            }
        });

        assertOnlyProofIsRequested(client -> client.publishRecord(REQUEST, CallTimeout.DEFAULT), received);
    }

    static Stream<Consumer<ApiClient>> listQueries() {
        return Stream.of(
                ApiClient::getStatus,
                ApiClient::getOptions,
                ApiClient::listServices,
                client -> client.getReplicas(LookupTarget.parse("ab".repeat(32))));
    }

    @ParameterizedTest
    @MethodSource("listQueries")
    void queryFailsOnAnErrorDocument(Consumer<ApiClient> query) throws Exception {
        Endpoint endpoint = Endpoint.ofLoopback(impostor.getLocalPort());
        ApiClient client = createClient(endpoint);
        Future<Long> served = startThread(() -> {
            try (Socket socket = impostor.accept()) {
                BufferedReader reader =
                        new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.US_ASCII));
                String nonce = reader.readLine().split(" ", 3)[1].substring(ServerProof.PATH_PREFIX.length());
                String proof = ServerProof.computeProof(
                        new DataDirectory(directory).readApiToken(),
                        HexFormat.of().parseHex(nonce),
                        Endpoint.ofLoopback(socket.getPort()),
                        endpoint);
                for (String body : List.of(proof, "{\"status\":\"UNAVAILABLE\",\"message\":\"internal error\"}")) {
                    String response = "HTTP/1.1 " + (body.equals(proof) ? 200 : 500) + " \r\nContent-Length: "
                            + body.length() + "\r\n\r\n" + body;
                    socket.getOutputStream().write(response.getBytes(StandardCharsets.US_ASCII));
                }
                return reader.transferTo(Writer.nullWriter());
            }
        });

        assertThatThrownBy(() -> query.accept(client))
                .isInstanceOf(UnavailableException.class)
                .hasMessage("the router answered UNAVAILABLE: internal error");
        served.get();
    }

    @Test
    void refusesRouterWithAnotherToken() throws IOException {
        Files.writeString(directory.resolve("api.token"), "0123456789abcdef");

        assertThatThrownBy(createClient(server.getEndpoint())::getStatus).hasMessageContaining("failed authentication");
    }

    private void assertOnlyProofIsRequested(Consumer<ApiClient> call, Future<String> received) throws Exception {
        ApiClient client = createClient(Endpoint.ofLoopback(impostor.getLocalPort()));

        assertThatThrownBy(() -> call.accept(client))
                .isInstanceOf(UnavailableException.class)
                .hasMessageContaining("failed authentication")
                .hasMessageNotContaining("\u001b");
        assertThat(received.get()).matches("GET /proof/\\p{XDigit}{32} HTTP/1.1\r\nHost: [0-9.:]+\r\n\r\n");
    }

    private ApiClient createClient(Endpoint apiListen) throws IOException {
        new DataDirectory(directory)
                .initialize(RouterConfig.builder().apiListen(apiListen).build());
        return new ApiClient(directory);
    }

    private static <T> Future<T> startThread(Callable<T> task) {
        FutureTask<T> future = new FutureTask<>(task);
        new Thread(future).start();
        return future;
    }
}
