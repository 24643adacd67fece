package net.redwater.netdb.core.overload;

import net.redwater.netdb.core.wire.RequestType;

/**
 * The kinds of work that a router does for others. Each has a reserved fraction of the bandwidth limit, and may borrow
 * unused bandwidth until the uplink's backlog reaches its threshold. So a higher threshold is a higher priority.
 */
public enum TrafficClass {
    /** Replies without an attachment to other floodfills' probes and gossip. */
    MEMBERSHIP(0.03, 600),
    /** Replies without an attachment to any router's polls and reachability tests. */
    CONTROL(0.03, 400),
    /** A longer queue would make origins hedge, which multiplies the load of other relays and of floodfills. */
    RELAY(0.03, 200),
    /** Replies to floods and to write counters, and reconciliation. */
    REPLICATION(0.10, 300),
    /** Tables and relay samples. */
    DOWNLOAD(0.04, 200),
    /** Replies to stores. They are small, and a refused one makes the publisher ask every replica again. */
    STORE(0.10, 100),
    ATTESTATION(0.08, 260),
    LOOKUP(0.45, 160),
    PROXY(0.05, 160),
    /** The floods that this replica starts. Any replica can do that, so one that needs its uplink for lookups does not. */
    FLOOD(0.03, 60),
    /** Refusing every query of a tenfold overload would take more than the whole limit, so refusals have a share too. */
    REFUSAL(0.06, 20);

    private final double reservedFraction;
    private final int borrowThresholdMillis;

    TrafficClass(double reservedFraction, int borrowThresholdMillis) {
        this.reservedFraction = reservedFraction;
        this.borrowThresholdMillis = borrowThresholdMillis;
    }

    public static TrafficClass of(RequestType type, boolean hasAttachment) {
        return switch (type) {
            case LOOKUP -> LOOKUP;
            case STORE -> STORE;
            case ATTEST -> ATTESTATION;
            case PROXY -> PROXY;
            case FLOOD, RETIREMENT, RECONCILE, FETCH, WRITE_COUNT, MIGRATION -> REPLICATION;
            default -> hasAttachment ? DOWNLOAD : CONTROL;
        };
    }

    double getReservedFraction() {
        return reservedFraction;
    }

    int getBorrowThresholdMillis() {
        return borrowThresholdMillis;
    }
}
