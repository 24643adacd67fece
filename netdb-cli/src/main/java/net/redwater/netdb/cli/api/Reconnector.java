package net.redwater.netdb.cli.api;

import java.io.IOException;
import java.util.function.Consumer;
import net.redwater.netdb.cli.common.Output;
import net.redwater.netdb.cli.common.UnavailableException;

/** Keeps a command's stream open across restarts of the router. */
final class Reconnector {
    private static final long RECONNECT_INTERVAL_MILLIS = 1000;

    private Reconnector() {}

    /** Reads the router's current address and token. */
    interface ClientFactory {
        ApiClient createApiClient() throws IOException;
    }

    /**
     * Runs {@code stream} again whenever it ends, until the process does or the router rejects the request. Only the first
     * connection must succeed.
     */
    static void streamForever(ClientFactory factory, Consumer<String> progress, Consumer<ApiClient> stream)
            throws IOException, InterruptedException {
        stream.accept(factory.createApiClient());
        String reportedMessage = "";
        while (true) {
            Thread.sleep(RECONNECT_INTERVAL_MILLIS);
            ApiClient client;
            try {
                client = factory.createApiClient();
            } catch (IOException | IllegalArgumentException exception) {
                // The operator may be replacing api.token or editing router.toml.
                String message = "Cannot reconnect yet: " + exception.getMessage();
                if (!message.equals(reportedMessage)) {
                    progress.accept(Output.escapeControlCharacters(message));
                }
                reportedMessage = message;
                continue;
            }
            reportedMessage = "";
            try {
                stream.accept(client);
            } catch (UnavailableException expected) {
                // The router is still down.
            }
        }
    }
}
