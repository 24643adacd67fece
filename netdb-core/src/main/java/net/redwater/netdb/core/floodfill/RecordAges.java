package net.redwater.netdb.core.floodfill;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.CumulativeRunningTime;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;

/**
 * Lets the retention of stored records continue across restarts (R9). Each start stores when each version was first loaded, in the
 * running time of all runs. The resulting age is a lower bound of the true one, also if either database is restored. A copy that has only the rest
 * of a peer's retention keeps that too.
 */
final class RecordAges {
    private static final byte[] ROW_KEY = "record load times".getBytes(StandardCharsets.US_ASCII);
    private static final byte[] COPY_ROW_KEY = "copy deletion times".getBytes(StandardCharsets.US_ASCII);
    private static final int ENTRY_BYTES = 2 * Long.BYTES;

    private final Environment environment;
    private final CumulativeRunningTime runningTime;
    private final long startMillis;

    /** By header hash, the first load times that the previous start has stored, and those of this one. Empty after the load. */
    private Map<Long, Long> storedLoadTimes = new HashMap<>();

    private Map<Long, Long> loadTimes = new HashMap<>();

    /** By {@link #computeCopyId}, the time at which the rest of a peer's retention ends. */
    private final Map<Long, Long> copyDeletionTimes = new HashMap<>();

    private boolean copiesChanged;

    /** The time at which the retention of every loaded record and limited copy has ended. */
    private long endMillis;

    /** A run with a larger heap may have stored more than {@code maxEntryCount} times. The rest are skipped, which only extends retentions. */
    RecordAges(Environment environment, long maxEntryCount) {
        this.environment = environment;
        runningTime = new CumulativeRunningTime(environment, "record store time");
        startMillis = runningTime.getTimeMillis();
        environment.storage().load(Storage.Table.ROUTER_STATE, (key, value) -> {
            if (Arrays.equals(key, ROW_KEY)) {
                decodeTimes(value, storedLoadTimes, maxEntryCount);
            } else if (Arrays.equals(key, COPY_ROW_KEY)) {
                decodeTimes(value, copyDeletionTimes, maxEntryCount);
            }
        });
    }

    /** Registers the loaded version {@code stamp}, and returns what is left of its {@code retentionMillis}. */
    long registerLoadedVersion(RoutingKey routingKey, VersionStamp stamp, long retentionMillis) {
        long loadMillis = storedLoadTimes.getOrDefault(stamp.headerHashPrefix(), startMillis);
        // After its retention a version was deleted, so it may have been stored and acknowledged again.
        if (loadMillis > startMillis || loadMillis <= startMillis - retentionMillis) {
            loadMillis = startMillis;
        }
        loadTimes.put(stamp.headerHashPrefix(), loadMillis);
        endMillis = Math.max(endMillis, loadMillis + retentionMillis);
        long leftMillis = loadMillis + retentionMillis - startMillis;
        long copyLeftMillis =
                copyDeletionTimes.getOrDefault(computeCopyId(routingKey, stamp), startMillis) - startMillis;
        return copyLeftMillis > 0 ? Math.min(leftMillis, copyLeftMillis) : leftMillis;
    }

    /** Registers a version that has been written, and is kept for {@code keptMillis} of its {@code retentionMillis}. */
    void registerWrittenVersion(RoutingKey routingKey, VersionStamp stamp, long keptMillis, long retentionMillis) {
        long copyId = computeCopyId(routingKey, stamp);
        if (keptMillis < retentionMillis) {
            long deletionMillis = runningTime.getTimeMillis() + keptMillis;
            copyDeletionTimes.put(copyId, deletionMillis);
            endMillis = Math.max(endMillis, deletionMillis);
            copiesChanged = true;
        } else {
            copiesChanged |= copyDeletionTimes.remove(copyId) != null;
        }
    }

    /** Stores the load times of the registered versions, and frees them. */
    void finishLoading() {
        if (!loadTimes.equals(storedLoadTimes)) {
            storeTimes(ROW_KEY, loadTimes);
        }
        storedLoadTimes = Map.of();
        loadTimes = Map.of();
    }

    /** Stores the copies' deletion times, and the running time until it has passed {@link #endMillis}. */
    void storeTime() {
        copiesChanged |= copyDeletionTimes.values().removeIf(millis -> millis <= runningTime.getTimeMillis());
        if (copiesChanged) {
            copiesChanged = false;
            storeTimes(COPY_ROW_KEY, copyDeletionTimes);
        }
        if (endMillis > 0) {
            endMillis = runningTime.getTimeMillis() < endMillis ? endMillis : 0;
            runningTime.storeTime();
        }
    }

    /** A peer's word limits only the copy under this routing key, since the version may be acknowledged under another. */
    private static long computeCopyId(RoutingKey routingKey, VersionStamp stamp) {
        return routingKey.position() ^ stamp.headerHashPrefix();
    }

    private static void decodeTimes(byte[] row, Map<Long, Long> times, long maxEntryCount) {
        ByteReader reader = new ByteReader(row);
        while (reader.getRemaining() >= ENTRY_BYTES && times.size() < maxEntryCount) {
            times.put(reader.readLong(), reader.readLong());
        }
    }

    private void storeTimes(byte[] rowKey, Map<Long, Long> times) {
        ByteWriter writer = new ByteWriter(times.size() * ENTRY_BYTES);
        times.forEach((id, millis) -> writer.writeLong(id).writeLong(millis));
        environment.storage().put(Storage.Table.ROUTER_STATE, rowKey, writer.toByteArray(), Storage.WriteCallback.NONE);
    }
}
