package net.redwater.netdb.core.floodfill;

import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;
import net.redwater.netdb.core.record.InvalidRecordException;
import net.redwater.netdb.core.record.Rank;
import net.redwater.netdb.core.record.RecordHeader;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.RecordType;
import net.redwater.netdb.core.record.RecordValidator;
import net.redwater.netdb.core.record.RejectionReason;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.TermRules;
import net.redwater.netdb.core.routing.EpochSchedule;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.routing.ReplicaRange;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.MalformedMessageException;
import org.jspecify.annotations.Nullable;

/**
 * Keeps each service's retirement: its last record, if that has a generation or a restriction (T7). It retires all earlier delegations, and no record tells when those
 * expire, so it has no time limit. It is found under the routing keys of the current and the next epoch. A claim of a higher generation than that
 * record's is an entry of its own, under the claim keys.
 */
final class RetirementStore {
    static final int MAX_ENTRY_COUNT = 10_000;

    /** Anyone can create retirements, so a full store evicts none below this age for a later one. */
    static final long PROTECTED_AGE_MILLIS = Duration.ofDays(30).toMillis();

    /** The routing keys and further indexes of an entry, beyond the heap of a stored record. */
    private static final int ENTRY_OVERHEAD_BYTES = 500;

    /** The heap of an entry with a record of 4 KiB. */
    private static final long LARGE_ENTRY_BYTES = 5200;

    private final Environment environment;
    private final NetworkDefinition network;
    private final RecordValidator validator;
    private final int maxEntryCount;

    /** In the order of {@link #takeNextEntry}. */
    private final Map<RecordKey, Entry> entries = new LinkedHashMap<>();

    private final NavigableMap<RecordKey, Entry> sortedEntries =
            new TreeMap<>(Comparator.comparing(RecordKey::toByteArray, Arrays::compareUnsigned));
    private final Map<RoutingKey, Entry> entriesByRoutingKey = new HashMap<>();
    private final NavigableSet<Entry> entriesByPublishTime = new TreeSet<>(
            Comparator.comparingLong(Entry::getPublishTimeMillis).thenComparingLong(entry -> entry.sequence));
    private final NavigableMap<Long, Entry> entriesBySequence = new TreeMap<>();
    private long lastSequence;
    private long usedBytes;
    private Runnable entryListener = () -> {};

    /** One retirement, and how far it has been passed on under each of its routing keys. */
    static final class Entry {
        final SignedRecord record;
        final RecordKey key;
        final Map<RoutingKey, RetirementReplicas> replicasByRoutingKey = new LinkedHashMap<>(4);
        private final long sequence;
        private List<Long> epochs = List.of();
        private boolean durable;

        private Entry(SignedRecord record, long sequence) {
            this.record = record;
            key = getEntryKey(record);
            this.sequence = sequence;
        }

        long getSequence() {
            return sequence;
        }

        private long getPublishTimeMillis() {
            return record.getHeader().publishTimeMillis();
        }
    }

    RetirementStore(Environment environment, NetworkDefinition network, int maxEntryCount) {
        this.environment = environment;
        this.network = network;
        this.maxEntryCount = maxEntryCount;
        validator = new RecordValidator(environment.crypto(), environment.clock(), network.parameters());
        environment.storage().load(Storage.Table.RETIREMENTS, this::loadEntry);
    }

    static boolean isRetirement(SignedRecord record) {
        RecordHeader header = record.getHeader();
        return header.type() == RecordType.SERVICE
                && TermRules.isRetained(header.rank(), header.retained() && !record.isClaim());
    }

    static RecordKey getEntryKey(SignedRecord record) {
        return record.isClaim() ? getClaimKey(record.getKey()) : record.getKey();
    }

    private static RecordKey getClaimKey(RecordKey key) {
        byte[] bytes = key.toByteArray();
        bytes[bytes.length - 1] ^= 1;
        return RecordKey.read(new ByteReader(bytes));
    }

