package net.redwater.netdb.core.overload;

import net.redwater.netdb.core.runtime.Clock;

/**
 * The token bucket that pays for redundant work (O1), such as extra queries, acknowledgments, retransmissions and
 * replacement builds. It counts the datagrams that the work causes on all routers. Successes refill it, so redundancy falls
 * when it stops helping. A router has one, and each tunnel pool has its own (R12).
 */
public final class RedundancyBudget {
    /** The sustained limit of redundant datagrams per essential one. */
    private static final double REFILL_RATIO = 1.0 / 3;

    private final Clock clock;
    private final double burstDatagramCount;
    private final LeakyBucket spentDatagrams;

    /** {@code idleDatagramsPerSecond} refills the bucket without any success, so that it recovers from an outage. */
    public RedundancyBudget(Clock clock, double burstDatagramCount, double idleDatagramsPerSecond) {
        this.clock = clock;
        this.burstDatagramCount = burstDatagramCount;
        spentDatagrams = new LeakyBucket(idleDatagramsPerSecond / 1000, clock.getMonotonicMillis());
    }

    /** Records work that has succeeded, and whose essential part took {@code datagramCount} datagrams. */
    public void recordSuccess(double datagramCount) {
        spentDatagrams.addAmount(-REFILL_RATIO * datagramCount, clock.getMonotonicMillis());
    }

    /** Pays for {@code datagramCount} datagrams and returns true, unless too few tokens are left. */
    public boolean tryAcquire(double datagramCount) {
        return spentDatagrams.addWithinCapacity(datagramCount, burstDatagramCount, clock.getMonotonicMillis());
    }

    /** Like {@link #tryAcquire}, for work that only saves time. It leaves half of the burst to work that repairs a failure. */
    public boolean tryAcquireFromSlack(double datagramCount) {
        return spentDatagrams.addWithinCapacity(datagramCount, burstDatagramCount / 2, clock.getMonotonicMillis());
    }
}
