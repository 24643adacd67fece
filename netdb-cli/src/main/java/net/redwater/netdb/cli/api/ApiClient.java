package net.redwater.netdb.cli.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Consumer;
import net.redwater.netdb.cli.common.UnavailableException;
import net.redwater.netdb.core.document.SignedDocument;
import net.redwater.netdb.core.record.LookupTarget;
import net.redwater.netdb.core.record.ServiceAddress;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.router.CallTimeout;
import net.redwater.netdb.router.EncodedRecord;
import net.redwater.netdb.router.LookupOptions;
import net.redwater.netdb.router.config.DataDirectory;
import org.jspecify.annotations.Nullable;

/**
 * Calls the HTTP API of the router that runs from a data directory. A rejected request throws {@link
 * IllegalArgumentException}, and a router that does not answer or fails authentication {@link UnavailableException}.
 */
public final class ApiClient {
    private static final ObjectMapper MAPPER = new ObjectMapper();
    private static final int NO_TIMEOUT = 0;

    private final Path dataDirectory;
    private final String baseUrl;
    private final Endpoint server;
    private final String token;

    public ApiClient(Path dataDirectory) throws IOException {
        DataDirectory directory = new DataDirectory(dataDirectory);
        Endpoint endpoint = directory.readConfig().apiListen();
        if (endpoint.port() == 0) {
            throw new IllegalArgumentException(directory.getConfigFile()
                    + ": api_listen has port 0, but commands need a fixed port to find the router");
        }
        this.dataDirectory = dataDirectory;
        this.baseUrl = formatUrl(endpoint);
        this.server = endpoint.isWildcard()
                ? Endpoint.of(new InetSocketAddress(InetAddress.getLoopbackAddress(), endpoint.port()))
                : endpoint;
        this.token = directory.readApiToken();
    }

    /** Returns the URL at which this host reaches a server that listens on {@code endpoint}. */
    public static String formatUrl(Endpoint endpoint) {
        return "http://" + (endpoint.isWildcard() ? "localhost:" + endpoint.port() : endpoint);
    }

    public String getBaseUrl() {
        return baseUrl;
    }

    public JsonNode lookupRecord(LookupTarget target, @Nullable String clientName, CallTimeout timeout) {
        return lookupRecord(target, clientName, LookupOptions.DEFAULT.withTimeout(timeout));
    }

    JsonNode lookupRecord(LookupTarget target, @Nullable String clientName, LookupOptions options) {
        return sendRequest("GET", formatLookupPath(target, clientName, options), null);
    }

    static String formatLookupPath(LookupTarget target, @Nullable String clientName, LookupOptions options) {
        String uri = appendTimeout(
                "/v1/records/" + target.toSecretText() + formatClientQuery(clientName), options.timeout());
        uri = options.maxAge().isZero() ? uri : appendDuration(uri, "max_age", options.maxAge());
        return options.earlyLastKnown() ? appendParameter(uri, "last_known=early") : uri;
    }

    ApiPipeline createPipeline() {
        return new ApiPipeline(() -> new ApiConnection(server, token));
    }

    JsonNode verifyRecord(LookupTarget target, @Nullable String clientName, EncodedRecord record) {
        return sendRequest(
                "POST",
                "/v1/verifications" + formatClientQuery(clientName),
                MAPPER.createObjectNode().put("target", target.toSecretText()).put("signed_record", record.toBase64()));
    }

    /** Reports each change of a record. Returns when the connection, once established, is lost. */
    void watchRecord(
            LookupTarget target,
            @Nullable String clientName,
            @Nullable Duration interval,
            Consumer<JsonNode> resultConsumer) {
        String uri = "/v1/watches/" + target.toSecretText() + formatClientQuery(clientName);
        streamResults("GET", interval == null ? uri : appendDuration(uri, "interval", interval), null, resultConsumer);
    }

    JsonNode getOptions() {
        return sendQuery("/v1/options");
    }

    JsonNode updateOptions(JsonNode request, CallTimeout timeout) {
        return sendRequest("PATCH", appendTimeout("/v1/options", timeout), request);
    }

    JsonNode sampleRouters(JsonNode request) {
        return sendRequest("POST", "/v1/samples", request);
    }

    public JsonNode publishRecord(JsonNode request, CallTimeout timeout) {
        return sendRequest("POST", appendTimeout("/v1/records", timeout), request);
    }

    public JsonNode getReplicas(LookupTarget target) {
        return sendQuery("/v1/replicas/" + target.toSecretText());
    }

    public JsonNode getFloodfills() {
        return sendQuery("/v1/floodfills");
    }

    public JsonNode exportNetwork() {
        return sendQuery("/v1/network");
    }

    public JsonNode submitDocument(SignedDocument document) {
        JsonNode result = sendRequest(
                "POST", "/v1/network/document", MAPPER.createObjectNode().put("document", document.toBase64()));
        if (!result.path("status").asText().equals("SAVED")) {
            throw new UnavailableException(result.path("message").asText());
        }
        return result;
    }

    public JsonNode getStatus() {
        return sendQuery("/v1/status");
    }

