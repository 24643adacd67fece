package net.redwater.netdb.testbed.scenario;

/**
 * The {@code [processor]} table: one-core hosts that the routers of a simulation share. Router {@code i} runs on host
 * {@code i mod hostCount}. Costs are those of the median host with a warm JVM (journal/processor-model.md).
 *
 * @param datagramMicros the cost of sending or receiving a datagram, with all computation but public-key operations
 * @param keyAgreementMicros the cost of an X25519 agreement; other public-key operations and hashes cost fixed multiples of it
 * @param speedRatio the costs of the slowest host divided by those of the fastest
 * @param coldFactor the multiplier of all costs when a host's JVM starts
 * @param warmupWorkMillis the work, in warm processor time, over which the excess cost of a cold JVM falls by a factor of e
 * @param linkTimers whether the sender's timer lag also delays its datagrams, as in a scenario on real sockets, where a
 *     link's delay is a timer. Off by default, since real links need no timer; turn it on to predict such a run
 * @param transitMicros the time of a datagram in the machines' own network, which adds to its link's delay
 */
public record ProcessorSettings(
        int hostCount,
        double datagramMicros,
        double keyAgreementMicros,
        double speedRatio,
        double coldFactor,
        long warmupWorkMillis,
        boolean linkTimers,
        long transitMicros,
        Steal steal,
        Stalls stalls,
        Impairments impairments) {
    /** Each router has a host of its own, on which computation takes no time. */
    public static final ProcessorSettings DEFAULT = new ProcessorSettings(
            Integer.MAX_VALUE,
            0,
            0,
            2,
            1,
            5000,
            false,
            0,
            new Steal(4000, 0, 50),
            new Stalls(0, 0, 60, 20),
            new Impairments(0, 3, 0, 25));

    /** Another program takes {@code percent} of every core during the first {@code durationMillis} of each period. */
    public record Steal(long periodMillis, long durationMillis, double percent) {
        /** Returns the multiplier of all costs at {@code timeMillis}. */
        public double getCostFactor(long timeMillis) {
            return timeMillis % periodMillis < durationMillis ? 100 / (100 - percent) : 1;
        }
    }

    /**
     * Each core stops at random times, as for a hypervisor or a garbage collector. The share of the time that it loses is
     * log-logistic over the hosts, with the given median and 90th percentile.
     */
    public record Stalls(double medianPercent, double p90Percent, double maxPercent, long meanDurationMillis) {
        /** Returns the share, from 0 to 1, that the host at {@code quantile} loses. */
        public double computeShare(double quantile) {
            if (medianPercent == 0) {
                return 0;
            }
            double exponent = StrictMath.log(p90Percent / medianPercent) / StrictMath.log(0.9 / 0.1);
            return Math.min(maxPercent, medianPercent * StrictMath.pow(quantile / (1 - quantile), exponent)) / 100;
        }
    }

    /**
     * Permanent defects of randomly selected hosts.
     *
     * @param slowHostPercent the share of the hosts whose costs are multiplied by {@code slowFactor}
     * @param missingLinkHostPercent the share of the hosts that cannot reach {@code missingLinkPercent} of the other hosts
     */
    public record Impairments(
            double slowHostPercent, double slowFactor, double missingLinkHostPercent, double missingLinkPercent) {}

    /** Returns whether computation takes any time in the simulator. */
    public boolean isLimited() {
        return datagramMicros > 0 || keyAgreementMicros > 0 || stalls.medianPercent() > 0;
    }
}
