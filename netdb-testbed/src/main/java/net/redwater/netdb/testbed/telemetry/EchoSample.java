package net.redwater.netdb.testbed.telemetry;

import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;

/**
 * One echo over {@link #LINK_COUNT} links and back.
 *
 * @param linkDelayMicros the sum of the scenario's delays on its path, in both directions
 * @param roundTripMicros the time from {@code scheduledMicros} to its return, or {@link #LOST}
 */
public record EchoSample(long scheduledMicros, long linkDelayMicros, long roundTripMicros) {
    /** The links between an origin, the 3 relays of its tunnel and a floodfill. */
    public static final int LINK_COUNT = 4;

    public static final long LOST = -1;

    public boolean isLost() {
        return roundTripMicros == LOST;
    }

    static EchoSample decode(ByteReader reader) {
        return new EchoSample(reader.readLong(), reader.readLong(), reader.readLong());
    }

    void encode(ByteWriter writer) {
        writer.writeLong(scheduledMicros).writeLong(linkDelayMicros).writeLong(roundTripMicros);
    }
}
