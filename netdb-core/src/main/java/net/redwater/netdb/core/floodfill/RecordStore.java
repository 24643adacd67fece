package net.redwater.netdb.core.floodfill;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.routing.ReplicaRange;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Counter;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.MalformedMessageException;
import org.jspecify.annotations.Nullable;

/**
 * The newest record under each routing key. Reads come from memory and see a record only after its fsync, so a slow disk
 * delays no answer, and no answer or confirmation can be lost by a crash.
 */
final class RecordStore {
    private static final int MAX_PENDING_WRITE_COUNT = 1024;
    private static final long SWEEP_INTERVAL_MILLIS = 30_000;

    private final Environment environment;
    private final NetworkParameters parameters;
    private final int maxRecordCount;
    private final Map<RoutingKey, SignedRecord> records = new HashMap<>();
    private final Map<RoutingKey, PendingWrite> pendingWrites = new HashMap<>();

    /** In monotonic time, so that a step of the wall clock cannot delete an acknowledged record (R9). */
    private final Map<RoutingKey, Long> deletionTimesMillis = new HashMap<>();

    private final Counter storedCounter;
    private final Counter failedWriteCounter;
    private Consumer<RoutingKey> commitListener = routingKey -> {};
    private int pendingWriteCount;

    RecordStore(Environment environment, NetworkParameters parameters, int maxRecordCount) {
        this.environment = environment;
        this.parameters = parameters;
        this.maxRecordCount = maxRecordCount;
        storedCounter =
                environment.metrics().getCounter("floodfill_stored_records", "Record versions written to disk.");
        failedWriteCounter = environment
                .metrics()
                .getCounter("floodfill_failed_writes", "Record writes that the disk failed or refused.");
        environment.storage().load(Storage.Table.RECORDS, this::loadRecord);
        environment.scheduler().schedule(SWEEP_INTERVAL_MILLIS, this::deleteObsoleteRecords);
    }

    /** Sets the listener that learns of each routing key whose newer record has become durable. */
    void setCommitListener(Consumer<RoutingKey> listener) {
        commitListener = listener;
    }

    @Nullable
    SignedRecord findRecord(RoutingKey routingKey) {
        return records.get(routingKey);
    }

    VersionStamp getStamp(RoutingKey routingKey) {
        SignedRecord record = records.get(routingKey);
        return record == null ? VersionStamp.NONE : record.getStamp();
    }

    Map<RoutingKey, SignedRecord> getRecords() {
        return Collections.unmodifiableMap(records);
    }

    /** Returns the versions in {@code range} that still matter at {@code wallTimeMillis}. */
    Stream<StampedKey> listVersions(ReplicaRange range, long wallTimeMillis) {
        return records.entrySet().stream()
                .filter(entry -> range.contains(entry.getKey())
                        && parameters.isRetained(entry.getValue().getHeader(), wallTimeMillis))
                .map(entry -> new StampedKey(entry.getKey(), entry.getValue().getStamp()));
    }

    /** Returns whether {@code stamp} is newer than both the durable version and any that is being written. */
    boolean isMissing(RoutingKey routingKey, VersionStamp stamp) {
        PendingWrite write = pendingWrites.get(routingKey);
        return stamp.isNewerThan(write == null ? getStamp(routingKey) : write.stamp);
    }

    /** Returns whether a write may start. A full store still takes newer versions of the keys that it holds. */
    boolean hasCapacity(RoutingKey routingKey) {
        return pendingWriteCount < MAX_PENDING_WRITE_COUNT
                && (records.containsKey(routingKey) || records.size() + pendingWrites.size() < maxRecordCount);
    }

    /** Returns the fraction of the record limit that is in use. */
    double getOccupancy() {
        return (double) (records.size() + pendingWrites.size()) / maxRecordCount;
    }

    /** Returns the fraction of the limit on unfinished writes that is in use. */
    double getWriteBacklog() {
        return (double) pendingWriteCount / MAX_PENDING_WRITE_COUNT;
    }

    /** Writes a validated record. {@code callback} learns whether it, or a newer version, is durable. */
    void putRecord(RoutingKey routingKey, SignedRecord record, Storage.WriteCallback callback) {
        VersionStamp stamp = record.getStamp();
        if (!stamp.isNewerThan(getStamp(routingKey))) {
            callback.handleCompletion(true);
            return;
        }
        PendingWrite earlierWrite = pendingWrites.get(routingKey);
        if (earlierWrite != null && !stamp.isNewerThan(earlierWrite.stamp)) {
            earlierWrite.callbacks.add(callback);
            return;
        }
        if (!hasCapacity(routingKey)) {
            callback.handleCompletion(false);
            return;
        }
        PendingWrite write = new PendingWrite(stamp, new ArrayList<>(List.of(callback)));
        pendingWrites.put(routingKey, write);
        pendingWriteCount++;
        environment.storage().put(Storage.Table.RECORDS, routingKey.toByteArray(), record.getBytes(), durable -> {
            pendingWriteCount--;
            pendingWrites.remove(routingKey, write);
            (durable ? storedCounter : failedWriteCounter).increment();
            if (durable && stamp.isNewerThan(getStamp(routingKey))) {
                addDurableRecord(routingKey, record);
                commitListener.accept(routingKey);
            }
            write.callbacks.forEach(waiter -> waiter.handleCompletion(durable));
        });
    }

    /** Deletes the records whose every older version has expired on every clock (R2). */
    private void deleteObsoleteRecords() {
        environment.scheduler().schedule(SWEEP_INTERVAL_MILLIS, this::deleteObsoleteRecords);
        long nowMillis = environment.clock().getMonotonicMillis();
        deletionTimesMillis.entrySet().removeIf(entry -> {
            if (entry.getValue() > nowMillis || pendingWrites.containsKey(entry.getKey())) {
                return false;
            }
            records.remove(entry.getKey());
            environment.storage().delete(Storage.Table.RECORDS, entry.getKey().toByteArray());
            return true;
        });
    }

    private void loadRecord(byte[] key, byte[] value) {
        try {
            addDurableRecord(RoutingKey.read(new ByteReader(key)), SignedRecord.decode(environment.crypto(), value));
        } catch (MalformedMessageException exception) {
            // The catch-up after every start restores a damaged row from the other replicas.
            environment.storage().delete(Storage.Table.RECORDS, key);
        }
    }

    private void addDurableRecord(RoutingKey routingKey, SignedRecord record) {
        records.put(routingKey, record);
        deletionTimesMillis.put(
                routingKey,
                environment.clock().getMonotonicMillis()
                        + parameters.getRetentionMillis(record.getHeader().type()));
    }

    private record PendingWrite(VersionStamp stamp, List<Storage.WriteCallback> callbacks) {}
}
