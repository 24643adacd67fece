package net.redwater.netdb.testbed.history;

import net.redwater.netdb.core.membership.Membership;
import net.redwater.netdb.core.node.Interceptors;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.testbed.trace.PathTracer;

/** Watches one router's nodes without changing their behavior. Called on the router's thread. */
public interface NodeObserver {
    NodeObserver NONE = new NodeObserver() {};

    /** Returns the environment to give a new node in place of {@code environment}. */
    default Environment observeEnvironment(Environment environment) {
        return environment;
    }

    /** Returns the interceptors to give a new node in place of {@code interceptors}. */
    default Interceptors observeInterceptors(Interceptors interceptors) {
        return interceptors;
    }

    /** Returns the tracer of the router's calls. An observer that records no call returns a new one, which stays idle. */
    default PathTracer getTracer() {
        return new PathTracer(-1, () -> 0);
    }

    /** Runs before a new node starts. */
    default void observeMembership(Membership membership) {}

    /** Records a datagram immediately before the node handles it. */
    default void recordReceived(Endpoint source, byte[] datagram) {}

    /** Records that the router has crashed or quit. */
    default void recordStop() {}
}
