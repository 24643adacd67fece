package net.redwater.netdb.core.client;

import java.util.ArrayList;
import java.util.List;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.Rank;
import net.redwater.netdb.core.record.RecordHeader;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.RecordType;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.TermRules;
import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.record.VersionTerms;
import net.redwater.netdb.core.runtime.Clock;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.MalformedMessageException;
import org.jspecify.annotations.Nullable;

/**
 * The highest version that each identity has seen of each key (R2). An entry is indexed and masked by hashes of the key
 * under the identity's secret, so identities cannot see each other's entries and the disk holds no browsing history.
 */
public final class VersionMemory {
    private static final int INDEX_BYTES = 2 * Long.BYTES;

    /** A nonce and a {@link SeenVersion} without a term. The resume expiry follows only if it is later than the version's own. */
    private static final int VALUE_BYTES = 2 * Long.BYTES + VersionStamp.MIN_BYTES;

    /** The same with a term, whose stamp is followed by whether a delegated key has signed it, and by zeros. */
    private static final int TERM_VALUE_BYTES = 6 * Long.BYTES;

    /** A version, and the wall time until which a lookup can return it; for a withdrawal that is its negated expiry, or 0 if unknown. */
    public record SeenVersion(VersionStamp stamp, long liveUntilMillis) {
        static final SeenVersion NONE = new SeenVersion(VersionStamp.NONE, 0);

        static SeenVersion of(SignedRecord record) {
            return new SeenVersion(
                    record.getStamp(),
                    (record.isWithdrawal() ? -1 : 1) * record.getHeader().expiresAtMillis());
        }

        /** {@link ResultTimeCheck} decides about a version that is live by only one of the two times. */
        boolean isLive(Clock clock) {
            return Math.min(clock.getWallTimeMillis(), clock.getSystemTimeMillis()) < liveUntilMillis;
        }

        boolean isUnexpiredWithdrawal(Clock clock) {
            return clock.getWallTimeMillis() < -liveUntilMillis;
        }

        /** Rows that were written before withdrawals had their expiry stored. */
        private boolean isExpiryUnknown() {
            return liveUntilMillis == 0 && !equals(NONE);
        }
    }

    private final Environment environment;
    private final NetworkParameters parameters;
    private final VersionTable table;
    private final DelegationMemory delegations;

    /** In running time. */
    private final long loadMillis;

    public VersionMemory(Environment environment, NetworkParameters parameters) {
        this(environment, parameters, ClientLimits.DEFAULT.maxVersionCount());
    }

    VersionMemory(Environment environment, NetworkParameters parameters, int maxEntryCount) {
        table = new VersionTable(environment, parameters.getMaxRetentionMillis(), maxEntryCount);
        this.environment = environment;
        this.parameters = parameters;
        delegations = new DelegationMemory(environment, DelegationMemory.MAX_ENTRY_COUNT);
        loadMillis = environment.clock().getRunningMillis();
        environment.storage().load(Storage.Table.VERSIONS, this::loadEntry);
    }

    /** Returns a slot that always has capacity. It is for the router's own keys, whose number has its own limit. */
    public Slot getSlot(byte[] identitySecret, RecordKey key) {
        return new Slot(identitySecret, key, null);
    }

    /** Returns a slot that counts toward its identity's share of the table. */
    Slot getLimitedSlot(byte[] identitySecret, RecordKey key) {
        return new Slot(identitySecret, key, Index.decode(identitySecret));
    }

    boolean isFull() {
        return table.isFull();
    }

    private void loadEntry(byte[] key, byte[] value) {
        int valueLength = VersionTable.getValueLength(value);
        if (key.length == INDEX_BYTES
                && valueLength % Long.BYTES == 0
                && valueLength >= VALUE_BYTES
                && valueLength <= TERM_VALUE_BYTES + Long.BYTES) {
            table.loadEntry(Index.decode(key), value);
        } else if (key.length == INDEX_BYTES && value.length == DelegationMemory.VALUE_BYTES) {
            delegations.loadEntry(Index.decode(key), value);
        } else {
            // The version in a damaged row is lost either way, and must not keep the router from starting.
            environment.storage().delete(Storage.Table.VERSIONS, key);
        }
    }

    /** One identity's memory of one key. */
    public final class Slot {
        private final byte[] slotKey;
        private final Index index;
        private final @Nullable Index identity;

