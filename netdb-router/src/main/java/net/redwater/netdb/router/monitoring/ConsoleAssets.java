package net.redwater.netdb.router.monitoring;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** The static files of the console page. */
public final class ConsoleAssets {
    /** Has the browser refuse everything that does not come from the router itself. */
    public static final String CONTENT_SECURITY_POLICY =
            "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

    private static final String JAVASCRIPT = "text/javascript; charset=utf-8";
    private static final Map<String, String> CONTENT_TYPES = Map.of(
            "/",
            "text/html; charset=utf-8",
            "/console.css",
            "text/css; charset=utf-8",
            "/icon.svg",
            "image/svg+xml",
            "/console.js",
            JAVASCRIPT,
            "/key-space.js",
            JAVASCRIPT,
            "/line-chart.js",
            JAVASCRIPT,
            "/plot.js",
            JAVASCRIPT,
            "/statistics.js",
            JAVASCRIPT,
            "/api-panel.js",
            JAVASCRIPT,
            "/dom.js",
            JAVASCRIPT);

    /** The body of one response. */
    public record Asset(String contentType, byte[] content) {}

    private ConsoleAssets() {}

    /** Returns the file at the URL path {@code path}, if the console has one there. */
    public static Optional<Asset> find(String path) {
        return Optional.ofNullable(CONTENT_TYPES.get(path))
                .map(contentType ->
                        new Asset(contentType, readResource("console" + (path.equals("/") ? "/index.html" : path))));
    }

    private static byte[] readResource(String name) {
        try (InputStream input = Objects.requireNonNull(ConsoleAssets.class.getResourceAsStream(name), name)) {
            return input.readAllBytes();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
