package net.redwater.netdb.core.hosting;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.Rank;
import net.redwater.netdb.core.record.ReaderRestriction;
import net.redwater.netdb.core.record.RecordHeader;
import net.redwater.netdb.core.record.RecordType;
import net.redwater.netdb.core.record.ServiceAddress;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.VersionTerms;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.MalformedMessageException;
import org.jspecify.annotations.Nullable;

/**
 * The restrictions that this router has last signed or seen as a host of each service. They outlast the record, the publication and
 * the process. An entry is indexed by a keyed hash of the address, and names no client.
 */
final class RestrictionMemory {
    /** 64 times the services that a router can host at once. Beyond it, the one with the oldest record is forgotten. */
    private static final int MAX_ENTRY_COUNT = 16_384;

    private static final Storage.Table TABLE = Storage.Table.RESTRICTIONS;

    /** The row of the key of the indexes, so that they outlast the router's identity. No index has this length. */
    private static final byte[] INDEX_KEY_ROW = "index-key".getBytes(StandardCharsets.US_ASCII);

    /**
     * A host may publish only for the readers that all of the restrictions have.
     *
     * @param publishTimeMillis that of the newest record, or a later time if its predecessors may outlast it (R2)
     * @param restriction that of the newest record, which has {@code rank}, less the readers that an unsaved signature adds or removes
     * @param observedRestrictions those of the last record that the replicas showed, if it is a withdrawal or not the newest, which may be unsaved
     * @param highestRank the highest that the replicas have shown or saved, which stays when ranks fall (R2)
     */
    record Entry(
            Rank rank,
            long publishTimeMillis,
            ReaderRestriction restriction,
            List<ReaderRestriction> observedRestrictions,
            Rank highestRank) {
        Entry withRestriction(ReaderRestriction newRestriction) {
            return new Entry(rank, publishTimeMillis, newRestriction, observedRestrictions, highestRank);
        }

        Entry withObservedRestrictions(List<ReaderRestriction> newRestrictions) {
            return new Entry(rank, publishTimeMillis, restriction, newRestrictions, highestRank);
        }

        /** {@code record} is one that the replicas have shown or saved. */
        Entry withServedRecord(SignedRecord record) {
            return new Entry(
                    rank,
                    publishTimeMillis,
                    restriction,
                    observedRestrictions,
                    highestRank.max(record.getHeader().rank()));
        }

        Stream<ReaderRestriction> streamRestrictions() {
            return Stream.concat(Stream.of(restriction), observedRestrictions.stream());
        }

        boolean isRetired(SignedRecord record) {
            return record.getHeader().isRetiredBy(highestRank);
        }

        /** Returns whether {@code record}, which has {@code recordRestriction}, is the newest record itself. */
        boolean isOfRecord(SignedRecord record, @Nullable ReaderRestriction recordRestriction) {
            return record.getHeader().rank().equals(rank)
                    && recordRestriction != null
                    && Arrays.equals(recordRestriction.ephemeralKey(), restriction.ephemeralKey());
        }

        private byte[] encode() {
            ByteWriter writer = rank.write(new ByteWriter()).writeLong(publishTimeMillis);
            highestRank.write(restriction.write(writer));
            observedRestrictions.forEach(observed -> observed.write(writer));
            return writer.toByteArray();
        }

        /** A row may end before {@code highestRank}. */
        private static Entry decode(byte[] value) {
            ByteReader reader = new ByteReader(value);
            Rank rank = Rank.read(reader);
            long publishTimeMillis = reader.readLong();
            ReaderRestriction restriction = ReaderRestriction.read(reader);
            Rank highestRank = reader.getRemaining() == 0 ? rank : Rank.read(reader);
            List<ReaderRestriction> observedRestrictions = new ArrayList<>();
            while (reader.getRemaining() > 0) {
                observedRestrictions.add(ReaderRestriction.read(reader));
            }
            return new Entry(rank, publishTimeMillis, restriction, observedRestrictions, highestRank);
        }
    }

    private final Environment environment;
    private final NetworkParameters parameters;
    private final NavigableMap<byte[], Entry> entries = new TreeMap<>(Arrays::compare);
    private byte[] indexKey;
    private boolean isIndexKeyStored;