        private Slot(byte[] identitySecret, RecordKey key, @Nullable Index identity) {
            this.identity = identity;
            slotKey = environment.crypto().hmac(identitySecret, key.toByteArray());
            index = Index.decode(environment.crypto().hash(slotKey));
        }

        /** Returns whether a version may be saved. No entry is evicted for another, because promise 2 depends on each. */
        boolean hasCapacity() {
            return table.hasCapacity(index, identity);
        }

        public SeenVersion getHighestVersion() {
            return readRow().version();
        }

        private Row readRow() {
            byte[] value = table.findValue(index);
            if (value == null) {
                return Row.NONE;
            }
            try {
                return Row.decode(applyMask(environment.crypto(), slotKey, value));
            } catch (MalformedMessageException exception) {
                // The version in a damaged row is lost.
                return Row.NONE;
            }
        }

        /** Returns the highest generation that the identity has seen, which has no time limit. */
        public long getHighestGeneration() {
            return Math.max(
                    getHighestVersion().stamp().rank().generation(),
                    TermRules.convertVersion(delegations.getMinVersion(slotKey)).generation());
        }

        /** Remembers only that {@code header}, which may be a claim, retires the delegations before its generation. */
        public void saveGeneration(SignedRecord header) {
            retireDelegations(header, Storage.WriteCallback.NONE);
        }

        /** Makes {@code record}, which must not be older than the highest version, the durable highest version. Needs {@link #hasCapacity}. */
        public void saveVersion(SignedRecord record, Storage.WriteCallback callback) {
            // Both writes start at once, so that concurrent lookups see them and one fsync covers them.
            List<Boolean> outcomes = new ArrayList<>(2);
            Storage.WriteCallback outcomeCollector = durable -> {
                outcomes.add(durable);
                if (outcomes.size() == 2) {
                    callback.handleCompletion(!outcomes.contains(false));
                }
            };
            retireDelegations(record, outcomeCollector);
            RecordHeader header = record.getHeader();
            long resumeExpiryMillis =
                    parameters.computeResumeExpiryMillis(header, readRow().resumeExpiryMillis(), environment.clock());
            saveRow(
                    new Row(SeenVersion.of(record), header.delegation() != null, resumeExpiryMillis),
                    header.type(),
                    outcomeCollector);
        }

        /**
         * Learns from an authentic {@code record} that is superseded or retired. It still retires the delegations before its own. If it
         * is refused for want of the highest version's expiry, the bound on that is stored, so that no restart postpones it.
         */
        void handleRefusedRecord(SignedRecord record) {
            SeenVersion seen = getHighestVersion();
            RecordType type = record.getHeader().type();
            retireDelegations(record, Storage.WriteCallback.NONE);
            if (seen.isExpiryUnknown() && SeenVersion.of(record).isLive(environment.clock()) && !isRetired(record)) {
                saveRow(
                        new Row(new SeenVersion(seen.stamp(), getMaxExpiryMillis(seen, type)), false, 0),
                        type,
                        Storage.WriteCallback.NONE);
            }
        }

        /**
         * Returns whether the highest version supersedes {@code record}, as in {@link NetworkParameters#isNewer}. An obsolete version
         * stays superseded by the lower one that has resumed after it, because saving it again would admit that one's predecessors.
         */
        public boolean isSuperseded(SignedRecord record) {
            Row row = readRow();
            SeenVersion seen = row.version();
            RecordType type = record.getHeader().type();
            VersionTerms terms = VersionTerms.of(record.getHeader());
            Clock clock = environment.clock();
            long wallTimeMillis = clock.getWallTimeMillis();
            if (seen.stamp().isNewerThan(record.getStamp())) {
                // A forward step of most clocks may be undone, or may have corrected the time that dated the highest
                // version.
                long advanceMillis = Math.max(0, clock.getRecentAdjustmentMillis(parameters.getRetentionMillis(type)));
                VersionTerms seenTerms = getMaxTerms(row, type);
                long expiryMillis = Math.max(seenTerms.expiresAtMillis(), row.resumeExpiryMillis()) + advanceMillis;
                return !parameters.isResumedAfter(terms, seenTerms.withExpiry(expiryMillis), wallTimeMillis);
            }
            return terms.isObsolete(wallTimeMillis)
                    && !seen.stamp().equals(record.getStamp())
                    && !seen.isExpiryUnknown()
                    && parameters.isResumedAfter(getMaxTerms(row, type), terms, wallTimeMillis);
        }

