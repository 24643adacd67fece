package net.redwater.netdb.core.client;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import net.redwater.netdb.core.client.VersionMemory.Index;
import net.redwater.netdb.core.record.Rank;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.TermRules;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The generation below which each identity refuses a service's delegations (R2). A retired key can sign new records until its
 * delegation expires, and no later record tells when that is. So entries have no time limit; only a full table evicts the least
 * recently used one. They are indexed and masked like those of {@link VersionMemory}, in the same table.
 */
final class DelegationMemory {
    static final int MAX_ENTRY_COUNT = 200_000;

    /** A nonce, and a version that {@link TermRules#convertVersion} gives the generation. */
    static final int VALUE_BYTES = 2 * Long.BYTES;

    /** No delegation was issued before this second, in 1978. Lower generations are those of restricted records of format 1. */
    private static final long MIN_RETIRING_GENERATION = 1L << 28;

    private final Environment environment;
    private final int maxEntryCount;

    /** Least recently used first. */
    private final Map<Index, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);

    DelegationMemory(Environment environment, int maxEntryCount) {
        this.environment = environment;
        this.maxEntryCount = maxEntryCount;
    }

    /** Returns the version to store for a header of {@code rank}, or 0 if it retires no delegation. */
    static long computeMinVersion(Rank rank, boolean isMasterKey) {
        if (rank.generation() < MIN_RETIRING_GENERATION) {
            return 0;
        }
        // A row of VersionMemory without a term names no signer, so this version tells that it is the master key's.
        return isMasterKey && !rank.hasTerm() ? rank.sequence() : TermRules.computeFirstVersion(rank.generation());
    }

    void loadEntry(Index index, byte[] value) {
        addEntry(index, value).durable = true;
    }

    /** Returns whether the identity has seen a record that retires the key which signed {@code record}. */
    boolean isRetired(byte[] slotKey, SignedRecord record) {
        return record.getHeader().delegation() != null
                && record.getHeader().isRetiredBy(TermRules.convertVersion(getMinVersion(slotKey)));
    }

    long getMinVersion(byte[] slotKey) {
        return readMinVersion(slotKey, entries.get(computeIndex(slotKey)));
    }

    /** Durably retires the delegations that {@code record} supersedes. That takes one write per delegation. */
    void retireDelegations(byte[] slotKey, SignedRecord record, Storage.WriteCallback callback) {
        retireDelegations(
                slotKey,
                computeMinVersion(record.getHeader().rank(), record.getHeader().delegation() == null),
                callback);
    }

    /** Durably retires the delegations below the generation of {@code minVersion}. */
    void retireDelegations(byte[] slotKey, long minVersion, Storage.WriteCallback callback) {
        if (minVersion == 0) {
            callback.handleCompletion(true);
            return;
        }
        Index index = computeIndex(slotKey);
        Entry previous = entries.get(index);
        long previousMinVersion = readMinVersion(slotKey, previous);
        if (previous != null && previous.durable && previousMinVersion >= minVersion) {
            callback.handleCompletion(true);
            return;
        }
        byte[] value = new ByteWriter(VALUE_BYTES)
                .writeLong(environment.random().nextLong())
                .writeLong(Math.max(minVersion, previousMinVersion))
                .toByteArray();
        Entry entry = addEntry(index, VersionMemory.applyMask(environment.crypto(), slotKey, value));
        environment.storage().put(Storage.Table.VERSIONS, index.encode(), entry.value, durable -> {
            entry.durable = durable;
            callback.handleCompletion(durable);
        });
    }

    private Entry addEntry(Index index, byte[] value) {
        Entry entry = new Entry(value);
        entries.put(index, entry);
        if (entries.size() > maxEntryCount) {
            Iterator<Index> iterator = entries.keySet().iterator();
            environment.storage().delete(Storage.Table.VERSIONS, iterator.next().encode());
            iterator.remove();
        }
        return entry;
    }

    private long readMinVersion(byte[] slotKey, @Nullable Entry entry) {
        return entry == null
                ? 0
                : new ByteReader(VersionMemory.applyMask(environment.crypto(), slotKey, entry.value.clone()))
                        .skip(Long.BYTES)
                        .readLong();
    }

    private Index computeIndex(byte[] slotKey) {
        return Index.decode(environment.crypto().deriveKey(slotKey, "netdb retired delegations"));
    }

    private static final class Entry {
        final byte[] value;
        boolean durable;

        Entry(byte[] value) {
            this.value = value;
        }
    }
}
