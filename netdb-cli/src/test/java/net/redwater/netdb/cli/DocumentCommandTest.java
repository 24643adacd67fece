package net.redwater.netdb.cli;

import static net.redwater.netdb.cli.NetdbCommandTest.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import net.redwater.netdb.core.document.DocumentChain;
import net.redwater.netdb.core.document.SignedDocument;
import net.redwater.netdb.router.config.DocumentFile;
import net.redwater.netdb.router.config.NetworkFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The operators' offline work. */
final class DocumentCommandTest {
    @TempDir
    private Path directory;

    private OperatorFiles operators;
    private Path network;
    private Path document;

    @BeforeEach
    void createNetwork() throws IOException {
        operators = OperatorFiles.create(directory);
        network = operators.createNetwork();
        document = directory.resolve("document.toml");
    }

    @Test
    void signedFileHasEveryOptionAndVerifies() throws IOException {
        String survivor = "ab".repeat(32);
        createDocument(
                        "--service-lifetime",
                        "5m",
                        "--rotation-period",
                        "12h",
                        "--protocol-version",
                        1,
                        "--threshold",
                        3,
                        "--deny",
                        "cd".repeat(32),
                        "198.51.100.0/24",
                        "2001:db8::/48",
                        "--survivor",
                        survivor,
                        "ef".repeat(32),
                        "--seed",
                        operators.createContact(4))
                .assertExitCode(0);

        operators.signDocument(document);

        SignedDocument signed = DocumentFile.read(document);
        assertThat(SignedDocument.decode(signed.encode())).isEqualTo(signed);
        CryptoSuite crypto = new StandardCryptoSuite();
        assertThat(DocumentChain.of(crypto, NetworkFile.read(network))
                        .addDocument(crypto, signed)
                        .getKeyChangeCount())
                .isEqualTo(1);
        assertThat(inspectDocument().stdout())
                .contains(
                        "service_lifetime 5m, router_lifetime 66m, rotation_period 12h, rotation_spread 12h",
                        "+ protocol_version 1",
                        "- threshold 2",
                        "+ threshold 3",
                        "+ deny router " + "cd".repeat(8),
                        "+ deny addresses 198.51.100.0/24",
                        "+ survivor " + survivor,
                        "@192.0.2.4:7650",
                        "Submit by:",
                        "Signatures: 2 of the 2");
    }

    @Test
    void signaturesSurviveReformattingButNoChangeOfAValue() throws IOException {
        createDocument().assertExitCode(0);
        runCommand("document", "sign", document, "--key", operators.getKeyFile(2))
                .assertExitCode(0);
        Files.writeString(
                document,
                "\uFEFF# Reviewed.\r\n" + Files.readString(document).strip().replace("\n", "\r\n"));

        operators.signDocument(document);

        assertThat(inspectDocument().stdout()).contains("Signatures: 3 of the 2");
        assertThat(document).content().contains("# Reviewed.");
        Files.writeString(document, Files.readString(document).replace("protocol_version = 0", "protocol_version = 1"));
        assertThat(inspectDocument().stdout()).contains("Signatures: 0 of the 2", "the document has changed");
        operators.signDocument(document);
        assertThat(inspectDocument().stdout()).contains("Signatures: 2 of the 2");
    }

    @Test
    void signRefusesOtherKeysAndFiles() throws IOException {
        createDocument().assertExitCode(0);
        String unsigned = Files.readString(document);
        Path stranger = OperatorFiles.create(directory.resolve("other")).getKeyFile(0);

        runCommand("document", "sign", document, "--key", stranger, "--network", network)
                .assertBadInput("not one of the operator keys");
        runCommand("document", "sign", document, "--key", directory.resolve("router-1/identity.key"))
                .assertBadInput("got a router key");
        runCommand("document", "sign", network, "--key", stranger).assertBadInput("this is a network file");

        assertThat(document).hasContent(unsigned);
    }

    @ParameterizedTest
    @CsvSource({
        "--deny, 10.0.0.0/8, expected 16 to 32",
        "--deny, 192.0.2.7/24, expected 192.0.2.0/24",
        "--deny, abc, expected a router key",
        "--rotation-period, 10m, expected at least 4080 s",
        "--rotation-spread, 2d, rotation_spread",
        "--threshold, 4, expected 1 to the 3",
        "--operator, rwop, expected 64",
        "--submit-within, 1h, only to a change of parameters"
    })
    void createRefusesInvalidOptionAndWritesNothing(String option, String value, String message) {
        createDocument(option, value).assertBadInput(message);

        assertThat(document).doesNotExist();
    }

    @Test
    void createRefusesADocumentBeyondTheSizeLimit() {
        Stream<String> keys =
                IntStream.range(0, 760).mapToObj(index -> HexFormat.of().toHexDigits((long) index));

        createDocument(Stream.concat(Stream.of("--deny"), keys).toArray()).assertBadInput("expected at most 6144");
    }

    private CommandResult createDocument(Object... options) {
        return runCommand(Stream.concat(
                        Stream.of("document", "create", "--network", network, "--out", document), Stream.of(options))
                .toArray());
    }

    private CommandResult inspectDocument() {
        return runCommand("document", "inspect", document, "--network", network).assertExitCode(0);
    }
}
