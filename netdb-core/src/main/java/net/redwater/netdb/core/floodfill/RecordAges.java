package net.redwater.netdb.core.floodfill;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.runtime.CumulativeRunningTime;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;

/**
 * Lets the retention of stored records continue across restarts (R9). Each start stores when each version was first loaded, in the
 * running time of all runs. The resulting age is a lower bound of the true one, also if either database is restored.
 */
final class RecordAges {
    private static final byte[] ROW_KEY = "record load times".getBytes(StandardCharsets.US_ASCII);
    private static final int ENTRY_BYTES = 2 * Long.BYTES;

    private final Environment environment;
    private final CumulativeRunningTime runningTime;
    private final long startMillis;

    /** By header hash, the first load times that the previous start has stored, and those of this one. Empty after the load. */
    private Map<Long, Long> storedLoadTimes = new HashMap<>();

    private Map<Long, Long> loadTimes = new HashMap<>();

    /** The time at which the retention of every loaded record has ended. */
    private long endMillis;

    RecordAges(Environment environment) {
        this.environment = environment;
        runningTime = new CumulativeRunningTime(environment, "record store time");
        startMillis = runningTime.getTimeMillis();
        environment.storage().load(Storage.Table.ROUTER_STATE, (key, value) -> {
            ByteReader reader = new ByteReader(value);
            while (Arrays.equals(key, ROW_KEY) && reader.getRemaining() >= ENTRY_BYTES) {
                storedLoadTimes.put(reader.readLong(), reader.readLong());
            }
        });
    }

    /** Registers the loaded version {@code stamp}, and returns what is left of its {@code retentionMillis}. */
    long registerLoadedVersion(VersionStamp stamp, long retentionMillis) {
        long loadMillis = storedLoadTimes.getOrDefault(stamp.headerHashPrefix(), startMillis);
        // After its retention a version was deleted, so it may have been stored and acknowledged again.
        if (loadMillis > startMillis || loadMillis <= startMillis - retentionMillis) {
            loadMillis = startMillis;
        }
        loadTimes.put(stamp.headerHashPrefix(), loadMillis);
        endMillis = Math.max(endMillis, loadMillis + retentionMillis);
        return loadMillis + retentionMillis - startMillis;
    }

    /** Stores the load times of the registered versions, and frees them. */
    void finishLoading() {
        if (!loadTimes.equals(storedLoadTimes)) {
            ByteWriter writer = new ByteWriter(loadTimes.size() * ENTRY_BYTES);
            loadTimes.forEach((hash, loadMillis) -> writer.writeLong(hash).writeLong(loadMillis));
            environment
                    .storage()
                    .put(Storage.Table.ROUTER_STATE, ROW_KEY, writer.toByteArray(), Storage.WriteCallback.NONE);
        }
        storedLoadTimes = Map.of();
        loadTimes = Map.of();
    }

    /** Stores the running time, until it has passed the retention of every loaded record. */
    void storeTime() {
        if (endMillis > 0) {
            endMillis = runningTime.getTimeMillis() < endMillis ? endMillis : 0;
            runningTime.storeTime();
        }
    }
}
