package net.redwater.netdb.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import net.redwater.netdb.testbed.engine.EventEngine;
import org.junit.jupiter.api.Test;

class SimulatedProcessorTest {
    private final EventEngine engine = new EventEngine(0, 1000, 1);
    private final SimulatedProcessor processor = new SimulatedProcessor(engine.createProcess(), 1000);
    private final List<Long> runTimesMicros = new ArrayList<>();

    @Test
    void timerWaitsForEarlierDatagramsAndReportsItsLag() {
        processor.receiveDatagram(processor::chargeSentDatagram);
        processor.receiveDatagram(() -> {});
        processor.runTimer(this::recordRunTime);
        engine.runUntil(10_000);

        assertThat(runTimesMicros).containsExactly(3000L);
        assertThat(processor.getLagMillis()).isEqualTo(3);
    }

    @Test
    void datagramsBeyondTheBufferAreDropped() {
        processor.chargeSentDatagram();
        for (int index = 0; index < 2 * SimulatedProcessor.MAX_QUEUED_DATAGRAM_COUNT; index++) {
            processor.receiveDatagram(this::recordRunTime);
        }
        engine.runUntil(10_000_000);

        assertThat(runTimesMicros).hasSize(SimulatedProcessor.MAX_QUEUED_DATAGRAM_COUNT);
    }

    private void recordRunTime() {
        runTimesMicros.add(processor.getProcess().getNowMicros());
    }
}
