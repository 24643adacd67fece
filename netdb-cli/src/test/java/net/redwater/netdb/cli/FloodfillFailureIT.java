package net.redwater.netdb.cli;

import static net.redwater.netdb.cli.NetdbProcess.runJsonCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import net.redwater.netdb.cli.RunningDevnet.Member;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledOnOs;
import org.junit.jupiter.api.condition.OS;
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
            assertThat(runJsonCommand("floodfills", "--data-dir", publisher).findValues("key"))
                    .containsAll(closest);
            Member emptied = devnet.getMember(closest.get(0));
            emptied.killProcess();
            devnet.getMember(closest.get(1)).killProcess();
            // Each step uses another reader, whose version memory cannot hide a stale answer.
            service.assertLookupReturns(devnet.getRelay(2).dataDirectory(), first);

            JsonNode second = service.publishRecord(publisher, 2, "second");
            assertThat(second.get("version").asLong())
                    .isGreaterThan(first.get("version").asLong());
            service.assertLookupReturns(devnet.getRelay(3).dataDirectory(), second);

            deleteDatabases(emptied.dataDirectory(), "records.*");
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

    /** An ordinary lookup would be cancelled at this timeout, and have no record. */
    @Test
    void earlyLookupOfAKeyWithoutAQuorumPrintsItsLastKnownRecord() throws Exception {
        try (RunningDevnet devnet = RunningDevnet.start(directory, "--floodfills", 5, "--routers", 10)) {
            TestService service = TestService.create(directory);
            JsonNode saved = service.publishRecord(devnet.getRelay(0).dataDirectory(), 1, "saved");
            devnet.members().subList(0, 3).forEach(Member::killProcess);

            JsonNode result = NetdbProcess.runCommand(
                            "lookup",
                            "--json",
                            "--early-last-known",
                            "--timeout",
                            "9s",
                            "--data-dir",
                            devnet.getRelay(1).dataDirectory(),
                            service.address())
                    .parseJson();

            assertThat(result.get("status").asText()).isEqualTo("UNAVAILABLE");
            assertThat(result.at("/last_known/version")).isEqualTo(saved.get("version"));
        }
    }

    @Test
    @DisabledOnOs(OS.WINDOWS)
    void erasedMajorityGivesNoAnswerUntilTheOtherFloodfillsResume() throws Exception {
        List<NetdbProcess> restarted = new ArrayList<>();
        try (RunningDevnet devnet = RunningDevnet.start(directory, "--floodfills", 5, "--routers", 10)) {
            TestService service = TestService.create(directory);
            JsonNode saved = service.publishRecord(devnet.getRelay(0).dataDirectory(), 1, "saved");
            Path reader = devnet.getRelay(1).dataDirectory();
            List<Member> erased = devnet.members().subList(0, 3);
            List<Member> paused = devnet.members().subList(3, 5);

            sendSignal("STOP", paused);
            try {
                erased.forEach(Member::killProcess);
                for (Member member : erased) {
                    deleteDatabases(member.dataDirectory(), "*.db*");
                    restarted.add(NetdbProcess.start("router", "--data-dir", member.dataDirectory()));
                }
                for (int index = 0; index < erased.size(); index++) {
                    Path dataDirectory = erased.get(index).dataDirectory();
                    restarted
                            .get(index)
                            .waitUntil(
                                    "it has found its disk erased",
                                    () -> NetdbProcess.runCommand("status", "--data-dir", dataDirectory)
                                            .stdout()
                                            .contains("catching up with the other replicas"));
                }
                assertThat(NetdbProcess.runCommand("lookup", "--json", "--data-dir", reader, service.address())
                                .parseJson()
                                .get("status")
                                .asText())
                        .isIn("UNAVAILABLE", "BUSY");
            } finally {
                sendSignal("CONT", paused);
            }

            service.assertLookupReturns(reader, saved);
        } finally {
            for (NetdbProcess router : restarted) {
                router.close();
            }
        }
    }

    private static void sendSignal(String signalName, List<Member> members) throws Exception {
        for (Member member : members) {
            String command = "kill -" + signalName + " " + member.process().pid();
            assertThat(new ProcessBuilder("sh", "-c", command).start().waitFor())
                    .isZero();
        }
    }

    private static void deleteDatabases(Path dataDirectory, String glob) throws IOException {
        int deletedCount = 0;
        try (DirectoryStream<Path> files = Files.newDirectoryStream(dataDirectory, glob)) {
            for (Path file : files) {
                Files.delete(file);
                deletedCount++;
            }
        }
        assertThat(deletedCount).isPositive();
    }
}