    RestrictionMemory(Environment environment, NetworkParameters parameters, byte[] routerSeed) {
        this.parameters = parameters;
        this.environment = environment;
        indexKey = environment.crypto().deriveKey(routerSeed, "netdb restrictions");
        environment.storage().load(TABLE, this::loadRow);
        if (!entries.isEmpty()) {
            saveIndexKey();
        }
    }

    /** Returns an entry whose newest record is {@code record}. That may be unsaved, so it retires no key. */
    Entry createEntry(SignedRecord record, ReaderRestriction restriction, @Nullable Entry previous) {
        RecordHeader header = record.getHeader();
        long lifetimeMillis = parameters.serviceLifetimeMillis();
        long resumeExpiryMillis = parameters.computeResumeExpiryMillis(
                header, previous == null ? 0 : previous.publishTimeMillis() + lifetimeMillis, environment.clock());
        return new Entry(
                header.rank(),
                Math.max(header.publishTimeMillis(), resumeExpiryMillis - lifetimeMillis),
                restriction,
                List.of(),
                previous == null ? Rank.NONE : previous.highestRank());
    }

    @Nullable
    Entry findEntry(ServiceAddress address) {
        return entries.get(computeIndex(address));
    }

    /** Returns whether {@code record} supersedes the newest record of {@code entry}, and is not of a retired key. */
    boolean isNewer(SignedRecord record, Entry entry) {
        // A forward step of most clocks may be undone, or may have corrected the time that dated the entry.
        long advanceMillis = Math.max(
                0, environment.clock().getRecentAdjustmentMillis(parameters.getRetentionMillis(RecordType.SERVICE)));
        // An entry has no expiry and no signer. With their upper bounds, fewer records count as newer.
        VersionTerms terms = new VersionTerms(
                entry.rank(),
                entry.publishTimeMillis(),
                entry.publishTimeMillis() + parameters.serviceLifetimeMillis() + advanceMillis,
                true);
        return !entry.isRetired(record)
                && parameters.isNewer(
                        VersionTerms.of(record.getHeader()),
                        terms,
                        environment.clock().getWallTimeMillis());
    }

    /** {@code entry} is null if the service is public. */
    void saveEntry(ServiceAddress address, @Nullable Entry entry) {
        byte[] index = computeIndex(address);
        if (entry == null) {
            deleteEntry(index);
            return;
        }
        byte[] value = entry.encode();
        Entry previous = entries.get(index);
        if (previous != null && Arrays.equals(previous.encode(), value)) {
            return;
        }
        if (entries.size() >= MAX_ENTRY_COUNT && previous == null) {
            Comparator<Map.Entry<byte[], Entry>> order =
                    Map.Entry.comparingByValue(Comparator.comparingLong(Entry::publishTimeMillis));
            deleteEntry(Collections.min(entries.entrySet(), order).getKey());
        }
        saveIndexKey();
        entries.put(index, entry);
        environment.storage().put(TABLE, index, value, Storage.WriteCallback.NONE);
    }

    private void deleteEntry(byte[] index) {
        if (entries.remove(index) != null) {
            environment.storage().delete(TABLE, index);
        }
    }

    private void saveIndexKey() {
        if (!isIndexKeyStored) {
            isIndexKeyStored = true;
            environment.storage().put(TABLE, INDEX_KEY_ROW, indexKey, Storage.WriteCallback.NONE);
        }
    }

    private void loadRow(byte[] key, byte[] value) {
        if (Arrays.equals(key, INDEX_KEY_ROW)) {
            isIndexKeyStored = value.length == indexKey.length;
            indexKey = isIndexKeyStored ? value : indexKey;
            return;
        }
        try {
            entries.put(key, Entry.decode(value));
        } catch (MalformedMessageException exception) {
            // A damaged row still shows that its service is restricted. Any record that the replicas show replaces it.
            entries.put(key, new Entry(Rank.NONE, 0, ReaderRestriction.UNKNOWN, List.of(), Rank.NONE));
        }
    }

    private byte[] computeIndex(ServiceAddress address) {
        return environment.crypto().deriveKey(indexKey, address.toString());
    }
}