    /** {@code listener} runs after each added entry. */
    void setEntryListener(Runnable listener) {
        entryListener = listener;
    }

    int getCount() {
        return entries.size();
    }

    @Nullable
    Entry findEntry(RecordKey key) {
        return entries.get(key);
    }

    @Nullable
    Entry findEntry(RoutingKey routingKey) {
        return entriesByRoutingKey.get(routingKey);
    }

    /** Returns a view of the entries from {@code firstKey} on, in the order of their keys. */
    Collection<Entry> getEntriesFrom(RecordKey firstKey) {
        return sortedEntries.tailMap(firstKey, true).values();
    }

    /** Returns the retirement of {@code routingKey} once it has expired. Until then it is an ordinary record, or is dated in the future. */
    @Nullable
    SignedRecord findRetirement(RoutingKey routingKey) {
        Entry entry = entriesByRoutingKey.get(routingKey);
        return entry != null && entry.record.getHeader().isExpired(getWallTimeMillis()) ? entry.record : null;
    }

    /** Returns the expired entry of {@code routingKey} if it has a higher generation than {@code rank}. */
    @Nullable
    SignedRecord findRetiringHeader(RoutingKey routingKey, Rank rank) {
        SignedRecord retirement = findRetirement(routingKey);
        return retirement != null
                        && TermRules.isRetired(
                                rank.generation(), retirement.getHeader().rank())
                ? retirement
                : null;
    }

    /** Returns the record with which to answer a lookup: {@code storedRecord}, unless that is null or the retirement supersedes it. */
    @Nullable
    SignedRecord selectRecord(RoutingKey routingKey, @Nullable SignedRecord storedRecord) {
        SignedRecord retirement = findRetirement(routingKey);
        return retirement != null
                        && !retirement.isClaim()
                        && (storedRecord == null
                                || (retirement.getStamp().isNewerThan(storedRecord.getStamp())
                                        && network.parameters().isNewer(retirement, storedRecord, getWallTimeMillis())))
                ? retirement
                : storedRecord;
    }

    /** Returns whether the retirement of {@code version} is on the disk, or one that replaces it. */
    boolean holdsDurably(StampedKey version) {
        Entry entry = entriesByRoutingKey.get(version.routingKey());
        if (entry != null && entry.durable && !version.stamp().isNewerThan(entry.record.getStamp())) {
            return true;
        }
        Entry recordEntry = entriesByRoutingKey.get(version.routingKey().toggleClaimBit());
        return recordEntry != null
                && recordEntry.durable
                && replacesClaim(recordEntry, version.stamp().rank());
    }

    private static boolean replacesClaim(Entry recordEntry, Rank claimRank) {
        return claimRank.isClaim()
                && !TermRules.raisesGeneration(
                        claimRank, recordEntry.record.getHeader().rank());
    }

    /** Returns a view of the entries above {@code sequence}, in the order in which they were added. */
    Collection<Entry> getEntriesAfter(long sequence) {
        return entriesBySequence.tailMap(sequence, false).values();
    }

    /** Returns the versions of {@code entry} that a catch-up copies (T9): those of the epochs up to the current one, under which no record is stored. */
    List<StampedKey> listLapsedVersions(Entry entry, RecordStore store) {
        updateRoutingKeys(entry);
        return entry.replicasByRoutingKey.keySet().stream()
                .limit(entry.epochs.size() - 1L)
                .filter(routingKey -> store.findRecord(routingKey) == null)
                .map(routingKey -> new StampedKey(routingKey, entry.record.getStamp()))
                .toList();
    }

    /** Returns the retirement in {@code bytes}, if it is authentic and belongs under {@code routingKey} now. */
    SignedRecord validateRetirement(RoutingKey routingKey, byte[] bytes) throws InvalidRecordException {
        SignedRecord record = validator.validateHeader(bytes);
        if (!isRetirement(record)
                || !getRoutingKeys(record, getEpochs(record.getKey())).contains(routingKey)) {
            throw new InvalidRecordException(RejectionReason.WRONG_KEY);
        }
        return record;
    }

