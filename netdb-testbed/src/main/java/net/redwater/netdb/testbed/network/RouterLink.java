package net.redwater.netdb.testbed.network;

import java.util.random.RandomGenerator;
import net.redwater.netdb.core.wire.Endpoint;
import org.jspecify.annotations.Nullable;

/** One router's connection to the network. It outlives restarts and is used on that router's thread only. */
public final class RouterLink {
    /** The result of {@link #transmitDatagram} for a datagram that never arrives. */
    public static final long DROPPED = -1;

    private final LinkModel model;
    private final int routerIndex;
    private final RandomGenerator lossRandom;
    private final @Nullable NatTable natTable;
    private final @Nullable UplinkQueue uplinkQueue;

    RouterLink(
            LinkModel model,
            int routerIndex,
            RandomGenerator lossRandom,
            @Nullable NatTable natTable,
            @Nullable UplinkQueue uplinkQueue) {
        this.model = model;
        this.routerIndex = routerIndex;
        this.lossRandom = lossRandom;
        this.natTable = natTable;
        this.uplinkQueue = uplinkQueue;
    }

    /** Accounts for an outgoing datagram and returns the microseconds until it arrives, or {@link #DROPPED}. */
    public long transmitDatagram(int destinationIndex, int payloadBytes, long nowMicros) {
        long queueMicros = uplinkQueue == null
                ? 0
                : uplinkQueue.enqueueDatagram(payloadBytes + Endpoint.IPV4_HEADER_BYTES, nowMicros);
        if (queueMicros == DROPPED) {
            return DROPPED;
        }
        // A datagram that is lost beyond the uplink has still used bandwidth and opened the NAT mapping.
        if (natTable != null) {
            natTable.refreshMapping(destinationIndex, nowMicros);
        }
        if (lossRandom.nextDouble() < model.getLossProbability()
                || model.isPartitioned(routerIndex, destinationIndex, nowMicros)) {
            return DROPPED;
        }
        return queueMicros + getLinkDelayMicros(destinationIndex);
    }

    /** Returns the delay of a datagram to {@code destinationIndex} that does not queue. */
    public long getLinkDelayMicros(int destinationIndex) {
        return model.getOneWayDelayMicros(routerIndex, destinationIndex);
    }

    /** Returns whether a datagram that arrives now from {@code sourceIndex} passes this router's NAT, if it has one. */
    public boolean acceptsFrom(int sourceIndex, long nowMicros) {
        return natTable == null || natTable.hasMapping(sourceIndex, nowMicros);
    }
}