    JsonNode registerService(JsonNode request, CallTimeout timeout) {
        return sendRequest("POST", appendTimeout("/v1/services", timeout), request);
    }

    /** Runs the batch {@code operation} on the lines of {@code body}, and reports each result as it arrives. */
    public void runBatch(String operation, byte[] body, Consumer<JsonNode> resultConsumer) {
        try (ApiConnection connection = new ApiConnection(server, token)) {
            InputStream response = connection.sendRequest("POST", "/v1/batches/" + operation, body, NO_TIMEOUT);
            BufferedReader reader = new BufferedReader(new InputStreamReader(response, StandardCharsets.UTF_8));
            for (String line = reader.readLine(); line != null; line = reader.readLine()) {
                JsonNode result = MAPPER.readTree(line);
                if (!result.has("line")) {
                    throw new UnavailableException(
                            requireAccepted(result).path("message").asText());
                }
                resultConsumer.accept(result);
            }
        } catch (IOException exception) {
            throw createUnavailableException(exception);
        }
    }

    public JsonNode listServices() {
        return sendQuery("/v1/services");
    }

    JsonNode withdrawRecord(JsonNode request, CallTimeout timeout) {
        return sendRequest("POST", appendTimeout("/v1/withdrawals", timeout), request);
    }

    JsonNode unregisterService(ServiceAddress address) {
        return sendRequest("DELETE", "/v1/services/" + address + "?withdraw=false", null);
    }

    JsonNode withdrawService(ServiceAddress address, CallTimeout timeout) {
        return sendRequest("DELETE", appendTimeout("/v1/services/" + address, timeout), null);
    }

    /** Republishes a record and reports each result. Returns when the connection, once established, is lost. */
    void streamPublication(JsonNode request, Consumer<JsonNode> resultConsumer) {
        streamResults("POST", "/v1/publications", request, resultConsumer);
    }

    /** Like {@link #streamPublication}, but the router continues the schedule of its last save of the record. */
    void resumePublication(JsonNode request, Consumer<JsonNode> resultConsumer) {
        streamResults("POST", "/v1/publications?resume=true", request, resultConsumer);
    }

    private static String appendTimeout(String uri, CallTimeout timeout) {
        return timeout.isShorterThanDefault() ? appendParameter(uri, "timeout=" + timeout) : uri;
    }

    private static String appendDuration(String uri, String name, Duration duration) {
        return appendParameter(uri, name + "=" + duration.toMillis() + "ms");
    }

    private static String appendParameter(String uri, String parameter) {
        return uri + (uri.contains("?") ? "&" : "?") + parameter;
    }

    private static String formatClientQuery(@Nullable String clientName) {
        return clientName == null ? "" : "?client=" + URLEncoder.encode(clientName, StandardCharsets.UTF_8);
    }

    private void streamResults(
            String method, String path, @Nullable JsonNode request, Consumer<JsonNode> resultConsumer) {
        try (ApiConnection connection = new ApiConnection(server, token)) {
            byte[] json = request == null ? null : MAPPER.writeValueAsBytes(request);
            readResults(connection.sendRequest(method, path, json, NO_TIMEOUT), resultConsumer);
        } catch (IOException exception) {
            throw createUnavailableException(exception);
        }
    }

    private static void readResults(InputStream body, Consumer<JsonNode> resultConsumer) {
        // Closing the reader would wait for the end of the stream, so the caller closes the connection instead.
        BufferedReader reader = new BufferedReader(new InputStreamReader(body, StandardCharsets.UTF_8));
        try {
            for (String line = reader.readLine(); line != null; line = reader.readLine()) {
                resultConsumer.accept(requireAccepted(MAPPER.readTree(line)));
            }
        } catch (IOException expected) {
            // The response has no last chunk, so it always ends with an exception when the router stops.
        }
    }

    /** Reads a document that is not an operation's result, so that its reader would take an error for empty content. */
    private JsonNode sendQuery(String path) {
        JsonNode response = sendRequest("GET", path, null);
        if (response.has("status")) {
            throw new UnavailableException(
                    "the router answered " + response.path("status").asText() + ": "
                            + response.path("message").asText());
        }
        return response;
    }

    private JsonNode sendRequest(String method, String path, @Nullable JsonNode request) {
        try (ApiConnection connection = new ApiConnection(server, token)) {
            byte[] json = request == null ? null : MAPPER.writeValueAsBytes(request);
            return requireAccepted(
                    MAPPER.readTree(connection.sendRequest(method, path, json, ApiConnection.TIMEOUT_MILLIS)));
        } catch (IOException exception) {
            throw createUnavailableException(exception);
        }
    }

    private static JsonNode requireAccepted(JsonNode response) {
        if (response.path("status").asText().equals("REJECTED")) {
            throw new IllegalArgumentException(response.path("message").asText());
        }
        return response;
    }

    UnavailableException createUnavailableException(IOException cause) {
        return new UnavailableException(
                "the router does not answer at " + baseUrl + " (" + cause.getMessage()
                        + "); start it with: netdb router --data-dir " + dataDirectory,
                cause);
    }
}
