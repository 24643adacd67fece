package net.redwater.netdb.cli.router;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import net.redwater.netdb.router.toml.Durations;

/** Downloads a network file over HTTPS, within a limit on its size and on the whole time. */
final class NetworkDownload {
    /** Holds the longest chain of documents. */
    static final int MAX_BYTES = 1 << 20;

    static final Duration TIMEOUT = Duration.ofSeconds(20);

    private NetworkDownload() {}

    /** Follows redirects, except to plain HTTP. The message of an exception is a clause without the URL. */
    static String fetchText(URI url, Duration timeout) throws IOException, InterruptedException {
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        CompletableFuture<Void> overflow = new CompletableFuture<>();
        CompletableFuture<HttpResponse<Void>> exchange = HttpClient.newBuilder()
                .followRedirects(HttpClient.Redirect.NORMAL)
                .build()
                .sendAsync(
                        HttpRequest.newBuilder(url).build(),
                        HttpResponse.BodyHandlers.ofByteArrayConsumer(chunk -> chunk.ifPresent(bytes -> {
                            if (body.size() + bytes.length > MAX_BYTES) {
                                overflow.complete(null);
                            } else {
                                body.writeBytes(bytes);
                            }
                        })));
        try {
            CompletableFuture.anyOf(exchange, overflow).get(timeout.toMillis(), TimeUnit.MILLISECONDS);
            if (overflow.isDone()) {
                throw new IOException("the response exceeds " + MAX_BYTES + " bytes");
            }
            int status = exchange.get().statusCode();
            if (status != HttpURLConnection.HTTP_OK) {
                throw new IOException("the HTTP status is " + status + ", expected 200");
            }
            return body.toString(StandardCharsets.UTF_8);
        } catch (TimeoutException exception) {
            throw new IOException(
                    "no complete response within " + Durations.formatMillis(timeout.toMillis()), exception);
        } catch (ExecutionException exception) {
            Throwable cause = Objects.requireNonNullElse(exception.getCause(), exception);
            throw new IOException(
                    cause instanceof ConnectException
                            ? "cannot resolve or connect to the host"
                            : String.valueOf(cause.getMessage()),
                    cause);
        } finally {
            exchange.cancel(true);
        }
    }
}
