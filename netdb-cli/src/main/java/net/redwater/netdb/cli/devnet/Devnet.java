package net.redwater.netdb.cli.devnet;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import net.redwater.netdb.core.record.RecordKey;

/** The running processes of a local network. A router that dies is not restarted. */
public final class Devnet implements AutoCloseable {
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(5);

    private final List<RouterProcess> routers = new ArrayList<>();

    private Devnet() {}

    /** Starts one process for each of {@code dataDirectories}, whose files must exist. */
    public static Devnet start(List<Path> dataDirectories, List<String> javaOptions) throws IOException {
        Devnet devnet = new Devnet();
        try {
            for (Path dataDirectory : dataDirectories) {
                devnet.routers.add(RouterProcess.start(dataDirectory, javaOptions));
            }
        } catch (IOException | RuntimeException exception) {
            devnet.close();
            throw exception;
        }
        return devnet;
    }

    public List<RouterProcess> getRouters() {
        return Collections.unmodifiableList(routers);
    }

    /** Returns once every router is healthy, has looked up another router, and has been found itself. */
    public void waitUntilReady() throws InterruptedException {
        for (int index = 0; index < routers.size(); index++) {
            RecordKey peerKey = routers.get((index + 1) % routers.size()).key();
            new ReadinessProbe(routers.get(index).api(), peerKey)
                    .waitUntilReady(() -> routers.forEach(RouterProcess::requireAlive));
        }
    }

    /** Sends SIGTERM to every router, and SIGKILL to those that do not exit in time, such as paused ones. */
    @Override
    public void close() {
        routers.forEach(router -> router.process().toHandle().destroy());
        long deadlineNanos = System.nanoTime() + STOP_TIMEOUT.toNanos();
        for (RouterProcess router : routers) {
            Process process = router.process();
            process.onExit()
                    .completeOnTimeout(process, deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)
                    .join();
            process.destroyForcibly().onExit().join();
        }
    }
}
