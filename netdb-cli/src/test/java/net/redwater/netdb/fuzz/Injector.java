package net.redwater.netdb.fuzz;

import java.util.Arrays;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Transport;
import net.redwater.netdb.testbed.driver.NodeCustomizer;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;

/** Feeds malformed input to the routers of one simulated network, between {@link #start} and {@link #stop}. */
abstract class Injector implements NodeCustomizer {
    /** The floodfill that misbehaves, where only one does. */
    static final int FAULTY_ROUTER_INDEX = 0;

    private Mutator mutator = new Mutator(new byte[0]);

    final void start(byte[] input) {
        mutator = new Mutator(input);
    }

    final void stop() {
        start(new byte[0]);
    }

    final Mutator getMutator() {
        return mutator;
    }

    /** Returns the transport of {@code environment}, truncating datagrams that an edit has made too long. */
    static Transport createTruncatingTransport(Environment environment) {
        return (destination, datagram) -> environment
                .transport()
                .send(destination, Arrays.copyOf(datagram, Math.min(datagram.length, Transport.MAX_DATAGRAM_BYTES)));
    }

    /** Returns whether the edits have made {@code result}, instead of the record, the documented result of a lookup by {@code router}. */
    boolean isExpectedFailure(SimulatedRouter router, OperationResult.Unavailable result) {
        return false;
    }

    /** Called between the steps of the workload, for input that is not an edit of a message in transit. */
    void injectInput(SimulatedNetwork network) {}
}
