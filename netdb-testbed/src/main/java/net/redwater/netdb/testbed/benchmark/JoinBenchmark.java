package net.redwater.netdb.testbed.benchmark;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.presence.FloodfillMode;
import net.redwater.netdb.core.presence.Reachability;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.testbed.driver.NodeCustomizer;
import net.redwater.netdb.testbed.hostile.MisbehaviorMode;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;

/** Simulates new routers that know only the seeds, on the links and with the silent floodfills of peak.toml. */
public final class JoinBenchmark {
    private static final int SEED_COUNT = 5;
    private static final int FLOODFILLS_PER_SILENT_FLOODFILL = 20;
    private static final long SETTLING_MILLIS = 30_000;
    private static final long JOIN_INTERVAL_MILLIS = 200;
    private static final long ANSWER_TIMEOUT_MILLIS = 60_000;
    private static final int IPV4_UDP_HEADER_BYTES = 28;

    /** The traffic is the mean over the new routers, with IP and UDP headers. */
    public record Result(TimingResult firstAnswer, long idleSentBytesPerSecond, long idleReceivedBytesPerSecond) {}

    private final SimulatedNetwork network;
    private final int firstNewRouterIndex;
    private final Set<Endpoint> newEndpoints = new HashSet<>();
    private final List<Duration> firstAnswerTimes = new ArrayList<>();
    private long sentBytes;
    private long receivedBytes;

    private JoinBenchmark(long seed, int floodfillCount) {
        firstNewRouterIndex = 2 * floodfillCount;
        network = SimulatedNetwork.builder()
                .seed(seed)
                .floodfillCount(floodfillCount)
                .relayCount(floodfillCount)
                .seedCount(SEED_COUNT)
                .linkRttMillis(20, 200)
                .lossPercent(0.5)
                .customizer(new TrafficCounting())
                .start();
    }

    /** Adds {@code newRouterCount} routers to a network of {@code floodfillCount} floodfills and as many relays. */
    public static Result runBenchmark(long seed, int floodfillCount, int newRouterCount, Duration idleDuration) {
        return new JoinBenchmark(seed, floodfillCount).measureRouters(newRouterCount, idleDuration);
    }

    private Result measureRouters(int newRouterCount, Duration idleDuration) {
        network.advanceTime(SETTLING_MILLIS);
        for (int index = SEED_COUNT;
                index < network.getDefinition().founders().size();
                index += FLOODFILLS_PER_SILENT_FLOODFILL) {
            network.getRouter(index).getMisbehavior().setFloodfillMode(MisbehaviorMode.DROP);
        }
        for (int index = 0; index < newRouterCount; index++) {
            RecordKey target =
                    network.getRouter(index % firstNewRouterIndex).getIdentity().key();
            lookupUntilFound(startNewRouter(), target, network.getTimeMillis());
            network.advanceTime(JOIN_INTERVAL_MILLIS);
        }
        network.runUntil(() -> firstAnswerTimes.size() == newRouterCount, ANSWER_TIMEOUT_MILLIS);
        network.advanceTime(SETTLING_MILLIS);
        sentBytes = 0;
        receivedBytes = 0;
        network.advanceTime(idleDuration.toMillis());
        long routerSeconds = newRouterCount * idleDuration.toSeconds();
        return new Result(
                TimingResult.of("start to first answer", firstAnswerTimes),
                sentBytes / routerSeconds,
                receivedBytes / routerSeconds);
    }

    /** Its network file lists only the seeds as founders, so it must download the table. */
    private SimulatedRouter startNewRouter() {
        NetworkDefinition definition = network.getDefinition();
        SimulatedRouter router = network.addRouter(Reachability.UNKNOWN, FloodfillMode.AUTO);
        newEndpoints.add(router.getContact().endpoint());
        router.start(new NetworkDefinition(
                definition.parameters(),
                definition.epochSchedule(),
                definition.founders().subList(0, SEED_COUNT),
                definition.seeds()));
        return router;
    }

    private void lookupUntilFound(SimulatedRouter router, RecordKey target, long startMillis) {
        router.getClient().lookup(target, result -> {
            if (result instanceof OperationResult.Found) {
                firstAnswerTimes.add(Duration.ofMillis(router.getTimeMillis() - startMillis));
            } else {
                lookupUntilFound(router, target, startMillis);
            }
        });
    }

    private final class TrafficCounting implements NodeCustomizer {
        @Override
        public Environment customizeEnvironment(int routerIndex, Environment environment) {
            return environment.withTransport((destination, datagram) -> {
                int wireBytes = datagram.length + IPV4_UDP_HEADER_BYTES;
                sentBytes += routerIndex >= firstNewRouterIndex ? wireBytes : 0;
                receivedBytes += newEndpoints.contains(destination) ? wireBytes : 0;
                environment.transport().send(destination, datagram);
            });
        }
    }
}
