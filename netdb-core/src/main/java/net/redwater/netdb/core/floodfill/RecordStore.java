package net.redwater.netdb.core.floodfill;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import net.redwater.netdb.core.collection.BoundedMap;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.Rank;
import net.redwater.netdb.core.record.RecordHeader;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.record.VersionTerms;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Counter;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.core.wire.ByteReader;
import org.jspecify.annotations.Nullable;

/**
 * The newest record under each routing key, and the highest claim under its {@linkplain RoutingKey#toggleClaimBit claim key}. Reads come from memory and see a record only after its fsync, so a slow disk
 * delays no answer, and no answer or confirmation can be lost by a crash.
 */
final class RecordStore {
    private static final int MAX_PENDING_WRITE_COUNT = 1024;
    private static final int MAX_TIED_RECORD_COUNT = 256;
    private static final long SWEEP_INTERVAL_MILLIS = 30_000;

    private final Environment environment;
    private final NetworkParameters parameters;
    private final SettingsHistory history;
    private final StoreLimits limits;
    private final RenewalKeys renewalKeys;
    private final Map<RoutingKey, SignedRecord> records = new HashMap<>();
    private final Map<RoutingKey, SignedRecord> claims = new HashMap<>();
    private final Map<RoutingKey, PendingWrite> pendingWrites = new HashMap<>();

    private final Map<RoutingKey, Entry> entriesByKey = new HashMap<>();
    private final CommitLog log = new CommitLog();
    private final List<Consumer<RoutingKey>> commitListeners = new ArrayList<>();
    private final List<RecordLoader.UnindexedRow> unindexedRows;

    /** The writes that wait for {@link #flushWrites}, in order. */
    private final Queue<Runnable> deferredWrites = new ArrayDeque<>();

    private final long loadMillis;
    private final RecordAges ages;
    /** The latest records that another of the same version has replaced. Their publishers may have been told SAVED. */
    private final Map<RoutingKey, SignedRecord> tiedRecords = new BoundedMap<>(MAX_TIED_RECORD_COUNT);

    private final Counter storedCounter;
    private final Counter claimCounter;
    private final Counter failedWriteCounter;
    private int pendingWriteCount;

    /** The claims whose record is stored too. They do not count toward the limit. */
    private int pairedClaimCount;

    /** The heap of the durable entries, and what the pending writes will add to it. */
    private long usedBytes;

    private long lastSequence;

    /**
     * The index entry of a durable record. It holds all that a digest needs in fields of its own.
     *
     * @param sequence the rank of its commit since this process started, from 1
     * @param deletionMillis in running time, so that no clock step, suspend or vote can delete an acknowledged record (R9)
     */
    record Entry(
            long position,
            long suffix,
            VersionStamp stamp,
            long headerHashPrefix,
            long sequence,
            long publishTimeMillis,
            long retentionEndMillis,
            long deletionMillis,
            long resumeExpiryMillis) {
        RoutingKey getRoutingKey() {
            return new RoutingKey(position, suffix);
        }
    }

    RecordStore(Environment environment, NetworkDefinition network, SettingsHistory history, StoreLimits limits) {
        this.environment = environment;
        parameters = network.parameters();
        this.history = history;
        renewalKeys = new RenewalKeys(environment.crypto(), network);
        this.limits = limits;
        storedCounter =
                environment.metrics().getCounter("floodfill_stored_records", "Record versions written to disk.");
        claimCounter = environment.metrics().getCounter("floodfill_stored_claims", "Claims of terms written to disk.");
        failedWriteCounter = environment
                .metrics()
                .getCounter("floodfill_failed_writes", "Record writes that the disk failed or refused.");
        loadMillis = environment.clock().getRunningMillis();
        ages = new RecordAges(environment, limits.getMaxEntryCount());
        unindexedRows = new RecordLoader(environment, network, history).loadRecords(this::loadRecord);
        ages.finishLoading();
        environment.scheduler().schedule(SWEEP_INTERVAL_MILLIS, this::deleteObsoleteRecords);
    }

    /** Adds a listener that learns of each routing key whose newer record has become durable. */
    void addCommitListener(Consumer<RoutingKey> listener) {
        commitListeners.add(listener);
    }

    /** Returns whether the start found a row that does not parse or verify, which the first sweep deletes. */
    boolean hasDamagedRows() {
        return unindexedRows.stream().anyMatch(RecordLoader.UnindexedRow::isDamaged);
    }

    /** Returns the record or the claim under {@code routingKey}. */
    @Nullable
    SignedRecord findRecord(RoutingKey routingKey) {
        SignedRecord record = records.get(routingKey);
        return record != null ? record : claims.get(routingKey);
    }

