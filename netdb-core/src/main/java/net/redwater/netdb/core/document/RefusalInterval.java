package net.redwater.netdb.core.document;

import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;

/**
 * The wall times at which a router neither reads, saves nor answers, because others may have acted on another schedule (R19). It is safe at all
 * other times, so the intersection of two routers' intervals for one schedule is valid too.
 *
 * @param endMillis {@link Long#MAX_VALUE} until the schedule is known to have reached every router that can operate
 */
public record RefusalInterval(long startMillis, long endMillis) {
    public static final RefusalInterval NONE = new RefusalInterval(Long.MAX_VALUE, 0);

    private static final long MAX_SECONDS = 0xffff_ffffL;

    static RefusalInterval read(ByteReader reader) {
        return new RefusalInterval(toMillis(reader.readU32()), toMillis(reader.readU32()));
    }

    /** Rounds outward to seconds. */
    ByteWriter write(ByteWriter writer) {
        return writer.writeU32(Math.min(MAX_SECONDS, Math.max(0, startMillis / 1000)))
                .writeU32(Math.min(MAX_SECONDS, -Math.floorDiv(-endMillis, 1000)));
    }

    public boolean contains(long wallMillis) {
        return startMillis <= wallMillis && wallMillis < endMillis;
    }

    public boolean isOpenEnded() {
        return endMillis == Long.MAX_VALUE;
    }

    RefusalInterval intersectWith(long otherStartMillis, long otherEndMillis) {
        RefusalInterval result =
                new RefusalInterval(Math.max(startMillis, otherStartMillis), Math.min(endMillis, otherEndMillis));
        return result.startMillis < result.endMillis ? result : NONE;
    }

    private static long toMillis(long seconds) {
        return seconds == MAX_SECONDS ? Long.MAX_VALUE : seconds * 1000;
    }
}
