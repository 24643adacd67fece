package net.redwater.netdb.core.node;

import java.util.function.BiConsumer;
import java.util.function.Predicate;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.LookupFilter;
import net.redwater.netdb.core.runtime.Span;
import net.redwater.netdb.core.runtime.Transport;
import net.redwater.netdb.core.runtime.Wait;
import net.redwater.netdb.core.wire.Endpoint;

/** Delivers a router's datagrams for its own endpoint without the network, because a NAT need not route them back. */
record LocalDelivery(Environment environment, Predicate<Endpoint> isOwnEndpoint, BiConsumer<Endpoint, byte[]> receiver)
        implements Transport {
    @Override
    public void send(Endpoint destination, byte[] datagram) {
        if (isOwnEndpoint.test(destination)) {
            byte[] copy = datagram.clone();
            Span span = environment.tracer().openSpan();
            environment
                    .scheduler()
                    .schedule(0, () -> span.resume(Wait.TASK_QUEUE, () -> receiver.accept(destination, copy)));
        } else {
            environment.transport().send(destination, datagram);
        }
    }

    @Override
    public void setLookupFilter(LookupFilter filter) {
        environment.transport().setLookupFilter(filter);
    }
}
