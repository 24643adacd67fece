package net.redwater.netdb.fuzz;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.runtime.Environment;

/**
 * Edits what one floodfill encrypts, so that its queries, replies, attachments, uploads, hop instructions, tunnel frames
 * and record bodies are authentic but malformed.
 */
final class PlaintextInjector extends Injector {
    private static final int PLAINTEXT_PARAMETER_INDEX = 3;

    @Override
    public Environment customizeEnvironment(int routerIndex, Environment environment) {
        if (routerIndex != FAULTY_ROUTER_INDEX) {
            return environment;
        }
        InvocationHandler handler = (proxy, method, arguments) -> {
            if (method.getName().equals("seal") && getMutator().readInt(2) == 1) {
                arguments[PLAINTEXT_PARAMETER_INDEX] =
                        getMutator().mutateMessage((byte[]) arguments[PLAINTEXT_PARAMETER_INDEX]);
            }
            return method.invoke(environment.crypto(), arguments);
        };
        CryptoSuite crypto = (CryptoSuite)
                Proxy.newProxyInstance(CryptoSuite.class.getClassLoader(), new Class<?>[] {CryptoSuite.class}, handler);
        return new Environment(
                environment.clock(),
                environment.scheduler(),
                environment.random(),
                crypto,
                createTruncatingTransport(environment),
                environment.storage(),
                environment.metrics());
    }
}
