package net.redwater.netdb.core.runtime;

/**
 * The net effect of a clock's recent steps, which may still be undone.
 *
 * @param timeMillis what the clock showed just after the latest step
 * @param offsetMillis the sum of the steps, which is 0 if they have cancelled each other
 */
public record ClockJump(long timeMillis, long offsetMillis) {
    public static final ClockJump NONE = new ClockJump(0, 0);

    /** Returns this jump, or {@link #NONE} unless {@code nowMillis} is in the {@code windowMillis} that follow it. */
    public ClockJump retainIfRecent(long nowMillis, long windowMillis) {
        return nowMillis >= timeMillis && nowMillis - timeMillis < windowMillis ? this : NONE;
    }

    /** Returns whether the clock has passed over {@code wallMillis}, from more than {@code marginMillis} before it. */
    public boolean hasSkipped(long wallMillis, long marginMillis) {
        return wallMillis > timeMillis - offsetMillis + marginMillis && wallMillis < timeMillis;
    }
}
