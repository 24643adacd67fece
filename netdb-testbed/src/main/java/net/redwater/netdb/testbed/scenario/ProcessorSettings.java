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
 */
public record ProcessorSettings(
        int hostCount,
        double datagramMicros,
        double keyAgreementMicros,
        double speedRatio,
        double coldFactor,
        long warmupWorkMillis,
        boolean linkTimers,
        Steal steal,
        Impairments impairments) {
    /** Each router has a host of its own, on which computation takes no time. */
    public static final ProcessorSettings DEFAULT = new ProcessorSettings(
            Integer.MAX_VALUE, 0, 0, 2, 1, 5000, false, new Steal(4000, 0, 50), new Impairments(0, 3, 0, 25));

    /** Another program takes {@code percent} of every core during the first {@code durationMillis} of each period. */
    public record Steal(long periodMillis, long durationMillis, double percent) {
        /** Returns the multiplier of all costs at {@code timeMillis}. */
        public double getCostFactor(long timeMillis) {
            return timeMillis % periodMillis < durationMillis ? 100 / (100 - percent) : 1;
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
        return datagramMicros > 0 || keyAgreementMicros > 0;
    }
}
