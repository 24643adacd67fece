package net.redwater.netdb.router.http;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import net.redwater.netdb.core.record.HostRole;
import net.redwater.netdb.core.record.LookupTarget;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.router.CallTimeout;
import net.redwater.netdb.router.Client;
import net.redwater.netdb.router.Futures;
import net.redwater.netdb.router.Router;
import net.redwater.netdb.router.Watch;

/** Operations on one record: look it up, watch it, publish it once, list its replicas. */
record RecordRoutes(Router router, NamedClients clients) {
    void addRoutes(RouteTable routes) {
        routes.addRoute(HttpMethod.GET, "/v1/records/*", this::lookupRecord, "client", "timeout", "last_known");
        routes.addRoute(HttpMethod.GET, "/v1/watches/*", this::watchRecord, "client");
        routes.addRoute(HttpMethod.POST, "/v1/records", this::publishRecord, "timeout");
        routes.addRoute(HttpMethod.GET, "/v1/replicas/*", this::listReplicas);
    }

    private CompletableFuture<ApiResponse> lookupRecord(ApiRequest request) {
        LookupTarget target = LookupTarget.parse(request.pathParameter());
        CallTimeout timeout = request.parseTimeout();
        boolean earlyLastKnown = parseEarlyLastKnown(request);
        Client client = selectClient(request);
        return Futures.mapCancellably(
                earlyLastKnown ? client.lookupOrLastKnown(target, timeout) : client.lookup(target, timeout),
                result -> ResultJson.toResponse(ResultJson.encodeLookup(result)));
    }

    private static boolean parseEarlyLastKnown(ApiRequest request) {
        String value = request.findQueryParameter("last_known").orElse("deadline");
        return switch (value) {
            case "early" -> true;
            case "deadline" -> false;
            default ->
                throw new IllegalArgumentException("last_known is \"" + value + "\", expected early or deadline");
        };
    }

    private CompletableFuture<ApiResponse> watchRecord(ApiRequest request) {
        LookupTarget target = LookupTarget.parse(request.pathParameter());
        Client client = selectClient(request);
        CompletableFuture<Void> end = new CompletableFuture<>();
        return CompletableFuture.completedFuture(new StreamingResponse(
                subscriber -> {
                    Watch watch = client.watch(target, result -> subscriber.accept(ResultJson.encodeLookup(result)));
                    var unused = watch.getCloseFuture().thenAccept(end::complete);
                    return watch::close;
                },
                end));
    }

    private Client selectClient(ApiRequest request) {
        return request.findQueryParameter("client")
                .map(clients::getOrCreateClient)
                .orElse(clients.getDefaultClient());
    }

    private CompletableFuture<ApiResponse> publishRecord(ApiRequest request) {
        PublishRequest publish = PublishRequest.parse(request.body());
        if (publish.role().orElse(HostRole.PRIMARY) == HostRole.STANDBY) {
            throw new IllegalArgumentException(
                    "standby is true, but only /v1/services and /v1/publications keep watching the record");
        }
        return router.publishOnce(publish.identity(), publish.record(), publish.policy(), request.parseTimeout())
                .thenApply(publish::encodeSingleResult)
                .thenApply(ResultJson::toResponse);
    }

    private CompletableFuture<ApiResponse> listReplicas(ApiRequest request) {
        return router.getReplicas(LookupTarget.parse(request.pathParameter()).getKey())
                .thenApply(groups -> {
                    ObjectNode json = JsonNodeFactory.instance.objectNode();
                    addRouterKeys(json.putArray("closest"), groups.closest());
                    addRouterKeys(json.putArray("senior"), groups.senior());
                    return CompleteResponse.ofJson(json);
                });
    }

    private static void addRouterKeys(ArrayNode keys, List<Contact> contacts) {
        contacts.forEach(contact -> keys.add(contact.routerKey().toString()));
    }
}
