package net.redwater.netdb.core.tunnel.onion;

import java.util.Arrays;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.core.wire.MalformedMessageException;
import org.jspecify.annotations.Nullable;

/**
 * What the origin tells one relay in a build request.
 *
 * @param period the origin's coarse time, which bounds how long relays must remember the request to detect replays
 * @param inboundSecret the secret of the link toward the origin
 * @param outboundSecret the secret of the link to {@code nextHop}
 * @param nextHop null for the last relay
 */
public record HopInstruction(
        long period,
        byte[] inboundSecret,
        byte[] outboundSecret,
        @Nullable Endpoint nextHop) {
    static final int SECRET_BYTES = 16;

    private static final int MAX_ENDPOINT_BYTES = 19;

    /** The least padding, which a relay ignores. A later release may put extension fields there. */
    private static final int MIN_EXTENSION_BYTES = 8;

    static final int BYTES = Integer.BYTES + 2 * SECRET_BYTES + 1 + MAX_ENDPOINT_BYTES + MIN_EXTENSION_BYTES;

    private static final long MIN_PERIOD_MILLIS = 10 * 60_000;

    /** Returns the period of {@code wallTimeMillis}. Clocks within the network's skew differ by at most one period. */
    public static long computePeriod(NetworkParameters parameters, long wallTimeMillis) {
        return Math.max(0, wallTimeMillis) / Math.max(MIN_PERIOD_MILLIS, parameters.maxClockSkewMillis());
    }

    /** Parses an instruction, or throws {@link MalformedMessageException}. */
    static HopInstruction decode(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        return new HopInstruction(
                reader.readU32(),
                reader.readBytes(SECRET_BYTES),
                reader.readBytes(SECRET_BYTES),
                reader.readBoolean() ? Endpoint.read(reader) : null);
    }

    byte[] encode() {
        ByteWriter writer = new ByteWriter(BYTES)
                .writeU32(period)
                .writeBytes(inboundSecret)
                .writeBytes(outboundSecret)
                .writeBoolean(nextHop != null);
        if (nextHop != null) {
            nextHop.write(writer);
        }
        return Arrays.copyOf(writer.toByteArray(), BYTES);
    }

    /** Returns the key of this hop's {@link BuildLayer}. Each neighbor knows only one of the two secrets. */
    byte[] deriveLayerKey(CryptoSuite crypto) {
        return crypto.hash(inboundSecret, outboundSecret);
    }
}
