package net.redwater.netdb.router.http;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.netty.handler.codec.http.HttpMethod;
import java.util.concurrent.CompletableFuture;
import net.redwater.netdb.router.Futures;
import net.redwater.netdb.router.PublishResult;
import net.redwater.netdb.router.Router;

/** What an overlay needs for its own transports and tunnels: this router's options, and samples of other routers. */
record OverlayRoutes(Router router) {
    void addRoutes(RouteTable routes) {
        routes.addRoute(HttpMethod.GET, "/v1/options", request -> getOptions());
        routes.addRoute(HttpMethod.PUT, "/v1/options", this::replaceOptions, "timeout");
        routes.addRoute(HttpMethod.PATCH, "/v1/options", this::updateOptions, "timeout");
        routes.addRoute(HttpMethod.POST, "/v1/samples", this::sampleRouters);
    }

    private CompletableFuture<ApiResponse> getOptions() {
        return router.getOptions().get().thenApply(options -> {
            ObjectNode json = JsonNodeFactory.instance.objectNode();
            options.forEach(json.putObject("options")::put);
            return CompleteResponse.ofJson(json);
        });
    }

    private CompletableFuture<ApiResponse> replaceOptions(ApiRequest request) {
        return encodeChange(router.getOptions()
                .replace(OverlayRequests.parseOptionsRequest(request.body()).values(), request.parseTimeout()));
    }

    private CompletableFuture<ApiResponse> updateOptions(ApiRequest request) {
        OverlayRequests.Options changes = OverlayRequests.parseOptionsRequest(request.body());
        return encodeChange(router.getOptions().update(changes.values(), changes.nullNames(), request.parseTimeout()));
    }

    private CompletableFuture<ApiResponse> encodeChange(CompletableFuture<PublishResult> change) {
        return change.thenCompose(result -> router.getOptions()
                .get()
                .thenApply(options -> ResultJson.toResponse(ResultJson.encodeOptionsChange(result, options))));
    }

    private CompletableFuture<ApiResponse> sampleRouters(ApiRequest request) {
        OverlayRequests.SampleRequest sample = OverlayRequests.parseSampleRequest(request.body());
        return Futures.mapCancellably(
                router.sampleRouters(sample.count(), sample.filter()::matchRecord), ResultJson::toSampleResponse);
    }
}
