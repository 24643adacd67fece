package net.redwater.netdb.testbed.driver;

import net.redwater.netdb.core.node.Interceptors;
import net.redwater.netdb.core.node.NodeOptions;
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

    default NodeOptions customizeOptions(NodeOptions options) {
        return options;
    }
}
