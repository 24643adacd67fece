package net.redwater.netdb.core.runtime;

/**
 * What a router gives up as its {@link Scheduler#getLagMillis timer lag} grows, in order. Each step saves less or costs more
 * than the one before; journal/pacing.md has the measurements.
 */
public final class LagThresholds {
    /** Above this average, cells are sent without acknowledgments, and optional builds wait. */
    public static final long OMIT_OPTIONAL_WORK_MILLIS = 2;

    /** Above this standing lag, a last relay begins to refuse requests, whose fan-outs are most of a relay's work. */
    public static final long REFUSE_FAN_OUTS_MILLIS = 10;

    /** Above this standing lag, a relay begins to refuse builds. */
    public static final long REFUSE_BUILDS_MILLIS = 20;

    /** Above this standing lag, first and middle relays begin to refuse cells. That saves nothing until origins move. */
    public static final long REFUSE_FORWARDING_MILLIS = 50;

    /** Above this lag the thread {@link Scheduler#isOverloaded is overloaded}. It is well below every protocol timeout. */
    public static final long OVERLOAD_MILLIS = 50;

    /** Above this standing lag, a floodfill begins to refuse lookups, so that its other answers precede retransmissions. */
    public static final long REFUSE_LOOKUPS_MILLIS = 60;

    /** Above this standing lag, it begins to refuse plain routers' stores, polls and pings too. */
    public static final long REFUSE_OTHER_QUERIES_MILLIS = 110;

    /** Others' work is refused well before this lag, so the router's own operations are the cause, and wait. */
    public static final long DEFER_OWN_ATTEMPTS_MILLIS = 250;

    private LagThresholds() {}
}
