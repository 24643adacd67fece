package net.redwater.netdb.router.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import net.redwater.netdb.core.document.DocumentChain;
import net.redwater.netdb.core.document.NetworkDocument;
import net.redwater.netdb.core.document.SignedDocument;
import net.redwater.netdb.core.record.ClientPublicKey;
import net.redwater.netdb.core.record.EntryPoint;
import net.redwater.netdb.core.record.OperatorKey;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.routing.Operators;
import net.redwater.netdb.router.Client;
import net.redwater.netdb.router.LookupResult;
import net.redwater.netdb.router.LoopbackNetwork;
import net.redwater.netdb.router.PublishResult;
import net.redwater.netdb.router.Router;
import net.redwater.netdb.router.config.ClientKeyFile;
import net.redwater.netdb.router.config.NetworkFile;
import net.redwater.netdb.router.config.ServiceKeyFile;
import net.redwater.netdb.router.storage.DatabaseFiles;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every operation of the API description, against a router in a network. */
final class HttpApiServerTest {
    private static final RecordKey GATEWAY = new RecordKey(1, 2, 3, 4);

    @TempDir
    private static Path directory;

    private static LoopbackNetwork network;
    private static Router router;
    private static HttpApiServer server;
    private static ValidatingApiClient api;

    private final String keyText = TestRequests.createKeyText();
    private final ServiceIdentity service = ServiceKeyFile.parse(keyText);
    private final String address = service.address().toString();

    @BeforeAll
    static void startNetwork() throws IOException {
        network = new LoopbackNetwork(directory);
        router = network.startRouter("api");
        server = HttpApiServer.start(router);
        api = new ValidatingApiClient(server, router.getApiToken());
    }

    @AfterAll
    static void stopNetwork() {
        server.close();
        network.close();
    }

    @Test
    void floodfillListHasEveryFounder() throws Exception {
        JsonNode floodfills = api.callOperation("listFloodfills", 200).get("floodfills");

        assertThat(floodfills
                        .valueStream()
                        .map(floodfill -> floodfill.get("key").asText() + "@"
                                + floodfill.get("udp").asText()))
                .containsExactlyInAnyOrderElementsOf(network.getDefinition().seeds().stream()
                        .map(Object::toString)
                        .toList());
    }

    @Test
    void exportedNetworkHasTheFingerprintAndTakesNoDocumentWithoutOperatorKeys() throws Exception {
        JsonNode export = api.callOperation("exportNetwork", 200);
        NetworkDefinition exported =
                NetworkFile.parse("export", export.get("network_file").asText());
        Operators operators = new Operators(List.of(OperatorKey.of(new byte[CryptoSuite.KEY_BYTES])), 1);
        NetworkDocument draft = DocumentChain.of(new StandardCryptoSuite(), exported.withOperators(operators))
                .createDraft();
        String document = new SignedDocument(draft, List.of()).toBase64();

        assertThat(exported.seeds())
                .containsExactlyInAnyOrderElementsOf(network.getDefinition().seeds());
        assertThat(export.get("fingerprint").asText())
                .isEqualTo(NetworkFile.computeFingerprint(network.getDefinition()));
        assertThat(api.callOperation("submitDocument", parseJson("{'document': '" + document + "'}"), 400)
                        .get("message")
                        .asText())
                .contains("has no operator keys");
    }

    @Test
    void lookupReturnsPublishedRecord() throws Exception {
        assertThat(api.callOperation("lookupRecord", address, 404).get("status").asText())
                .isEqualTo("NOT_FOUND");

        JsonNode saved = api.callOperation("publishRecord", createBody(4_294_967_295L), 200);
        JsonNode found = api.callOperation("lookupRecord", "%20" + address.toUpperCase(Locale.ROOT), 200);

        assertThat(found.get("version")).isEqualTo(saved.get("version"));
        assertThat(found.at("/entry_points/0/tunnel_id").asLong()).isEqualTo(4_294_967_295L);
        assertThat(found.at("/entry_points/0/expires_at")).isEqualTo(found.get("expires_at"));
        assertThat(found.at("/options/name").asText()).isEqualTo("caf\u00e9");
        assertThat(api.callOperation("listReplicas", address, 200).get("closest"))
                .hasSize(8);
    }