    /** Writes a peer's retirement if it is valid and belongs into {@code range}. {@code callback} runs in either case. */
    void copyRetirement(byte[] bytes, ReplicaRange range, Runnable callback) {
        try {
            SignedRecord record = SignedRecord.decode(environment.crypto(), bytes);
            Entry entry = entries.get(getEntryKey(record));
            // Every holder sends it, so only a higher one is worth the check of its signatures.
            if ((entry == null || record.getStamp().isNewerThan(entry.record.getStamp()))
                    && isRetirement(record)
                    && getRoutingKeys(record, getEpochs(record.getKey())).stream()
                            .anyMatch(range::contains)) {
                putRetirement(validator.validateHeader(bytes), durable -> callback.run());
                return;
            }
        } catch (MalformedMessageException | InvalidRecordException ignored) {
            // An honest peer may hold one that is future-dated here, and offers it again later.
        }
        callback.run();
    }

    /** Writes a validated retirement. {@code callback} learns whether it, or a higher one, is durable. */
    void putRetirement(SignedRecord record, Storage.WriteCallback callback) {
        Entry previous = entries.get(getEntryKey(record));
        Entry recordEntry = entries.get(record.getKey());
        if (recordEntry != null && replacesClaim(recordEntry, record.getHeader().rank())) {
            writeEntry(recordEntry, callback);
        } else if (previous != null && !record.getStamp().isNewerThan(previous.record.getStamp())) {
            writeEntry(previous, callback);
        } else if (previous != null || entries.containsKey(getClaimKey(record.getKey())) || makeRoom(record)) {
            if (previous != null) {
                removeEntry(previous);
            }
            Entry entry = addEntry(record);
            writeEntry(entry, callback);
            Entry claimEntry = entries.get(getClaimKey(record.getKey()));
            if (claimEntry != null
                    && !record.isClaim()
                    && replacesClaim(entry, claimEntry.record.getHeader().rank())) {
                deleteEntry(claimEntry);
            } else if (previous == null ? entries.size() > maxEntryCount : exceedsHeap()) {
                deleteEntry(entriesByPublishTime.last());
            }
        } else {
            callback.handleCompletion(false);
        }
    }

    /** Returns each entry in turn, with the routing keys of the current time. The store must not be empty. */
    Entry takeNextEntry() {
        Entry entry = entries.values().iterator().next();
        entries.remove(entry.key);
        entries.put(entry.key, entry);
        updateRoutingKeys(entry);
        return entry;
    }

    void deleteEntry(Entry entry) {
        removeEntry(entry);
        environment.storage().delete(Storage.Table.RETIREMENTS, entry.key.toByteArray());
    }

    /** Evicts the oldest entry unless it is protected or newer than {@code record}, or else the newest. Returns false if that is {@code record}. */
    private boolean makeRoom(SignedRecord record) {
        if (entries.size() < maxEntryCount) {
            return true;
        }
        long publishTimeMillis = record.getHeader().publishTimeMillis();
        long oldestMillis =
                Math.min(publishTimeMillis, entriesByPublishTime.first().getPublishTimeMillis());
        boolean evictsOldest = getWallTimeMillis() - oldestMillis > PROTECTED_AGE_MILLIS;
        Entry evicted = evictsOldest ? entriesByPublishTime.first() : entriesByPublishTime.last();
        boolean isAdmitted = evictsOldest
                ? publishTimeMillis > evicted.getPublishTimeMillis()
                : publishTimeMillis < evicted.getPublishTimeMillis();
        if (isAdmitted) {
            deleteEntry(evicted);
        }
        return isAdmitted;
    }

