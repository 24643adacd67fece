package net.redwater.netdb.router.http;

import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.router.Futures;
import net.redwater.netdb.router.runtime.AsyncLogger;
import org.slf4j.Logger;

/** Maps requests to handlers, and their exceptions to responses. Paths are never logged: they contain addresses. */
final class RouteTable {
    private static final Logger LOG = AsyncLogger.getLogger(RouteTable.class);

    /** Handles one method on one path. An {@link IllegalArgumentException} reports bad input. */
    interface Handler {
        CompletableFuture<? extends ApiResponse> handleRequest(ApiRequest request);
    }

    private record Route(Handler handler, List<String> queryParameters) {}

    private final AccessPolicy accessPolicy;
    private final Map<String, Map<String, Route>> routesByPathAndMethod = new HashMap<>();

    RouteTable(AccessPolicy accessPolicy) {
        this.accessPolicy = accessPolicy;
    }

    /** Adds a route. If the last segment of {@code path} is {@code *}, it is the request's path parameter. */
    void addRoute(HttpMethod method, String path, Handler handler, String... queryParameters) {
        routesByPathAndMethod
                .computeIfAbsent(path, key -> new TreeMap<>())
                .put(method.name(), new Route(handler, List.of(queryParameters)));
    }

    boolean hasToken(HttpRequest request) {
        return accessPolicy.hasToken(request.headers());
    }

    /** Returns a future that fails only if it is cancelled, which cancels the handler's. {@code request} is not used after this call returns. */
    CompletableFuture<ApiResponse> dispatchRequest(FullHttpRequest request, Endpoint client, Endpoint server) {
        HttpMethod method = request.method();
        HttpVersion version = request.protocolVersion();
        try {
            CompletableFuture<? extends ApiResponse> handling = invokeHandler(request, client, server);
            return Futures.propagateCancellation(
                    handling.handle((response, failure) ->
                            failure == null ? response.adaptToRequest(method, version) : createErrorResponse(failure)),
                    handling);
        } catch (RuntimeException exception) {
            return CompletableFuture.completedFuture(createErrorResponse(exception));
        }
    }

    private CompletableFuture<? extends ApiResponse> invokeHandler(
            FullHttpRequest request, Endpoint client, Endpoint server) {
        if (request.decoderResult().isFailure()) {
            throw new ApiException(
                    HttpResponseStatus.BAD_REQUEST,
                    "request is not valid HTTP, or its headers are too long or too many",
                    Map.of("Connection", "close"));
        }
        QueryStringDecoder uri = new QueryStringDecoder(request.uri());
        String path = uri.path();
        accessPolicy.checkAccess(path, request.headers());
        int lastSegmentIndex = path.lastIndexOf('/') + 1;
        Route route = findRoute(
                request.method(),
                routesByPathAndMethod.containsKey(path) ? path : path.substring(0, lastSegmentIndex) + "*");
        // A misspelled "client" must not fall back to the default identity, which would link two identities' lookups.
        uri.parameters().forEach((name, values) -> {
            if (!route.queryParameters().contains(name) || values.size() > 1) {
                throw new IllegalArgumentException("query parameter \"" + name
                        + "\" is unknown or repeated; this operation accepts " + route.queryParameters());
            }
        });
        return route.handler()
                .handleRequest(new ApiRequest(
                        path.substring(lastSegmentIndex),
                        uri.parameters(),
                        ByteBufUtil.getBytes(request.content()),
                        client,
                        server));
    }

    private Route findRoute(HttpMethod method, String path) {
        Map<String, Route> routesByMethod = routesByPathAndMethod.get(path);
        if (routesByMethod == null) {
            throw ApiException.createUnknownPath();
        }
        // The codec omits the body of a response to HEAD.
        Route route = routesByMethod.get((method.equals(HttpMethod.HEAD) ? HttpMethod.GET : method).name());
        if (route == null) {
            String allowedMethods = String.join(", ", routesByMethod.keySet());
            throw new ApiException(
                    HttpResponseStatus.METHOD_NOT_ALLOWED,
                    "method is " + method + ", expected " + allowedMethods,
                    Map.of("Allow", allowedMethods));
        }
        return route;
    }

    private static ApiResponse createErrorResponse(Throwable failure) {
        if (failure instanceof CompletionException && failure.getCause() != null) {
            return createErrorResponse(failure.getCause());
        }
        if (failure instanceof ApiException exception) {
            return exception.toResponse();
        }
        if (failure instanceof IllegalArgumentException) {
            return new ApiException(HttpResponseStatus.BAD_REQUEST, String.valueOf(failure.getMessage())).toResponse();
        }
        LOG.error("HTTP request failed", failure);
        return new ApiException(HttpResponseStatus.INTERNAL_SERVER_ERROR, "internal error; see the router's log")
                .toResponse();
    }
}
