package net.redwater.netdb.core.client;

import java.util.List;
import java.util.function.Consumer;
import net.redwater.netdb.core.exchange.Channel;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.tunnel.Tunnel;
import net.redwater.netdb.core.tunnel.TunnelPool;

/** A pool whose one "tunnel" has no relays. It carries only a router's own record, which names its origin anyway (R11). */
final class DirectPool implements TunnelPool, Tunnel {
    private final Channel directChannel;

    DirectPool(Channel directChannel) {
        this.directChannel = directChannel;
    }

    @Override
    public List<Tunnel> getTunnels() {
        return List.of(this);
    }

    @Override
    public Cancellable addDemand(Runnable listener) {
        return Cancellable.NONE;
    }

    @Override
    public void close() {}

    @Override
    public long getRoundTripMillis() {
        return 0;
    }

    @Override
    public List<RecordKey> getRelayKeys() {
        return List.of();
    }

    @Override
    public Cancellable send(Request request, Consumer<Response> callback) {
        return directChannel.send(request, callback);
    }
}
