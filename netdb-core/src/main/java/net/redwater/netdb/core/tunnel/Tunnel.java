package net.redwater.netdb.core.tunnel;

import java.util.List;
import net.redwater.netdb.core.exchange.Channel;
import net.redwater.netdb.core.record.RecordKey;

/** A built tunnel, as the identity that owns it sees it. */
public interface Tunnel extends Channel {
    /** Returns the estimated round-trip time to the last relay. */
    long getRoundTripMillis();

    /** Returns how many requests and probes await their answers. */
    default int getPendingRequestCount() {
        return 0;
    }

    /** Returns how slow this tunnel is within its pool. */
    default QuantileRange getRoundTripQuantiles() {
        return QuantileRange.ALL;
    }

    /** Returns false while an answer is overdue, and for a while after a relay's refusal. */
    default boolean isWorking() {
        return true;
    }

    /** Returns the relays' router keys, first hop first. */
    List<RecordKey> getRelayKeys();
}
