package net.redwater.netdb.core.floodfill;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import net.redwater.netdb.core.record.RecordHeader;
import net.redwater.netdb.core.record.RecordType;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.MalformedMessageException;
import org.jspecify.annotations.Nullable;

/**
 * Stored records that exceed the heap. No replica runs beside them, so the disk stays that of a stopped floodfill (R7), and a start with a
 * larger heap serves it whole. Rows are deleted only after their retention (R9), until the rest fits. No memory is kept per row.
 */
final class StoreOverflow {
    /** Lets the deletions of one scan become durable before the next. */
    private static final long MIN_SCAN_INTERVAL_MILLIS = 5000;

    /** A queued deletion takes about a fifth of this. */
    private static final int STORE_BYTES_PER_DELETION = 1000;

    /** What the retention of a record depends on. */
    private record RetentionClass(RecordType type, boolean hasTerm) {}

    private final Environment environment;
    private final NetworkDefinition network;
    private final SettingsHistory history;
    private final long maxBytes;
    private final long startMillis;

    /** The longest retentions of all scans, since the operators may shorten a lifetime meanwhile. */
    private final Map<RetentionClass, Long> retentionMillisByClass = new HashMap<>();

    private Scan latestScan;

    private StoreOverflow(Environment environment, NetworkDefinition network, long maxBytes) {
        this.environment = environment;
        this.network = network;
        this.maxBytes = maxBytes;
        history = new SettingsHistory(environment, network);
        startMillis = environment.clock().getRunningMillis();
        latestScan = scanRows(0);
    }

    /** Reads all rows, and returns null if their records fit into {@code maxBytes}. */
    static @Nullable StoreOverflow detectOverflow(Environment environment, NetworkDefinition network, long maxBytes) {
        StoreOverflow overflow = new StoreOverflow(environment, network, maxBytes);
        return overflow.latestScan.heapBytes > maxBytes ? overflow : null;
    }

    /** Returns the latest publish time among the rows that have a valid signature. */
    OptionalLong findLatestPublishTimeMillis() {
        SignedRecord record = latestScan.latestRecord;
        return record == null
                ? OptionalLong.empty()
                : OptionalLong.of(record.getHeader().publishTimeMillis());
    }

    String describeProblem() {
        return "This floodfill answers BUSY until its stored records expire, because they need a heap of "
                + (StoreLimits.computeMinHeapBytes(latestScan.heapBytes) / (1 << 20) + 1)
                + " MiB. Restart it with a larger heap.";
    }

    /** Deletes the rows whose retention ends, and runs {@code callback} once none of those is left and the others fit. */
    void deleteObsoleteRows(Runnable callback) {
        long delayMillis = Math.max(MIN_SCAN_INTERVAL_MILLIS, latestScan.minRetentionMillis - getElapsedMillis());
        environment.scheduler().schedule(delayMillis, () -> {
            latestScan = scanRows(getElapsedMillis());
            latestScan.obsoleteKeys.forEach(key -> environment.storage().delete(Storage.Table.RECORDS, key));
            if (latestScan.obsoleteKeys.isEmpty() && latestScan.heapBytes <= maxBytes) {
                callback.run();
            } else {
                deleteObsoleteRows(callback);
            }
        });
    }

    private long getElapsedMillis() {
        return environment.clock().getRunningMillis() - startMillis;
    }

    private Scan scanRows(long elapsedMillis) {
        Scan scan = new Scan(elapsedMillis);
        environment.storage().load(Storage.Table.RECORDS, scan::readRow);
        return scan;
    }

    private final class Scan {
        private final long elapsedMillis;
        private final List<byte[]> obsoleteKeys = new ArrayList<>();
        private long heapBytes;
        private long minRetentionMillis = Long.MAX_VALUE;
        private @Nullable SignedRecord latestRecord;

        Scan(long elapsedMillis) {
            this.elapsedMillis = elapsedMillis;
        }

        void readRow(byte[] key, byte[] value) {
            try {
                List<SignedRecord> records = RecordLoader.decodeRow(environment.crypto(), value);
                addRecord(key, records.get(records.size() - 1));
            } catch (MalformedMessageException exception) {
                // The row takes no heap, and stays as evidence of the damage for RecordLoader.
            }
        }

        private void addRecord(byte[] key, SignedRecord record) {
            RecordHeader header = record.getHeader();
            if (elapsedMillis == 0 && header.networkId() == network.parameters().networkId()) {
                history.inspectRecord(RoutingKey.read(new ByteReader(key)), record);
            }
            long retentionMillis = retentionMillisByClass.merge(
                    new RetentionClass(header.type(), header.rank().hasTerm()),
                    history.getRetentionMillis(header),
                    Math::max);
            heapBytes += StoreLimits.estimateHeapBytes(record);
            minRetentionMillis = Math.min(minRetentionMillis, retentionMillis);
            if (retentionMillis <= elapsedMillis && obsoleteKeys.size() <= maxBytes / STORE_BYTES_PER_DELETION) {
                obsoleteKeys.add(key);
            }
            // Rows are in the order of their keys, so few set a new maximum.
            if ((latestRecord == null
                            || header.publishTimeMillis()
                                    > latestRecord.getHeader().publishTimeMillis())
                    && record.isIntact(environment.crypto())) {
                latestRecord = record;
            }
        }
    }
}
