package net.redwater.netdb.testbed.network;

import net.redwater.netdb.core.wire.Endpoint;

/** Maps between the indexes and the addresses of a run's routers. */
public interface AddressTable {
    Endpoint getEndpoint(int routerIndex);

    /** Returns the index of the router at {@code endpoint}, or -1. */
    int findRouterIndex(Endpoint endpoint);
}
