package net.redwater.netdb.router.monitoring;

import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.runtime.Counter;
import net.redwater.netdb.core.runtime.Metrics;

/** Counts the floodfills that enter and leave the table. A first table is no change. Used only on the router's loop. */
public final class TableChangeCounter {
    private final Counter additions;
    private final Counter removals;
    private FloodfillTable previousTable = FloodfillTable.EMPTY;

    public TableChangeCounter(Metrics metrics) {
        additions = metrics.getCounter("floodfill_table_additions", "Floodfills that have entered the local table.");
        removals = metrics.getCounter("floodfill_table_removals", "Floodfills that have left the local table.");
    }

    public void recordTable(FloodfillTable table) {
        if (previousTable.size() > 0 && !table.equals(previousTable)) {
            countMissingMembers(table, previousTable, additions);
            countMissingMembers(previousTable, table, removals);
        }
        previousTable = table;
    }

    private static void countMissingMembers(FloodfillTable table, FloodfillTable other, Counter counter) {
        table.getFloodfills().stream()
                .filter(floodfill -> other.findFloodfill(floodfill.getPosition()) == null)
                .forEach(floodfill -> counter.increment());
    }
}
