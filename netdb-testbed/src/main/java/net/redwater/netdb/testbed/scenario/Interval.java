package net.redwater.netdb.testbed.scenario;

import java.util.stream.LongStream;

/** A half-open range of scenario time, which counts milliseconds from the start of the measured part. */
public record Interval(long fromMillis, long untilMillis) {
    /** The end of something that is never undone. Small enough to be converted to Unix microseconds. */
    public static final long NEVER = 1L << 50;

    public boolean contains(long millis) {
        return millis >= fromMillis && millis < untilMillis;
    }

    /** Returns the start, and the end if there is one. */
    public LongStream streamBounds() {
        return isPermanent() ? LongStream.of(fromMillis) : LongStream.of(fromMillis, untilMillis);
    }

    public boolean isPermanent() {
        return untilMillis == NEVER;
    }
}
