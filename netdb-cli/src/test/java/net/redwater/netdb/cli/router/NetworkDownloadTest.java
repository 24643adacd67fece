package net.redwater.netdb.cli.router;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class NetworkDownloadTest {
    @TempDir
    private Path directory;

    @Test
    void endlessStalledAndDowngradedResponsesFail() throws Exception {
        try (LoopbackWebServer server = new LoopbackWebServer(directory)) {
            String endless = server.addHandler("/endless", exchange -> {
                exchange.sendResponseHeaders(200, 0);
                while (!Thread.interrupted()) {
                    exchange.getResponseBody().write(new byte[8192]);
                }
            });
            String stalled = server.addHandler("/stalled", exchange -> exchange.sendResponseHeaders(200, 100));
            String downgraded = server.addHandler("/downgraded", exchange -> {
                exchange.getResponseHeaders().add("Location", stalled.replace("https:", "http:"));
                exchange.sendResponseHeaders(302, -1);
                exchange.close();
            });

            assertThatThrownBy(() -> fetchText(endless, Duration.ofMinutes(2)))
                    .hasMessageContaining("exceeds 1048576 bytes");
            assertThatThrownBy(() -> fetchText(stalled, Duration.ofSeconds(1))).hasMessageContaining("within 1s");
            assertThatThrownBy(() -> fetchText(downgraded, Duration.ofMinutes(2)))
                    .hasMessageContaining("status is 302");
        }
    }

    private static String fetchText(String url, Duration timeout) throws Exception {
        return NetworkDownload.fetchText(URI.create(url), timeout);
    }
}
