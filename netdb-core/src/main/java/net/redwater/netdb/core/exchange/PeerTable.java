package net.redwater.netdb.core.exchange;

import java.util.Map;
import net.redwater.netdb.core.collection.BoundedMap;
import net.redwater.netdb.core.overload.Admission;
import net.redwater.netdb.core.wire.Endpoint;

/**
 * What this router has observed of the targets that it queries: round trip, silence, refusals and address token. It
 * decides only which targets are asked first and when a reply is late. An origin can make a target look silent by sending
 * it invalid queries, so nothing else may rely on it (R14).
 */
final class PeerTable {
    private static final int MAX_PEER_COUNT = 4096;

    /** Older observations are discarded, so that a slow peer is measured again. Tokens last as long. */
    private static final long RETENTION_MILLIS = AddressTokens.LIFETIME_MILLIS;

    /** Ranks a silent or busy peer after all others. */
    static final double AVOIDANCE_COST_MILLIS = 10_000;

    private static final double MIN_MARGIN_MILLIS = 10;
    private static final double MAX_TIMEOUT_MILLIS = 1000;
    private static final long MIN_PROBE_INTERVAL_MILLIS = 1000;

    /** A silent peer is probed again after this multiple of the time for which it is known to have been silent. */
    private static final int PROBE_BACKOFF_FACTOR = 4;

    private static final double PEER_GAIN = 1.0 / 4;
    private static final double SHARED_GAIN = 1.0 / 16;

    private final Admission admission;
    private final Map<Endpoint, Peer> peers = new BoundedMap<>(MAX_PEER_COUNT);

    /** The mean and the mean deviation of peers' first samples, which describe a peer that has none. */
    private double unknownRoundTripMillis = 120;

    private double unknownDeviationMillis = 45;
    private int firstSampleCount;

    /** The mean deviation of samples from their peer's estimate. It is shared, because most peers have few samples. */
    private double jitterMillis = 10;

    /** One target's state. The times are monotonic. */
    final class Peer {
        private float roundTripMillis = Float.NaN;
        private long token = AddressTokens.NONE;
        private long heardAtMillis = Long.MIN_VALUE;
        private long queriedAtMillis;
        private long unansweredSinceMillis = Long.MAX_VALUE;
        private long busyUntilMillis = Long.MIN_VALUE;

        /** Returns the latest address token, or {@link AddressTokens#NONE}. */
        long getToken() {
            return token;
        }

        boolean isMeasured() {
            return !Float.isNaN(roundTripMillis);
        }

        /** Returns the expected round trip, plus {@link #AVOIDANCE_COST_MILLIS} if no useful reply is expected. */
        double getCostMillis(long nowMillis) {
            return (isMeasured() ? roundTripMillis : unknownRoundTripMillis)
                    + (isSilent(nowMillis) || isBusy(nowMillis) ? AVOIDANCE_COST_MILLIS : 0);
        }

        /** Returns how long the latest {@code retry_after} still lasts. */
        long getBusyMillis(long nowMillis) {
            return isBusy(nowMillis) ? busyUntilMillis - nowMillis : 0;
        }

        boolean isBusy(long nowMillis) {
            return nowMillis < busyUntilMillis;
        }

        /** Returns after how long a reply is late. */
        long getTimeoutMillis() {
            double expectedMillis = isMeasured() ? roundTripMillis : getUnknownBoundMillis();
            double extensionMillis = (double) admission.getTimeoutExtensionMillis();
            return (long) Math.ceil(Math.min(
                    MAX_TIMEOUT_MILLIS + extensionMillis,
                    Math.max(expectedMillis, extensionMillis) + getMarginMillis()));
        }

        boolean isProbeDue(long nowMillis) {
            return isSilent(nowMillis)
                    && nowMillis - queriedAtMillis
                            >= Math.max(
                                    MIN_PROBE_INTERVAL_MILLIS,
                                    PROBE_BACKOFF_FACTOR * (queriedAtMillis - unansweredSinceMillis));
        }

        void recordQuery(long nowMillis) {
            queriedAtMillis = nowMillis;
            unansweredSinceMillis = Math.min(unansweredSinceMillis, nowMillis);
        }

        void recordToken(long newToken, long nowMillis) {
            token = newToken;
            heardAtMillis = nowMillis;
            unansweredSinceMillis = Long.MAX_VALUE;
        }

        void recordBusy(long retryAtMillis) {
            busyUntilMillis = Math.max(busyUntilMillis, retryAtMillis);
            unansweredSinceMillis = Long.MAX_VALUE;
        }

        /** Errors are capped, which limits the influence of a stalling peer and lets an estimate grow exponentially. */
        void recordRoundTrip(long sampleMillis) {
            if (isMeasured()) {
                double errorMillis = sampleMillis - roundTripMillis;
                jitterMillis += SHARED_GAIN * (Math.min(Math.abs(errorMillis), 2 * getMarginMillis()) - jitterMillis);
                roundTripMillis += (float) (PEER_GAIN * errorMillis);
            } else {
                double errorMillis = Math.min(sampleMillis, 2 * getTimeoutMillis()) - unknownRoundTripMillis;
                double gain = Math.max(SHARED_GAIN, 1.0 / (++firstSampleCount + 1));
                unknownRoundTripMillis += gain * errorMillis;
                unknownDeviationMillis += gain * (Math.abs(errorMillis) - unknownDeviationMillis);
                roundTripMillis = sampleMillis;
            }
        }

        private boolean isSilent(long nowMillis) {
            return unansweredSinceMillis < nowMillis - getTimeoutMillis();
        }

        private void discardOldObservations(long nowMillis) {
            if (heardAtMillis <= nowMillis - RETENTION_MILLIS) {
                roundTripMillis = Float.NaN;
                token = AddressTokens.NONE;
            }
            if (queriedAtMillis <= nowMillis - RETENTION_MILLIS) {
                unansweredSinceMillis = Long.MAX_VALUE;
            }
        }
    }

    PeerTable(Admission admission) {
        this.admission = admission;
    }

    Peer getPeer(Endpoint endpoint, long nowMillis) {
        Peer peer = peers.computeIfAbsent(endpoint, unused -> new Peer());
        peer.discardOldObservations(nowMillis);
        return peer;
    }

    /** Returns a round trip that few peers exceed. */
    double getUnknownBoundMillis() {
        return unknownRoundTripMillis + 2 * unknownDeviationMillis;
    }

    /** Returns by how much a datagram may exceed its expected time before it is late. */
    double getMarginMillis() {
        return Math.max(MIN_MARGIN_MILLIS, 4 * jitterMillis);
    }
}
