package net.redwater.netdb.core.overload;

import net.redwater.netdb.core.runtime.Environment;

/** Tells whether this router's thread should omit optional work. The answer outlasts the lag, or it would oscillate. */
public final class RecentLag {
    private static final long RETENTION_MILLIS = 2000;

    private final Environment environment;
    private long retainedUntilMillis = Long.MIN_VALUE;

    public RecentLag(Environment environment) {
        this.environment = environment;
    }

    /** Samples the lag, and returns whether this or a recent sample was above the target. */
    public boolean wasThreadBehind() {
        long nowMillis = environment.clock().getMonotonicMillis();
        if (environment.scheduler().getLagMillis() > ProcessorAdmission.TARGET_LAG_MILLIS) {
            retainedUntilMillis = nowMillis + RETENTION_MILLIS;
        }
        return nowMillis < retainedUntilMillis;
    }
}
