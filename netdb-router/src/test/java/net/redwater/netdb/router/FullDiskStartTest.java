package net.redwater.netdb.router;

import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A router that was stopped cleanly starts although SQLite cannot allocate its shared memory files. */
@Timeout(120)
class FullDiskStartTest {
    @Test
    void startsWithoutSharedMemoryFiles(@TempDir Path directory) throws IOException {
        try (LoopbackNetwork network = new LoopbackNetwork(directory)) {
            network.startRouter("host").close();
            // Mounting a full file system needs privileges. A dangling link also prevents the allocation.
            for (String fileName : List.of("records.db-shm", "state.db-shm")) {
                Files.createSymbolicLink(directory.resolve("host").resolve(fileName), Path.of("absent", fileName));
            }

            assertThatCode(() -> network.startRouter("host")).doesNotThrowAnyException();
        }
    }
}
