package net.redwater.netdb.core.client;

import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import net.redwater.netdb.core.record.ReaderRestriction;
import net.redwater.netdb.core.record.ServiceAddress;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.MalformedMessageException;
import org.jspecify.annotations.Nullable;

/**
 * The last restriction that this router has signed or seen as a host of each service. It outlasts the record, the publication and
 * the process. An entry is indexed by a keyed hash of the address, and names no client.
 */
final class RestrictionMemory {
    /** 64 times the services that a router can host at once. Beyond it, the one with the oldest record is forgotten. */
    private static final int MAX_ENTRY_COUNT = 16_384;

    private static final Storage.Table TABLE = Storage.Table.RESTRICTIONS;

    /** The restriction of the record with {@code version}. */
    record Entry(long version, long publishTimeMillis, ReaderRestriction restriction) {}

    private final Environment environment;
    private final byte[] indexKey;
    private final NavigableMap<byte[], Entry> entries = new TreeMap<>(Arrays::compare);

    RestrictionMemory(Environment environment, byte[] routerSeed) {
        this.environment = environment;
        indexKey = environment.crypto().deriveKey(routerSeed, "netdb restrictions");
        environment.storage().load(TABLE, this::loadEntry);
    }

    @Nullable
    Entry findEntry(ServiceAddress address) {
        return entries.get(computeIndex(address));
    }

    /** {@code restriction} is that of {@code record}, or null if it is public. */
    void saveRestriction(ServiceAddress address, SignedRecord record, @Nullable ReaderRestriction restriction) {
        byte[] index = computeIndex(address);
        if (restriction == null) {
            deleteEntry(index);
            return;
        }
        if (entries.size() >= MAX_ENTRY_COUNT && !entries.containsKey(index)) {
            Comparator<Map.Entry<byte[], Entry>> order =
                    Map.Entry.comparingByValue(Comparator.comparingLong(Entry::publishTimeMillis));
            deleteEntry(Collections.min(entries.entrySet(), order).getKey());
        }
        Entry entry = new Entry(record.getHeader().version(), record.getHeader().publishTimeMillis(), restriction);
        entries.put(index, entry);
        ByteWriter writer = new ByteWriter().writeLong(entry.version()).writeLong(entry.publishTimeMillis());
        // No publish waits for this write: if a crash loses it, the replicas have the record.
        environment.storage().put(TABLE, index, restriction.write(writer).toByteArray(), Storage.WriteCallback.NONE);
    }

    private void deleteEntry(byte[] index) {
        if (entries.remove(index) != null) {
            environment.storage().delete(TABLE, index);
        }
    }

    private void loadEntry(byte[] key, byte[] value) {
        try {
            ByteReader reader = new ByteReader(value);
            entries.put(key, new Entry(reader.readLong(), reader.readLong(), ReaderRestriction.read(reader)));
        } catch (MalformedMessageException exception) {
            // A damaged row must not keep the router from starting.
            environment.storage().delete(TABLE, key);
        }
    }

    private byte[] computeIndex(ServiceAddress address) {
        return environment.crypto().deriveKey(indexKey, address.toString());
    }
}
