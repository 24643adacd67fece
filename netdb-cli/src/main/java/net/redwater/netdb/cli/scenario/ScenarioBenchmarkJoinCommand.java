package net.redwater.netdb.cli.scenario;

import java.time.Duration;
import net.redwater.netdb.cli.common.Output;
import net.redwater.netdb.testbed.benchmark.JoinBenchmark;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "benchmark-join",
        description = "Simulate new routers: their time from start to first answer, and their idle traffic.")
final class ScenarioBenchmarkJoinCommand implements Runnable {
    private static final int FLOODFILL_COUNT = 2500;
    private static final int NEW_ROUTER_COUNT = 100;

    /** Long enough to include the replacement of tunnels and of the relay sample. */
    private static final Duration IDLE_DURATION = Duration.ofMinutes(15);

    @Option(names = "--seed", paramLabel = "N", description = "Seed of the simulation. Default: ${DEFAULT-VALUE}.")
    private long seed = 1;

    @Mixin
    private Output output;

    @Override
    public void run() {
        output.printProgress("Simulating " + FLOODFILL_COUNT + " floodfills; this takes about 10 minutes");
        JoinBenchmark.Result result =
                JoinBenchmark.runBenchmark(seed, FLOODFILL_COUNT, NEW_ROUTER_COUNT, IDLE_DURATION);
        output.printRecord(
                result,
                result.firstAnswer().formatLine() + "\nidle traffic per router: " + result.idleSentBytesPerSecond()
                        + " bytes/s sent, " + result.idleReceivedBytesPerSecond() + " bytes/s received");
    }
}
