package net.redwater.netdb.testbed.report;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.HdrHistogram.Histogram;

/** A mergeable latency distribution with an exact maximum. Percentiles are rounded up to the histogram's precision. */
final class LatencyHistogram {
    private final Histogram histogram;
    private long maxMicros;

    LatencyHistogram(int significantDigits) {
        this(new Histogram(significantDigits), 0);
    }

    private LatencyHistogram(Histogram histogram, long maxMicros) {
        this.histogram = histogram;
        this.maxMicros = maxMicros;
        histogram.setAutoResize(true);
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static LatencyHistogram decode(byte[] bytes) {
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        long maxMicros = buffer.getLong();
        return new LatencyHistogram(Histogram.decodeFromByteBuffer(buffer, 0), maxMicros);
    }

    @JsonValue
    byte[] encode() {
        ByteBuffer buffer = ByteBuffer.allocate(Long.BYTES + histogram.getNeededByteBufferCapacity());
        histogram.encodeIntoByteBuffer(buffer.putLong(maxMicros));
        return Arrays.copyOf(buffer.array(), buffer.position());
    }

    void addLatency(long latencyMicros) {
        histogram.recordValue(latencyMicros);
        maxMicros = Math.max(maxMicros, latencyMicros);
    }

    void addAll(LatencyHistogram other) {
        histogram.add(other.histogram);
        maxMicros = Math.max(maxMicros, other.maxMicros);
    }

    /** Returns 0 if the histogram is empty. */
    double getPercentileMillis(double percentile) {
        return Math.min(histogram.getValueAtPercentile(percentile), maxMicros) / 1000.0;
    }
}
