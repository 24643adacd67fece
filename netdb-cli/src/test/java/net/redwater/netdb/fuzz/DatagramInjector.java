package net.redwater.netdb.fuzz;

import net.redwater.netdb.core.runtime.Environment;

/** Precedes datagrams of every router with edited copies or raw bytes, as an on-path peer without keys could. */
final class DatagramInjector extends Injector {
    private static final int MAX_RAW_BYTES = 80;

    @Override
    public Environment customizeEnvironment(int routerIndex, Environment environment) {
        return environment.withTransport((destination, datagram) -> {
            Mutator mutator = getMutator();
            if (mutator.readInt(4) == 1) {
                byte[] injected =
                        mutator.readInt(32) == 1 ? mutator.readBytes(MAX_RAW_BYTES) : mutator.mutateMessage(datagram);
                createTruncatingTransport(environment).send(destination, injected);
            }
            environment.transport().send(destination, datagram);
        });
    }
}
