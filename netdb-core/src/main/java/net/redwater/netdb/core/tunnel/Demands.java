package net.redwater.netdb.core.tunnel;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import net.redwater.netdb.core.runtime.Cancellable;

/** The operations that currently need the tunnels of one pool; see {@link TunnelPool#addDemand}. */
final class Demands {
    private final Set<Demand> demands = new LinkedHashSet<>();
    private final Runnable cancellationListener;

    private final class Demand implements Cancellable {
        private final Runnable listener;

        Demand(Runnable listener) {
            this.listener = listener;
        }

        @Override
        public void cancel() {
            if (demands.remove(this)) {
                cancellationListener.run();
            }
        }
    }

    Demands(Runnable cancellationListener) {
        this.cancellationListener = cancellationListener;
    }

    boolean isEmpty() {
        return demands.isEmpty();
    }

    Cancellable addDemand(Runnable listener) {
        Demand demand = new Demand(listener);
        demands.add(demand);
        return demand;
    }

    /** Removes every demand without running the cancellation listener. */
    void removeAll() {
        demands.clear();
    }

    /** A listener may add or cancel any demand. */
    void notifyListeners() {
        for (Demand demand : List.copyOf(demands)) {
            if (demands.contains(demand)) {
                demand.listener.run();
            }
        }
    }
}
