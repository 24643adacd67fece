package net.redwater.netdb.core.exchange;

import net.redwater.netdb.core.wire.Endpoint;
import org.jspecify.annotations.Nullable;

/** A fan-out's query to the target at {@code targetIndex}. The times are monotonic. */
final class Query {
    final int targetIndex;
    final Endpoint endpoint;
    final PeerTable.Peer peer;

    /** Whether it is the router's own, and not a tunnel's. */
    final boolean direct;

    /** Null once the fan-out has closed. A reply that arrives later still tells the peer's round trip. */
    @Nullable
    FanOut fanOut;

    int queryId;
    long sentAtMillis;
    long lateAtMillis;
    boolean replied;

    Query(FanOut fanOut, int targetIndex, Endpoint endpoint, PeerTable.Peer peer, boolean direct) {
        this.direct = direct;
        this.fanOut = fanOut;
        this.targetIndex = targetIndex;
        this.endpoint = endpoint;
        this.peer = peer;
    }

    int getTargetBit() {
        return 1 << targetIndex;
    }
}
