package net.redwater.netdb.cli;

import static net.redwater.netdb.cli.NetdbProcess.runCommand;
import static net.redwater.netdb.cli.NetdbProcess.runJsonCommand;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import net.redwater.netdb.cli.RunningDevnet.Member;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Stops and restarts the smallest devnet, with services that must continue to be republished. */
final class DevnetLifecycleIT {
    private static final Object[] OPTIONS = {"--floodfills", 3, "--routers", 4, "--service-lifetime", "2m"};
    private static final String ENTRY_POINT = TestService.GATEWAY + ":1";

    @TempDir
    private Path directory;

    @Test
    void routersStopWithDevnetAndPublishingResumesAfterRestart() throws Exception {
        TestService registered = TestService.create(directory);
        TestService keptAlive = TestService.create(directory);
        Path publisher = directory.resolve("router-3");
        try (RunningDevnet devnet = RunningDevnet.start(directory, OPTIONS);
                NetdbProcess keepAlive = NetdbProcess.start(
                        "publish",
                        "--keep-alive",
                        "--data-dir",
                        publisher,
                        "--key",
                        keptAlive.keyFile(),
                        "--entry-point",
                        ENTRY_POINT)) {
            runJsonCommand(
                    "service",
                    "register",
                    "--data-dir",
                    publisher,
                    "--key",
                    registered.keyFile(),
                    "--entry-point",
                    ENTRY_POINT);
            keepAlive.waitUntil(
                    "the record is saved",
                    () -> Files.readString(keepAlive.stdoutFile()).contains("SAVED"));
            long registeredVersion = lookupVersion(registered);
            long keptAliveVersion = lookupVersion(keptAlive);
            runCommand("devnet", "--dir", directory).assertBadInput("in use");

            devnet.command().terminateProcess();
            assertThat(devnet.members()).noneMatch(member -> member.process().isAlive());
            assertThat(directory.resolve("devnet.json")).doesNotExist();

            try (RunningDevnet restarted = RunningDevnet.start(directory, OPTIONS)) {
                keepAlive.waitUntil(
                        "both services are republished",
                        () -> lookupVersion(registered) > registeredVersion
                                && lookupVersion(keptAlive) > keptAliveVersion);
                runJsonCommand("service", "withdraw", "--data-dir", publisher, registered.address());
                runCommand("lookup", "--data-dir", publisher, registered.address())
                        .assertExitCode(1);

                restarted.command().process().destroyForcibly();
                for (Member member : restarted.members()) {
                    // An orphan stays a zombie, which has no command, if the container's init does not reap it.
                    keepAlive.waitUntil(
                            "the routers of a killed devnet exit",
                            () -> member.process().info().command().isEmpty());
                }
            }
        }
    }

    private long lookupVersion(TestService service) throws Exception {
        return runJsonCommand("lookup", "--data-dir", directory.resolve("router-0"), service.address())
                .get("version")
                .asLong();
    }
}
