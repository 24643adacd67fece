package net.redwater.netdb.testbed.overload;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.client.OperationResult.Status;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;

/** The statuses and latencies of a group of operations. */
final class OperationResults {
    final Map<Status, Integer> counts = new EnumMap<>(Status.class);
    private final List<Long> latenciesMillis = new ArrayList<>();

    Consumer<OperationResult> startOperation(SimulatedNetwork network) {
        long startMillis = network.getTimeMillis();
        return result -> {
            counts.merge(result.getStatus(), 1, Integer::sum);
            latenciesMillis.add(network.getTimeMillis() - startMillis);
        };
    }

    int getCount(Status status) {
        return counts.getOrDefault(status, 0);
    }

    long getLatencyMillis(double quantile) {
        Collections.sort(latenciesMillis);
        return latenciesMillis.get((int) (quantile * (latenciesMillis.size() - 1)));
    }

    @Override
    public String toString() {
        return counts + ", p50 " + getLatencyMillis(0.5) + " ms, p99 " + getLatencyMillis(0.99) + " ms";
    }
}
