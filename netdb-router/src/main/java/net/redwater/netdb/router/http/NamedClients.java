package net.redwater.netdb.router.http;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import net.redwater.netdb.router.Client;
import net.redwater.netdb.router.Router;

/** The client identities of HTTP callers, each with its own tunnels and version memory (R12). Used on one thread. */
final class NamedClients {
    /** Each identity maintains tunnels, so an unlimited number would use up the router's bandwidth. */
    static final int MAX_CLIENT_COUNT = 32;

    private static final String DEFAULT_NAME = "default";
    private static final Pattern NAME_SYNTAX = Pattern.compile("[A-Za-z0-9_-]{1,32}");

    /** Separates these identities from those of an application that embeds the same router. */
    private static final String NAME_PREFIX = "http.";

    private final Router router;
    private final Map<String, Client> clientsByName = new TreeMap<>();
    private final Client defaultClient;

    NamedClients(Router router) {
        this.router = router;
        this.defaultClient = getOrCreateClient(DEFAULT_NAME);
    }

    void addRoutes(RouteTable routes) {
        routes.addRoute(HttpMethod.GET, "/v1/clients", request -> listClients());
        routes.addRoute(HttpMethod.DELETE, "/v1/clients/*", request -> closeClient(request.pathParameter()));
    }

    /** Returns the identity that exists from the start, so that its tunnels are ready before the first lookup. */
    Client getDefaultClient() {
        return defaultClient;
    }

    Client getOrCreateClient(String name) {
        return clientsByName.computeIfAbsent(name, this::createClient);
    }

    private Client createClient(String name) {
        if (!NAME_SYNTAX.matcher(name).matches()) {
            throw new IllegalArgumentException(
                    "client is \"" + name + "\", expected a name that matches " + NAME_SYNTAX);
        }
        if (clientsByName.size() == MAX_CLIENT_COUNT) {
            throw new IllegalArgumentException("client \"" + name + "\" would exceed the limit of " + MAX_CLIENT_COUNT
                    + " identities; close one with DELETE /v1/clients/{name}");
        }
        return router.createClient(NAME_PREFIX + name);
    }

    private CompletableFuture<ApiResponse> listClients() {
        ObjectNode json = JsonNodeFactory.instance.objectNode();
        clientsByName.keySet().forEach(json.putArray("clients")::add);
        return CompletableFuture.completedFuture(CompleteResponse.ofJson(json));
    }

    private CompletableFuture<ApiResponse> closeClient(String name) {
        if (name.equals(DEFAULT_NAME)) {
            throw new IllegalArgumentException("client \"" + DEFAULT_NAME + "\" cannot be closed");
        }
        Client client = clientsByName.remove(name);
        if (client == null) {
            throw new ApiException(HttpResponseStatus.NOT_FOUND, "client \"" + name + "\" is not open");
        }
        client.close();
        return listClients();
    }
}
