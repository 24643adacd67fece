package net.redwater.netdb.testbed.driver;

import java.util.function.LongSupplier;
import net.redwater.netdb.core.node.Interceptors;
import net.redwater.netdb.core.node.NodeOptions;
import net.redwater.netdb.core.node.RouterNode;
import net.redwater.netdb.core.runtime.Environment;

/** Lets a test break routers on purpose. Called on a router's thread each time that it starts. */
public interface NodeCustomizer {
    NodeCustomizer NONE = new NodeCustomizer() {};

    default Environment customizeEnvironment(int routerIndex, Environment environment) {
        return environment;
    }

    default Interceptors createInterceptors(int routerIndex, Environment environment) {
        return Interceptors.NONE;
    }

    /** Receives each node before it starts. {@code clockMicros} gives the true Unix time. */
    default void observeNode(int routerIndex, RouterNode node, LongSupplier clockMicros) {}

    default NodeOptions customizeOptions(NodeOptions options) {
        return options;
    }
}
