package net.redwater.netdb.fuzz;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import net.redwater.netdb.core.exchange.Channel;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.RequestHandler;
import net.redwater.netdb.core.node.Interceptors;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.tunnel.TunnelPool;
import net.redwater.netdb.core.wire.RequestType;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;

/** Has one floodfill send authentic requests of every type, with raw payloads or edits of payloads seen in the network. */
final class RequestInjector extends Injector {
    private static final int REQUESTS_PER_STEP = 100;
    private static final int MAX_RAW_BYTES = 64;

    private final Map<RequestType, List<byte[]>> observedPayloads = new EnumMap<>(RequestType.class);
    private Channel channel;

    @Override
    public Interceptors createInterceptors(int routerIndex, Environment environment) {
        return new Interceptors() {
            @Override
            public RequestHandler interceptHandler(RequestType type, RequestHandler handler) {
                return request -> {
                    observedPayloads
                            .computeIfAbsent(type, unused -> new ArrayList<>())
                            .add(request.getPayload());
                    handler.handleRequest(request);
                };
            }

            @Override
            public TunnelPool interceptPool(TunnelPool pool, Channel directChannel) {
                if (routerIndex == FAULTY_ROUTER_INDEX) {
                    channel = directChannel;
                }
                return pool;
            }
        };
    }

    @Override
    void injectInput(SimulatedNetwork network) {
        Mutator mutator = getMutator();
        for (int index = 0; index < REQUESTS_PER_STEP && mutator.hasInput(); index++) {
            Request.Target target = new Request.Target(
                    mutator.selectElement(network.getRouters()).getContact(), createPayload(mutator), false);
            byte[] upload = mutator.readInt(8) == 1 ? mutator.readBytes(MAX_RAW_BYTES) : null;
            channel.send(
                    new Request(List.of(target), List.of(), 1, upload, true, Request.MAX_TIMEOUT_MILLIS),
                    response -> {});
        }
    }

    private byte[] createPayload(Mutator mutator) {
        RequestType type = mutator.selectElement(List.of(RequestType.values()));
        List<byte[]> payloads = observedPayloads.get(type);
        byte[] fields = payloads == null || mutator.readInt(8) == 1
                ? mutator.readBytes(MAX_RAW_BYTES)
                : mutator.mutateMessage(RequestType.createReader(mutator.selectElement(payloads))
                        .readRemainingBytes());
        byte[] payload = type.createWriter().writeBytes(fields).toByteArray();
        return Arrays.copyOf(payload, Math.min(payload.length, Request.MAX_PAYLOAD_BYTES));
    }
}
