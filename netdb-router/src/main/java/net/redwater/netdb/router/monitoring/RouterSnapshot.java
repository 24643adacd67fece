package net.redwater.netdb.router.monitoring;

import java.util.List;
import net.redwater.netdb.core.node.NodeStatus;

/** A copy of a router's state, taken on its loop so that another thread can format it. */
public record RouterSnapshot(
        TableSnapshot table,
        List<CounterValue> counters,
        Load load,
        ServiceCounts services,
        long bandwidthBytesPerSecond) {
    NodeStatus getStatus() {
        return table.status();
    }

    /** How many services the router publishes, and may. */
    public record ServiceCounts(int count, int maxCount) {}

    /** A counter's value; {@code name} has no prefix or suffix. */
    public record CounterValue(String name, String help, long value) {}
}
