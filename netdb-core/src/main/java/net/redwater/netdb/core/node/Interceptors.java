package net.redwater.netdb.core.node;

import net.redwater.netdb.core.client.PublishObserver;
import net.redwater.netdb.core.exchange.Channel;
import net.redwater.netdb.core.exchange.RequestHandler;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.tunnel.TunnelPool;
import net.redwater.netdb.core.wire.RequestType;

/** Decorators through which a host observes a router, and a test harness also alters it. */
public interface Interceptors {
    Interceptors NONE = new Interceptors() {};

    /** Returns the handler to register for {@code type} in place of {@code handler}. */
    default RequestHandler interceptHandler(RequestType type, RequestHandler handler) {
        return handler;
    }

    /** Receives each record that the router publishes for itself, and returns the observer of that publish. */
    default PublishObserver observeOwnPublish(SignedRecord record) {
        return result -> {};
    }

    /** Returns the pool that an identity uses in place of {@code pool}. */
    default TunnelPool interceptPool(TunnelPool pool, Channel directChannel) {
        return pool;
    }
}
