package net.redwater.netdb.core.tunnel;

import net.redwater.netdb.core.tunnel.onion.TunnelLimits;

/**
 * Estimates a tunnel's round trip as the lesser of its last two samples. So a retransmission changes nothing, while
 * queueing delay lengthens hedge delays and timeouts at once. A moving average of the rare probes would take minutes.
 */
final class TunnelRoundTrip {
    private long previousMillis;
    private long latestMillis;

    TunnelRoundTrip(long buildMillis) {
        previousMillis = buildMillis;
        latestMillis = buildMillis;
    }

    long getMillis() {
        return Math.min(previousMillis, latestMillis);
    }

    /** Records a round trip of {@code minMillis} to {@code maxMillis}. One that no build would survive measures a pause. */
    void addSample(long minMillis, long maxMillis) {
        if (minMillis < TunnelLimits.BUILD_TIMEOUT_MILLIS) {
            long sampleMillis = Math.max(minMillis, Math.min(maxMillis, getMillis()));
            previousMillis = latestMillis;
            latestMillis = sampleMillis;
        }
    }
}
