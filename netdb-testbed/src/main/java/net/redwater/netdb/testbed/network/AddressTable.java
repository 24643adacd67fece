package net.redwater.netdb.testbed.network;

import net.redwater.netdb.core.wire.Endpoint;

/** Maps between the indexes and the addresses of a run's routers. */
public interface AddressTable {
    Endpoint getEndpoint(int routerIndex);

    /** Returns the index of the router at {@code endpoint}, or -1. */
    int findRouterIndex(Endpoint endpoint);

    /** Returns the index of the router that gets a datagram from {@code sourceIndex} to {@code destination}, or -1. */
    default int findDestinationIndex(int sourceIndex, Endpoint destination) {
        return findRouterIndex(destination);
    }

    /** Returns the source address of a datagram between two routers. */
    default Endpoint getSourceEndpoint(int sourceIndex, int destinationIndex) {
        return getEndpoint(sourceIndex);
    }
}
