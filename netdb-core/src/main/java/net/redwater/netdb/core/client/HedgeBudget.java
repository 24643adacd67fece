package net.redwater.netdb.core.client;

import net.redwater.netdb.core.overload.LeakyBucket;
import net.redwater.netdb.core.runtime.Clock;

/**
 * Limits the attempts that one identity sends while another is in flight (O1). Its own operations refill it, so the bound holds for
 * a network of any number of identities. See journal/hedges.md.
 */
final class HedgeBudget {
    private static final double HEDGES_PER_OPERATION = 0.03;

    /** Restores the reserve of an identity that rarely asks. */
    private static final double IDLE_HEDGES_PER_MILLI = 1.0 / 60_000;

    /** The reason for a hedge. A stronger one may spend more of the budget. */
    enum Evidence {
        /** The latest attempt is late, or the pool has withdrawn its tunnel. A queue causes that too. */
        DELAY(2),
        /** One of the identity's latest calls has used half of its time. After a surge, it competes with the backlog of all identities. */
        DEADLINE(8),
        /** The result probably needs a response through every tunnel, so the attempt would follow anyway. */
        WEAK_READ(8),

        /** A tunnel has lost an attempt, and on slow links only 3 sequential ones fit before the deadline. */
        LOSS(16),
        /** In addition, the pool has a tunnel that the operation has not used. */
        LOSS_AND_NEW_TUNNEL(20);

        private final int burstCount;

        Evidence(int burstCount) {
            this.burstCount = burstCount;
        }
    }

    private final Clock clock;
    private final LeakyBucket spentTokens;

    HedgeBudget(Clock clock) {
        this.clock = clock;
        spentTokens = new LeakyBucket(IDLE_HEDGES_PER_MILLI, clock.getMonotonicMillis());
    }

    void recordOperation() {
        spentTokens.addAmount(-HEDGES_PER_OPERATION, clock.getMonotonicMillis());
    }

    boolean tryAcquireToken(Evidence evidence) {
        return spentTokens.addWithinCapacity(1, evidence.burstCount, clock.getMonotonicMillis());
    }

    /** An attempt that is answered before its predecessor has replaced that one, and added no work. */
    void refundToken() {
        spentTokens.addAmount(-1, clock.getMonotonicMillis());
    }
}
