package net.redwater.netdb.fuzz;

import net.redwater.netdb.core.exchange.Channel;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.RequestHandler;
import net.redwater.netdb.core.node.Interceptors;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.tunnel.TunnelPool;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.Envelope;
import net.redwater.netdb.core.wire.Extensions;
import net.redwater.netdb.core.wire.RequestType;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;

/** Has one floodfill add arbitrary fields to its entry, record, datagrams and replies, and send requests of arbitrary types. */
final class ExtensionInjector extends Injector {
    private static final int REQUESTS_PER_STEP = 50;
    private static final int MAX_RAW_BYTES = 12;

    private Channel channel;

    @Override
    public Environment customizeEnvironment(int routerIndex, Environment environment) {
        if (routerIndex != FAULTY_ROUTER_INDEX) {
            return environment;
        }
        return environment.withTransport((destination, datagram) -> createTruncatingTransport(environment)
                .send(destination, new Envelope(datagram, readExtensions()).encode()));
    }

    @Override
    public Interceptors createInterceptors(int routerIndex, Environment environment) {
        if (routerIndex != FAULTY_ROUTER_INDEX) {
            return Interceptors.NONE;
        }
        return new Interceptors() {
            @Override
            public Extensions interceptOwnExtensions(Extensions extensions) {
                return readExtensions();
            }

            @Override
            public RequestHandler interceptHandler(RequestType type, RequestHandler handler) {
                return request -> {
                    request.setReplyExtensions(readExtensions());
                    handler.handleRequest(request);
                };
            }

            @Override
            public TunnelPool interceptPool(TunnelPool pool, Channel directChannel) {
                channel = directChannel;
                return pool;
            }
        };
    }

    @Override
    void injectInput(SimulatedNetwork network) {
        Mutator mutator = getMutator();
        for (int index = 0; index < REQUESTS_PER_STEP && mutator.hasInput(); index++) {
            byte[] payload = new ByteWriter()
                    .writeU8(mutator.readInt(256))
                    .writeBytes(mutator.readBytes(MAX_RAW_BYTES))
                    .toByteArray();
            Request request = Request.createSingle(
                    mutator.selectElement(network.getRouters()).getContact(), payload, Request.MAX_TIMEOUT_MILLIS);
            channel.send(request.withExtensions(readExtensions()), response -> {});
        }
    }

    /** Returns no field or one, whose tag is often that of the versions. */
    private Extensions readExtensions() {
        int tag = getMutator().readInt(4);
        return tag == 0
                ? Extensions.NONE
                : Extensions.NONE.withField(tag, getMutator().readBytes(MAX_RAW_BYTES));
    }
}