        /** A row has no publish time, and without a term no signer. Their upper bounds can only make the identity refuse more. */
        private VersionTerms getMaxTerms(Row row, RecordType type) {
            Rank rank = row.version().stamp().rank();
            long expiryMillis = getMaxExpiryMillis(row.version(), type);
            boolean isDelegated = rank.hasTerm()
                    ? row.isDelegated()
                    : DelegationMemory.computeMinVersion(rank, true) > delegations.getMinVersion(slotKey);
            return new VersionTerms(rank, expiryMillis, expiryMillis, !isDelegated);
        }

        /** A version of unknown expiry was accepted before the rows were loaded, and was then dated at most a skew ahead. */
        private long getMaxExpiryMillis(SeenVersion seen, RecordType type) {
            if (!seen.isExpiryUnknown()) {
                return Math.abs(seen.liveUntilMillis());
            }
            Clock clock = environment.clock();
            long loadWallMillis = clock.getWallTimeMillis() - (clock.getRunningMillis() - loadMillis);
            return loadWallMillis + parameters.maxClockSkewMillis() + parameters.getLifetimeMillis(type);
        }

        /** Includes the highest version, whose row may be older than {@link DelegationMemory}. */
        private void retireDelegations(SignedRecord record, Storage.WriteCallback callback) {
            RecordHeader header = record.getHeader();
            delegations.retireDelegations(
                    slotKey,
                    Math.max(
                            DelegationMemory.computeMinVersion(
                                    getHighestVersion().stamp().rank(), false),
                            DelegationMemory.computeMinVersion(header.rank(), header.delegation() == null)),
                    callback);
        }

        /** Returns whether the identity has seen a later delegation than that of {@code record}, however long ago. */
        public boolean isRetired(SignedRecord record) {
            return delegations.isRetired(slotKey, record);
        }

        private void saveRow(Row row, RecordType type, Storage.WriteCallback callback) {
            if (table.isDurable(index) && getHighestVersion().equals(row.version())) {
                callback.handleCompletion(true);
            } else {
                byte[] value = applyMask(
                        environment.crypto(),
                        slotKey,
                        row.encode(environment.random().nextLong()));
                table.putValue(index, identity, value, parameters.getRetentionMillis(type), callback);
            }
        }
    }

    /** {@code resumeExpiryMillis} is the result of {@link NetworkParameters#computeResumeExpiryMillis}. */
    private record Row(SeenVersion version, boolean isDelegated, long resumeExpiryMillis) {
        static final Row NONE = new Row(SeenVersion.NONE, false, 0);

        static Row decode(byte[] value) {
            ByteReader reader = new ByteReader(value).skip(Long.BYTES);
            VersionStamp stamp = VersionStamp.read(reader);
            boolean isDelegated = stamp.rank().hasTerm() && reader.readBoolean();
            if (stamp.rank().hasTerm()) {
                reader.skip(TERM_VALUE_BYTES - Long.BYTES - reader.getPosition());
            }
            long liveUntilMillis = reader.readLong();
            return new Row(
                    new SeenVersion(stamp, liveUntilMillis),
                    isDelegated,
                    Math.abs(reader.getRemaining() == 0 ? liveUntilMillis : reader.readLong()));
        }

        byte[] encode(long nonce) {
            ByteWriter writer = new ByteWriter(TERM_VALUE_BYTES).writeLong(nonce);
            version.stamp().write(writer);
            if (version.stamp().rank().hasTerm()) {
                writer.writeBoolean(isDelegated);
                writer.writeBytes(new byte[TERM_VALUE_BYTES - Long.BYTES - writer.getLength()]);
            }
            writer.writeLong(version.liveUntilMillis());
            if (resumeExpiryMillis > Math.abs(version.liveUntilMillis())) {
                writer.writeLong(resumeExpiryMillis);
            }
            return writer.toByteArray();
        }
    }

    /** A stamp identifies its record, so everything after the leading nonce of {@code value} is encrypted, in place. */
    public static byte[] applyMask(CryptoSuite crypto, byte[] slotKey, byte[] value) {
        crypto.applyKeystream(slotKey, new ByteReader(value).readLong(), value, Long.BYTES, value.length - Long.BYTES);
        return value;
    }

    public record Index(long high, long low) {
        public static Index decode(byte[] bytes) {
            ByteReader reader = new ByteReader(bytes);
            return new Index(reader.readLong(), reader.readLong());
        }

        public byte[] encode() {
            return new ByteWriter(INDEX_BYTES).writeLong(high).writeLong(low).toByteArray();
        }
    }
}
