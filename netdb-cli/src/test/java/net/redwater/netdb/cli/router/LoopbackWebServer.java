package net.redwater.netdb.cli.router;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import net.redwater.netdb.core.wire.Endpoint;

/** An HTTPS server on 127.0.0.1 with a new certificate, which this JVM trusts until the server is closed. */
public final class LoopbackWebServer implements AutoCloseable {
    private static final String PASSWORD = "password";

    private final SSLContext previousContext = SSLContext.getDefault();
    private final ExecutorService executor = Executors.newCachedThreadPool();
    private final HttpsServer server;

    public LoopbackWebServer(Path directory) throws Exception {
        Path file = directory.resolve("server.p12");
        Process keytool = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "keytool")
                                .toString(),
                        "-genkeypair",
                        "-keyalg",
                        "EC",
                        "-dname",
                        "CN=test",
                        "-ext",
                        "san=ip:127.0.0.1",
                        "-keystore",
                        file.toString(),
                        "-storepass",
                        PASSWORD)
                .start();
        assertThat(keytool.waitFor()).isZero();
        KeyStore store = KeyStore.getInstance(file.toFile(), PASSWORD.toCharArray());
        KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        keys.init(store, PASSWORD.toCharArray());
        TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trust.init(store);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
        server = HttpsServer.create(Endpoint.ofLoopback(0).toSocketAddress(), 0);
        server.setHttpsConfigurator(new HttpsConfigurator(context));
        server.setExecutor(executor);
        server.start();
        SSLContext.setDefault(context);
    }

    /** Returns the URL of {@code path}. */
    public String addHandler(String path, HttpHandler handler) {
        server.createContext(path, handler);
        return "https://127.0.0.1:" + server.getAddress().getPort() + path;
    }

    /** Returns the URL of {@code path}. */
    public String addResponse(String path, int status, String text) {
        return addHandler(path, exchange -> {
            exchange.sendResponseHeaders(status, 0);
            exchange.getResponseBody().write(text.getBytes(StandardCharsets.UTF_8));
            exchange.close();
        });
    }

    @Override
    public void close() {
        SSLContext.setDefault(previousContext);
        server.stop(0);
        executor.shutdownNow();
    }
}
