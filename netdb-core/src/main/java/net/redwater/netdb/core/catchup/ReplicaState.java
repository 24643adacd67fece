package net.redwater.netdb.core.catchup;

import java.util.ArrayList;
import java.util.List;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.ReplicaRange;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.MalformedMessageException;

/**
 * What a floodfill stores beside its records, in one row: its write counter, the ranges that it has acquired, and the gaps in
 * them. Only closing a gap depends on the records, and those are durable first, so any stored row is safe to resume from.
 */
public final class ReplicaState {
    private static final byte[] ROW_KEY = {0};

    /** A row that does not parse. */
    private static final byte[] DAMAGED_ROW = {};

    /** Bounds the extra fsyncs, and is also the longest time for which the write counter lags behind a record that is not acknowledged. */
    private static final long MIN_WRITE_INTERVAL_MILLIS = 500;

    /** The most running time that a restart adds to the retention for which a gap lasts. */
    private static final long GAP_AGE_WRITE_INTERVAL_MILLIS = 30_000;

    /** The range in the current table, then those in the scheduled tables. Empty until the first table is known. */
    List<ReplicaRange> ranges = List.of();

    /** The ranges that were replaced, oldest first. */
    List<ReplicaRange> formerRanges = List.of();

    List<Gap> gaps = List.of();

    /** The size of the groups in the current table. */
    int groupSize;

    private final Environment environment;
    private final boolean firstStart;
    private final long initialSuspendedMillis;
    private long writeCounter;

    /** The counter of the latest write, which may not have ended. */
    private long latestCounter;

    private long latestWriteMillis;
    private long minWriteCounter;
    private long firstWriteCounter = Long.MAX_VALUE;
    private boolean damaged;
    private boolean changed;
    private boolean writing;
    private boolean writeBlocked = true;

    public ReplicaState(
            Environment environment, boolean hasRecords, boolean hasDamagedRecords, boolean isFoundersFirstStart) {
        this.environment = environment;
        initialSuspendedMillis =
                environment.clock().getMonotonicMillis() - environment.clock().getRunningMillis();
        List<byte[]> rows = new ArrayList<>();
        environment.storage().load(Storage.Table.REPLICA_STATE, (key, value) -> rows.add(value));
        damaged = hasDamagedRecords || CatchUpRules.isDiskErased(!rows.isEmpty() || hasRecords, isFoundersFirstStart);
        rows.forEach(this::loadRow);
        // A run that had no table has stored only the verdict below.
        firstStart = isFoundersFirstStart && !damaged && writeCounter == 0 && ranges.isEmpty() && !hasRecords;
        if (rows.isEmpty()) {
            // Stores the verdict, because the next start may be no first one, and may find records that were flooded
            // since.
            environment
                    .storage()
                    .put(
                            Storage.Table.REPLICA_STATE,
                            ROW_KEY,
                            damaged ? DAMAGED_ROW : encodeRow(0),
                            Storage.WriteCallback.NONE);
        }
    }

    /** Returns whether the disk was erased or has a row that does not parse, so that records may be missing. */
    public boolean isDamaged() {
        return damaged;
    }

    public boolean hasGaps() {
        return !gaps.isEmpty();
    }

    /** Returns a lower bound of the size of the latest table that this state has followed, or 0 if it has followed none. */
    public int getMinTableSize() {
        return ranges.isEmpty() ? 0 : ranges.get(0).getMinTableSize();
    }

    /** Returns whether this is a founder's first start, before which nothing was acknowledged. */
    boolean isFirstStart() {
        return firstStart;
    }

    /** Returns for how long this process has been suspended, or has seemed to be. No gap ages in that time. */
    long getSuspendedMillis() {
        return environment.clock().getMonotonicMillis()
                - environment.clock().getRunningMillis()
                - initialSuspendedMillis;
    }

    /** Returns the durable counter, which grows after every write. It is 0 on an empty disk and on one of release 0.1.0. */
    long getWriteCounter() {
        return writeCounter;
    }

