package net.redwater.netdb.core.client;

import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.ReaderRestriction;
import net.redwater.netdb.core.record.RecordHeader;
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

    /**
     * A host may publish only for the readers that both restrictions have.
     *
     * @param restriction that of the newest record, which has {@code version}, less the readers that an unsaved signature adds or removes
     * @param observedRestriction that of the last record that the replicas showed, if it is not the newest, which may be unsaved
     * @param highestVersion the highest of all that were signed or seen, which stays when versions fall (R2)
     */
    record Entry(
            long version,
            long publishTimeMillis,
            ReaderRestriction restriction,
            @Nullable ReaderRestriction observedRestriction,
            long highestVersion) {
        static Entry of(SignedRecord record, ReaderRestriction restriction, @Nullable Entry previous) {
            long version = record.getHeader().version();
            return new Entry(
                    version,
                    record.getHeader().publishTimeMillis(),
                    restriction,
                    null,
                    previous == null ? version : Math.max(version, previous.highestVersion));
        }

        Entry withRestriction(ReaderRestriction newRestriction) {
            return new Entry(version, publishTimeMillis, newRestriction, observedRestriction, highestVersion);
        }

        Entry withObservedRestriction(@Nullable ReaderRestriction newRestriction) {
            return new Entry(version, publishTimeMillis, restriction, newRestriction, highestVersion);
        }

        Entry withHighestVersion(long newVersion) {
            return new Entry(version, publishTimeMillis, restriction, observedRestriction, newVersion);
        }

        Stream<ReaderRestriction> streamRestrictions() {
            return Stream.concat(Stream.of(restriction), Stream.ofNullable(observedRestriction));
        }

        boolean isRetired(SignedRecord record) {
            return VersionTerms.of(record.getHeader()).signerMaxVersion() < highestVersion;
        }

        /** Returns whether {@code record}, which has {@code recordRestriction}, is the newest record itself. */
        boolean isOfRecord(SignedRecord record, @Nullable ReaderRestriction recordRestriction) {
            return record.getHeader().version() == version
                    && recordRestriction != null
                    && Arrays.equals(recordRestriction.ephemeralKey(), restriction.ephemeralKey());
        }

        private byte[] encode() {
            ByteWriter writer = new ByteWriter().writeLong(version).writeLong(publishTimeMillis);
            restriction.write(writer).writeLong(highestVersion);
            return (observedRestriction == null ? writer : observedRestriction.write(writer)).toByteArray();
        }

        /** A row may end before {@code highestVersion} or {@code observedRestriction}. */
        private static Entry decode(byte[] value) {
            ByteReader reader = new ByteReader(value);
            long version = reader.readLong();
            long publishTimeMillis = reader.readLong();
            ReaderRestriction restriction = ReaderRestriction.read(reader);
            long highestVersion = reader.getRemaining() == 0 ? version : reader.readLong();
            ReaderRestriction observedRestriction = reader.getRemaining() == 0 ? null : ReaderRestriction.read(reader);
            return new Entry(version, publishTimeMillis, restriction, observedRestriction, highestVersion);
        }
    }

    private final Environment environment;
    private final NetworkParameters parameters;
    private final byte[] indexKey;
    private final NavigableMap<byte[], Entry> entries = new TreeMap<>(Arrays::compare);

    RestrictionMemory(Environment environment, NetworkParameters parameters, byte[] routerSeed) {
        this.parameters = parameters;
        this.environment = environment;
        indexKey = environment.crypto().deriveKey(routerSeed, "netdb restrictions");
        environment.storage().load(TABLE, this::loadEntry);
    }

    @Nullable
    Entry findEntry(ServiceAddress address) {
        return entries.get(computeIndex(address));
    }

    /** Returns whether {@code record} supersedes the newest record of {@code entry}, and is not of a retired key. */
    boolean isNewer(SignedRecord record, Entry entry) {
        // An entry has no expiry and no signer. With their upper bounds, fewer records count as newer.
        VersionTerms terms = new VersionTerms(
                entry.version(),
                entry.publishTimeMillis(),
                entry.publishTimeMillis() + parameters.serviceLifetimeMillis(),
                RecordHeader.MAX_INTEGER);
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
        entries.put(index, entry);
        environment.storage().put(TABLE, index, value, Storage.WriteCallback.NONE);
    }

    private void deleteEntry(byte[] index) {
        if (entries.remove(index) != null) {
            environment.storage().delete(TABLE, index);
        }
    }

    private void loadEntry(byte[] key, byte[] value) {
        try {
            entries.put(key, Entry.decode(value));
        } catch (MalformedMessageException exception) {
            // A damaged row must not keep the router from starting.
            environment.storage().delete(TABLE, key);
        }
    }

    private byte[] computeIndex(ServiceAddress address) {
        return environment.crypto().deriveKey(indexKey, address.toString());
    }
}
