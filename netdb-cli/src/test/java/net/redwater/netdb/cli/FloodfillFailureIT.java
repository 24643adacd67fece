package net.redwater.netdb.cli;

import static net.redwater.netdb.cli.NetdbProcess.runJsonCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import net.redwater.netdb.cli.RunningDevnet.Member;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The main job on a default devnet of real processes, while floodfills are killed and lose their records. */
final class FloodfillFailureIT {
    @TempDir
    private Path directory;

    @Test
    void lookupsReturnNewestSavedVersionWhileClosestFloodfillsFail() throws Exception {
        try (RunningDevnet devnet = RunningDevnet.start(directory)) {
            Path publisher = devnet.getRelay(0).dataDirectory();
            TestService service = TestService.create(directory);
            JsonNode first = service.publishRecord(publisher, 1, "first");
            service.assertLookupReturns(devnet.getRelay(1).dataDirectory(), first);

            JsonNode closest = runJsonCommand("replicas", "--data-dir", publisher, service.address())
                    .get("closest");
            assertThat(closest).hasSize(8);
            Member emptied = devnet.getMember(closest.get(0));
            emptied.killProcess();
            devnet.getMember(closest.get(1)).killProcess();
            // Each step uses another reader, whose version memory cannot hide a stale answer.
            service.assertLookupReturns(devnet.getRelay(2).dataDirectory(), first);

            JsonNode second = service.publishRecord(publisher, 2, "second");
            assertThat(second.get("version").asLong())
                    .isGreaterThan(first.get("version").asLong());
            service.assertLookupReturns(devnet.getRelay(3).dataDirectory(), second);

            deleteRecordStore(emptied.dataDirectory());
            try (NetdbProcess restarted = NetdbProcess.start("router", "--data-dir", emptied.dataDirectory())) {
                restarted.waitUntil("the floodfill has caught up", () -> {
                    service.assertLookupReturns(devnet.getRelay(4).dataDirectory(), second);
                    return NetdbProcess.runCommand("status", "--data-dir", emptied.dataDirectory())
                                    .exitCode()
                            == 0;
                });
                assertThat(runJsonCommand("status", "--data-dir", emptied.dataDirectory())
                                .at("/load/stored_record_count")
                                .asInt())
                        .isPositive();
                service.assertLookupReturns(devnet.getRelay(5).dataDirectory(), second);
                service.assertLookupReturns(emptied.dataDirectory(), second);
            }
        }
    }

    private static void deleteRecordStore(Path dataDirectory) throws IOException {
        int deletedCount = 0;
        try (DirectoryStream<Path> files = Files.newDirectoryStream(dataDirectory, "records.*")) {
            for (Path file : files) {
                Files.delete(file);
                deletedCount++;
            }
        }
        assertThat(deletedCount).isPositive();
    }
}
