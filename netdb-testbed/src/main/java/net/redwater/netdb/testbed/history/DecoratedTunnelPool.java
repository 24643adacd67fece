package net.redwater.netdb.testbed.history;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import net.redwater.netdb.core.exchange.Channel;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.tunnel.QuantileRange;
import net.redwater.netdb.core.tunnel.Tunnel;
import net.redwater.netdb.core.tunnel.TunnelPool;

/** A pool whose tunnels send through the channel that {@code decorator} gives for each tunnel of {@code delegate}. */
public record DecoratedTunnelPool(TunnelPool delegate, Function<Tunnel, Channel> decorator) implements TunnelPool {
    @Override
    public List<Tunnel> getTunnels() {
        return decorateTunnels(delegate.getTunnels());
    }

    @Override
    public List<Tunnel> getAllTunnels() {
        return decorateTunnels(delegate.getAllTunnels());
    }

    private List<Tunnel> decorateTunnels(List<Tunnel> delegateTunnels) {
        List<Tunnel> tunnels = new ArrayList<>(delegateTunnels);
        tunnels.replaceAll(tunnel -> new DecoratedTunnel(tunnel, decorator));
        return tunnels;
    }

    @Override
    public Cancellable addDemand(Runnable listener) {
        return delegate.addDemand(listener);
    }

    @Override
    public double getRefusedBuildCount() {
        return delegate.getRefusedBuildCount();
    }

    @Override
    public void close() {
        delegate.close();
    }

    /** Equal for the same tunnel, so that a client recognizes the tunnels that it has already tried. */
    private record DecoratedTunnel(Tunnel delegate, Function<Tunnel, Channel> decorator) implements Tunnel {
        @Override
        public Cancellable send(Request request, Consumer<Response> callback) {
            return decorator.apply(delegate).send(request, callback);
        }

        @Override
        public long getRoundTripMillis() {
            return delegate.getRoundTripMillis();
        }

        @Override
        public QuantileRange getRoundTripQuantiles() {
            return delegate.getRoundTripQuantiles();
        }

        @Override
        public boolean isWorking() {
            return delegate.isWorking();
        }

        @Override
        public int getPendingRequestCount() {
            return delegate.getPendingRequestCount();
        }

        @Override
        public List<RecordKey> getRelayKeys() {
            return delegate.getRelayKeys();
        }
    }
}
