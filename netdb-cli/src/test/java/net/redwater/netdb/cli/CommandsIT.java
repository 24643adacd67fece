package net.redwater.netdb.cli;

import static net.redwater.netdb.cli.NetdbProcess.runCommand;
import static net.redwater.netdb.cli.NetdbProcess.runJsonCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import net.redwater.netdb.cli.RunningDevnet.Member;
import net.redwater.netdb.cli.api.ApiClient;
import net.redwater.netdb.cli.api.ServiceRecordOptions;
import net.redwater.netdb.cli.devnet.DevnetLayout;
import net.redwater.netdb.cli.router.NetworkOptions;
import net.redwater.netdb.core.record.EntryPoint;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.router.CallTimeout;
import net.redwater.netdb.router.runtime.LoopbackPorts;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The commands that need running routers, against one small devnet. */
final class CommandsIT {
    @TempDir
    private static Path directory;

    private static RunningDevnet devnet;
    private static Path publisher;
    private static Path reader;

    @BeforeAll
    static void startDevnet() throws Exception {
        devnet = RunningDevnet.start(directory.resolve("path with spaces"), "--floodfills", 4, "--routers", 6);
        publisher = devnet.getRelay(0).dataDirectory();
        reader = devnet.getRelay(1).dataDirectory();
    }

    @AfterAll
    static void stopDevnet() throws Exception {
        devnet.close();
    }

    @Test
    void publishesRecordOfMaximumSizeAndRefusesLargerOne() throws Exception {
        EntryPoint entryPoint = ServiceRecordOptions.parseEntryPoint(TestService.GATEWAY + ":1");
        String padding = "x".repeat(4110 - new ServiceRecord(List.of(entryPoint), Map.of("data", "")).getSignedSize());
        assertThat(padding)
                .as("the longest value that record format 2 accepted")
                .hasSize(3849);
        TestService service = TestService.create(directory);

        service.assertLookupReturns(reader, service.publishRecord(publisher, 1, padding));
        runCommand(
                        "publish",
                        "--data-dir",
                        publisher,
                        "--key",
                        service.keyFile(),
                        "--entry-point",
                        TestService.GATEWAY + ":1",
                        "--option",
                        "data=x" + padding)
                .assertBadInput("4111", "4110");
    }

    @Test
    void ignoresLetterCaseAndSurroundingSpacesOfAddress() throws Exception {
        TestService service = TestService.create(directory);
        JsonNode saved = service.publishRecord(publisher, 7, "");

        JsonNode found = runJsonCommand(
                "lookup",
                "--data-dir",
                reader,
                "--client",
                "mail",
                " " + service.address().toUpperCase(Locale.ROOT) + "\n");
        assertThat(found.get("version")).isEqualTo(saved.get("version"));
    }

    @Test
    void looksUpEachLineOfStdinInOrderAndBeforeItsEnd() throws Exception {
        TestService service = TestService.create(directory);
        service.publishRecord(publisher, 7, "");
        List<String> lines = List.of(service.address(), "invalid", TestService.GATEWAY);
        try (NetdbProcess lookup = NetdbProcess.start("lookup", "-", "--json", "--data-dir", reader)) {
            try (PrintWriter input = new PrintWriter(lookup.process().outputWriter(), true)) {
                input.println(lines.get(0));
                lookup.waitUntil("the first result is printed", () -> Files.size(lookup.stdoutFile()) > 0);
                IntStream.range(1, 120).forEach(index -> input.println(lines.get(index % lines.size())));
            }

            List<JsonNode> results = new ObjectMapper()
                    .readerFor(JsonNode.class)
                    .<JsonNode>readValues(lookup.waitForExit().assertExitCode(2).stdout())
                    .readAll();
            List<String> statuses = List.of("FOUND", "REJECTED", "NOT_FOUND");
            assertThat(results)
                    .map(result ->
                            result.get("line") + " " + result.get("status").asText())
                    .isEqualTo(IntStream.range(0, 120)
                            .mapToObj(index -> (index + 1) + " " + statuses.get(index % lines.size()))
                            .toList());
        }
    }

