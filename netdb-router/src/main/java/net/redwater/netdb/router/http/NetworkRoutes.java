package net.redwater.netdb.router.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import net.redwater.netdb.core.document.SignedDocument;
import net.redwater.netdb.core.document.SubmissionResult;
import net.redwater.netdb.router.Router;
import net.redwater.netdb.router.config.NetworkFile;

/** The network file and the operators' document. */
record NetworkRoutes(Router router) {
    void addRoutes(RouteTable routes) {
        routes.addRoute(HttpMethod.GET, "/v1/network", request -> exportNetwork());
        routes.addRoute(HttpMethod.POST, "/v1/network/document", this::submitDocument);
    }

    private CompletableFuture<ApiResponse> exportNetwork() {
        return router.exportNetwork()
                .thenCombine(
                        router.getStatus(),
                        (network, status) -> CompleteResponse.ofJson(JsonNodeFactory.instance
                                .objectNode()
                                .put("fingerprint", NetworkFile.computeFingerprint(network))
                                .put("document_version", status.document().version())
                                .put("floodfill_count", status.table().size())
                                .put("healthy", status.isHealthy())
                                .put("network_file", NetworkFile.formatDefinition(network))));
    }

    private CompletableFuture<ApiResponse> submitDocument(ApiRequest request) {
        JsonNode body =
                JsonFields.requireObject(JsonFields.parseJson(request.body()), "request body", List.of("document"));
        SignedDocument document = SignedDocument.parseBase64(JsonFields.requireText(body.path("document"), "document"));
        return router.submitDocument(document).thenApply(result -> ResultJson.toResponse(encodeResult(result)));
    }

    private static ObjectNode encodeResult(SubmissionResult result) {
        if (result instanceof SubmissionResult.Saved saved) {
            return JsonNodeFactory.instance
                    .objectNode()
                    .put("status", "SAVED")
                    .put("version", saved.version())
                    .put("holder_count", saved.holderCount())
                    .put("asked_count", saved.askedCount());
        }
        return result instanceof SubmissionResult.Rejected rejected
                ? ResultJson.encodeError("REJECTED", rejected.message())
                : ResultJson.encodeError("UNAVAILABLE", ((SubmissionResult.Unavailable) result).message());
    }
}