    @Test
    void callsTimeOutWithoutFloodfills(@TempDir Path stoppedDirectory) throws Exception {
        try (LoopbackNetwork stopped = new LoopbackNetwork(stoppedDirectory)) {
            stopped.getFounders().forEach(Router::close);
            Router alone = stopped.startRouter("alone");
            try (HttpApiServer aloneServer = HttpApiServer.start(alone)) {
                ValidatingApiClient client =
                        new ValidatingApiClient(aloneServer, alone.getApiToken()).withTimeout("20ms");
                JsonNode options = parseJson("{'options': {'a': '1'}}");

                assertThat(client.callOperation("lookupRecord", address, 503)
                                .get("message")
                                .asText())
                        .contains("timeout of 20ms and was cancelled");
                assertThat(client.fetchPage("/metrics").body())
                        .contains("netdb_lookups_total{status=\"unavailable\"} 1.0");
                assertThat(List.of(
                                client.callOperation("publishRecord", createBody(1), 503),
                                client.callOperation(
                                        "withdrawRecord",
                                        JsonNodeFactory.instance.objectNode().put("key", keyText),
                                        503),
                                client.callOperation("registerService", createBody(2), 503),
                                client.callOperation("withdrawService", address, 503),
                                client.callOperation("replaceOptions", options, 503),
                                client.callOperation("updateOptions", options, 503)))
                        .allSatisfy(result ->
                                assertThat(result.get("message").asText()).contains("may still be saved"));
            }
        }
    }

    @Test
    void badTimeoutIsRefusedBeforeAnythingIsPublished() throws Exception {
        assertThat(api.withTimeout("11s")
                        .callOperation("publishRecord", createBody(1), 400)
                        .get("message")
                        .asText())
                .startsWith("timeout is \"11s\", expected 1ms to 10s");
        api.withTimeout("5").callOperation("lookupRecord", address, 400);
        api.callOperation("withdrawService", address + "?withdraw=false&timeout=1s", 400);

        api.withTimeout("10s").callOperation("lookupRecord", address, 404);
    }

    @Test
    void lastKnownParameterIsValidatedAndChangesNoAnswer() throws Exception {
        assertThat(api.callOperation("lookupRecord", address + "?last_known=soon", 400)
                        .get("message")
                        .asText())
                .startsWith("last_known is \"soon\", expected early or deadline");

        api.callOperation("lookupRecord", address + "?last_known=early", 404);
    }

    @Test
    void lookupReturnsRouterRecord() throws Exception {
        Router founder = network.getFounders().get(0);
        try (Client client = router.createClient("probe")) {
            LoopbackNetwork.waitForResult(
                    "the founder has published",
                    () -> client.lookup(founder.getKey()),
                    result -> result instanceof LookupResult.Found);
        }

        assertThat(api.callOperation("lookupRecord", founder.getKey().toString(), 200)
                        .at("/router/udp")
                        .asText())
                .isEqualTo(founder.getEndpoint().toString());
    }

    @Test
    void optionsAreReplacedMergedAndValidated() throws Exception {
        api.callOperation("replaceOptions", parseJson("{'options': {'a': '1', 'b': '2'}}"), 200);
        JsonNode saved = api.callOperation("updateOptions", parseJson("{'options': {'a': null, 'c': '3'}}"), 200);
        api.callOperation("updateOptions", parseJson("{'options': {'d': 4}}"), 400);
        api.callOperation("updateOptions", parseJson("{'options': {'d': '" + "x".repeat(800) + "'}}"), 400);

        for (JsonNode result : List.of(
                saved,
                api.callOperation("getOptions", 200),
                api.callOperation("lookupRecord", router.getKey().toString(), 200))) {
            assertThat(result.get("options")).isEqualTo(parseJson("{'b': '2', 'c': '3'}"));
        }
    }

    @Test
    void samplesRouters() throws Exception {
        assertThat(api.callOperation("sampleRouters", parseJson("{'count': 2}"), 200)
                        .get("routers"))
                .hasSize(2);
        assertThat(api.callOperation("sampleRouters", parseJson("{'count': 2, 'options': {'absent': null}}"), 200)
                        .get("routers"))
                .isEmpty();
        api.callOperation("sampleRouters", parseJson("{'count': 0}"), 400);
    }