    /** Returns a record of {@code rank} that this store has replaced with another of that rank, if it remembers one. */
    @Nullable
    SignedRecord findTiedRecord(RoutingKey routingKey, Rank rank) {
        SignedRecord record = tiedRecords.get(routingKey);
        return record != null && record.getStamp().rank().equals(rank) ? record : null;
    }

    VersionStamp getStamp(RoutingKey routingKey) {
        SignedRecord record = findRecord(routingKey);
        return record == null ? VersionStamp.NONE : record.getStamp();
    }

    /** Returns the running time for which the record of {@code routingKey} is still kept, or 0 if there is none. */
    long getRetentionLeftMillis(RoutingKey routingKey) {
        Entry entry = entriesByKey.get(routingKey);
        return entry == null
                ? 0
                : Math.max(0, entry.deletionMillis - environment.clock().getRunningMillis());
    }

    Map<RoutingKey, SignedRecord> getRecords() {
        return Collections.unmodifiableMap(records);
    }

    Collection<SignedRecord> getClaims() {
        return Collections.unmodifiableCollection(claims.values());
    }

    int getEntryCount() {
        return entriesByKey.size();
    }

    long getLastSequence() {
        return lastSequence;
    }

    /** Returns a view of the entries above {@code sequence}, in the order of their commits. */
    Iterable<Entry> getEntriesAfter(long sequence) {
        return log.getEntriesAfter(sequence);
    }

    /** Returns a view that includes all entries that were published at {@code wallTimeMillis} or later. */
    Iterable<Entry> getRecentEntries(long wallTimeMillis) {
        return log.getRecentEntries(wallTimeMillis);
    }

    /** Scans the store. */
    OptionalLong findLatestPublishTimeMillis() {
        return entriesByKey.values().stream()
                .mapToLong(Entry::publishTimeMillis)
                .max();
    }

    /** Returns whether {@code stamp} is newer than both the durable version and any that is being written. */
    boolean isMissing(RoutingKey routingKey, VersionStamp stamp) {
        PendingWrite write = pendingWrites.get(routingKey);
        return stamp.isNewerThan(write == null ? getStamp(routingKey) : write.record.getStamp());
    }

    /** Returns whether a peer's record of {@code version} may supersede the durable one, which only its header can decide. */
    boolean mayBeSupersededBy(StampedKey version) {
        SignedRecord record = records.get(version.routingKey());
        return version.stamp().isNewerThan(getStamp(version.routingKey()))
                || (record != null
                        && !record.getStamp().equals(version.stamp())
                        && parameters.isObsolete(
                                record.getHeader(), environment.clock().getWallTimeMillis()));
    }

    /** Returns whether no version of {@code routingKey} is durable or being written. */
    boolean isNewKey(RoutingKey routingKey) {
        return !entriesByKey.containsKey(routingKey)
                && !entriesByKey.containsKey(routingKey.toggleClaimBit())
                && !pendingWrites.containsKey(routingKey);
    }

    /** Returns whether {@code routingKey} has a record or a claim here, or is that of a held record's owner in an adjacent epoch. */
    boolean isHeldKey(RoutingKey routingKey) {
        return Stream.of(routingKey, routingKey.toggleClaimBit())
                .anyMatch(key -> entriesByKey.containsKey(key) || renewalKeys.containsKey(key));
    }

    /** Returns whether a write may start. A full store still takes newer versions of the keys that it holds. */
    boolean hasCapacity(RoutingKey routingKey) {
        return pendingWriteCount < MAX_PENDING_WRITE_COUNT && (isHeldKey(routingKey) || getOccupancy() < 1);
    }

    /** Returns whether the heap can take {@code record}, which it always can if the version that it replaces is as large. */
    boolean hasRoom(RoutingKey routingKey, SignedRecord record) {
        int growthBytes = computeGrowthBytes(routingKey, record);
        return growthBytes == 0 || usedBytes + growthBytes <= limits.maxBytes();
    }

    /** Returns whether {@code record} needs more space than a held key gets without paying. */
    boolean isEnlarged(RoutingKey routingKey, SignedRecord record) {
        SignedRecord heldRecord = findRecord(routingKey);
        int heldBytes =
                Math.max(heldRecord == null ? 0 : heldRecord.getBytes().length, renewalKeys.getRecordBytes(routingKey));
        return record.getBytes().length > Math.max(StoreLimits.FREE_RECORD_BYTES, heldBytes);
    }

