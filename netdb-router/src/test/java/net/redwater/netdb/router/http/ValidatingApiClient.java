package net.redwater.netdb.router.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A client that takes methods, paths and authentication from the API description, and validates each exchange. */
final class ValidatingApiClient {
    private final HttpClient client =
            HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build();
    private final ApiDescription description = new ApiDescription();
    private final URI baseUri;
    private final String token;
    private final String query;

    ValidatingApiClient(HttpApiServer server, String token) throws IOException {
        this(URI.create("http://" + server.getEndpoint()), token, "");
    }

    private ValidatingApiClient(URI baseUri, String token, String query) throws IOException {
        this.baseUri = baseUri;
        this.token = token;
        this.query = query;
    }

    /** Returns a client that adds the query parameter {@code timeout} to each request. */
    ValidatingApiClient withTimeout(String timeout) throws IOException {
        return withQuery("timeout=" + timeout);
    }

    ValidatingApiClient withQuery(String parameters) throws IOException {
        return new ValidatingApiClient(baseUri, token, "?" + parameters);
    }

    JsonNode callOperation(String operationId, int expectedStatus) throws Exception {
        return callOperation(operationId, "", null, expectedStatus);
    }

    JsonNode callOperation(String operationId, String pathParameter, int expectedStatus) throws Exception {
        return callOperation(operationId, pathParameter, null, expectedStatus);
    }

    JsonNode callOperation(String operationId, JsonNode body, int expectedStatus) throws Exception {
        if (expectedStatus == 200) {
            description.assertValidRequest(operationId, body);
        }
        return callOperation(operationId, "", body, expectedStatus);
    }

    /** Returns the response's JSON, its text as a JSON string, or the first document of a stream. */
    private JsonNode callOperation(String operationId, String pathParameter, JsonNode body, int expectedStatus)
            throws Exception {
        ApiDescription.Operation operation = description.getOperation(operationId);
        HttpRequest.Builder request = HttpRequest.newBuilder(
                        baseUri.resolve(operation.pathTemplate().replaceFirst("\\{.*}", pathParameter) + query))
                .method(
                        operation.method(),
                        body == null ? BodyPublishers.noBody() : BodyPublishers.ofString(body.toString()));
        if (!operation.definition().has("security")) {
            request.header("Authorization", "Bearer " + token);
        }
        HttpResponse<Stream<String>> response = client.send(request.build(), BodyHandlers.ofLines());
        try (Stream<String> lines = response.body()) {
            JsonNode document =
                    response.headers().firstValue("Content-Type").orElseThrow().endsWith("json")
                            ? new ObjectMapper().readTree(lines.findFirst().orElseThrow())
                            : JsonNodeFactory.instance.textNode(lines.collect(Collectors.joining("\n")));
            assertThat(response.statusCode())
                    .as("status of %s with %s", operationId, document)
                    .isEqualTo(expectedStatus);
            description.assertValidResponse(
                    operationId,
                    expectedStatus,
                    name -> response.headers().firstValue(name).orElse(null),
                    document);
            return document;
        }
    }

    /** Posts {@code body} as it is, and returns all documents of the response. */
    List<JsonNode> callBatch(String operationId, String body, int expectedStatus) throws Exception {
        HttpRequest request = HttpRequest.newBuilder(
                        baseUri.resolve(description.getOperation(operationId).pathTemplate()))
                .header("Authorization", "Bearer " + token)
                .POST(BodyPublishers.ofString(body))
                .build();
        HttpResponse<String> response = client.send(request, BodyHandlers.ofString());
        assertThat(response.statusCode()).as(response.body()).isEqualTo(expectedStatus);
        List<JsonNode> documents = new ObjectMapper()
                .readerFor(JsonNode.class)
                .<JsonNode>readValues(response.body())
                .readAll();
        documents.forEach(document -> description.assertValidResponse(
                operationId,
                expectedStatus,
                name -> response.headers().firstValue(name).orElse(null),
                document));
        return documents;
    }

    /** Fetches a path outside the description, without the token. */
    HttpResponse<String> fetchPage(String path) throws Exception {
        return client.send(HttpRequest.newBuilder(baseUri.resolve(path)).build(), BodyHandlers.ofString());
    }
}
