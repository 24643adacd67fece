package net.redwater.netdb.core.node;

import net.redwater.netdb.core.exchange.Channel;
import net.redwater.netdb.core.exchange.DirectChannel;
import net.redwater.netdb.core.exchange.RequestHandler;
import net.redwater.netdb.core.hosting.PublishObserver;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.tunnel.TunnelPool;
import net.redwater.netdb.core.wire.Extensions;
import net.redwater.netdb.core.wire.RequestType;

/** Decorators through which a host observes a router, and a test harness also alters it. */
public interface Interceptors {
    Interceptors NONE = new Interceptors() {};

    /** Returns the fields of the router's entry and record, which state its versions, in place of {@code extensions}. */
    default Extensions interceptOwnExtensions(Extensions extensions) {
        return extensions;
    }

    /** Returns the channel of the router's direct requests in place of {@code channel}. */
    default DirectChannel interceptDirectChannel(DirectChannel channel) {
        return channel;
    }

    /** Returns the handler to register for {@code type} in place of {@code handler}. */
    default RequestHandler interceptHandler(RequestType type, RequestHandler handler) {
        return handler;
    }

    /** Returns what follows one publish of the router's own record in place of {@code observer}. */
    default PublishObserver interceptOwnPublish(PublishObserver observer) {
        return observer;
    }

    /** Receives the router's own record of an earlier process, if this one continues its schedule in place of a first publish. */
    default void handleRetainedRecord(SignedRecord record) {}

    /** Returns the pool that an identity uses in place of {@code pool}. */
    default TunnelPool interceptPool(TunnelPool pool, Channel directChannel) {
        return pool;
    }
}
