package net.redwater.netdb.router.http;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.netty.handler.codec.http.HttpMethod;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import net.redwater.netdb.core.record.HostRole;
import net.redwater.netdb.core.record.ReaderPolicy;
import net.redwater.netdb.core.record.ServiceAddress;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.router.CallTimeout;
import net.redwater.netdb.router.Failure;
import net.redwater.netdb.router.Publication;
import net.redwater.netdb.router.PublicationObserver;
import net.redwater.netdb.router.PublishResult;
import net.redwater.netdb.router.RegisteredService;
import net.redwater.netdb.router.Router;
import net.redwater.netdb.router.ServiceRegistry;
import net.redwater.netdb.router.UnregisterResult;

/** Continuous publishing: of a registered service until it is withdrawn, of a publication until its client disconnects. */
record ServiceRoutes(Router router) {
    void addRoutes(RouteTable routes) {
        routes.addRoute(HttpMethod.POST, "/v1/services", this::registerService, "timeout");
        routes.addRoute(HttpMethod.GET, "/v1/services", request -> listServices());
        routes.addRoute(HttpMethod.DELETE, "/v1/services/*", this::removeService, "withdraw", "timeout");
        routes.addRoute(HttpMethod.POST, "/v1/withdrawals", this::withdrawRecord, "timeout");
        routes.addRoute(HttpMethod.POST, "/v1/publications", this::streamPublication, "resume");
        new BatchRoutes(router.getServices()).addRoutes(routes);
    }

    private CompletableFuture<ApiResponse> registerService(ApiRequest request) {
        PublishRequest publish = PublishRequest.parse(request.body());
        CallTimeout timeout = request.parseTimeout();
        ServiceRegistry services = router.getServices();
        return publish.role()
                .map(role -> services.register(publish.identity(), publish.record(), role, publish.policy(), timeout))
                .orElseGet(() -> services.register(publish.identity(), publish.record(), publish.policy(), timeout))
                .thenApply(publish::encodeResult)
                .thenApply(ResultJson::toResponse);
    }

    private CompletableFuture<ApiResponse> listServices() {
        return router.getServices().list().thenApply(services -> {
            ObjectNode json = JsonNodeFactory.instance.objectNode();
            ArrayNode entries = json.putArray("services");
            for (RegisteredService service : services) {
                ObjectNode entry =
                        entries.addObject().put("address", service.address().toString());
                ResultJson.addServiceRecord(entry, service.record(), null);
                entry.put("standby", service.role() == HostRole.STANDBY);
                service.delegationExpiresAt()
                        .ifPresent(expiry -> entry.put("delegation_expires_at", ResultJson.formatTime(expiry)));
                service.lastResult()
                        .ifPresent(result ->
                                entry.set("last_result", ResultJson.encodePublish(result, service.address(), null)));
            }
            return CompleteResponse.ofJson(json);
        });
    }

    private CompletableFuture<ApiResponse> removeService(ApiRequest request) {
        ServiceAddress address = ServiceAddress.parse(request.pathParameter());
        if (parseFlag(request, "withdraw", true)) {
            return withdrawService(address, request.parseTimeout());
        }
        if (request.findQueryParameter("timeout").isPresent()) {
            throw new IllegalArgumentException("timeout is set, but withdraw=false publishes nothing");
        }
        return unregisterService(address);
    }

    private static boolean parseFlag(ApiRequest request, String name, boolean defaultValue) {
        String value = request.findQueryParameter(name).orElse(Boolean.toString(defaultValue));
        if (!value.equals("true") && !value.equals("false")) {
            throw new IllegalArgumentException(name + " is \"" + value + "\", expected true or false");
        }
        return value.equals("true");
    }

    private CompletableFuture<ApiResponse> unregisterService(ServiceAddress address) {
        return router.getServices()
                .unregisterWithoutWithdrawal(address)
                .handle((registered, failure) -> encodeUnregistration(
                        failure == null
                                ? new UnregisterResult.Completed(registered)
                                : new Failure.Unavailable(
                                        String.valueOf(Objects.requireNonNullElse(failure.getCause(), failure)
                                                .getMessage()))))
                .thenApply(ResultJson::toResponse);
    }

    private CompletableFuture<ApiResponse> withdrawRecord(ApiRequest request) {
        ServiceIdentity service = PublishRequest.parseKey(request.body());
        return router.withdraw(service, request.parseTimeout())
                .thenApply(result -> ResultJson.toResponse(ResultJson.encodePublish(result, service.address(), null)));
    }

    static ObjectNode encodeUnregistration(UnregisterResult result) {
        if (result instanceof Failure failure) {
            return ResultJson.encodeError("UNAVAILABLE", failure.message());
        }
        return ((UnregisterResult.Completed) result).wasRegistered()
                ? ResultJson.encodeError(
                        "UNREGISTERED", "the record stays until it expires or another host replaces it")
                : encodeUnknownService();
    }

    static ObjectNode encodeWithdrawal(ServiceAddress address, Optional<PublishResult> withdrawal) {
        return withdrawal
                .map(result -> ResultJson.encodePublish(result, address, null))
                .orElseGet(ServiceRoutes::encodeUnknownService);
    }

    private static ObjectNode encodeUnknownService() {
        return ResultJson.encodeError("NOT_FOUND", "the service is not registered with this router");
    }

    private CompletableFuture<ApiResponse> withdrawService(ServiceAddress address, CallTimeout timeout) {
        return router.getServices()
                .unregister(address, timeout)
                .thenApply(withdrawal -> ResultJson.toResponse(encodeWithdrawal(address, withdrawal)));
    }

    private CompletableFuture<ApiResponse> streamPublication(ApiRequest request) {
        PublishRequest publish = PublishRequest.parse(request.body());
        HostRole role = publish.role().orElse(HostRole.PRIMARY);
        boolean resumes = parseFlag(request, "resume", false);
        if (resumes && publish.policy() == ReaderPolicy.WIDEN) {
            throw new IllegalArgumentException("widen_readers is set, but resume=true keeps the readers");
        }
        return CompletableFuture.completedFuture(new StreamingResponse(subscriber -> {
            PublicationObserver observer = new PublicationObserver() {
                @Override
                public void handleResult(PublishResult result) {
                    subscriber.accept(publish.encodeResult(result));
                }
            };
            Publication publication = resumes
                    ? router.resumePublication(publish.identity(), publish.record(), role, observer)
                    : router.publish(publish.identity(), publish.record(), role, publish.policy(), observer);
            return publication::close;
        }));
    }
}
