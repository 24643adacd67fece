package net.redwater.netdb.core.client;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import net.redwater.netdb.core.client.VersionMemory.Index;
import net.redwater.netdb.core.runtime.CumulativeRunningTime;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The rows of {@link VersionMemory}, with their retention and their limit. No row is deleted before its retention has passed in running
 * time, which adds up across restarts.
 */
final class VersionTable {
    /** An identity has at most this many times the free capacity, so it always leaves some to the others. */
    private static final int MAX_FREE_CAPACITY_RATIO = 2;

    private static final long SWEEP_INTERVAL_MILLIS = 60_000;

    /** One transaction of more deletions would delay the writes that lookups wait for. */
    private static final int MAX_DELETIONS_PER_SWEEP = 10_000;

    private static final long BACKLOG_SWEEP_INTERVAL_MILLIS = 1000;

    /** The unit of a row's deletion time. A finer one would tell a reader of the disk when the lookup ran. */
    private static final long MINUTE_MILLIS = 60_000;

    private final Environment environment;
    private final long maxRetentionMillis;
    private final int maxEntryCount;
    private final Map<Index, Entry> entries = new HashMap<>();

    /** The identities that have entries. The disk does not link rows to identities, so loaded entries have no owner. */
    private final Map<Index, Owner> owners = new HashMap<>();

    private final CumulativeRunningTime runningTime;

    VersionTable(Environment environment, long maxRetentionMillis, int maxEntryCount) {
        this.environment = environment;
        this.maxRetentionMillis = maxRetentionMillis;
        this.maxEntryCount = maxEntryCount;
        runningTime = new CumulativeRunningTime(environment, "version-table-time");
    }

    /** Returns the length of the value in {@code row}. A value consists of longs, and its deletion time is an int that may be absent. */
    static int getValueLength(byte[] row) {
        return row.length % Long.BYTES == Integer.BYTES ? row.length - Integer.BYTES : row.length;
    }

    /** A row without a deletion time was written before any running time was stored. */
    void loadEntry(Index index, byte[] row) {
        int valueLength = getValueLength(row);
        long deletionTimeMillis = valueLength == row.length
                ? maxRetentionMillis
                : new ByteReader(row).skip(valueLength).readInt() * MINUTE_MILLIS;
        Entry entry = new Entry(
                Arrays.copyOf(row, valueLength),
                Math.min(deletionTimeMillis, runningTime.getTimeMillis() + maxRetentionMillis),
                null);
        entry.durable = true;
        addEntry(index, entry);
    }

    /** Returns a copy of the value. */
    byte @Nullable [] findValue(Index index) {
        Entry entry = entries.get(index);
        return entry == null ? null : entry.value.clone();
    }

    boolean isDurable(Index index) {
        Entry entry = entries.get(index);
        return entry != null && entry.durable;
    }

    /** Returns whether {@code index} has an entry, or {@code identity} may add one. A null identity has no limit. */
    boolean hasCapacity(Index index, @Nullable Index identity) {
        if (identity == null || entries.containsKey(index)) {
            return true;
        }
        Owner owner = owners.get(identity);
        return isBelowLimit(owner == null ? 0 : owner.entryCount);
    }

    /** Returns whether some identity can add no entry. */
    boolean isFull() {
        // Even the owner of every entry would be below its limit in most tables.
        return !isBelowLimit(entries.size())
                && !isBelowLimit(owners.values().stream()
                        .mapToInt(owner -> owner.entryCount)
                        .max()
                        .orElse(0));
    }

    /** Adds or replaces an entry, for which {@link #hasCapacity} must hold. */
    void putValue(
            Index index, @Nullable Index identity, byte[] value, long retentionMillis, Storage.WriteCallback callback) {
        if (entries.isEmpty()) {
            runningTime.storeTime();
        }
        Owner owner = identity == null ? null : owners.computeIfAbsent(identity, Owner::new);
        Entry entry = new Entry(value, runningTime.getTimeMillis() + retentionMillis, owner);
        addEntry(index, entry);
        byte[] row = new ByteWriter(value.length + Integer.BYTES)
                .writeBytes(value)
                .writeInt((int) (entry.deletionTimeMillis / MINUTE_MILLIS + 1))
                .toByteArray();
        environment.storage().put(Storage.Table.VERSIONS, index.encode(), row, durable -> {
            entry.durable = durable;
            callback.handleCompletion(durable);
        });
    }

    private boolean isBelowLimit(int ownedCount) {
        return ownedCount < MAX_FREE_CAPACITY_RATIO * (maxEntryCount - entries.size());
    }

    private void addEntry(Index index, Entry entry) {
        if (entries.isEmpty()) {
            environment.scheduler().schedule(SWEEP_INTERVAL_MILLIS, this::deleteObsoleteEntries);
        }
        if (entry.owner != null) {
            entry.owner.entryCount++;
        }
        releaseEntry(entries.put(index, entry));
    }

    private void releaseEntry(@Nullable Entry entry) {
        if (entry != null && entry.owner != null && --entry.owner.entryCount == 0) {
            owners.remove(entry.owner.identity);
        }
    }

    private void deleteObsoleteEntries() {
        runningTime.storeTime();
        long nowMillis = runningTime.getTimeMillis();
        List<Index> obsoleteIndexes = entries.entrySet().stream()
                .filter(entry -> entry.getValue().deletionTimeMillis <= nowMillis)
                .limit(MAX_DELETIONS_PER_SWEEP)
                .map(Map.Entry::getKey)
                .toList();
        for (Index index : obsoleteIndexes) {
            releaseEntry(entries.remove(index));
            environment.storage().delete(Storage.Table.VERSIONS, index.encode());
        }
        if (!entries.isEmpty()) {
            boolean hasBacklog = obsoleteIndexes.size() == MAX_DELETIONS_PER_SWEEP;
            environment
                    .scheduler()
                    .schedule(
                            hasBacklog ? BACKLOG_SWEEP_INTERVAL_MILLIS : SWEEP_INTERVAL_MILLIS,
                            this::deleteObsoleteEntries);
        }
    }

    private static final class Owner {
        final Index identity;
        int entryCount;

        Owner(Index identity) {
            this.identity = identity;
        }
    }

    private static final class Entry {
        final byte[] value;
        final long deletionTimeMillis;
        final @Nullable Owner owner;
        boolean durable;

        Entry(byte[] value, long deletionTimeMillis, @Nullable Owner owner) {
            this.value = value;
            this.deletionTimeMillis = deletionTimeMillis;
            this.owner = owner;
        }
    }
}