    @Test
    void commandEndsWhenItsLauncherIsKilled() throws Exception {
        // The shell keeps stdin open, and ends when the last process has closed the pipe to cat.
        String script = "\"$0\" lookup - --data-dir \"$1\" | cat";
        try (NetdbProcess shell = NetdbProcess.startProcess(
                List.of("bash", "-c", script, System.getProperty("netdb.launcher"), reader.toString()), "")) {
            new PrintWriter(shell.process().outputWriter(), true).println("invalid");
            shell.waitUntil("the first result is printed", () -> Files.size(shell.stdoutFile()) > 0);
            ProcessHandle jvm = shell.process()
                    .children()
                    .flatMap(ProcessHandle::children)
                    .findAny()
                    .orElseThrow();

            jvm.parent().orElseThrow().destroyForcibly();

            shell.waitForExit().assertExitCode(0);
        }
    }

    @Test
    void watchWithAnIntervalShowsAnEarlyUpdateThatOutdatesThePassedRecord() throws Exception {
        TestService service = TestService.create(directory);
        service.publishRecord(publisher, 1, "first");
        String signedRecord = runJsonCommand("lookup", "--data-dir", publisher, service.address())
                .get("signed_record")
                .asText();
        assertThat(runJsonCommand("verify", "--data-dir", reader, service.address(), signedRecord)
                        .at("/options/data")
                        .asText())
                .isEqualTo("first");

        try (NetdbProcess watch =
                NetdbProcess.start("lookup", "--watch", "--interval=1s", "--data-dir", reader, service.address())) {
            watch.waitUntil(
                    "the first version is printed",
                    () -> Files.readString(watch.stdoutFile()).contains("data=first"));
            service.publishRecord(publisher, 2, "second");
            watch.waitUntil(
                    "the update is printed",
                    () -> Files.readString(watch.stdoutFile()).contains("data=second"));
        }
        runCommand("verify", "--data-dir", reader, service.address(), signedRecord)
                .assertBadInput("newer version");
    }

    @Test
    void reportsUnpublishedServiceAsNotFound() throws Exception {
        JsonNode result = runCommand(
                        "lookup",
                        "--json",
                        "--data-dir",
                        reader,
                        TestService.create(directory).address())
                .assertExitCode(1)
                .parseJson();

        assertThat(result.get("status").asText()).isEqualTo("NOT_FOUND");
        assertThat(result.get("confirmed").asBoolean()).isTrue();
    }

    @Test
    void batchRegistersTheServicesOfAFileAndWithdrawsThem() throws Exception {
        TestService service = TestService.create(directory);
        String line = "{\"key_file\": \"%s\", \"entry_points\": [{\"gateway\": \"" + TestService.GATEWAY
                + "\", \"tunnel_id\": 7}]}\r\n";
        Path file = service.keyFile().resolveSibling("services.jsonl");
        Files.writeString(file, line.formatted("service.key") + line.formatted("missing.key"));
        runCommand("service", "batch", "register", "--data-dir", publisher, file)
                .assertBadInput("line 2", "missing.key");

        Files.writeString(file, "\r\n" + line.formatted("service.key"));
        JsonNode saved = runJsonCommand("service", "batch", "register", "--data-dir", publisher, file);
        assertThat(saved.get("line").asInt()).isEqualTo(2);
        service.assertLookupReturns(reader, saved);

        Files.writeString(file, service.address() + "\n");
        runJsonCommand("service", "batch", "withdraw", "--data-dir", publisher, file);
        runCommand("lookup", "--data-dir", reader, service.address()).assertExitCode(1);
    }

    @Test
    void lookupListsBothActiveHostsUntilOnePublishesNoEntryPoints() throws Exception {
        TestService service = TestService.create(directory);
        Path key = service.keyFile();
        String entryPoint = TestService.GATEWAY + ":";
        runJsonCommand("service", "register", "--data-dir", publisher, "--key", key, "--entry-point", entryPoint + 1);
        runJsonCommand("service", "register", "--data-dir", reader, "--key", key, "--entry-point", entryPoint + 2);
        assertThat(runJsonCommand("lookup", "--data-dir", reader, service.address())
                        .findValuesAsText("tunnel_id"))
                .containsExactlyInAnyOrder("1", "2");

        runJsonCommand("service", "register", "--data-dir", publisher, "--key", key, "--no-entry-points");

        assertThat(runJsonCommand("lookup", "--data-dir", reader, service.address())
                        .findValuesAsText("tunnel_id"))
                .containsExactly("2");
        runJsonCommand("service", "unregister", "--data-dir", publisher, service.address());
        runJsonCommand("service", "unregister", "--data-dir", reader, service.address());
    }

