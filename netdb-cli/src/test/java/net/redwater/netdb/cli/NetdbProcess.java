package net.redwater.netdb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** A command that runs through the launcher script, as a user would start it. */
record NetdbProcess(Process process, Path stdoutFile, Path stderrFile) implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofMinutes(3);
    private static final long POLL_INTERVAL_MILLIS = 100;

    static NetdbProcess start(Object... arguments) throws IOException {
        return startWithJavaOptions("", arguments);
    }

    static NetdbProcess startWithJavaOptions(String javaOptions, Object... arguments) throws IOException {
        List<String> command = new ArrayList<>(List.of(System.getProperty("netdb.launcher")));
        Stream.of(arguments).map(Object::toString).forEach(command::add);
        return startProcess(command, javaOptions);
    }

    static NetdbProcess startProcess(List<String> command, String javaOptions) throws IOException {
        Path stdoutFile = Files.createTempFile("netdb-", ".stdout");
        Path stderrFile = Files.createTempFile("netdb-", ".stderr");
        ProcessBuilder builder =
                new ProcessBuilder(command).redirectOutput(stdoutFile.toFile()).redirectError(stderrFile.toFile());
        // Routers that run for seconds use less CPU time without the optimizing compiler.
        builder.environment().put("NETDB_JAVA_OPTS", "-XX:TieredStopAtLevel=1 " + javaOptions);
        return new NetdbProcess(builder.start(), stdoutFile, stderrFile);
    }

    static CommandResult runCommand(Object... arguments) throws Exception {
        try (NetdbProcess command = start(arguments)) {
            return command.waitForExit();
        }
    }

    /** Runs a command with {@code --json}, and asserts that it succeeds with nothing on stderr. */
    static JsonNode runJsonCommand(Object... arguments) throws Exception {
        CommandResult result = runCommand(
                        Stream.concat(Stream.of(arguments), Stream.of("--json")).toArray())
                .assertExitCode(0);
        assertThat(result.stderr()).isEmpty();
        return result.parseJson();
    }

    /** Polls {@code condition}, and fails at once if this process exits. */
    void waitUntil(String description, Callable<Boolean> condition) throws Exception {
        long startNanos = System.nanoTime();
        while (!condition.call()) {
            assertThat(process.isAlive() && System.nanoTime() - startNanos < TIMEOUT.toNanos())
                    .withFailMessage(
                            "timeout or exit while waiting until %s; stderr: %s",
                            description, Files.readString(stderrFile))
                    .isTrue();
            Thread.sleep(POLL_INTERVAL_MILLIS);
        }
    }

    void waitUntilHealthy(Path dataDirectory) throws Exception {
        waitUntil(
                dataDirectory + " is healthy",
                () -> runCommand("status", "--data-dir", dataDirectory).exitCode() == 0);
    }

    CommandResult waitForExit() throws IOException, InterruptedException {
        assertThat(process.waitFor(TIMEOUT.toSeconds(), TimeUnit.SECONDS))
                .as("process exited")
                .isTrue();
        return new CommandResult(process.exitValue(), Files.readString(stdoutFile), Files.readString(stderrFile));
    }

    /** Sends SIGTERM and waits for the process to exit. */
    CommandResult terminateProcess() throws IOException, InterruptedException {
        process.destroy();
        return waitForExit();
    }

    @Override
    public void close() throws IOException, InterruptedException {
        try {
            terminateProcess();
        } finally {
            process.destroyForcibly();
            Files.delete(stdoutFile);
            Files.delete(stderrFile);
        }
    }
}
