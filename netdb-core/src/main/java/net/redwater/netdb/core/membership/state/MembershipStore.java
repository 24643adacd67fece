package net.redwater.netdb.core.membership.state;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import net.redwater.netdb.core.membership.roster.Member;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;

/** The rows of the {@code MEMBERSHIP} table. Only the write of a prepared removal is waited for, because peers can restore the others. */
public final class MembershipStore {
    /** A row's key is the kind's code and a position, which is 0 for the kinds that have one row. */
    public enum RowKind {
        ROSTER('r'),
        OWN_ENTRY('o'),
        CANDIDATE('c'),
        FORMER_MEMBER('f'),
        EVICTION('x'),
        CLOCK('t'),
        VERIFIED_TIME('v'),
        MAJORITY_CONTACT('m'),
        SPLIT_START('s'),
        LOSS_START('l'),
        VOTER_CUTOFFS('e'),
        ROSTER_BACKUP('b'),
        OBSOLETE_BACKUP_TIME('w'),
        RECOVERY_TIME('d'),
        PENDING_SEED_CHECK('k'),
        PREPARED_REMOVAL('p'),
        WITHDRAWN_REMOVAL('u'),
        BACKUP_ISSUE('i');

        private final int code;

        RowKind(int code) {
            this.code = code;
        }
    }

    private final MembershipContext context;

    public MembershipStore(MembershipContext context) {
        this.context = context;
    }

    /** Returns the rows of {@code kind}, without those for which {@code decoder} finds a malformed value. */
    public <T> List<T> load(RowKind kind, Function<byte[], T> decoder) {
        List<T> values = new ArrayList<>();
        context.environment().storage().load(Storage.Table.MEMBERSHIP, (key, bytes) -> {
            T value = key.length > 0 && key[0] == kind.code ? context.decodeOrNull(() -> decoder.apply(bytes)) : null;
            if (value != null) {
                values.add(value);
            }
        });
        return values;
    }

    public void put(RowKind kind, long position, byte[] value) {
        put(kind, position, value, Storage.WriteCallback.NONE);
    }

    public void put(RowKind kind, long position, byte[] value, Storage.WriteCallback callback) {
        context.environment().storage().put(Storage.Table.MEMBERSHIP, createKey(kind, position), value, callback);
    }

    public List<Long> loadTimes(RowKind kind) {
        return load(kind, bytes -> {
            ByteReader reader = new ByteReader(bytes);
            long wallMillis = Member.readTime(reader);
            reader.requireEnd();
            return wallMillis;
        });
    }

    public void putTime(RowKind kind, long wallMillis) {
        put(kind, 0, new ByteWriter(Long.BYTES).writeLong(wallMillis).toByteArray());
    }

    public void delete(RowKind kind, long position) {
        context.environment().storage().delete(Storage.Table.MEMBERSHIP, createKey(kind, position));
    }

    private static byte[] createKey(RowKind kind, long position) {
        return new ByteWriter(1 + Long.BYTES)
                .writeU8(kind.code)
                .writeLong(position)
                .toByteArray();
    }
}
