package net.redwater.netdb.core.client;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
    private static final int MAX_DELETIONS_PER_STEP = 1000;

    private static final int MAX_VISITED_ROWS_PER_STEP = 100_000;

    /** With the limit per step, a sweep deletes twice as fast as a gateway can add rows. */
    private static final long SWEEP_STEP_INTERVAL_MILLIS = 50;

    /** Each segment grows by itself, so that the loop never copies the whole table at once. */
    private static final int SEGMENT_COUNT = 64;

    /** A larger heap may have stored more rows than the limit. Up to this many times the limit still fit. */
    private static final int MAX_LOADED_RATIO = 3;

    /** The unit of a row's deletion time. A finer one would tell a reader of the disk when the lookup ran. */
    private static final long MINUTE_MILLIS = 60_000;

    private final Environment environment;
    private final long maxRetentionMillis;
    private final int maxEntryCount;
    private final List<@Nullable VersionRows<Owner>> segments =
            new ArrayList<>(Collections.nCopies(SEGMENT_COUNT, null));
    private int entryCount;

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
        if (entryCount / MAX_LOADED_RATIO >= Math.max(maxEntryCount, ClientLimits.DEFAULT.maxVersionCount())) {
            throw new IllegalStateException("state.db holds over " + entryCount
                    + " versions, which do not fit this heap; start with the former -Xmx until they have expired");
        }
        setEntry(
                index,
                Arrays.copyOf(row, valueLength),
                Math.min(deletionTimeMillis, runningTime.getTimeMillis() + maxRetentionMillis),
                null);
        getSegment(index).markDurable(getSegment(index).findRow(index));
    }

    /** Returns a copy of the value. */
    byte @Nullable [] findValue(Index index) {
        int row = findRow(index);
        return row == VersionRows.ABSENT ? null : getSegment(index).copyValue(row);
    }

    boolean isDurable(Index index) {
        int row = findRow(index);
        return row != VersionRows.ABSENT && getSegment(index).isDurable(row);
    }

    /** Returns whether {@code index} has an entry, or {@code identity} may add one. A null identity has no limit. */
    boolean hasCapacity(Index index, @Nullable Index identity) {
        if (identity == null || findRow(index) != VersionRows.ABSENT) {
            return true;
        }
        Owner owner = owners.get(identity);
        return isBelowLimit(owner == null ? 0 : owner.entryCount);
    }

    /** Returns whether some identity can add no entry. */
    boolean isFull() {
        // Even the owner of every entry would be below its limit in most tables.
        return !isBelowLimit(entryCount)
                && !isBelowLimit(owners.values().stream()
                        .mapToInt(owner -> owner.entryCount)
                        .max()
                        .orElse(0));
    }

    /** Adds or replaces an entry, for which {@link #hasCapacity} must hold. */
    void putValue(
            Index index, @Nullable Index identity, byte[] value, long retentionMillis, Storage.WriteCallback callback) {
        if (entryCount == 0) {
            runningTime.storeTime();
        }
        long deletionTimeMillis = runningTime.getTimeMillis() + retentionMillis;
        setEntry(
                index,
                value,
                deletionTimeMillis,
                identity == null ? null : owners.computeIfAbsent(identity, Owner::new));
        byte[] row = new ByteWriter(value.length + Integer.BYTES)
                .writeBytes(value)
                .writeInt((int) (deletionTimeMillis / MINUTE_MILLIS + 1))
                .toByteArray();
        environment.storage().put(Storage.Table.VERSIONS, index.encode(), row, durable -> {
            // Each value has its own nonce, so this write cannot vouch for a later one.
            if (durable && Arrays.equals(value, findValue(index))) {
                getSegment(index).markDurable(findRow(index));
            }
            callback.handleCompletion(durable);
        });
    }

    private boolean isBelowLimit(int ownedCount) {
        return ownedCount < MAX_FREE_CAPACITY_RATIO * (maxEntryCount - entryCount);
    }

    private int findRow(Index index) {
        VersionRows<Owner> segment = segments.get(getSegmentIndex(index));
        return segment == null ? VersionRows.ABSENT : segment.findRow(index);
    }

    private VersionRows<Owner> getSegment(Index index) {
        return Objects.requireNonNull(segments.get(getSegmentIndex(index)));
    }

    private static int getSegmentIndex(Index index) {
        return Math.floorMod(index.high(), SEGMENT_COUNT);
    }

    private void setEntry(Index index, byte[] value, long deletionTimeMillis, @Nullable Owner owner) {
        if (segments.get(getSegmentIndex(index)) == null) {
            segments.set(getSegmentIndex(index), new VersionRows<>());
        }
        VersionRows<Owner> segment = getSegment(index);
        int row = segment.findRow(index);
        if (row == VersionRows.ABSENT) {
            row = segment.addRow(index);
            if (entryCount++ == 0) {
                scheduleSweep();
            }
        }
        if (owner != null) {
            owner.entryCount++;
        }
        releaseEntry(segment.getOwner(row));
        segment.setRow(row, value, deletionTimeMillis, owner);
    }

    private void releaseEntry(@Nullable Owner owner) {
        if (owner != null && --owner.entryCount == 0) {
            owners.remove(owner.identity);
        }
    }

    private void scheduleSweep() {
        environment.scheduler().schedule(SWEEP_INTERVAL_MILLIS, () -> {
            runningTime.storeTime();
            deleteObsoleteEntries(0, 0);
        });
    }

    /** Takes one step of a sweep, which continues from the given row. */
    private void deleteObsoleteEntries(int firstSegmentIndex, int firstRow) {
        long nowMillis = runningTime.getTimeMillis();
        int visitedCount = 0;
        int deletedCount = 0;
        for (int segmentIndex = firstSegmentIndex; segmentIndex < SEGMENT_COUNT; segmentIndex++) {
            VersionRows<Owner> segment = segments.get(segmentIndex);
            int row = segmentIndex == firstSegmentIndex ? firstRow : 0;
            while (segment != null && row < segment.getRowCount()) {
                if (deletedCount == MAX_DELETIONS_PER_STEP || visitedCount++ == MAX_VISITED_ROWS_PER_STEP) {
                    scheduleSweepStep(segmentIndex, row);
                    return;
                }
                if (segment.getDeletionTimeMillis(row) <= nowMillis) {
                    environment
                            .storage()
                            .delete(
                                    Storage.Table.VERSIONS,
                                    segment.getIndex(row).encode());
                    releaseEntry(segment.getOwner(row));
                    segment.removeRow(row);
                    entryCount--;
                    deletedCount++;
                } else {
                    row++;
                }
            }
        }
        if (entryCount > 0) {
            scheduleSweep();
        }
    }

    private void scheduleSweepStep(int segmentIndex, int row) {
        environment.scheduler().schedule(SWEEP_STEP_INTERVAL_MILLIS, () -> deleteObsoleteEntries(segmentIndex, row));
    }

    private static final class Owner {
        final Index identity;
        int entryCount;

        Owner(Index identity) {
            this.identity = identity;
        }
    }
}