    private int computeGrowthBytes(RoutingKey routingKey, SignedRecord record) {
        SignedRecord heldRecord = findRecord(routingKey);
        return Math.max(
                0,
                StoreLimits.estimateHeapBytes(record)
                        - (heldRecord == null ? 0 : StoreLimits.estimateHeapBytes(heldRecord)));
    }

    /** Returns the fraction in use of the limit on keys or of that on bytes, whichever is higher. */
    double getOccupancy() {
        return limits.computeOccupancy(countKeys(), usedBytes);
    }

    double getByteOccupancy() {
        return limits.computeByteOccupancy(usedBytes);
    }

    private int countKeys() {
        return entriesByKey.size() - pairedClaimCount + pendingWrites.size();
    }

    /** Returns the fraction of the limit on unfinished writes that is in use. */
    double getWriteBacklog() {
        return (double) pendingWriteCount / MAX_PENDING_WRITE_COUNT;
    }

    /** Writes a validated record at the next {@link #flushWrites}. {@code callback} learns whether it, or a newer version, is durable. */
    void deferRecord(RoutingKey routingKey, SignedRecord record, Storage.WriteCallback callback) {
        deferRecord(routingKey, record, Long.MAX_VALUE, callback);
    }

    /** Starts the deferred writes, so that they can share a commit. */
    void flushWrites() {
        while (!deferredWrites.isEmpty()) {
            deferredWrites.remove().run();
        }
    }

    /** Writes at once, and keeps the record for at most {@code maxRetentionMillis}, but no shorter than the version that it replaces. */
    void putRecord(
            RoutingKey routingKey, SignedRecord record, long maxRetentionMillis, Storage.WriteCallback callback) {
        deferRecord(routingKey, record, maxRetentionMillis, callback);
        flushWrites();
    }

    private void deferRecord(
            RoutingKey routingKey, SignedRecord record, long maxRetentionMillis, Storage.WriteCallback callback) {
        PendingWrite earlierWrite = pendingWrites.get(routingKey);
        VersionStamp stamp = record.getStamp();
        if (!supersedesDurableRecord(routingKey, record)) {
            callback.handleCompletion(true);
            return;
        }
        if (earlierWrite != null && !isNewer(record, earlierWrite.record)) {
            earlierWrite.callbacks.add(callback);
            return;
        }
        if (!hasCapacity(routingKey) || !hasRoom(routingKey, record)) {
            callback.handleCompletion(false);
            return;
        }
        PendingWrite write = new PendingWrite(record, new ArrayList<>(List.of(callback)));
        pendingWrites.put(routingKey, write);
        pendingWriteCount++;
        int reservedBytes = computeGrowthBytes(routingKey, record);
        usedBytes += reservedBytes;
        // The record that this one replaces may have been acknowledged, which a restart must not hide (R1).
        SignedRecord tiedRecord = Stream.of(records.get(routingKey), earlierWrite == null ? null : earlierWrite.record)
                .filter(other -> other != null && other.getStamp().rank().equals(stamp.rank()))
                .findFirst()
                .orElse(null);
        byte[] value = RecordLoader.encodeRow(record, tiedRecord);
        Storage.WriteCallback completion = durable -> {
            pendingWriteCount--;
            usedBytes -= reservedBytes;
            pendingWrites.remove(routingKey, write);
            assert pendingWrites.size() <= pendingWriteCount : "a write has completed twice";
            (!durable ? failedWriteCounter : record.isClaim() ? claimCounter : storedCounter).increment();
            if (durable && supersedesDurableRecord(routingKey, record)) {
                long keptMillis = addDurableRecord(routingKey, record, maxRetentionMillis);
                ages.registerWrittenVersion(
                        routingKey, stamp, keptMillis, history.getRetentionMillis(record.getHeader()));
                commitListeners.forEach(listener -> listener.accept(routingKey));
            }
            write.callbacks.forEach(waiter -> waiter.handleCompletion(durable));
        };
        deferredWrites.add(
                () -> environment.storage().put(Storage.Table.RECORDS, routingKey.toByteArray(), value, completion));
    }

    private boolean isNewer(SignedRecord record, SignedRecord other) {
        return parameters.isNewer(record, other, environment.clock().getWallTimeMillis());
    }

    private boolean supersedesDurableRecord(RoutingKey routingKey, SignedRecord record) {
        SignedRecord durableRecord = findRecord(routingKey);
        if (durableRecord == null || record.getStamp().isNewerThan(durableRecord.getStamp())) {
            return durableRecord == null || isNewer(record, durableRecord);
        }
        long expiryMillis = Objects.requireNonNull(entriesByKey.get(routingKey)).resumeExpiryMillis;
        return parameters.isResumedAfter(
                VersionTerms.of(record.getHeader()),
                VersionTerms.of(durableRecord.getHeader()).withExpiry(expiryMillis),
                environment.clock().getWallTimeMillis());
    }

