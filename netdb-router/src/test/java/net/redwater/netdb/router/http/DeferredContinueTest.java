package net.redwater.netdb.router.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Proxy;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import net.redwater.netdb.router.config.EndpointText;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A client that waits for 100 Continue before it sends a body gets that response after the earlier ones of its connection. */
@Timeout(120)
final class DeferredContinueTest {
    private static final String TOKEN = "0123456789abcdef";
    private static final String HEADERS = " HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer " + TOKEN + "\r\n";

    @Test
    void continueFollowsThePendingResponse() throws IOException {
        RouteTable routes = new RouteTable(new AccessPolicy(TOKEN, List.of()));
        RouteTable.Handler handler = request ->
                CompletableFuture.completedFuture(CompleteResponse.ofText(HttpResponseStatus.OK, "text/plain", ""));
        routes.addRoute(HttpMethod.GET, "/record", handler);
        routes.addRoute(HttpMethod.POST, "/record", handler);
        try (HttpApiServer server = HttpApiServer.bind(EndpointText.parse("127.0.0.1:0"), routes);
                Socket socket = new Socket(Proxy.NO_PROXY)) {
            socket.connect(server.getEndpoint().toSocketAddress());

            // The server's only thread decodes both requests of the segment before it writes the first response.
            socket.getOutputStream()
                    .write(("GET /record" + HEADERS + "\r\nPOST /record" + HEADERS
                                    + "Expect: 100-continue\r\nContent-Length: 2\r\n\r\n")
                            .getBytes(StandardCharsets.UTF_8));

            // Without a second status line, the server's idle timeout ends the input.
            List<String> statusLines = new BufferedReader(
                            new InputStreamReader(socket.getInputStream(), StandardCharsets.UTF_8))
                    .lines()
                    .filter(line -> line.startsWith("HTTP/"))
                    .limit(2)
                    .toList();
            assertThat(statusLines).as("status lines").containsExactly("HTTP/1.1 200 OK", "HTTP/1.1 100 Continue");
        }
    }
}
