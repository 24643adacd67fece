package net.redwater.netdb.testbed.trace;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BreakdownHistogramTest {
    @Test
    void bandsAreThoseOfTheMergedDistribution() {
        BreakdownHistogram fastHost = new BreakdownHistogram();
        BreakdownHistogram slowHost = new BreakdownHistogram();
        addOperations(fastHost, 500, 100_000, LatencyPart.LINK_DELAY);
        addOperations(slowHost, 495, 200_000, LatencyPart.HOST_QUEUE);
        addOperations(slowHost, 5, 1_000_000, LatencyPart.FURTHER_ATTEMPTS_SILENCE);

        fastHost.addAll(slowHost);

        assertThat(fastHost.getCount()).isEqualTo(1000);
        assertThat(fastHost.computeMeanMicros(45, 55))
                .containsEntry(LatencyPart.LINK_DELAY, 50_000L)
                .containsEntry(LatencyPart.HOST_QUEUE, 100_000L)
                .containsEntry(LatencyPart.FURTHER_ATTEMPTS_SILENCE, 0L);
        assertThat(fastHost.computeMeanMicros(99, 100))
                .containsEntry(LatencyPart.LINK_DELAY, 0L)
                .containsEntry(LatencyPart.HOST_QUEUE, 100_000L)
                .containsEntry(LatencyPart.FURTHER_ATTEMPTS_SILENCE, 500_000L);
    }

    @Test
    void timeThatNoPartCoversIsUnexplained() {
        BreakdownHistogram histogram = new BreakdownHistogram();

        histogram.addOperation(900, LatencyParts.NONE.addMicros(LatencyPart.LINK_DELAY, 600));

        assertThat(histogram.computeMeanMicros(45, 55)).containsEntry(LatencyPart.UNEXPLAINED, 300L);
    }

    private static void addOperations(BreakdownHistogram histogram, int count, long latencyMicros, LatencyPart part) {
        for (int index = 0; index < count; index++) {
            histogram.addOperation(latencyMicros, LatencyParts.NONE.addMicros(part, latencyMicros));
        }
    }
}
