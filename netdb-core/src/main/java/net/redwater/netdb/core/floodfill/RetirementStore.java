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
import net.redwater.netdb.core.record.Delegation;
import net.redwater.netdb.core.record.InvalidRecordException;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.RecordType;
import net.redwater.netdb.core.record.RecordValidator;
import net.redwater.netdb.core.record.RejectionReason;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.routing.EpochSchedule;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.routing.ReplicaRange;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.core.wire.MalformedMessageException;
import org.jspecify.annotations.Nullable;

/**
 * Keeps each service's retirement: its highest record in the delegations' range, which proves that all earlier delegations are retired (R2).
 * No record tells when those expire, so a retirement has no time limit. It is found under the routing keys of the current and the next epoch.
 */
final class RetirementStore {
    static final int MAX_ENTRY_COUNT = 10_000;

    /** Anyone can create retirements, so a full store evicts none below this age for a later one. */
    static final long PROTECTED_AGE_MILLIS = Duration.ofDays(30).toMillis();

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
    private long lastSequence;
    private Runnable entryListener = () -> {};

    /** One retirement, and how far it has been passed on under each of its routing keys. */
    static final class Entry {
        final SignedRecord record;
        final Map<RoutingKey, RetirementReplicas> replicasByRoutingKey = new LinkedHashMap<>(4);
        private final long sequence;
        private List<Long> epochs = List.of();
        private boolean durable;

        private Entry(SignedRecord record, long sequence) {
            this.record = record;
            this.sequence = sequence;
        }

        boolean isDurable() {
            return durable;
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
        return record.getHeader().type() == RecordType.SERVICE
                && Delegation.isDelegatedVersion(record.getHeader().version());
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

    /** Returns the record with which to answer a lookup: {@code storedRecord}, unless that is null or of a retired key. */
    @Nullable
    SignedRecord selectRecord(RoutingKey routingKey, @Nullable SignedRecord storedRecord) {
        SignedRecord retirement = findRetirement(routingKey);
        return retirement != null
                        && (storedRecord == null
                                || storedRecord
                                        .getHeader()
                                        .isRetiredBy(retirement.getHeader().version()))
                ? retirement
                : storedRecord;
    }

    /** Returns the retirement in {@code bytes}, if it is authentic and belongs under {@code routingKey} now. */
    SignedRecord validateRetirement(RoutingKey routingKey, byte[] bytes) throws InvalidRecordException {
        SignedRecord record = validator.validateAuthentic(bytes);
        if (!isRetirement(record)
                || !getRoutingKeys(record.getKey(), getEpochs(record.getKey())).contains(routingKey)) {
            throw new InvalidRecordException(RejectionReason.WRONG_KEY);
        }
        return record;
    }

    /** Writes a peer's retirement if it is valid and belongs into {@code range}. {@code callback} runs in either case. */
    void copyRetirement(byte[] bytes, ReplicaRange range, Runnable callback) {
        try {
            SignedRecord record = SignedRecord.decode(environment.crypto(), bytes);
            Entry entry = entries.get(record.getKey());
            // Every holder sends it, so only a higher one is worth the check of its signatures.
            if ((entry == null || record.getStamp().isNewerThan(entry.record.getStamp()))
                    && isRetirement(record)
                    && getRoutingKeys(record.getKey(), getEpochs(record.getKey())).stream()
                            .anyMatch(range::contains)) {
                putRetirement(validator.validateAuthentic(bytes), durable -> callback.run());
                return;
            }
        } catch (MalformedMessageException | InvalidRecordException ignored) {
            // An honest peer may hold one that is future-dated here, and offers it again later.
        }
        callback.run();
    }

    /** Writes a validated retirement. {@code callback} learns whether it, or a higher one, is durable. */
    void putRetirement(SignedRecord record, Storage.WriteCallback callback) {
        Entry previous = entries.get(record.getKey());
        if (previous != null && !record.getStamp().isNewerThan(previous.record.getStamp())) {
            writeEntry(previous, callback);
        } else if (previous != null || makeRoom(record)) {
            if (previous != null) {
                removeEntry(previous);
            }
            writeEntry(addEntry(record), callback);
        } else {
            callback.handleCompletion(false);
        }
    }

    /** Returns each entry in turn, with the routing keys of the current time. The store must not be empty. */
    Entry takeNextEntry() {
        Entry entry = entries.values().iterator().next();
        entries.remove(entry.record.getKey());
        entries.put(entry.record.getKey(), entry);
        updateRoutingKeys(entry);
        return entry;
    }

    void deleteEntry(Entry entry) {
        removeEntry(entry);
        environment
                .storage()
                .delete(Storage.Table.RETIREMENTS, entry.record.getKey().toByteArray());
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
                .put(
                        Storage.Table.RETIREMENTS,
                        entry.record.getKey().toByteArray(),
                        entry.record.getBytes(),
                        durable -> {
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
                || !Arrays.equals(key, record.getKey().toByteArray())) {
            environment.storage().delete(Storage.Table.RETIREMENTS, key);
        } else if (record.getHeader().networkId() == network.parameters().networkId()) {
            addEntry(record).durable = true;
        }
    }

    private Entry addEntry(SignedRecord record) {
        Entry entry = new Entry(record, ++lastSequence);
        entries.put(record.getKey(), entry);
        sortedEntries.put(record.getKey(), entry);
        entriesByPublishTime.add(entry);
        updateRoutingKeys(entry);
        entryListener.run();
        return entry;
    }

    private void removeEntry(Entry entry) {
        entries.remove(entry.record.getKey());
        sortedEntries.remove(entry.record.getKey());
        entriesByPublishTime.remove(entry);
        entry.replicasByRoutingKey.keySet().forEach(entriesByRoutingKey::remove);
    }

    private void updateRoutingKeys(Entry entry) {
        List<Long> epochs = getEpochs(entry.record.getKey());
        if (epochs.equals(entry.epochs)) {
            return;
        }
        entry.epochs = epochs;
        List<RoutingKey> routingKeys = getRoutingKeys(entry.record.getKey(), epochs);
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

    private List<RoutingKey> getRoutingKeys(RecordKey key, List<Long> epochs) {
        return epochs.stream()
                .map(epoch -> network.getRoutingKey(environment.crypto(), key, epoch))
                .toList();
    }

    private long getWallTimeMillis() {
        return environment.clock().getWallTimeMillis();
    }
}