    @Test
    void standbyWaitsUntilItsNewerDelegationReplacesAStolenKey() throws Exception {
        TestService service = TestService.create(directory);
        Path stolenKey = service.delegateKey("stolen.key");
        String entryPoint = TestService.GATEWAY + ":";
        runJsonCommand(
                "service",
                "register",
                "--data-dir",
                publisher,
                "--key",
                stolenKey,
                "--entry-point",
                entryPoint + "1@1h");
        JsonNode standby = runJsonCommand(
                "service",
                "register",
                "--standby",
                "--data-dir",
                reader,
                "--key",
                stolenKey,
                "--entry-point",
                entryPoint + 2);
        assertThat(standby.get("status").asText()).isEqualTo("STANDBY");
        runJsonCommand("service", "unregister", "--data-dir", publisher, service.address());
        JsonNode found = runJsonCommand("lookup", "--data-dir", reader, service.address());
        assertThat(found.get("version")).isEqualTo(standby.get("version"));
        assertThat(Instant.parse(found.at("/entry_points/0/expires_at").asText()))
                .isAfter(Instant.parse(found.get("expires_at").asText()));

        JsonNode saved = runJsonCommand(
                "service",
                "register",
                "--standby",
                "--data-dir",
                reader,
                "--key",
                service.delegateKey("new.key"),
                "--entry-point",
                entryPoint + 3);
        runCommand("publish", "--data-dir", publisher, "--key", stolenKey, "--entry-point", entryPoint + 4)
                .assertBadInput("newer delegation");
        service.assertLookupReturns(publisher, saved);
    }

    @Test
    void singlePublishListsTheTimeAtWhichADurationEnds() throws Exception {
        TestService service = TestService.create(directory);

        JsonNode saved = runJsonCommand(
                "publish",
                "--data-dir",
                publisher,
                "--key",
                service.keyFile(),
                "--entry-point",
                TestService.GATEWAY + ":1@5m");

        Instant publishTime = Instant.parse(saved.get("expires_at").asText())
                .minusMillis(NetworkParameters.createDefault(0).serviceLifetimeMillis());
        assertThat(Instant.parse(saved.at("/entry_points/0/expires_at").asText()))
                .isEqualTo(publishTime.plusSeconds(5 * 60));
    }

    @Test
    void standbyKeepsItsRoleUntilItIsPromoted() throws Exception {
        TestService service = TestService.create(directory);
        Path key = service.delegateKey("role.key");
        String entryPoint = TestService.GATEWAY + ":1@90m";
        runJsonCommand("publish", "--data-dir", publisher, "--key", key, "--entry-point", entryPoint);
        runJsonCommand(
                "service", "register", "--standby", "--data-dir", reader, "--key", key, "--entry-point", entryPoint);

        JsonNode updated =
                runJsonCommand("service", "register", "--data-dir", reader, "--key", key, "--entry-point", entryPoint);
        runCommand("service", "withdraw", "--data-dir", reader, service.address())
                .assertBadInput("standby");
        JsonNode promoted = runJsonCommand(
                "service", "register", "--no-standby", "--data-dir", reader, "--key", key, "--entry-point", entryPoint);

        assertThat(updated.get("status").asText()).isEqualTo("STANDBY");
        assertThat(promoted.at("/entry_points/0/expires_in").asText()).isEqualTo("90m");
        runJsonCommand("service", "withdraw", "--data-dir", reader, service.address());
    }

    @Test
    void onlyAuthorizedClientReadsTheRecordUntilItIsWithdrawn(@TempDir Path keyDirectory) throws Exception {
        TestService service = TestService.create(directory);
        Path clientKey = keyDirectory.resolve("client.key");
        String publicKey = runJsonCommand("keygen", "--client", "--out", clientKey)
                .get("public_key")
                .asText();
        Path clients =
                Files.writeString(keyDirectory.resolve("clients.txt"), "# staff\n\n" + publicKey + " # laptop\n");
        runJsonCommand(
                "publish",
                "--data-dir",
                publisher,
                "--key",
                service.keyFile(),
                "--entry-point",
                TestService.GATEWAY + ":5",
                "--authorized-clients",
                clients);

        runCommand("lookup", "--data-dir", reader, service.address()).assertBadInput("authorized clients");
        assertThat(runJsonCommand("lookup", "--data-dir", reader, "--client-key", clientKey, service.address())
                        .at("/entry_points/0/tunnel_id")
                        .asInt())
                .isEqualTo(5);

        runJsonCommand("withdraw", "--data-dir", publisher, "--key", service.keyFile());
        runCommand("lookup", "--data-dir", reader, "--client-key", clientKey, service.address())
                .assertExitCode(1);
    }

