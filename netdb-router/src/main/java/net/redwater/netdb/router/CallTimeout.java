package net.redwater.netdb.router;

import java.time.Duration;
import net.redwater.netdb.router.toml.Durations;

/** A limit on how long a caller waits for a lookup or a publish, below the 10 s within which every call ends. */
public final class CallTimeout {
    /** Lets a call run until the router's own deadline. */
    public static final CallTimeout DEFAULT = new CallTimeout(Duration.ofSeconds(10));

    private static final Duration MIN_DURATION = Duration.ofMillis(1);

    /** Follows the router's own deadlines, so it ends only a call whose loop is stalled, and leaves time to deliver that result. */
    private static final Duration MAX_TIMER_DELAY = Duration.ofMillis(9900);

    private final Duration duration;

    private CallTimeout(Duration duration) {
        this.duration = duration;
    }

    /**
     * Returns a timeout that counts from the call.
     *
     * @throws IllegalArgumentException unless {@code timeout} is 1 ms to 10 s
     */
    public static CallTimeout of(Duration timeout) {
        DurationRange.requireWithin("timeout", timeout, MIN_DURATION, DEFAULT.duration);
        return new CallTimeout(timeout);
    }

    /**
     * Parses a number with a unit, such as {@code 500ms} or {@code 1.5s}.
     *
     * @throws IllegalArgumentException unless {@code text} is a duration of 1 ms to 10 s
     */
    public static CallTimeout parse(String text) {
        try {
            return of(Duration.ofMillis(Durations.parseMillis(text)));
        } catch (IllegalArgumentException exception) {
            throw new IllegalArgumentException(
                    "timeout is \"" + text + "\", expected 1ms to 10s in whole milliseconds, such as 500ms or 1.5s");
        }
    }

    /** Returns whether this timeout can end a call before the router's own deadline does. */
    public boolean isShorterThanDefault() {
        return duration.compareTo(DEFAULT.duration) < 0;
    }

    /** Returns the form that {@link #parse} reads. */
    @Override
    public String toString() {
        return Durations.formatMillis(duration.toMillis());
    }

    Duration getDuration() {
        return duration;
    }

    Duration getTimerDelay() {
        return duration.compareTo(MAX_TIMER_DELAY) < 0 ? duration : MAX_TIMER_DELAY;
    }

    Failure createLookupFailure() {
        return new Failure.Unavailable("the lookup had no result within its timeout of " + this
                + " and was cancelled; retry, or allow more time");
    }

    Failure createPublishFailure() {
        return new Failure.Unavailable(
                "the publish had no result within its timeout of " + this + "; it continues, and may still be saved");
    }
}
