package net.redwater.netdb.cli;

import static net.redwater.netdb.cli.NetdbCommandTest.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import net.redwater.netdb.cli.router.LoopbackWebServer;
import net.redwater.netdb.core.document.SignedDocument;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.routing.Operators;
import net.redwater.netdb.router.config.ContactText;
import net.redwater.netdb.router.config.DataDirectory;
import net.redwater.netdb.router.config.DocumentFile;
import net.redwater.netdb.router.config.NetworkFile;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The sources of a network file, through {@code netdb init}, which shares them with {@code netdb join} and starts no router. */
final class NetworkUrlTest {
    @TempDir
    private Path directory;

    private LoopbackWebServer server;
    private OperatorFiles operators;
    private Path firstFile;
    private NetworkDefinition first;
    private NetworkDefinition current;
    private String fingerprint;

    @BeforeEach
    void startServer() throws Exception {
        server = new LoopbackWebServer(directory);
        operators = OperatorFiles.create(directory);
        firstFile = operators.createNetwork();
        first = NetworkFile.read(firstFile);
        fingerprint = NetworkFile.computeFingerprint(first);
        Path document = directory.resolve("document.toml");
        runCommand(
                        "document",
                        "create",
                        "--network",
                        firstFile,
                        "--out",
                        document,
                        "--seed",
                        operators.createContact(4))
                .assertExitCode(0);
        operators.signDocument(document);
        current = first.withDocuments(List.of(DocumentFile.read(document).toBase64()));
    }

    @AfterEach
    void stopServer() {
        server.close();
    }

    @Test
    void firstValidUrlGivesTheSignedValuesOnly() throws IOException {
        String missing = server.addResponse("/missing", 404, "");
        String page = server.addResponse("/page", 200, "<html>\u001b[2J");
        String valid = addFile("/valid", current.withSeeds(List.of(ContactText.parse(operators.createContact(9)))));

        CommandResult result = initializeRouter(
                "--network", missing, "--network", page, "--network", valid, "--fingerprint", fingerprint);

        assertThat(result.assertExitCode(0).stderr())
                .contains("status is 404", "invalid TOML")
                .doesNotContain("\u001b");
        assertThat(readInstalledNetwork()).isEqualTo(current);
    }

    @Test
    void olderFileReplacesTheFingerprintAndCannotRollTheDocumentBack() throws IOException {
        initializeRouter("--network", firstFile, "--network", addFile("/current", current))
                .assertExitCode(0);

        initializeRouter("--network", addFile("/first", first)).assertExitCode(0);
        initializeRouter("--network", firstFile).assertExitCode(0);
        initializeRouter("--network", server.addResponse("/down", 503, "")).assertExitCode(0);

        assertThat(readInstalledNetwork()).isEqualTo(current);
    }

    @Test
    void serverCannotChooseTheNetworkItsKeysOrItsDocument() throws IOException {
        OperatorFiles others = OperatorFiles.create(directory.resolve("other"));
        Operators otherKeys = NetworkFile.read(others.createNetwork()).operators();
        SignedDocument signed = SignedDocument.parseBase64(current.documents().get(0));
        SignedDocument forged = new SignedDocument(signed.content().withSeeds(first.seeds()), signed.signatures());
        Map<String, NetworkDefinition> networksByError = Map.of(
                "fingerprint", first.withOperators(otherKeys),
                "other operator keys", first.withOperators(null),
                "is invalid", first.withDocuments(List.of(forged.toBase64())));

        networksByError.forEach((error, network) -> assertThat(initializeRouter(
                                "--network",
                                addFile("/" + error.length() + error.charAt(0), network),
                                "--fingerprint",
                                fingerprint)
                        .assertExitCode(3)
                        .stderr())
                .contains(error));
        String url = addFile("/current", current);
        initializeRouter("--network", url).assertBadInput("needs --fingerprint");
        initializeRouter("--network", url.replace("https:", "http:"), "--fingerprint", fingerprint)
                .assertBadInput("https://");

        assertThat(directory.resolve("new")).doesNotExist();
    }

    @Test
    void networkAdoptsKeysFromAFileButNotFromAServer() throws IOException {
        Path keyless = directory.resolve("keyless.toml");
        NetworkFile.write(keyless, first.withOperators(null));
        initializeRouter("--network", keyless, "--network", addFile("/keys", first))
                .assertExitCode(0);
        assertThat(readInstalledNetwork().operators()).isNull();

        initializeRouter("--network", firstFile).assertExitCode(0);
        initializeRouter("--network", keyless).assertExitCode(0);

        assertThat(readInstalledNetwork()).isEqualTo(first);
    }

    private String addFile(String path, NetworkDefinition network) {
        return server.addResponse(path, 200, NetworkFile.formatDefinition(network));
    }

    private CommandResult initializeRouter(Object... options) {
        return runCommand(Stream.concat(Stream.of("init", "--data-dir", directory.resolve("new")), Stream.of(options))
                .toArray());
    }

    private NetworkDefinition readInstalledNetwork() throws IOException {
        return new DataDirectory(directory.resolve("new")).readNetwork();
    }
}
