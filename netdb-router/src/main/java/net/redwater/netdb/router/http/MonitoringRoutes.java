package net.redwater.netdb.router.http;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import net.redwater.netdb.core.node.NodeStatus;
import net.redwater.netdb.router.Router;
import net.redwater.netdb.router.monitoring.ConsoleAssets;
import net.redwater.netdb.router.monitoring.Load;
import net.redwater.netdb.router.monitoring.Monitor;

/** Status, health, metrics, the console and the API description. None of them names a looked-up key or a service. */
record MonitoringRoutes(Router router, NamedClients clients) {
    void addRoutes(RouteTable routes) {
        routes.addRoute(HttpMethod.GET, "/v1/status", request -> getStatus());
        routes.addRoute(
                HttpMethod.GET,
                "/v1/floodfills",
                request -> router.getFloodfills()
                        .thenApply(FloodfillsJson::encodeFloodfills)
                        .thenApply(CompleteResponse::ofJson));
        routes.addRoute(HttpMethod.GET, "/health", request -> getHealth());
        routes.addRoute(
                HttpMethod.GET,
                "/metrics",
                request -> toResponse(
                        Monitor.METRICS_CONTENT_TYPE, router.getMonitor().scrapeMetrics()));
        routes.addRoute(
                HttpMethod.GET,
                "/console/state",
                request -> toResponse(
                        CompleteResponse.JSON_CONTENT_TYPE, router.getMonitor().getConsoleState()));
        routes.addRoute(
                HttpMethod.GET, "/openapi.yaml", request -> CompletableFuture.completedFuture(readApiDescription()));
        routes.addRoute(
                HttpMethod.GET,
                "/*",
                request -> CompletableFuture.completedFuture(readConsoleAsset(request.pathParameter())));
    }

    private CompletableFuture<ApiResponse> getStatus() {
        CompletableFuture<NodeStatus> status = router.getStatus();
        CompletableFuture<Boolean> clientReady = clients.getDefaultClient().isReady();
        CompletableFuture<Load> load = router.getMonitor().getLoad();
        return CompletableFuture.allOf(status, clientReady, load)
                .thenApply(completed -> CompleteResponse.ofJson(
                        StatusJson.encodeStatus(router, status.join(), clientReady.join(), load.join())));
    }

    private CompletableFuture<ApiResponse> getHealth() {
        return router.getStatus()
                .thenCombine(clients.getDefaultClient().isReady(), StatusJson::encodeHealth)
                .thenApply(health -> CompleteResponse.ofJson(
                        health.path("healthy").asBoolean()
                                ? HttpResponseStatus.OK
                                : HttpResponseStatus.SERVICE_UNAVAILABLE,
                        health));
    }

    private static CompletableFuture<ApiResponse> toResponse(String contentType, CompletableFuture<String> body) {
        return body.thenApply(text -> CompleteResponse.ofText(HttpResponseStatus.OK, contentType, text));
    }

    private static ApiResponse readConsoleAsset(String name) {
        ConsoleAssets.Asset asset = ConsoleAssets.find("/" + name).orElseThrow(ApiException::createUnknownPath);
        return new CompleteResponse(
                HttpResponseStatus.OK,
                asset.contentType(),
                asset.content(),
                Map.of("Content-Security-Policy", ConsoleAssets.CONTENT_SECURITY_POLICY));
    }

    private static ApiResponse readApiDescription() {
        try (InputStream resource = MonitoringRoutes.class.getResourceAsStream("openapi.yaml")) {
            return new CompleteResponse(HttpResponseStatus.OK, "application/yaml", resource.readAllBytes(), Map.of());
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