    @Test
    void watchStreamsTheRecord() throws Exception {
        JsonNode saved = api.callOperation("publishRecord", createBody(1), 200);

        assertThat(api.callOperation("watchRecord", address, 200).get("version"))
                .isEqualTo(saved.get("version"));
    }

    @Test
    void passedRecordIsFoundUntilTheIdentityHasSeenANewerOne() throws Exception {
        api.callOperation("publishRecord", createBody(1), 200);
        JsonNode found = api.callOperation("lookupRecord", address, 200);
        ObjectNode request = JsonNodeFactory.instance
                .objectNode()
                .put("target", address)
                .set("signed_record", found.get("signed_record"));

        assertThat(found.get("public_key").asText())
                .isEqualTo(HexFormat.of().formatHex(service.signingKeyPair().publicKey()));
        assertThat(api.callOperation("verifyRecord", request, 200).get("entry_points"))
                .isEqualTo(found.get("entry_points"));
        api.callOperation("publishRecord", createBody(2), 200);
        api.callOperation("lookupRecord", address, 200);
        assertThat(api.callOperation("verifyRecord", request, 400)
                        .get("message")
                        .asText())
                .contains("newer version");
        assertThat(api.callOperation("verifyRecord", request.put("signed_record", "?"), 400)
                        .get("message")
                        .asText())
                .contains("base64");
    }

