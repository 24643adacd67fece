package net.redwater.netdb.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Function;
import java.util.function.Predicate;
import net.redwater.netdb.cli.api.ApiClient;
import net.redwater.netdb.cli.common.UnavailableException;
import net.redwater.netdb.cli.devnet.DevnetLayout;
import net.redwater.netdb.cli.router.NetworkOptions;
import net.redwater.netdb.cli.router.RouterCommand;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.wire.VersionRange;
import net.redwater.netdb.router.LaterRelease;
import net.redwater.netdb.router.config.DataDirectory;

/** Router processes on loopback, each of which runs this release or a {@link LaterRelease}. */
final class MixedNetwork implements AutoCloseable {
    static final VersionRange THIS_RELEASE = VersionRange.SUPPORTED;
    static final VersionRange NEXT_RELEASE = new VersionRange(THIS_RELEASE.max(), THIS_RELEASE.max() + 1);
    static final VersionRange RELEASE_AFTER_NEXT = new VersionRange(NEXT_RELEASE.max(), NEXT_RELEASE.max() + 1);

    final List<Node> floodfills;
    final List<Node> relays;
    private final List<Node> nodes = new ArrayList<>();

    /** One data directory, and the process that runs from it. */
    static final class Node {
        final RecordKey key;
        final ApiClient api;
        final Path directory;
        private final ReentrantReadWriteLock lock = new ReentrantReadWriteLock(true);
        private NetdbProcess process;

        private Node(Path directory) throws IOException {
            this.directory = directory;
            key = new DataDirectory(directory).loadIdentity().key();
            api = new ApiClient(directory);
        }

        void startProcess(VersionRange release) throws Exception {
            if (release.equals(THIS_RELEASE)) {
                process = NetdbProcess.start("router", "--data-dir", directory, RouterCommand.STOP_ON_EOF_OPTION);
                return;
            }
            Path testClasses = Path.of(LaterRelease.class
                    .getProtectionDomain()
                    .getCodeSource()
                    .getLocation()
                    .toURI());
            process = NetdbProcess.startProcess(
                    List.of(
                            Path.of(System.getProperty("java.home"), "bin", "java")
                                    .toString(),
                            "-Xmx256m",
                            "-XX:+UseSerialGC",
                            "-XX:TieredStopAtLevel=1",
                            "-cp",
                            System.getenv("NETDB_JAR") + File.pathSeparator + testClasses,
                            LaterRelease.class.getName(),
                            directory.toString(),
                            String.valueOf(release.min()),
                            String.valueOf(release.max())),
                    "");
        }

        /** Waits for the running calls, as an operator would, and accepts further ones once the new process is healthy. */
        void restartAs(VersionRange release) throws Exception {
            lock.writeLock().lock();
            try {
                process.close();
                startProcess(release);
                waitUntilHealthy();
            } finally {
                lock.writeLock().unlock();
            }
        }

        void stopProcess() throws Exception {
            process.terminateProcess();
        }

        boolean isRestarting() {
            return lock.isWriteLocked();
        }

        /** Returns the lock that a call holds, so that no restart interrupts it. */
        Lock getCallLock() {
            return lock.readLock();
        }

        void waitUntilHealthy() throws Exception {
            waitForStatus("it is healthy", status -> status.get("healthy").asBoolean());
        }

        void waitForStatus(String description, Predicate<JsonNode> condition) throws Exception {
            process.waitUntil(description + " on " + directory.getFileName(), () -> {
                try {
                    return condition.test(api.getStatus());
                } catch (UnavailableException starting) {
                    return false;
                }
            });
        }

        void waitForOutput(Object text) throws Exception {
            process.waitUntil(text + " is printed", () -> readOutput().contains(text.toString()));
        }

        String readOutput() throws IOException {
            return Files.readString(process.stdoutFile()) + Files.readString(process.stderrFile());
        }
    }

    /** Creates the files, and starts no process. */
    MixedNetwork(Path directory, int floodfillCount, int relayCount) throws IOException {
        DevnetLayout layout = new DevnetLayout(directory, floodfillCount, floodfillCount + relayCount);
        layout.prepareFiles(new NetworkOptions());
        for (Path dataDirectory : layout.getDataDirectories()) {
            nodes.add(new Node(dataDirectory));
        }
        floodfills = nodes.subList(0, floodfillCount);
        relays = nodes.subList(floodfillCount, nodes.size());
    }

    void startRouters(Function<Node, VersionRange> releaseSelector) throws Exception {
        for (Node node : nodes) {
            node.startProcess(releaseSelector.apply(node));
        }
    }

    List<Node> getNodes() {
        return nodes;
    }

    @Override
    public void close() throws IOException, InterruptedException {
        List<NetdbProcess> processes = nodes.stream()
                .map(node -> node.process)
                .filter(Objects::nonNull)
                .toList();
        processes.forEach(process -> process.process().destroyForcibly());
        for (NetdbProcess process : processes) {
            process.close();
        }
    }
}
