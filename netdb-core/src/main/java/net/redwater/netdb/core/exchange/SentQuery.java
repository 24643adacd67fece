package net.redwater.netdb.core.exchange;

import net.redwater.netdb.core.wire.Endpoint;

/** A query that a fan-out has sent to the target at {@code targetIndex}. */
record SentQuery(FanOut fanOut, int targetIndex, Endpoint endpoint, QueryDatagram datagram, long sentAtMillis) {
    int getQueryId() {
        return datagram.queryId();
    }

    int getTargetBit() {
        return 1 << targetIndex;
    }
}
