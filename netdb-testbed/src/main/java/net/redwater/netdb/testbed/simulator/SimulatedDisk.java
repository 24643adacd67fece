package net.redwater.netdb.testbed.simulator;

import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.testbed.driver.RouterHost;

/** An in-memory disk on which a write becomes durable one fsync time after its call. Values are shared, not copied. */
final class SimulatedDisk implements Storage {
    private static final long FSYNC_MICROS = 5000;

    private final RouterHost host;
    private final Map<Table, SortedMap<byte[], byte[]>> tables = new EnumMap<>(Table.class);
    private int powerLossCount;

    SimulatedDisk(RouterHost host) {
        this.host = host;
    }

    @Override
    public void load(Table table, BiConsumer<byte[], byte[]> visitor) {
        getEntries(table).forEach(visitor);
    }

    @Override
    public void put(Table table, byte[] key, byte[] value, WriteCallback callback) {
        scheduleWrite(() -> {
            getEntries(table).put(key, value);
            callback.handleCompletion(true);
        });
    }

    @Override
    public void delete(Table table, byte[] key) {
        scheduleWrite(() -> getEntries(table).remove(key));
    }

    void discardUnsyncedWrites() {
        powerLossCount++;
    }

    void copyTo(SimulatedDisk target) {
        tables.forEach((table, entries) -> target.getEntries(table).putAll(entries));
    }

    private void scheduleWrite(Runnable write) {
        int expectedPowerLossCount = powerLossCount;
        host.scheduleAt(host.getTimeMicros() + FSYNC_MICROS, () -> {
            if (powerLossCount == expectedPowerLossCount) {
                write.run();
            }
        });
    }

    private SortedMap<byte[], byte[]> getEntries(Table table) {
        return tables.computeIfAbsent(table, unused -> new TreeMap<>(Arrays::compareUnsigned));
    }
}
