package net.redwater.netdb.core.overload;

import net.redwater.netdb.core.runtime.LagThresholds;

/** The kinds of work that a router refuses when its processor is saturated. */
public enum SheddableWork {
    FAN_OUT(LagThresholds.REFUSE_FAN_OUTS_MILLIS),
    BUILD(LagThresholds.REFUSE_BUILDS_MILLIS),
    FORWARDING(LagThresholds.REFUSE_FORWARDING_MILLIS),
    LOOKUP(LagThresholds.REFUSE_LOOKUPS_MILLIS),
    OTHER_QUERY(LagThresholds.REFUSE_OTHER_QUERIES_MILLIS);

    private final long thresholdMillis;

    SheddableWork(long thresholdMillis) {
        this.thresholdMillis = thresholdMillis;
    }

    long getThresholdMillis() {
        return thresholdMillis;
    }
}
