package net.redwater.netdb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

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
        ProcessBuilder launcher = new ProcessBuilder("../packaging/bin/netdb", "load-classes");
        launcher.environment()
                .putAll(Map.of(
                        "JAVA_HOME", directory.toString(),
                        "PATH", directory.resolve("bin") + ":" + System.getenv("PATH"),
                        "NETDB_CACHE_DIR", directory.resolve("cache").toString(),
                        "NETDB_JAR",
                                Files.createFile(directory.resolve("netdb.jar")).toString()));

        assertThat(launcher.start().waitFor()).isZero();

        assertThat(directory.resolve("cache")).isDirectoryContaining("glob:**.jsa");
        assertThat(directory.resolve("synced")).hasContent("classes");
    }

    private void createMock(String programName, String script) throws IOException {
        Path file = Files.createDirectories(directory.resolve("bin")).resolve(programName);
        Files.writeString(file, "#!/bin/sh\n" + script + "\n");
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rwx------"));
    }
}
