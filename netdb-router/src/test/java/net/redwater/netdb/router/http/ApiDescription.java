package net.redwater.netdb.router.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.networknt.schema.JsonSchemaFactory;
import com.networknt.schema.SpecVersion;
import java.io.IOException;
import java.io.InputStream;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/** Checks requests and responses against {@code openapi.yaml}. A field that it does not describe is an error. */
final class ApiDescription {
    /** One operation of the description. */
    record Operation(String method, String pathTemplate, JsonNode definition) {}

    private final JsonNode root;
    private final Map<String, Operation> operationsById = new TreeMap<>();

    ApiDescription() throws IOException {
        try (InputStream resource = HttpApiServer.class.getResourceAsStream("openapi.yaml")) {
            root = new YAMLMapper().readTree(resource);
        }
        forbidUndescribedFields(root);
        root.get("paths")
                .forEachEntry((path, methods) -> methods.forEachEntry((method, definition) -> operationsById.put(
                        definition.get("operationId").asText(),
                        new Operation(method.toUpperCase(Locale.ROOT), path, definition))));
    }

    Set<String> getOperationIds() {
        return operationsById.keySet();
    }

    Operation getOperation(String operationId) {
        return operationsById.get(operationId);
    }

    void assertValidRequest(String operationId, JsonNode body) {
        assertMatchesSchema(
                resolveReference(getOperation(operationId).definition().get("requestBody"))
                        .at("/content/application~1json/schema"),
                body);
    }

    /** {@code headerLookup} returns a header's value, or null. */
    void assertValidResponse(String operationId, int statusCode, UnaryOperator<String> headerLookup, JsonNode body) {
        JsonNode response =
                resolveReference(getOperation(operationId).definition().at("/responses/" + statusCode));
        String mediaType = headerLookup.apply("Content-Type").replaceFirst(";.*", "");
        JsonNode schema = response.path("content").path(mediaType).path("schema");
        assertThat(schema.isObject())
                .as("%s describes status %s with %s: %s", operationId, statusCode, mediaType, body)
                .isTrue();
        response.path("headers")
                .forEachEntry((name, header) ->
                        assertThat(headerLookup.apply(name)).as(name).isNotNull());
        assertMatchesSchema(schema, body);
    }

    private void assertMatchesSchema(JsonNode schema, JsonNode document) {
        ObjectNode standaloneSchema = schema.deepCopy();
        standaloneSchema.set("components", root.get("components"));
        assertThat(JsonSchemaFactory.getInstance(SpecVersion.VersionFlag.V202012)
                        .getSchema(standaloneSchema)
                        .validate(document))
                .as("schema violations of %s", document)
                .isEmpty();
    }

    private JsonNode resolveReference(JsonNode node) {
        return node.has("$ref") ? root.at(node.get("$ref").asText().substring(1)) : node;
    }

    private static void forbidUndescribedFields(JsonNode node) {
        node.forEach(ApiDescription::forbidUndescribedFields);
        if (node instanceof ObjectNode schema && schema.has("properties")) {
            schema.put("additionalProperties", false);
        }
    }
}
