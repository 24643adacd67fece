package net.redwater.netdb.testbed.trace;

import java.util.List;
import java.util.Locale;

/** A cause of latency. journal/tracing.md defines each. */
public enum LatencyPart {
    ORIGIN_WAIT,
    TUNNEL_WAIT,
    LINK_DELAY,
    UPLINK_QUEUE,
    HOST_QUEUE,
    LATE_TIMERS,
    COMPUTATION,
    NETWORK_TRANSIT,
    CELL_REPAIR,
    QUORUM_WAIT,
    FAN_OUT_TIMEOUT,
    RECORD_TRANSFER,
    PROXY_BATCH,
    PROXY_ATTESTATION,
    FURTHER_ATTEMPTS_SILENCE,
    FURTHER_ATTEMPTS_RESPONSE,
    FURTHER_ATTEMPTS_REFUSAL,
    VERSION_FSYNC,
    RECORD_FSYNC,
    COUNTER_ANNOUNCEMENT,
    FAILURE_PENALTY,
    UNEXPLAINED;

    public static final List<LatencyPart> ALL = List.of(values());

    /** Returns the key in report.json. */
    public String getFieldName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