    @Test
    void anotherRouterWidensTheReadersOnlyWhenToldTo(@TempDir Path keyDirectory) throws Exception {
        TestService service = TestService.create(directory);
        String entryPoint = TestService.GATEWAY + ":5";
        Path clients = Files.writeString(keyDirectory.resolve("clients.txt"), "");
        runJsonCommand(
                "publish",
                "--data-dir",
                publisher,
                "--key",
                service.keyFile(),
                "--entry-point",
                entryPoint,
                "--authorized-clients",
                clients);

        runCommand("publish", "--data-dir", reader, "--key", service.keyFile(), "--entry-point", entryPoint)
                .assertBadInput("authorized clients", "--widen-readers");
        runCommand("lookup", "--data-dir", reader, service.address()).assertBadInput("authorized clients");

        JsonNode saved = runJsonCommand(
                "publish",
                "--widen-readers",
                "--data-dir",
                reader,
                "--key",
                service.keyFile(),
                "--entry-point",
                entryPoint);
        service.assertLookupReturns(publisher, saved);
    }

    @Test
    void findsRouterRecord() throws Exception {
        Member floodfill = devnet.members().get(0);

        assertThat(runCommand("lookup", "--data-dir", reader, floodfill.key())
                        .assertExitCode(0)
                        .stdout())
                .contains("FOUND", floodfill.udp());
    }

    @Test
    void samplesRouterByItsOption() throws Exception {
        Member gateway = devnet.members().get(1);
        runJsonCommand("options", "set", "--data-dir", gateway.dataDirectory(), "tcp=127.0.0.1:9", "old=1");
        runJsonCommand("options", "remove", "--data-dir", gateway.dataDirectory(), "old");
        assertThat(runCommand("options", "list", "--data-dir", gateway.dataDirectory())
                        .stdout())
                .contains("tcp=127.0.0.1:9")
                .doesNotContain("old");

        devnet.command().waitUntil("the gateway is sampled", () -> {
            CommandResult result = runCommand("sample", "--data-dir", reader, "--option", "tcp=127.0.0.1:9");
            assertThat(result.stdout() + result.stderr()).doesNotContain("BUSY");
            return result.exitCode() == 0
                    && result.stdout().startsWith(gateway.key())
                    && !result.stdout().contains("old");
        });
    }

    @Test
    void watchPrintsNewerVersionOnRequest() throws Exception {
        TestService service = TestService.create(directory);
        service.publishRecord(publisher, 1, "first");
        try (NetdbProcess watch = NetdbProcess.start("lookup", "--watch", "--data-dir", reader, service.address())) {
            watch.waitUntil(
                    "the first version is printed",
                    () -> Files.readString(watch.stdoutFile()).contains("data=first"));

            service.assertLookupReturns(reader, service.publishRecord(publisher, 2, "second"));

            watch.waitUntil(
                    "the second version is printed",
                    () -> Files.readString(watch.stdoutFile()).contains("data=second"));
        }
    }

    /** Unpacked native libraries would outlast a SIGKILL, and race with the cleanup of other processes. */
    @Test
    void runningRouterKeepsNoTemporaryFiles(@TempDir Path dataDirectory, @TempDir Path temporaryDirectory)
            throws Exception {
        Endpoint endpoint = LoopbackPorts.reserveEndpoint();
        try (NetdbProcess router = NetdbProcess.startWithJavaOptions(
                "-Djava.io.tmpdir=" + temporaryDirectory,
                "join",
                "--data-dir",
                dataDirectory,
                "--network",
                reader.resolve("network.toml"),
                "--udp-listen",
                endpoint,
                "--api-listen",
                endpoint)) {
            router.waitUntil(
                    "the router has started",
                    () -> Files.readString(router.stderrFile()).contains("HTTP API"));

            // Cryptographic libraries are unpacked on first use, which need not precede the start of the API.
            router.waitUntil(
                    "its temporary directory is empty",
                    () -> temporaryDirectory.toFile().list().length == 0);
        }
    }

