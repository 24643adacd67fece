package net.redwater.netdb.cli.scenario;

import picocli.CommandLine.Option;

/** Mixin with the number of threads on which routers run. */
final class ThreadCountOption {
    private static final int MAX_THREAD_COUNT = 1024;

    @Option(
            names = "--threads",
            paramLabel = "N",
            description = "Event loops or simulator threads. Default: one per core.")
    private int threadCount = Runtime.getRuntime().availableProcessors();

    int getThreadCount() {
        if (threadCount < 1 || threadCount > MAX_THREAD_COUNT) {
            throw new IllegalArgumentException("--threads is " + threadCount + ", expected 1 to " + MAX_THREAD_COUNT);
        }
        return threadCount;
    }
}
