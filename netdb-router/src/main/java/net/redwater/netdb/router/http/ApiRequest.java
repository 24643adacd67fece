package net.redwater.netdb.router.http;

import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The decoded input of a handler.
 *
 * @param pathParameter the last segment of the path
 */
record ApiRequest(String pathParameter, Map<String, List<String>> queryParameters, byte[] body) {
    Optional<String> findQueryParameter(String name) {
        return queryParameters.getOrDefault(name, List.of()).stream().findFirst();
    }
}
