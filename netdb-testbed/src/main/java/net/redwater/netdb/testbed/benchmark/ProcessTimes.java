package net.redwater.netdb.testbed.benchmark;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** The CPU time that a router's process and its event loop have used, from Linux's {@code /proc}, at {@code atNanos}. */
public record ProcessTimes(long atNanos, long processNanos, long loopNanos) {
    public static ProcessTimes read(ProcessHandle process) throws IOException {
        long loopNanos = 0;
        try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/" + process.pid(), "task"))) {
            for (Path thread : threads) {
                try {
                    if (Files.readString(thread.resolve("comm")).startsWith("netdb-loop")) {
                        String statistics = Files.readString(thread.resolve("schedstat"));
                        loopNanos += Long.parseLong(statistics.substring(0, statistics.indexOf(' ')));
                    }
                } catch (NoSuchFileException expected) {
                    // The thread has ended, so it was not the loop.
                }
            }
        }
        return new ProcessTimes(
                System.nanoTime(),
                process.info().totalCpuDuration().orElseThrow().toNanos(),
                loopNanos);
    }

    public ProcessTimes subtract(ProcessTimes earlier) {
        return new ProcessTimes(
                atNanos - earlier.atNanos, processNanos - earlier.processNanos, loopNanos - earlier.loopNanos);
    }
}
