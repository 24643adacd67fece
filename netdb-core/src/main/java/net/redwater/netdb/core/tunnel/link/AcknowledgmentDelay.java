package net.redwater.netdb.core.tunnel.link;

/**
 * How long an acknowledgment waits for a cell to carry it. The delay adds to the repair of every loss, and saves
 * datagrams only where a response returns within it, so long links use a short one (journal/lookup-options.md).
 */
final class AcknowledgmentDelay {
    static final int MAX_MILLIS = 60;

    private static final int LONG_LINK_MILLIS = 10;
    private static final int MIN_LONG_ROUND_TRIP_MILLIS = 15;

    private AcknowledgmentDelay() {}

    /** Returns the delay of this end's acknowledgments. */
    static int getLocalMillis(long roundTripMillis) {
        return roundTripMillis >= MIN_LONG_ROUND_TRIP_MILLIS ? LONG_LINK_MILLIS : MAX_MILLIS;
    }

    /** Returns the delay to expect of the peer, whose estimate may be as low as half of {@code roundTripMillis}. */
    static int getPeerMillis(long roundTripMillis) {
        return getLocalMillis(roundTripMillis / 2);
    }
}
