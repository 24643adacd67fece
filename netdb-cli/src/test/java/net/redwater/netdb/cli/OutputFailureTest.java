package net.redwater.netdb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class OutputFailureTest {
    @Test
    void lostResultEndsTheCommand(@TempDir Path directory) {
        CommandResult result = runWithClosedStdout(
                "keygen", "--client", "--out", directory.resolve("client.key").toString());

        assertThat(result.assertExitCode(74).stderr()).startsWith("netdb keygen: a write to stdout failed");
    }

    @Test
    void lostCompletionScriptIsAnError() {
        assertThat(runWithClosedStdout("completion").assertExitCode(74).stderr())
                .contains("a write to stdout failed");
    }

    private static CommandResult runWithClosedStdout(String... arguments) {
        PrintWriter stdout = new PrintWriter(new StringWriter());
        stdout.close();
        StringWriter stderr = new StringWriter();
        int exitCode = NetdbCommand.createCommandLine(arguments)
                .setOut(stdout)
                .setErr(new PrintWriter(stderr))
                .execute(arguments);
        return new CommandResult(exitCode, "", stderr.toString());
    }
}
