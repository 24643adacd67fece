package net.redwater.netdb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.redwater.netdb.cli.api.ResultPrinter;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.router.config.ContactText;
import net.redwater.netdb.router.config.NetworkFile;
import net.redwater.netdb.router.config.ServiceKeyFile;
import net.redwater.netdb.router.runtime.LoopbackPorts;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The commands and errors that need no running router. */
final class NetdbCommandTest {
    @TempDir
    private Path directory;

    @Test
    void everyCommandHasHelp() {
        for (String name : NetdbCommand.createCommandLine().getSubcommands().keySet()) {
            assertThat(runCommand(name, "--help").assertExitCode(0).stdout()).startsWith("Usage: netdb " + name);
        }
    }

    @Test
    void optionsRemoveRefusesANameThatTheLocaleCouldNotDecode() {
        runCommand("options", "remove", "--data-dir", directory, "r\uFFFD\uFFFDgion")
                .assertBadInput("cannot decode");
    }

    @Test
    void completionCoversCommandsAndOptions() {
        assertThat(runCommand("completion").assertExitCode(0).stdout())
                .contains("create-network", "--keep-alive", "complete -F");
    }

    @Test
    void keygenWritesPrivateFileAndNeverOverwrites() throws IOException {
        Path keyFile = directory.resolve("service.key");
        JsonNode result = runCommand("keygen", "--json", "--out", keyFile)
                .assertExitCode(0)
                .parseJson();

        runCommand("keygen", "--out", keyFile).assertBadInput(keyFile.toString(), "already exists");
        assertThat(ServiceKeyFile.read(keyFile).address())
                .hasToString(result.get("address").asText());
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(keyFile)))
                .isEqualTo("rw-------");
    }

    @Test
    void privateFlagIsStoredAndDelegated() throws IOException {
        Path privateKey = directory.resolve("private.key");
        Path publicKey = directory.resolve("public.key");
        runCommand("keygen", "--private", "--out", privateKey).assertExitCode(0);
        runCommand("keygen", "--out", publicKey).assertExitCode(0);

        runCommand("delegate", "--key", privateKey, "--out", directory.resolve("inherited.key"))
                .assertExitCode(0);
        runCommand("delegate", "--private", "--key", publicKey, "--out", directory.resolve("flagged.key"))
                .assertExitCode(0);

        for (String name : List.of("private.key", "inherited.key", "flagged.key")) {
            assertThat(ServiceKeyFile.read(directory.resolve(name)).isPrivate())
                    .as(name)
                    .isTrue();
        }
        assertThat(ServiceKeyFile.read(publicKey).isPrivate()).isFalse();
        runCommand("keygen", "--private", "--client", "--out", directory.resolve("client.key"))
                .assertBadInput("--private");
    }

    @Test
    void emptyPathIsRefused() {
        runCommand("status", "--data-dir", "").assertBadInput("--data-dir", "the path is empty");
    }

    @Test
    void mistypedAddressFailsItsChecksum() throws IOException {
        char[] address = runCommand("keygen", "--out", directory.resolve("service.key"))
                .stdout()
                .strip()
                .toCharArray();
        address[20] = address[20] == 'a' ? 'b' : 'a';

        CommandResult result = runCommand("lookup", "--json", "--data-dir", directory, new String(address));
        result.assertBadInput("checksum");
        assertThat(result.parseJson().get("status").asText()).isEqualTo("REJECTED");
    }

    @ParameterizedTest
    @CsvSource({
        "'', ROUTER_KEY:TUNNEL_ID",
        ":abc, decimal",
        ":-1, tunnel ID is -1",
        ":4294967296, 0 to 4294967295",
        "00:1, 66 characters"
    })
    void refusesInvalidEntryPoint(String suffix, String expectedMessage) {
        runCommand("publish", "--data-dir", directory, "--key", "unused", "--entry-point", TestService.GATEWAY + suffix)
                .assertBadInput("--entry-point", expectedMessage);
    }

    @Test
    void reportsMissingFilesByName() {
        runCommand("status", "--data-dir", directory).assertBadInput(directory.toString(), "router.toml");
        runCommand(
                        "publish",
                        "--data-dir",
                        directory,
                        "--key",
                        directory.resolve("missing.key"),
                        "--entry-point",
                        TestService.GATEWAY + ":1")
                .assertBadInput("missing.key", "no such file");
    }

    @ParameterizedTest
    @CsvSource({"name=caf\uFFFD, UTF-8", "port=443, \"port\" is repeated", "name, NAME=VALUE"})
    void refusesInvalidOption(String option, String expectedMessage) {
        runCommand(
                        "publish",
                        "--data-dir",
                        directory,
                        "--key=unused",
                        "--option=port=80",
                        "--option=" + option,
                        "--entry-point=" + TestService.GATEWAY + ":1")
                .assertBadInput("--option", expectedMessage);
    }

    @Test
    void listsCommandsIfNoneIsGiven() {
        runCommand().assertBadInput("Commands:", "lookup");
    }

    @Test
    void stoppedRouterIsUnavailable() throws IOException {
        runCommand("init", "--data-dir", directory, "--api-listen", LoopbackPorts.reserveEndpoint())
                .assertExitCode(0);

        CommandResult result = runCommand("lookup", "--json", "--data-dir", directory, TestService.GATEWAY)
                .assertExitCode(3);
        assertThat(result.stderr()).contains("netdb router --data-dir " + directory);
        assertThat(result.parseJson().get("status").asText()).isEqualTo("UNAVAILABLE");
    }

    @Test
    void initKeepsIdentityAndRefusesContradictingOption() {
        String contact = runCommand("init", "--data-dir", directory, "--udp-advertise", "[2001:db8::1]:7650")
                .assertExitCode(0)
                .stdout();

        assertThat(runCommand("init", "--data-dir", directory).stdout()).isEqualTo(contact);
        assertThat(ContactText.parse(contact).endpoint().isIpv4()).isFalse();
        runCommand("init", "--data-dir", directory, "--floodfill", "off").assertBadInput("--floodfill", "router.toml");
    }

    @Test
    void restoreGivesANewDirectoryTheIdentityOfTheBackup() {
        Path original = directory.resolve("original");
        Path backup = directory.resolve("backup");
        Path restored = directory.resolve("restored");
        String contact = runCommand("init", "--data-dir", original, "--udp-advertise", "192.0.2.1:7650")
                .assertExitCode(0)
                .stdout();

        runCommand("backup", "--data-dir", original, "--out", backup).assertExitCode(0);
        runCommand("restore", "--data-dir", restored, "--from", backup).assertExitCode(0);

        assertThat(runCommand("init", "--data-dir", restored).stdout()).isEqualTo(contact);
        runCommand("backup", "--data-dir", original, "--out", backup).assertBadInput("backup", "exists");
    }

    @Test
    void createNetworkAcceptsContactsFromWindowsTextFile() throws IOException {
        List<String> contacts = initializeFounders();
        Path networkFile = directory.resolve("network.toml");

        runCommand(
                        "create-network",
                        "--out",
                        networkFile,
                        "--founder",
                        "\uFEFF" + contacts.get(0) + "\r",
                        contacts.get(1) + "\r",
                        contacts.get(2))
                .assertExitCode(0);

        assertThat(networkFile).content().contains(contacts);
    }

    @Test
    void initRefusesAnotherNetworkForSameDirectory() {
        List<String> contacts = initializeFounders();
        for (String name : List.of("first.toml", "second.toml")) {
            CommandResult result = runCommand(
                    "create-network",
                    "--out",
                    directory.resolve(name),
                    "--founder",
                    contacts.get(0),
                    contacts.get(1),
                    contacts.get(2));
            assertThat(result.assertExitCode(0).stderr()).contains("--no-address-prefix-rules");
        }

        runCommand("init", "--data-dir", directory, "--network", directory.resolve("first.toml"))
                .assertExitCode(0);
        runCommand("init", "--data-dir", directory, "--network", directory.resolve("first.toml"))
                .assertExitCode(0);
        runCommand("init", "--data-dir", directory, "--network", directory.resolve("second.toml"))
                .assertBadInput("second.toml", "differs");
    }

    @Test
    void initTakesOverTheSeedsOfTheSameNetwork() throws Exception {
        List<String> contacts = initializeFounders();
        Path originalFile = directory.resolve("original.toml");
        Path updatedFile = directory.resolve("updated.toml");
        runCommand(
                        "create-network",
                        "--out",
                        originalFile,
                        "--founder",
                        contacts.get(0),
                        contacts.get(1),
                        contacts.get(2))
                .assertExitCode(0);
        runCommand("init", "--data-dir", directory, "--network", originalFile).assertExitCode(0);
        NetworkDefinition original = NetworkFile.read(originalFile);
        NetworkDefinition updated = original.withSeeds(original.seeds().subList(1, 3));
        NetworkFile.write(updatedFile, updated);

        runCommand("init", "--data-dir", directory, "--network", updatedFile).assertExitCode(0);

        assertThat(NetworkFile.read(directory.resolve("network.toml"))).isEqualTo(updated);
    }

    @Test
    void refusesImpossibleDevnetSizes() {
        runCommand("devnet", "--dir", directory, "--floodfills", 2).assertBadInput("--floodfills is 2");
        runCommand("devnet", "--dir", directory, "--floodfills", 8, "--routers", 5)
                .assertBadInput("--routers", "is 5, expected 8");
    }

    @Test
    void textOutputEscapesControlCharactersOfRecord() {
        ObjectNode record = JsonNodeFactory.instance.objectNode();
        record.putObject("options").put("note", "a\u001b[2J\nb");

        assertThat(ResultPrinter.formatRecord(record)).isEqualTo("\n  option note=a\\u001b[2J\\u000ab");
    }

    @Test
    void simulateWritesAReportThatNamesTheStandInCryptography() throws IOException {
        Path file = Files.writeString(directory.resolve("scenario.toml"), """
                duration = "2s"
                network = { routers = 10, floodfills = 4, services = 2 }
                load = { lookups_per_second = 10 }
                """);

        JsonNode report = runCommand("scenario", "simulate", file, "--json", "--out", directory)
                .assertExitCode(0)
                .parseJson();

        assertThat(report.at("/lookups/by_status/FOUND").asInt()).isPositive();
        assertThat(directory.resolve("report.json")).content().contains("stand-in");
    }

    @Test
    void exploreReportsItsSeedsAndRefusesAnEmptyRange() throws IOException {
        JsonNode result = runCommand(
                        "scenario", "explore", "--first-seed", 4, "--count", 1, "--json", "--out", directory)
                .assertExitCode(0)
                .parseJson();

        assertThat(result)
                .hasToString(
                        "{\"first_seed\":4,\"count\":1,\"assertions\":true,\"seed_counts\":{\"wrong_answer\":0,\"lost_record\":0,"
                                + "\"anonymity_leak\":0,\"exception\":0,\"late_replication\":0,\"failed_call\":0},"
                                + "\"excused\":{\"failure_count\":"
                                + result.at("/excused/failure_count").longValue()
                                + ",\"overload_count\":0,\"wrong_answer_count\":0,\"confirmed_count\":0,"
                                + "\"not_found_count\":0,\"saved_count\":0,\"hostile_count\":0},\"failures\":[]}");
        runCommand("scenario", "explore", "--count", 0).assertBadInput("--count is 0");
    }

    /** Returns the contacts of three new routers. */
    private List<String> initializeFounders() {
        return IntStream.rangeClosed(1, 3)
                .mapToObj(index -> runCommand(
                                "init",
                                "--data-dir",
                                directory.resolve("founder-" + index),
                                "--udp-advertise",
                                "192.0.2." + index + ":7650")
                        .stdout()
                        .strip())
                .toList();
    }

    static CommandResult runCommand(Object... arguments) {
        StringWriter stdout = new StringWriter();
        StringWriter stderr = new StringWriter();
        String[] argumentTexts = Stream.of(arguments).map(Object::toString).toArray(String[]::new);
        int exitCode = NetdbCommand.createCommandLine(argumentTexts)
                .setOut(new PrintWriter(stdout))
                .setErr(new PrintWriter(stderr))
                .execute(argumentTexts);
        return new CommandResult(exitCode, stdout.toString(), stderr.toString());
    }
}
