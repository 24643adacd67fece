package net.redwater.netdb.router.http;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.router.CallTimeout;
import net.redwater.netdb.router.toml.Durations;

/**
 * The decoded input of a handler.
 *
 * @param pathParameter the last segment of the path
 * @param client the remote end of the TCP connection
 * @param server its local end
 */
record ApiRequest(
        String pathParameter,
        Map<String, List<String>> queryParameters,
        byte[] body,
        Endpoint client,
        Endpoint server) {
    /** Omits the path, which may contain a service's address and a client's private key. */
    @Override
    public String toString() {
        return "ApiRequest";
    }

    CallTimeout parseTimeout() {
        return findQueryParameter("timeout").map(CallTimeout::parse).orElse(CallTimeout.DEFAULT);
    }

    Optional<String> findQueryParameter(String name) {
        return queryParameters.getOrDefault(name, List.of()).stream().findFirst();
    }

    Optional<Duration> findDuration(String name) {
        try {
            return findQueryParameter(name).map(text -> Duration.ofMillis(Durations.parseMillis(text)));
        } catch (IllegalArgumentException exception) {
            throw new IllegalArgumentException(name + ": " + exception.getMessage(), exception);
        }
    }
}
