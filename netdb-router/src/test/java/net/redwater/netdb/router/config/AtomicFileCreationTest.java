package net.redwater.netdb.router.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardWatchEventKinds;
import java.nio.file.WatchService;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class AtomicFileCreationTest {
    /** An interruption before any write under a final name would leave a partial file. Only inotify reports every write. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void initializationWritesNoFileUnderItsFinalName(@TempDir Path path) throws IOException, InterruptedException {
        List<String> modifiedNames = new ArrayList<>();
        try (WatchService watcher = path.getFileSystem().newWatchService()) {
            path.register(watcher, StandardWatchEventKinds.ENTRY_MODIFY);

            new DataDirectory(path).initialize(RouterConfig.builder().build());

            Files.writeString(path.resolve("sentinel"), "last event");
            while (!modifiedNames.contains("sentinel")) {
                var key = watcher.take();
                key.pollEvents().forEach(event -> modifiedNames.add(String.valueOf(event.context())));
                key.reset();
            }
        }

        assertThat(modifiedNames).doesNotContain("identity.key", "first-start", "api.token", "router.toml");
        assertThat(path).isDirectoryContaining("glob:**/router.toml").isDirectoryNotContaining("glob:**.tmp");
    }

    @Test
    void replacesAnExistingFile(@TempDir Path path) throws IOException {
        Path file = Files.writeString(path.resolve("count"), "1000");

        PrivateFiles.replaceFile(file, "2");

        assertThat(file).hasContent("2");
    }
}