    /** Returns whether this process may have written {@code counter}. Any other counter above the loaded one is of a lost disk. */
    boolean mayHaveWritten(long counter) {
        return firstWriteCounter <= counter && counter <= latestCounter;
    }

    /** Makes the next counter exceed {@code lostCounter}. */
    void skipWriteCounter(long lostCounter) {
        minWriteCounter = Math.max(minWriteCounter, lostCounter + 1);
    }

    /** Allows writes. Until peers have been heard there are none, or a restart would hide a rollback behind a new counter. */
    void startWriting() {
        if (!writing) {
            writing = true;
            writeBlocked = false;
            recordChange();
        }
    }

    public boolean isWriting() {
        return writing;
    }

    public void recordChange() {
        changed = true;
        writeRowIfDue();
    }

    /** Writes the row again if the stored ages of its gaps are outdated. */
    void updateGapAges() {
        if (environment.clock().getMonotonicMillis() - latestWriteMillis >= GAP_AGE_WRITE_INTERVAL_MILLIS
                && !gaps.stream().allMatch(Gap::isRestart)) {
            changed = true;
            writeRowIfDue();
        }
    }

    /** Writes a new counter now, after every write that has started. {@code callback} runs when that has ended or failed. */
    public void raiseCounter(Runnable callback) {
        assert writing;
        writeRow(callback);
    }

    private void writeRowIfDue() {
        if (changed && !writeBlocked) {
            writeBlocked = true;
            writeRow(() -> environment.scheduler().schedule(MIN_WRITE_INTERVAL_MILLIS, () -> {
                writeBlocked = false;
                writeRowIfDue();
            }));
        }
    }

    private void writeRow(Runnable callback) {
        changed = false;
        // With the wall time, the counters after a loss exceed the lost ones also if no peer has reported those.
        long counter = Math.max(
                Math.max(Math.max(writeCounter, latestCounter) + 1, minWriteCounter),
                environment.clock().getWallTimeMillis());
        firstWriteCounter = Math.min(firstWriteCounter, counter);
        latestCounter = counter;
        latestWriteMillis = environment.clock().getMonotonicMillis();
        environment.storage().put(Storage.Table.REPLICA_STATE, ROW_KEY, encodeRow(counter), durable -> {
            writeCounter = durable ? Math.max(writeCounter, counter) : writeCounter;
            callback.run();
            if (!durable) {
                changed = true;
                writeRowIfDue();
            }
        });
    }

    private byte[] encodeRow(long counter) {
        long nowMillis = environment.clock().getMonotonicMillis();
        long suspendedMillis = getSuspendedMillis();
        List<Gap> storedGaps = gaps.stream().filter(gap -> !gap.isRestart()).toList();
        List<Contact> contacts =
                storedGaps.stream().flatMap(Gap::getMembers).distinct().toList();
        ByteWriter writer = new ByteWriter().writeLong(counter).writeU8(groupSize);
        return writer.writeList(ranges, range -> range.write(writer))
                .writeList(formerRanges, range -> range.write(writer))
                .writeList(contacts, contact -> contact.write(writer))
                .writeList(storedGaps, gap -> gap.write(writer, contacts, nowMillis, suspendedMillis))
                .toByteArray();
    }

    private void loadRow(byte[] value) {
        long nowMillis = environment.clock().getMonotonicMillis();
        try {
            ByteReader reader = new ByteReader(value);
            writeCounter = reader.readLong();
            groupSize = reader.readU8();
            ranges = reader.readList(() -> ReplicaRange.read(reader));
            formerRanges = reader.readList(() -> ReplicaRange.read(reader));
            List<Contact> contacts = reader.readList(() -> Contact.read(reader));
            gaps = reader.readList(() -> Gap.read(reader, contacts, nowMillis));
            reader.requireEnd();
        } catch (MalformedMessageException exception) {
            damaged = true;
            writeCounter = 0;
            ranges = List.of();
        }
    }
}
