package net.redwater.netdb.core.client;

import java.util.List;
import java.util.function.BooleanSupplier;
import net.redwater.netdb.core.tunnel.Tunnel;

/**
 * Decides when an operation whose attempts get lost stops awaiting one before it sends the next. On slow links only 4 to 7
 * sequential attempts fit into its timeout, and relays that discard some cells may lose them all. So it uses each tunnel at
 * once, even one that the pool withholds, and then repeats at a fixed interval. See journal/fast-hedging.md.
 */
final class FastHedging {
    /** Ordinary hedges end nearly all lookups before this age, also after a tenth of all routers has crashed. */
    private static final long MIN_OPERATION_AGE_MILLIS = 3000;

    private static final long REPEAT_INTERVAL_MILLIS = 400;

    private final ClientContext context;
    private final SentAttempts attempts;
    private final BooleanSupplier overloadCheck;
    private final long earliestStartMillis;

    /** {@code overloadCheck} returns true while more attempts could add to an overload. */
    FastHedging(ClientContext context, SentAttempts attempts, BooleanSupplier overloadCheck) {
        this.context = context;
        this.attempts = attempts;
        this.overloadCheck = overloadCheck;
        earliestStartMillis = context.getMonotonicMillis() + MIN_OPERATION_AGE_MILLIS;
    }

    boolean isActive() {
        return context.getMonotonicMillis() >= getStartMillis() && isAllowed();
    }

    /** Returns the tunnels for the next fast hedge. A withheld tunnel is probably broken, so it gets only one. */
    List<Tunnel> getTunnels() {
        List<Tunnel> unusedTunnels = attempts.findUnusedTunnels();
        return unusedTunnels.isEmpty() ? context.tunnels().getTunnels() : unusedTunnels;
    }

    /** Returns the time from an attempt that was just sent to the next: {@code hedgeDelayMillis}, or less for a fast hedge. */
    long limitHedgeDelay(long hedgeDelayMillis) {
        long startDelayMillis = getStartMillis() - context.getMonotonicMillis();
        if (startDelayMillis >= hedgeDelayMillis || !isAllowed()) {
            return hedgeDelayMillis;
        }
        long intervalMillis = attempts.findUnusedTunnels().isEmpty() ? REPEAT_INTERVAL_MILLIS : 0;
        return Math.min(hedgeDelayMillis, Math.max(startDelayMillis, intervalMillis));
    }

    private long getStartMillis() {
        return Math.max(earliestStartMillis, attempts.getOverdueMillis());
    }

    private boolean isAllowed() {
        return context.fastHedgeBudget()
                        .allowsHedge(attempts.findUnusedTunnels().isEmpty())
                && !overloadCheck.getAsBoolean();
    }
}
