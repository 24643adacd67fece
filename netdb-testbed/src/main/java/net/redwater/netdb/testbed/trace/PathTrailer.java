package net.redwater.netdb.testbed.trace;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import net.redwater.netdb.core.wire.MalformedMessageException;
import org.jspecify.annotations.Nullable;

/**
 * Carries a {@link CausalPath} at the end of a datagram between the testbed's sockets: the origin, the start time, the send time, the
 * parts, and last a byte with the length of all these. A datagram without a path has only that byte.
 */
public final class PathTrailer {
    private static final int HEADER_BYTES = Integer.BYTES + Long.BYTES + Integer.BYTES;

    public static final int MAX_BYTES = HEADER_BYTES + LatencyParts.MAX_VALUE_COUNT * Integer.BYTES + 1;

    /** A datagram without its trailer, and its path until its arrival. */
    public record Arrival(byte[] datagram, @Nullable CausalPath path) {}

    private PathTrailer() {}

    /** Returns a copy of {@code datagram} with a trailer. {@code path} accounts for the time until {@code sendMicros}. */
    public static byte[] appendTrailer(byte[] datagram, @Nullable CausalPath path, long sendMicros) {
        if (path == null) {
            return Arrays.copyOf(datagram, datagram.length + 1);
        }
        int fieldBytes = HEADER_BYTES + path.parts().countValues() * Integer.BYTES;
        ByteBuffer buffer = ByteBuffer.wrap(Arrays.copyOf(datagram, datagram.length + fieldBytes + 1))
                .position(datagram.length)
                .putInt(path.originIndex())
                .putLong(path.startMicros())
                .putInt((int) sendMicros);
        path.parts().write(buffer::putInt);
        return buffer.put((byte) fieldBytes).array();
    }

    /**
     * Splits {@code packet}, or returns null if it has no valid trailer. The transit time includes the difference between the two hosts'
     * clocks. These differences cancel over a path that returns to its origin, as every critical path does.
     */
    public static @Nullable Arrival removeTrailer(byte[] packet, long arrivalMicros) {
        int fieldBytes = packet.length == 0 ? 0 : Byte.toUnsignedInt(packet[packet.length - 1]);
        int datagramBytes = packet.length - 1 - fieldBytes;
        if (datagramBytes < 0) {
            return null;
        }
        if (fieldBytes == 0) {
            return new Arrival(Arrays.copyOf(packet, datagramBytes), null);
        }
        try {
            ByteBuffer fields = ByteBuffer.wrap(packet, datagramBytes, fieldBytes);
            int originIndex = fields.getInt();
            long startMicros = fields.getLong();
            int transitMicros = (int) arrivalMicros - fields.getInt();
            LatencyParts parts =
                    LatencyParts.read(fields::getInt).addMicros(LatencyPart.NETWORK_TRANSIT, transitMicros);
            return new Arrival(Arrays.copyOf(packet, datagramBytes), new CausalPath(originIndex, startMicros, parts));
        } catch (BufferUnderflowException | MalformedMessageException exception) {
            return null;
        }
    }
}