    @Test
    void routerStartsWithUnusableTemporaryDirectoryAndOrdinarySpellings(@TempDir Path dataDirectory) throws Exception {
        String endpoint = "localhost:" + LoopbackPorts.reserveEndpoint().port();
        try (NetdbProcess router = NetdbProcess.startWithJavaOptions(
                "-Djava.io.tmpdir=" + dataDirectory.resolve("missing"),
                "join",
                "--data-dir",
                dataDirectory,
                "--network",
                reader.resolve("network.toml"),
                "--udp-listen",
                endpoint,
                "--api-listen",
                endpoint,
                "--bandwidth",
                "128 KB/s",
                "--floodfill",
                "false")) {
            router.waitUntilHealthy(dataDirectory);
        }
    }

    @Test
    void outputDoesNotDependOnTheLocale() throws Exception {
        TestService service = TestService.create(directory);
        Path router = devnet.getRelay(0).dataDirectory();
        JsonNode request = ServiceRecordOptions.createRequest(
                service.keyFile(), new ServiceRecord(List.of(), Map.of("name", "caf\u00e9")));
        // The API, since a command line cannot carry this text in every locale.
        assertThat(new ApiClient(router)
                        .publishRecord(request, CallTimeout.DEFAULT)
                        .get("status")
                        .asText())
                .isEqualTo("SAVED");

        try (NetdbProcess lookup = NetdbProcess.startWithJavaOptions(
                "-Dfile.encoding=US-ASCII -Dsun.stdout.encoding=US-ASCII -Duser.language=ar",
                "lookup",
                "--data-dir",
                reader,
                service.address())) {
            assertThat(lookup.waitForExit().assertExitCode(0).stdout()).contains("name=caf\u00e9");
        }
    }

    @Test
    void commandsTimeOutOnRouterWithoutNetwork(@TempDir Path dataDirectory) throws Exception {
        Path stopped = directory.resolve("stopped");
        new DevnetLayout(stopped, 3, 4).prepareFiles(new NetworkOptions());
        Path alone = stopped.resolve("router-3");
        TestService service = TestService.create(dataDirectory);
        try (NetdbProcess router = NetdbProcess.start("router", "--data-dir", alone)) {
            router.waitUntil(
                    "the router has started",
                    () -> Files.readString(router.stderrFile()).contains("HTTP API"));

            assertThat(runCommand(
                                    "lookup",
                                    "--data-dir",
                                    alone,
                                    "--client",
                                    "other",
                                    "--timeout",
                                    "0.05s",
                                    service.address())
                            .assertExitCode(3)
                            .stdout())
                    .startsWith("UNAVAILABLE: the lookup had no result within its timeout of 50ms");
            assertThat(runCommand(
                                    "publish",
                                    "--data-dir",
                                    alone,
                                    "--timeout",
                                    "50ms",
                                    "--key",
                                    service.keyFile(),
                                    "--entry-point",
                                    TestService.GATEWAY + ":1")
                            .assertExitCode(3)
                            .stdout())
                    .contains("timeout of 50ms", "may still be saved");
            runCommand("lookup", "--data-dir", alone, "--timeout", "1m", service.address())
                    .assertBadInput("--timeout", "\"1m\", expected 1ms to 10s");
            runCommand("lookup", "--data-dir", alone, "--timeout", "10s", "--watch", service.address())
                    .assertBadInput("--timeout is 10s", "--watch");
        }
    }

    @Test
    void refusesSecondRouterOnSameDirectory() throws Exception {
        runCommand("router", "--data-dir", reader).assertBadInput(reader.toString(), "in use");

        assertThat(runJsonCommand("status", "--data-dir", reader).get("healthy").asBoolean())
                .isTrue();
    }

    @ParameterizedTest
    @CsvSource({"--udp-listen, --api-listen", "--api-listen, --udp-listen"})
    void refusesSecondRouterOnSamePort(String conflictingOption, String otherOption, @TempDir Path dataDirectory)
            throws Exception {
        // A devnet router has the same port number for UDP and for its API.
        String usedEndpoint = devnet.getRelay(0).udp();

        runCommand(
                        "join",
                        "--data-dir",
                        dataDirectory,
                        "--network",
                        reader.resolve("network.toml"),
                        conflictingOption,
                        usedEndpoint,
                        otherOption,
                        LoopbackPorts.reserveEndpoint())
                .assertBadInput(usedEndpoint, "in use");
    }
}
