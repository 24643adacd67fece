package net.redwater.netdb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import net.redwater.netdb.cli.common.ExitCodes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the launcher script with mocks of the programs that it calls. */
@DisabledOnOs(OS.WINDOWS)
final class LauncherTest {
    @TempDir
    private Path directory;

    @Test
    void syncsTheClassArchiveBeforeRenamingIt() throws IOException, InterruptedException {
        createMock(
                "java",
                "for option; do case $option in -XX:SharedArchiveFile=*) echo classes >\"${option#*=}\";; esac; done");
        createMock("sync", "case $1 in *.tmp) cat \"$1\" >\"$JAVA_HOME/synced\";; esac");
        ProcessBuilder launcher = createLauncher("load-classes");

        assertThat(launcher.start().waitFor()).isZero();

        assertThat(directory.resolve("cache")).isDirectoryContaining("glob:**.jsa");
        assertThat(directory.resolve("synced")).hasContent("classes");
    }

    @ParameterizedTest
    @ValueSource(strings = {"lookup", "lookup --watch", "status", "router", "scenario simulate"})
    void jvmThatCannotStartGivesAnInternalError(String arguments) throws IOException, InterruptedException {
        createMock("java", "echo 'Could not reserve enough space' >&2; exit 1");

        Process process = createLauncher(arguments.split(" ", -1)).start();

        assertThat(process.waitFor()).isEqualTo(ExitCodes.INTERNAL_ERROR);
        assertThat(process.getErrorStream()).asString(StandardCharsets.UTF_8).contains("Could not reserve");
    }

    @Test
    void negativeResultAndStandardInputPassThroughTheLauncher() throws IOException, InterruptedException {
        createMock(
                "java",
                "cat; for option; do case $option in -Dnetdb.negativeResultCode=*) exit \"${option#*=}\";; esac; done");

        Process process = createLauncher("lookup")
                .redirectInput(
                        Files.writeString(directory.resolve("input"), "address").toFile())
                .start();

        assertThat(process.waitFor()).isEqualTo(ExitCodes.NEGATIVE_RESULT);
        assertThat(process.getInputStream()).hasContent("address");
    }

    @ParameterizedTest
    @ValueSource(strings = {"NETDB_JAVA_OPTS", "JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS"})
    void selectsNoSecondCollector(String variable) throws IOException {
        createMock("java", "echo \"$@\"");
        ProcessBuilder launcher = createLauncher("status");
        launcher.environment().put(variable, "-XX:+UseG1GC");

        assertThat(launcher.start().getInputStream())
                .asString(StandardCharsets.UTF_8)
                .endsWith(" status\n")
                .doesNotContain("UseSerialGC");
    }

    private ProcessBuilder createLauncher(String... arguments) throws IOException {
        ProcessBuilder launcher = new ProcessBuilder("../packaging/bin/netdb");
        launcher.command().addAll(List.of(arguments));
        launcher.environment()
                .putAll(Map.of(
                        "JAVA_HOME", directory.toString(),
                        "PATH", directory.resolve("bin") + ":" + System.getenv("PATH"),
                        "NETDB_CACHE_DIR", directory.resolve("cache").toString(),
                        "NETDB_JAR",
                                Files.createFile(directory.resolve("netdb.jar")).toString()));
        return launcher;
    }

    private void createMock(String programName, String script) throws IOException {
        Path file = Files.createDirectories(directory.resolve("bin")).resolve(programName);
        Files.writeString(file, "#!/bin/sh\n" + script + "\n");
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rwx------"));
    }
}