    @Test
    void onlyMaxAgeReusesAnAnswer() throws Exception {
        ValidatingApiClient reusing = api.withQuery("max_age=1h");
        JsonNode first = api.callOperation("publishRecord", createBody(1), 200).get("version");
        reusing.callOperation("lookupRecord", address, 200);
        JsonNode second = api.callOperation("publishRecord", createBody(2), 200).get("version");

        assertThat(reusing.callOperation("lookupRecord", address, 200).get("version"))
                .isEqualTo(first);
        assertThat(api.callOperation("lookupRecord", address, 200).get("version"))
                .isEqualTo(second);
        assertThat(reusing.callOperation("lookupRecord", address, 200).get("version"))
                .isEqualTo(second);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            lookupRecord | max_age=2h     | maximum age is 7200s, expected 0s to 1h
            lookupRecord | max_age=30     | max_age: expected a duration
            watchRecord  | interval=500ms | interval is 0.5s, expected 1s to 1d
            """)
    void refusesBadDuration(String operationId, String query, String expectedMessage) throws Exception {
        assertThat(api.withQuery(query)
                        .callOperation(operationId, address, 400)
                        .get("message")
                        .asText())
                .startsWith(expectedMessage);
    }

    @Test
    void refusesBadInput() throws Exception {
        String mistypedAddress =
                address.substring(0, 30) + (address.charAt(30) == 'a' ? 'b' : 'a') + address.substring(31);

        assertThat(api.callOperation("lookupRecord", mistypedAddress, 400)
                        .get("message")
                        .asText())
                .contains("checksum");
        assertThat(api.callOperation("publishRecord", createBody(1).put("key", "wrong"), 400)
                        .get("message")
                        .asText())
                .contains("service key");
        api.callOperation("publishRecord", createBody(1).put("key", "x".repeat(RequestAggregator.MAX_BODY_BYTES)), 413);
    }

    @Test
    void batchReportsEachLineAndEnds() throws Exception {
        String otherKeyText = TestRequests.createKeyText();
        String otherAddress = ServiceKeyFile.parse(otherKeyText).address().toString();
        String padding = " ".repeat(RequestAggregator.MAX_BODY_BYTES);

        List<JsonNode> results = api.callBatch(
                "registerBatch",
                "\uFEFF" + createBody(1) + "\r\n" + padding + "\r\n"
                        + createBody(2).put("key", otherKeyText),
                200);

        assertThat(results)
                .map(result -> result.get("line") + " " + result.get("status").asText() + " "
                        + result.get("address").asText())
                .containsExactlyInAnyOrder("1 SAVED " + address, "3 SAVED " + otherAddress);
        assertThat(results)
                .map(result -> result.get("completed_count") + "/" + result.get("total_count"))
                .containsExactly("1/2", "2/2");
        assertThat(api.callBatch("withdrawBatch", address + "\n" + address + "\n", 200))
                .map(result -> result.get("line") + " " + result.get("status").asText())
                .containsExactlyInAnyOrder("1 SAVED", "2 NOT_FOUND");
        assertThat(api.callBatch("unregisterBatch", otherAddress, 200))
                .map(result -> result.get("status").asText())
                .containsExactly("UNREGISTERED");
        assertThat(api.callBatch("withdrawBatch", "\n", 200)).isEmpty();
        api.callOperation("lookupRecord", address, 404);
        api.callOperation("lookupRecord", otherAddress, 200);
    }

    @Test
    void invalidOrOversizedBatchChangesNothing() throws Exception {
        assertThat(api.callBatch("registerBatch", createBody(1) + "\n{}\n", 400))
                .map(result -> result.get("message").asText())
                .containsExactly("line 2: key is missing, expected string");
        api.callBatch("registerBatch", createBody(1) + " ".repeat(HttpApiServer.MAX_BATCH_BYTES), 413);

        assertThat(router.getServices().list().join())
                .noneMatch(registered -> registered.address().equals(service.address()));
    }

    /** Either would exhaust the default heap in a body of 16 MiB. */
    @Test
    void batchWithALongLineOrTooManyOptionsIsRefused() throws Exception {
        assertThat(api.callBatch("registerBatch", "\n[" + "{},".repeat(RequestAggregator.MAX_BODY_BYTES) + "{}]", 400))
                .map(result -> result.get("message").asText())
                .containsExactly("line 2: it has 98308 bytes, expected one service per line in at most 32768");

        ObjectNode body = createBody(1);
        ObjectNode options = body.putObject("options");
        for (int index = 0; index < 500; index++) {
            options.put(Integer.toString(index), "");
        }
        assertThat(api.callBatch("registerBatch", (body + "\n").repeat(513) + "{}", 400))
                .map(result -> result.get("message").asText())
                .containsExactly(
                        "line 513: the batch has more than 256000 options and authorized clients; split it into several batches");
    }

    @Test
    void everyOperationUnderV1RefusesWrongToken() throws Exception {
        ValidatingApiClient unauthorized = new ValidatingApiClient(server, "wrong-token");
        ApiDescription description = new ApiDescription();
        for (String operationId : description.getOperationIds()) {
            if (description.getOperation(operationId).pathTemplate().startsWith("/v1/")) {
                assertThat(unauthorized
                                .callOperation(operationId, address, 401)
                                .get("status")
                                .asText())
                        .isEqualTo("REJECTED");
            }
        }
    }

    @Test
    void standbyKeepsItsRoleKeyAndClientsAcrossARestart(@TempDir Path keyDirectory) throws Exception {
        ServiceKeyFile.createDelegated(keyDirectory.resolve("host.key"), service, Duration.ofDays(1));
        ClientPublicKey client = ClientKeyFile.create(keyDirectory.resolve("client.key"));
        String target = address + "."
                + ClientKeyFile.read(keyDirectory.resolve("client.key")).text();
        ObjectNode body = TestRequests.createPublishBody(
                Files.readString(keyDirectory.resolve("host.key")),
                createRecord(1).withAuthorizedClients(List.of(client)));
        JsonNode saved = api.callOperation("publishRecord", body, 200);
        api.callOperation("publishRecord", body.put("standby", true), 400);
        try (Router host = network.startRouter("standby");
                HttpApiServer hostServer = HttpApiServer.start(host)) {
            ValidatingApiClient hostApi = new ValidatingApiClient(hostServer, host.getApiToken());
            assertThat(hostApi.callOperation("registerService", body, 200)
                            .get("status")
                            .asText())
                    .isEqualTo("STANDBY");
            assertThat(hostApi.callOperation("registerService", body.deepCopy().without("authorized_clients"), 400)
                            .get("message")
                            .asText())
                    .contains("authorized clients");
            assertThat(hostApi.callOperation("registerService", body.deepCopy().put("key", keyText), 400)
                            .get("message")
                            .asText())
                    .contains("newer delegation");
        }
        try (Router host = network.startRouter("standby");
                HttpApiServer hostServer = HttpApiServer.start(host)) {
            ValidatingApiClient hostApi = new ValidatingApiClient(hostServer, host.getApiToken());
            LoopbackNetwork.waitUntil(
                    "the standby has found the record",
                    () -> host.getServices().list().join().get(0).lastResult().orElse(null)
                            instanceof PublishResult.Standby);
            JsonNode entry = hostApi.callOperation("listServices", 200).at("/services/0");
            assertThat(entry.at("/authorized_clients/0").asText()).isEqualTo(client.text());
            assertThat(entry.has("delegation_expires_at")).isTrue();
            hostApi.callOperation("withdrawService", address + "?withdraw=no", 400);
            hostApi.callOperation("withdrawService", address + "?withdraw=false", 200);
            hostApi.callOperation("withdrawService", address + "?withdraw=false", 404);
        }
        assertThat(api.callOperation("lookupRecord", target, 200).get("version"))
                .isEqualTo(saved.get("version"));
        assertThat(api.callOperation("lookupRecord", address, 400)
                        .get("message")
                        .asText())
                .contains("authorized");

        api.callOperation(
                "withdrawRecord", JsonNodeFactory.instance.objectNode().put("key", keyText), 200);
        api.callOperation("lookupRecord", target, 404);
    }

    @Test
    void anotherRouterWidensTheReadersOnlyWhenToldTo() throws Exception {
        ObjectNode restricted = createBody(1);
        restricted.putArray("authorized_clients");
        api.callOperation("publishRecord", restricted, 200);
        try (Router host = network.startRouter("widening");
                HttpApiServer hostServer = HttpApiServer.start(host)) {
            ValidatingApiClient hostApi = new ValidatingApiClient(hostServer, host.getApiToken());
            assertThat(hostApi.callOperation("publishRecord", createBody(2), 400)
                            .get("message")
                            .asText())
                    .contains("widen_readers");
            hostApi.callOperation("registerService", createBody(2).put("standby", true), 400);
            assertThat(hostApi.callOperation("getHealth", 503).toString()).contains("authorized clients");
            api.callOperation("lookupRecord", address, 400);

            hostApi.callOperation("registerService", createBody(2).put("widen_readers", "yes"), 400);
            hostApi.callOperation(
                    "registerService", createBody(2).put("widen_readers", true).put("standby", false), 200);
            api.callOperation("lookupRecord", address, 200);
        }
    }

    @Test
    void registeredServiceIsRepublishedAfterRestartUntilWithdrawn() throws Exception {
        long version;
        try (Router host = network.startRouter("host");
                HttpApiServer hostServer = HttpApiServer.start(host)) {
            ValidatingApiClient hostApi = new ValidatingApiClient(hostServer, host.getApiToken());
            hostApi.callOperation("registerService", createBody(1), 200);
            version = hostApi.callOperation("registerService", createBody(2), 200)
                    .get("version")
                    .asLong();
        }
        DatabaseFiles.deleteSchedules(directory.resolve("host/state.db"));
        try (Router host = network.startRouter("host");
                HttpApiServer hostServer = HttpApiServer.start(host)) {
            ValidatingApiClient hostApi = new ValidatingApiClient(hostServer, host.getApiToken());
            LoopbackNetwork.waitUntil(
                    "the service is republished",
                    () -> host.getServices().list().join().get(0).lastResult().orElse(null)
                            instanceof PublishResult.Saved);

            assertThat(hostApi.callOperation("listServices", 200)
                            .at("/services/0/address")
                            .asText())
                    .isEqualTo(address);
            JsonNode found = api.callOperation("lookupRecord", address, 200);
            assertThat(found.get("version").asLong()).isGreaterThan(version);
            assertThat(found.at("/entry_points/0/tunnel_id").asLong()).isEqualTo(2);

            hostApi.callOperation("withdrawService", address, 200);
            hostApi.callOperation("withdrawService", address, 404);
            api.callOperation("lookupRecord", address, 404);
        }
    }

    @Test
    void expiredEntryPointsAreNeitherPublishedNorListed() throws Exception {
        EntryPoint expired = new EntryPoint(GATEWAY, 1, 1000);
        EntryPoint live = new EntryPoint(GATEWAY, 2, EntryPoint.RECORD_EXPIRY);
        JsonNode saved = api.callOperation(
                "registerService",
                TestRequests.createPublishBody(keyText, new ServiceRecord(List.of(expired, live), Map.of())),
                200);
        JsonNode rejected = api.callOperation(
                "registerService",
                TestRequests.createPublishBody(keyText, new ServiceRecord(List.of(expired), Map.of())),
                400);

        assertThat(rejected.get("message").asText()).contains("every entry point has expired");
        JsonNode listed = api.callOperation("listServices", 200).at("/services/0");
        assertThat(listed.at("/last_result/status").asText()).isEqualTo("SAVED");
        for (JsonNode result : List.of(saved, listed, api.callOperation("lookupRecord", address, 200))) {
            assertThat(result.findValuesAsText("tunnel_id")).containsExactly("2");
        }
        api.callOperation("withdrawService", address, 200);
    }

    @Test
    void resumedPublicationReportsTheEarlierSave() throws Exception {
        JsonNode saved = api.callOperation("registerService", createBody(1), 200);
        api.callOperation("withdrawService", saved.get("address").asText() + "?withdraw=false", 200);
        ValidatingApiClient resumingApi = api.withQuery("resume=true");

        api.withQuery("resume=yes").callOperation("streamPublication", createBody(1), 400);
        resumingApi.callOperation("streamPublication", createBody(1).put("widen_readers", true), 400);
        assertThat(resumingApi
                        .callOperation("streamPublication", createBody(1), 200)
                        .get("version"))
                .isEqualTo(saved.get("version"));
    }

    @Test
    void publicationEndsWithItsConnection() throws Exception {
        assertThat(api.callOperation("streamPublication", createBody(1), 200)
                        .get("status")
                        .asText())
                .isEqualTo("SAVED");

        // The router rejects a second publisher of a service while the first is open.
        LoopbackNetwork.waitForResult(
                "the publication is closed",
                () -> router.publishOnce(service, createRecord(2)),
                result -> result instanceof PublishResult.Saved);
    }

    @Test
    void clientIdentitiesAreCreatedOnFirstUseUpToLimit() throws Exception {
        for (int index = 1; index < NamedClients.MAX_CLIENT_COUNT; index++) {
            api.callOperation("lookupRecord", address + "?client=user" + index, 404);
        }
        assertThat(api.callOperation("listClients", 200).get("clients")).hasSize(NamedClients.MAX_CLIENT_COUNT);
        assertThat(api.callOperation("lookupRecord", address + "?client=extra", 400)
                        .get("message")
                        .asText())
                .contains("limit");

        api.callOperation("closeClient", "user1", 200);
        api.callOperation("closeClient", "user1", 404);
        api.callOperation("closeClient", "default", 400);
        api.callOperation("lookupRecord", address + "?client=", 400);
        api.callOperation("lookupRecord", address + "?client=extra", 404);
    }

    @Test
    void monitoringRevealsNoLookedUpAddress() throws Exception {
        api.callOperation("lookupRecord", address, 404);

        assertThat(api.callOperation("getHealth", 200).get("problems")).isEmpty();
        assertThat(List.of(
                        api.callOperation("getStatus", 200).toString(),
                        api.callOperation("getMetrics", 200).asText(),
                        api.fetchPage("/console/state").body()))
                .allSatisfy(text -> assertThat(text)
                        .contains("floodfill")
                        .doesNotContain(address, service.address().key().toString(), router.getApiToken()));
    }

    @Test
    void servesConsoleAndDescriptionWithoutToken() throws Exception {
        HttpResponse<String> console = api.fetchPage("/");

        assertThat(console.body()).contains("<html");
        assertThat(console.headers().firstValue("Content-Security-Policy")).isPresent();
        assertThat(api.fetchPage("/console.js").statusCode()).isEqualTo(200);
        assertThat(api.fetchPage("/api.token").statusCode()).isEqualTo(404);
        assertThat(api.fetchPage("/openapi.yaml").body()).startsWith("openapi: 3.1");
    }

    private ObjectNode createBody(long tunnelId) {
        return TestRequests.createPublishBody(keyText, createRecord(tunnelId));
    }

    private static ServiceRecord createRecord(long tunnelId) {
        return new ServiceRecord(
                List.of(new EntryPoint(GATEWAY, tunnelId, EntryPoint.RECORD_EXPIRY)), Map.of("name", "caf\u00e9"));
    }

    private static JsonNode parseJson(String singleQuoted) throws IOException {
        return new ObjectMapper().readTree(singleQuoted.replace('\'', '"'));
    }
}