    /** Deletes the records whose every older version has expired on every clock (R2). */
    private void deleteObsoleteRecords() {
        environment.scheduler().schedule(SWEEP_INTERVAL_MILLIS, this::deleteObsoleteRecords);
        long nowMillis = environment.clock().getRunningMillis();
        List<RoutingKey> obsoleteKeys = new ArrayList<>();
        for (Entry entry : log.getEntriesAfter(0)) {
            if (entry.deletionMillis <= nowMillis && !pendingWrites.containsKey(entry.getRoutingKey())) {
                obsoleteKeys.add(entry.getRoutingKey());
            }
        }
        for (RoutingKey routingKey : obsoleteKeys) {
            assert getRetentionLeftMillis(routingKey) == 0 : "deleting a record before the end of its retention";
            removeRecord(routingKey);
            environment.storage().delete(Storage.Table.RECORDS, routingKey.toByteArray());
        }
        Predicate<RecordLoader.UnindexedRow> isObsolete = row -> loadMillis + row.retentionMillis() <= nowMillis;
        unindexedRows.stream().filter(isObsolete).forEach(row -> deleteUnindexedRow(row.key()));
        unindexedRows.removeIf(isObsolete);
        ages.storeTime();
    }

    private void deleteUnindexedRow(byte[] key) {
        RoutingKey routingKey = key.length == RoutingKey.BYTES ? RoutingKey.read(new ByteReader(key)) : null;
        if (!entriesByKey.containsKey(routingKey) && !pendingWrites.containsKey(routingKey)) {
            environment.storage().delete(Storage.Table.RECORDS, key);
        }
    }

    private void loadRecord(RoutingKey routingKey, SignedRecord record) {
        if (supersedesDurableRecord(routingKey, record)) {
            long retentionMillis = history.getRetentionMillis(record.getHeader());
            addDurableRecord(
                    routingKey, record, ages.registerLoadedVersion(routingKey, record.getStamp(), retentionMillis));
        }
    }

    /** Returns for how long the record is kept. */
    private long addDurableRecord(RoutingKey routingKey, SignedRecord record, long maxRetentionMillis) {
        assert supersedesDurableRecord(routingKey, record) : "a record must supersede the one that it replaces";
        RecordHeader header = record.getHeader();
        long retentionMillis = history.getRetentionMillis(header);
        long keptMillis = Math.max(Math.min(retentionMillis, maxRetentionMillis), getRetentionLeftMillis(routingKey));
        Entry previous = entriesByKey.get(routingKey);
        if (!record.isClaim() && header.rank().equals(getStamp(routingKey).rank())) {
            tiedRecords.put(routingKey, records.get(routingKey));
        }
        removeRecord(routingKey);
        Entry entry = new Entry(
                routingKey.position(),
                routingKey.suffix(),
                record.getStamp(),
                record.getStamp().headerHashPrefix(),
                ++lastSequence,
                header.publishTimeMillis(),
                header.publishTimeMillis() + retentionMillis,
                environment.clock().getRunningMillis() + keptMillis,
                parameters.computeResumeExpiryMillis(
                        header, previous == null ? 0 : previous.resumeExpiryMillis, environment.clock()));
        (record.isClaim() ? claims : records).put(routingKey, record);
        usedBytes += StoreLimits.estimateHeapBytes(record);
        pairedClaimCount += entriesByKey.containsKey(routingKey.toggleClaimBit()) ? 1 : 0;
        if (!record.isClaim()) {
            renewalKeys.addRecord(routingKey, record);
        }
        entriesByKey.put(routingKey, entry);
        log.addEntry(entry);
        assert areIndexesComplete();
        return keptMillis;
    }

    private void removeRecord(RoutingKey routingKey) {
        SignedRecord record = findRecord(routingKey);
        usedBytes -= record == null ? 0 : StoreLimits.estimateHeapBytes(record);
        records.remove(routingKey);
        claims.remove(routingKey);
        renewalKeys.removeRecord(routingKey);
        Entry entry = entriesByKey.remove(routingKey);
        if (entry != null) {
            pairedClaimCount -= entriesByKey.containsKey(routingKey.toggleClaimBit()) ? 1 : 0;
            log.removeEntry(entry);
        }
        assert areIndexesComplete();
    }

    private boolean areIndexesComplete() {
        int count = records.size() + claims.size();
        return count == entriesByKey.size() && count == log.getEntryCount();
    }

    private record PendingWrite(SignedRecord record, List<Storage.WriteCallback> callbacks) {}
}
