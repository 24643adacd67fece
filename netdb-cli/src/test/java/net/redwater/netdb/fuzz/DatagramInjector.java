package net.redwater.netdb.fuzz;

import java.util.Arrays;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Transport;
/** Precedes datagrams of every router with edited copies or raw bytes, as an on-path peer without keys could. */
final class DatagramInjector extends Injector {
    private static final int MAX_RAW_BYTES = 80;

    @Override
    public Environment customizeEnvironment(int routerIndex, Environment environment) {
        return environment.withTransport((destination, datagram) -> {
            Mutator mutator = getMutator();
            if (mutator.readInt(4) == 1) {
                byte[] injected = mutator.readInt(32) == 1 ? mutator.readBytes(MAX_RAW_BYTES) : mutator.mutateMessage(datagram);
                environment.transport().send(destination, Arrays.copyOf(injected, Math.min(injected.length, Transport.MAX_DATAGRAM_BYTES)));
            }
            environment.transport().send(destination, datagram);
        });
    }
}
