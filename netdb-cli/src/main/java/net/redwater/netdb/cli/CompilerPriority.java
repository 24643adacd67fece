package net.redwater.netdb.cli;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Gives the C2 compiler the lowest priority once the JVM is warm, so that a recompilation does not take the core from an event
 * loop. The JVM's own option would also starve the compilers of a router that starts under load. See journal/compiler-options.md.
 */
final class CompilerPriority {
    private CompilerPriority() {}

    /** Does nothing unless the launcher has set {@code netdb.compilerPriorityDelaySeconds}. */
    static void scheduleLowering() {
        Long delaySeconds = Long.getLong("netdb.compilerPriorityDelaySeconds");
        if (delaySeconds != null) {
            CompletableFuture.delayedExecutor(delaySeconds, TimeUnit.SECONDS).execute(CompilerPriority::lowerPriority);
        }
    }

    private static void lowerPriority() {
        try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
            for (Path thread : threads) {
                if (isC2Thread(thread)) {
                    new ProcessBuilder(
                                    "renice",
                                    "-n",
                                    "19",
                                    "-p",
                                    thread.getFileName().toString())
                            .redirectOutput(Redirect.DISCARD)
                            .redirectError(Redirect.DISCARD)
                            .start();
                }
            }
        } catch (IOException exception) {
            // Without /proc or renice, the compiler keeps its default priority.
        }
    }

    private static boolean isC2Thread(Path thread) {
        try {
            return Files.readString(thread.resolve("comm")).startsWith("C2 Compiler");
        } catch (IOException exception) {
            // The thread has exited.
            return false;
        }
    }
}
