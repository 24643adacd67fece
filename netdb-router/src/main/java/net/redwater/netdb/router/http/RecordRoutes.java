package net.redwater.netdb.router.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.netty.handler.codec.http.HttpMethod;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import net.redwater.netdb.core.record.HostRole;
import net.redwater.netdb.core.record.LookupTarget;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.router.Client;
import net.redwater.netdb.router.EncodedRecord;
import net.redwater.netdb.router.Futures;
import net.redwater.netdb.router.LookupOptions;
import net.redwater.netdb.router.LookupResult;
import net.redwater.netdb.router.Router;
import net.redwater.netdb.router.Watch;

/** Operations on one record: look it up, verify it, watch it, publish it once, list its replicas. */
record RecordRoutes(Router router, NamedClients clients) {
    void addRoutes(RouteTable routes) {
        routes.addRoute(
                HttpMethod.GET, "/v1/records/*", this::lookupRecord, "client", "timeout", "last_known", "max_age");
        routes.addRoute(HttpMethod.POST, "/v1/verifications", this::verifyRecord, "client");
        routes.addRoute(HttpMethod.GET, "/v1/watches/*", this::watchRecord, "client", "interval");
        routes.addRoute(HttpMethod.POST, "/v1/records", this::publishRecord, "timeout");
        routes.addRoute(HttpMethod.GET, "/v1/replicas/*", this::listReplicas);
    }

    private CompletableFuture<ApiResponse> lookupRecord(ApiRequest request) {
        LookupTarget target = LookupTarget.parse(request.pathParameter());
        LookupOptions options = new LookupOptions(
                request.parseTimeout(),
                request.findDuration("max_age").orElse(Duration.ZERO),
                parseEarlyLastKnown(request));
        return toResponse(selectClient(request).lookup(target, options));
    }

    private CompletableFuture<ApiResponse> verifyRecord(ApiRequest request) {
        JsonNode body = JsonFields.requireObject(
                JsonFields.parseJson(request.body()), "request body", List.of("target", "signed_record"));
        LookupTarget target = LookupTarget.parse(JsonFields.requireText(body.path("target"), "target"));
        EncodedRecord record = EncodedRecord.parse(JsonFields.requireText(body.path("signed_record"), "signed_record"));
        return toResponse(selectClient(request).verifyRecord(target, record));
    }

    private static CompletableFuture<ApiResponse> toResponse(CompletableFuture<LookupResult> call) {
        return Futures.mapCancellably(call, result -> ResultJson.toResponse(ResultJson.encodeLookup(result)));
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
        Optional<Duration> interval = request.findDuration("interval");
        interval.ifPresent(Watch::requireValidInterval);
        Client client = selectClient(request);
        CompletableFuture<Void> end = new CompletableFuture<>();
        return CompletableFuture.completedFuture(new StreamingResponse(
                subscriber -> {
                    Consumer<LookupResult> observer = result -> subscriber.accept(ResultJson.encodeLookup(result));
                    Watch watch = interval.isPresent()
                            ? client.watch(target, interval.get(), observer)
                            : client.watch(target, observer);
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
