package net.redwater.netdb.core.runtime;

/** A router's time sources. A host supplies the first two methods; the core sees them through a {@link NetworkClock}. */
public interface Clock {
    /** Returns Unix time, which may be wrong and may step. */
    long getWallTimeMillis();

    /** Returns time since an arbitrary origin; it never decreases and keeps running while the process is paused. */
    long getMonotonicMillis();

    /** Returns the host's wall time, uncorrected. Peers get this one, so that no correction feeds another. */
    default long getSystemTimeMillis() {
        return getWallTimeMillis();
    }

    /**
     * Returns the monotonic time without system suspends. No step of a clock and no peer can advance it, so it never runs faster
     * than the true time. Only this time may decide that a record or a version can be forgotten (R2, R9).
     */
    default long getRunningMillis() {
        return getMonotonicMillis();
    }

    /** Returns the wall time for records that this router signs, which must not show its own clock's error (R12). */
    default long getPublishTimeMillis() {
        return getWallTimeMillis();
    }

    /** Returns by how much a verified wall time has moved, or 0 if it has not moved in the last {@code windowMillis} of running time. */
    default long getRecentAdjustmentMillis(long windowMillis) {
        return 0;
    }

    /** Returns the jump by which most floodfills came to the wall time, as they stated at its latest verification. */
    default ClockJump getSharedJump() {
        return ClockJump.NONE;
    }

    /** Returns how far the wall time is ahead of a time that most floodfills show and this router has refused; else 0. */
    default long getDisputedOffsetMillis() {
        return 0;
    }

    /** Returns whether peers have confirmed the wall time since the start and since the latest step or suspend. */
    default boolean isVerified() {
        return true;
    }

    /** Returns a count that changes with every step, suspend or adjustment. Times of two revisions are not comparable. */
    default int getRevision() {
        return 0;
    }
}
