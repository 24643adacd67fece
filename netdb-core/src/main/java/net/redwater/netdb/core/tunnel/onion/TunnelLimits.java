package net.redwater.netdb.core.tunnel.onion;

/** Protocol constants that origins and relays must agree on. */
public final class TunnelLimits {
    public static final int RELAY_COUNT = 3;

    /** How long the origin waits for a build reply, beyond its path delay. */
    public static final long BUILD_TIMEOUT_MILLIS = 5_000;

    /** How long a relay waits for the previous hop to acknowledge the reply. An origin on a slower path can finish no call. */
    public static final long VALIDATION_TIMEOUT_MILLIS = 10_000;

    /** A relay may drop a tunnel that has carried no cell from the origin for this long. */
    public static final long IDLE_TIMEOUT_MILLIS = 90_000;

    /** A relay may drop a tunnel of this age, and with it the hop keys. */
    public static final long MAX_LIFETIME_MILLIS = 15 * 60_000;

    private TunnelLimits() {}
}
