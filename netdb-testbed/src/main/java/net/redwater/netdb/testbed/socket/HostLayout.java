package net.redwater.netdb.testbed.socket;

import net.redwater.netdb.core.wire.Endpoint;

/** Where the routers of a run listen, as seen from one host. */
public interface HostLayout {
    /** Every router is local, on a free port of 127.0.0.1. */
    HostLayout LOOPBACK = routerIndex -> Endpoint.ofLoopback(0);

    /** Returns a router's address. Port 0 stands for any free port, which only a run on one host can use. */
    Endpoint getEndpoint(int routerIndex);

    default boolean isLocal(int routerIndex) {
        return true;
    }
}
