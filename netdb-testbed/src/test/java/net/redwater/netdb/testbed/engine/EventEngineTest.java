package net.redwater.netdb.testbed.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class EventEngineTest {
    private static final long LOOKAHEAD_MICROS = 10;

    @Test
    void runsEventsByTimeAndThenInCallOrder() {
        try (EventEngine engine = new EventEngine(0, LOOKAHEAD_MICROS, 1)) {
            LogicalProcess process = engine.createProcess();
            SplittableRandom random = new SplittableRandom(1);
            List<Long> sortKeys = new ArrayList<>();
            for (int index = 0; index < 5_000; index++) {
                int callIndex = index;
                process.scheduleEvent(
                        random.nextInt(100),
                        createEvent(() -> sortKeys.add(process.getNowMicros() * 10_000 + callIndex)));
            }

            engine.runUntil(100);

            assertThat(sortKeys).hasSize(5_000).isSorted();
        }
    }

    @Test
    void eventOrderIsIndependentOfThreadCount() {
        List<List<Long>> expected = runRandomForwarding(1);

        assertThat(expected).allSatisfy(trace -> assertThat(trace).hasSizeGreaterThan(100));
        assertThat(runRandomForwarding(2)).isEqualTo(expected);
        assertThat(runRandomForwarding(5)).isEqualTo(expected);
    }

    @Test
    void propagatesAnExceptionFromAWorkerThread() {
        try (EventEngine engine = new EventEngine(0, LOOKAHEAD_MICROS, 2)) {
            LogicalProcess source = engine.createProcess();
            engine.createProcess();
            source.scheduleEvent(5, createEvent(() -> source.sendEvent(1, 9, createEvent(() -> {}))));

            assertThatThrownBy(() -> engine.runUntil(100)).hasMessageContaining("delayMicros=9");
        }
    }

    /** Forwards messages between random processes with many equal arrival times; returns what each process saw. */
    private static List<List<Long>> runRandomForwarding(int threadCount) {
        try (EventEngine engine = new EventEngine(0, LOOKAHEAD_MICROS, threadCount)) {
            List<Forwarder> forwarders = new ArrayList<>();
            for (int index = 0; index < 30; index++) {
                forwarders.add(new Forwarder(engine.createProcess(), new SplittableRandom(index), new ArrayList<>()));
            }
            for (int messageId = 0; messageId < 100; messageId++) {
                forwarders.get(0).forwardMessage(messageId, forwarders);
            }
            engine.runUntil(3_000);
            return forwarders.stream().map(Forwarder::trace).toList();
        }
    }

    private record Forwarder(LogicalProcess process, SplittableRandom random, List<Long> trace) {
        void forwardMessage(int messageId, List<Forwarder> forwarders) {
            trace.add(process.getNowMicros() * 1_000 + messageId);
            int nextIndex = random.nextInt(forwarders.size());
            process.sendEvent(
                    nextIndex,
                    LOOKAHEAD_MICROS + random.nextInt(3),
                    createEvent(() -> forwarders.get(nextIndex).forwardMessage(messageId, forwarders)));
        }
    }

    private static Event createEvent(Runnable task) {
        return new Event() {
            @Override
            protected void run() {
                task.run();
            }
        };
    }
}
