package net.redwater.netdb.core.node;

import net.redwater.netdb.core.exchange.Channel;
import net.redwater.netdb.core.exchange.RequestHandler;
import net.redwater.netdb.core.tunnel.TunnelPool;
import net.redwater.netdb.core.wire.RequestType;

/** Decorators through which a test harness observes or alters a router. Production uses {@link #NONE}. */
public interface Interceptors {
    Interceptors NONE = new Interceptors() {};

    /** Returns the handler to register for {@code type} in place of {@code handler}. */
    default RequestHandler interceptHandler(RequestType type, RequestHandler handler) {
        return handler;
    }

    /** Returns the pool that an identity uses in place of {@code pool}. */
    default TunnelPool interceptPool(TunnelPool pool, Channel directChannel) {
        return pool;
    }
}