    private void writeEntry(Entry entry, Storage.WriteCallback callback) {
        if (entry.durable) {
            callback.handleCompletion(true);
            return;
        }
        environment
                .storage()
                .put(Storage.Table.RETIREMENTS, entry.key.toByteArray(), entry.record.getBytes(), durable -> {
                    entry.durable |= durable;
                    callback.handleCompletion(durable);
                });
    }

    /** Only damage deletes a row. The clock is not verified yet, the network file may be mistyped, and nobody publishes a retirement again. */
    private void loadEntry(byte[] key, byte[] value) {
        SignedRecord record;
        try {
            record = SignedRecord.decode(environment.crypto(), value);
        } catch (MalformedMessageException exception) {
            record = null;
        }
        if (record == null
                || !record.isIntact(environment.crypto())
                || !Arrays.equals(key, getEntryKey(record).toByteArray())) {
            environment.storage().delete(Storage.Table.RETIREMENTS, key);
        } else if (record.getHeader().networkId() == network.parameters().networkId()) {
            addEntry(record).durable = true;
            while (exceedsHeap()) {
                // The row stays, so that a start with a larger heap serves it again.
                removeEntry(entriesByPublishTime.last());
            }
        }
    }

    /** A run with a larger heap may have stored more than {@link #maxEntryCount} entries. They are kept while they fit. */
    private boolean exceedsHeap() {
        return entries.size() > maxEntryCount && usedBytes > maxEntryCount * LARGE_ENTRY_BYTES;
    }

    private static int estimateHeapBytes(Entry entry) {
        return ENTRY_OVERHEAD_BYTES + StoreLimits.estimateHeapBytes(entry.record);
    }

    private Entry addEntry(SignedRecord record) {
        Entry entry = new Entry(record, ++lastSequence);
        entries.put(entry.key, entry);
        sortedEntries.put(entry.key, entry);
        entriesBySequence.put(entry.sequence, entry);
        entriesByPublishTime.add(entry);
        usedBytes += estimateHeapBytes(entry);
        updateRoutingKeys(entry);
        entryListener.run();
        return entry;
    }

    private void removeEntry(Entry entry) {
        entries.remove(entry.key);
        sortedEntries.remove(entry.key);
        entriesBySequence.remove(entry.sequence);
        entriesByPublishTime.remove(entry);
        usedBytes -= estimateHeapBytes(entry);
        entry.replicasByRoutingKey.keySet().forEach(entriesByRoutingKey::remove);
    }

    private void updateRoutingKeys(Entry entry) {
        List<Long> epochs = getEpochs(entry.record.getKey());
        if (epochs.equals(entry.epochs)) {
            return;
        }
        entry.epochs = epochs;
        List<RoutingKey> routingKeys = getRoutingKeys(entry.record, epochs);
        entry.replicasByRoutingKey.keySet().forEach(entriesByRoutingKey::remove);
        entry.replicasByRoutingKey.keySet().retainAll(routingKeys);
        for (RoutingKey routingKey : routingKeys) {
            entry.replicasByRoutingKey.computeIfAbsent(routingKey, unused -> new RetirementReplicas());
            entriesByRoutingKey.put(routingKey, entry);
        }
    }

    /** Returns the epochs from the earliest to which a publish may go now (R3), to the one after the current. */
    private List<Long> getEpochs(RecordKey key) {
        EpochSchedule schedule = network.epochSchedule();
        long nowMillis = getWallTimeMillis();
        return LongStream.rangeClosed(
                        schedule.getEpoch(
                                key, nowMillis - 3 * network.parameters().maxClockSkewMillis()),
                        schedule.getEpoch(key, nowMillis) + 1)
                .boxed()
                .toList();
    }

    private List<RoutingKey> getRoutingKeys(SignedRecord record, List<Long> epochs) {
        return epochs.stream()
                .map(epoch -> network.getRoutingKey(environment.crypto(), record, epoch))
                .toList();
    }

    private long getWallTimeMillis() {
        return environment.clock().getWallTimeMillis();
    }
}
