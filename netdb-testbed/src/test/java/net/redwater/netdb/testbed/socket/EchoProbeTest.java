package net.redwater.netdb.testbed.socket;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.IntStream;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.testbed.driver.RouterHost;
import net.redwater.netdb.testbed.plan.Plan;
import net.redwater.netdb.testbed.scenario.TestScenarios;
import net.redwater.netdb.testbed.telemetry.EchoSample;
import org.junit.jupiter.api.Test;

class EchoProbeTest {
    private static final int ROUTER_COUNT = 400;
    private static final long HOP_OVERHEAD_MICROS = 1000;

    private record Task(long timeMicros, Runnable action) {}

    private final EchoProbe probe = new EchoProbe(TestScenarios.createScenario("link_rtt_ms = [20, 200]"));
    private final Queue<Task> tasks = new PriorityQueue<>(Comparator.comparingLong(Task::timeMicros));
    private final RouterHost host = createHost();
    private long nowMicros = Plan.START_MICROS;
    private boolean delivering = true;

    @Test
    void crossesFourRandomLinksInBothDirectionsAtTwoPercentOfTheLookupRate() {
        List<EchoSample> samples = runEchoes(100);

        assertThat(samples)
                .hasSizeBetween(1800, 2200)
                .allSatisfy(sample -> assertThat(sample.roundTripMicros())
                        .isEqualTo(sample.linkDelayMicros() + 8 * HOP_OVERHEAD_MICROS));
        assertThat(samples.stream()
                        .mapToLong(EchoSample::linkDelayMicros)
                        .average()
                        .orElseThrow())
                .isBetween(430_000.0, 450_000.0);
    }

    @Test
    void countsAnEchoAsLostOnceAfterTheDeadline() {
        delivering = false;

        assertThat(runEchoes(15))
                .isNotEmpty()
                .allMatch(sample -> sample.isLost() && sample.scheduledMicros() < nowMicros - 10_000_000);
        assertThat(probe.drainSamples(nowMicros)).isEmpty();
    }

    @Test
    void leavesOtherDatagramsOfAnySizeToTheRouter() {
        assertThat(IntStream.range(0, 100)).noneMatch(size -> probe.handleDatagram(0, host, new byte[size]));
    }

    private List<EchoSample> runEchoes(int durationSeconds) {
        IntStream.range(0, ROUTER_COUNT).forEach(routerIndex -> probe.startEchoes(routerIndex, host));
        long endMicros = nowMicros + durationSeconds * 1_000_000L;
        while (tasks.element().timeMicros() <= endMicros) {
            Task task = tasks.remove();
            nowMicros = task.timeMicros();
            task.action().run();
        }
        return probe.drainSamples(nowMicros);
    }

    /** Returns one host in virtual time for all routers, with the three methods that echoes use. */
    private RouterHost createHost() {
        return (RouterHost) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {RouterHost.class},
                (proxy, method, arguments) -> switch (method.getName()) {
                    case "getTimeMicros" -> nowMicros;
                    case "scheduleAt" -> scheduleTask((long) arguments[0], (Runnable) arguments[1]);
                    case "send" ->
                        scheduleTask(
                                nowMicros + (long) arguments[2] + HOP_OVERHEAD_MICROS,
                                () -> deliverDatagram((int) arguments[0], (byte[]) arguments[1]));
                    default -> throw new UnsupportedOperationException(method.getName());
                });
    }

    private Cancellable scheduleTask(long timeMicros, Runnable action) {
        tasks.add(new Task(timeMicros, action));
        return Cancellable.NONE;
    }

    private void deliverDatagram(int routerIndex, byte[] datagram) {
        if (delivering) {
            assertThat(probe.handleDatagram(routerIndex, host, datagram)).isTrue();
        }
    }
}
