package net.redwater.netdb.core.attestation;

import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.MalformedMessageException;

/** The bounds of the time between two batches of one key at one proxy. */
final class BatchWindow {
    static final int MIN_MILLIS = 50;

    /** Leaves time to collect the attestations and pace the replies within the 3 s that a last relay waits. */
    static final int MAX_MILLIS = 1000;

    private BatchWindow() {}

    static int clampMillis(long millis) {
        return (int) Math.max(MIN_MILLIS, Math.min(MAX_MILLIS, millis));
    }

    static int read(ByteReader reader) {
        int millis = reader.readU16();
        if (millis != clampMillis(millis)) {
            throw new MalformedMessageException(
                    "batch window is " + millis + " ms, expected " + MIN_MILLIS + " to " + MAX_MILLIS);
        }
        return millis;
    }
}
