package net.redwater.netdb.testbed.exploration;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import net.redwater.netdb.core.membership.Membership;
import net.redwater.netdb.core.node.RouterNode;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.testbed.driver.NodeCustomizer;

/** Records the floodfill tables of every router in a single-threaded simulation, without changing the run. */
final class TableHistory implements NodeCustomizer {
    /** {@code scheduled} includes the additions that have yet to take effect. */
    record Tables(FloodfillTable current, FloodfillTable scheduled) {}

    private static final Tables EMPTY = new Tables(FloodfillTable.EMPTY, FloodfillTable.EMPTY);

    private final Map<Integer, NavigableMap<Long, Tables>> changesByRouterIndex = new HashMap<>();

    @Override
    public void observeNode(int routerIndex, RouterNode node, LongSupplier clockMicros) {
        Membership membership = node.getMembership();
        membership.addListener(() -> {
            List<FloodfillTable> writeTables = membership.getWriteTables();
            FloodfillTable current = membership.getTable();
            recordTables(
                    routerIndex,
                    clockMicros.getAsLong(),
                    new Tables(current, writeTables.isEmpty() ? current : writeTables.get(writeTables.size() - 1)));
        });
    }

    void recordTables(int routerIndex, long timeMicros, Tables tables) {
        changesByRouterIndex
                .computeIfAbsent(routerIndex, unused -> new TreeMap<>())
                .put(timeMicros, tables);
    }

    /** A stopped router keeps its last tables. */
    Tables getTables(int routerIndex, long timeMicros) {
        NavigableMap<Long, Tables> changes = changesByRouterIndex.get(routerIndex);
        Map.Entry<Long, Tables> entry = changes == null ? null : changes.floorEntry(timeMicros);
        return entry == null ? EMPTY : entry.getValue();
    }
}
