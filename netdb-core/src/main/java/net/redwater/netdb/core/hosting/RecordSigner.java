package net.redwater.netdb.core.hosting;

import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.redwater.netdb.core.client.VersionMemory;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.record.Identity;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.Rank;
import net.redwater.netdb.core.record.RecordHeader;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.TermRules;
import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.core.wire.ByteReader;
import org.jspecify.annotations.Nullable;

/** Dates and signs one owner's records and claims. */
final class RecordSigner {
    /** A service's clock offset is below this fraction of the tolerated skew: 2 s by default. */
    private static final int SKEW_PER_OFFSET = 30;

    private final Environment environment;
    private final NetworkParameters parameters;
    private final Identity owner;
    private final VersionMemory.Slot versionSlot;
    private final long clockOffsetMillis;

    /** That of the last record that this signer has signed. */
    private Rank signedRank = Rank.NONE;

    /** How much earlier than its signature the first record of this key is dated. */
    private long firstRecordAgeMillis;

    /** The highest record that the replicas have shown or saved. */
    private @Nullable RecordHeader observedHeader;

    RecordSigner(Environment environment, NetworkParameters parameters, Identity owner, VersionMemory versionMemory) {
        this.environment = environment;
        this.parameters = parameters;
        this.owner = owner;
        CryptoSuite crypto = environment.crypto();
        versionSlot = versionMemory.getSlot(
                crypto.deriveKey(owner.seed(), "netdb published versions"),
                owner.getLookupTarget().getKey());
        // Services on one host must not share the remaining error of its publish time (R12). A constant offset cannot
        // be averaged out.
        clockOffsetMillis = owner instanceof ServiceIdentity
                ? Math.floorMod(
                        new ByteReader(crypto.deriveKey(owner.seed(), "netdb clock offset")).readLong(),
                        parameters.maxClockSkewMillis() / SKEW_PER_OFFSET)
                : 0;
    }

    /** The key must never have signed, on any disk: replicas in a gap trust a router's clock to exceed its earlier versions (R7). */
    void backdateFirstRecord(long ageMillis) {
        firstRecordAgeMillis = ageMillis;
    }

    /** {@code record} is one that the replicas have shown or saved. */
    void handleObservedRecord(SignedRecord record) {
        if (!getObservedRank().isAbove(record.getHeader().rank())) {
            observedHeader = record.getHeader();
        }
    }

    Rank getObservedRank() {
        return observedHeader == null ? Rank.NONE : observedHeader.rank();
    }

    /** Returns the highest rank of any record that this key has signed on this router, also before a restart, or has observed. */
    Rank getKnownRank() {
        return signedRank.max(getLastStamp().rank()).max(getObservedRank());
    }

    /** Returns the highest generation in which this key has signed on this router, however long ago. */
    long getSignedGeneration() {
        return versionSlot.getHighestGeneration();
    }

    /** Writes the version of {@code record}. For a router's record, the caller must do this in the task that has signed it. */
    void saveVersion(SignedRecord record, Storage.WriteCallback callback) {
        versionSlot.saveVersion(record, callback);
    }

    /** Signs a router's record with a version above every known one (R1). */
    SignedRecord signRouterRecord(byte[] body) {
        long nowMillis = getPublishTimeMillis();
        long previousVersion = getKnownRank().sequence();
        if (firstRecordAgeMillis > 0 && previousVersion == 0) {
            long timeMillis = Math.max(1, nowMillis - firstRecordAgeMillis);
            return signRecord(TermRules.convertVersion(timeMillis), false, timeMillis, body);
        }
        long version = Math.min(RecordHeader.MAX_INTEGER, Math.max(previousVersion + 1, nowMillis));
        return signRecord(TermRules.convertVersion(version), false, choosePublishTimeMillis(), body);
    }

    /** Signs the next record of {@code term} (T12). */
    SignedRecord signServiceRecord(Rank term, boolean isRetained, byte[] body) {
        long nowMillis = getPublishTimeMillis();
        long sequence = Stream.of(signedRank, getLastStamp().rank(), getObservedRank())
                .mapToLong(rank -> TermRules.chooseSequence(
                        rank.sequence(), rank.getTerm().equals(term), nowMillis, parameters.maxClockSkewMillis()))
                .max()
                .orElseThrow();
        return signRecord(
                term.withSequence(Math.min(RecordHeader.MAX_INTEGER, sequence)),
                isRetained,
                choosePublishTimeMillis(),
                body);
    }

    SignedRecord signClaim(Rank term) {
        return SignedRecord.sign(
                environment.crypto(), parameters, owner, term, false, getPublishTimeMillis(), 0, new byte[0]);
    }

    /**
     * Signs the body of {@code record}, which the replicas refuse as future-dated, with the next sequence and the current time. Returns null
     * if that time is no earlier, or if a later record has been signed.
     */
    @Nullable
    SignedRecord redateRecord(SignedRecord record) {
        RecordHeader header = record.getHeader();
        long nowMillis = getPublishTimeMillis();
        if (header.publishTimeMillis() <= nowMillis
                || !header.rank().equals(getKnownRank())
                || header.version() == RecordHeader.MAX_INTEGER) {
            return null;
        }
        observedHeader = null;
        return signRecord(
                header.rank().withSequence(header.version() + 1), header.retained(), nowMillis, record.getBody());
    }

    /** Returns the wall time through whose epoch {@code record} must be stored, so that no epoch keeps its predecessor (R3). */
    long computePlacementEndMillis(SignedRecord record) {
        RecordHeader header = record.getHeader();
        long endMillis = parameters.getLatestExpiryMillis(header);
        // The observed lifetime exceeds the network's after that has been shortened.
        return observedHeader == null || record.isClaim()
                ? endMillis
                : Math.max(
                        endMillis,
                        Math.min(
                                observedHeader.expiresAtMillis(),
                                header.publishTimeMillis() + observedHeader.getLifetimeMillis()));
    }

    /** Returns the stamp that this key has last signed on this router, also before a restart. */
    VersionStamp getLastStamp() {
        return versionSlot.getHighestVersion().stamp();
    }

    /** Returns the version of {@link #getLastStamp}. */
    VersionMemory.SeenVersion getLastVersion() {
        return versionSlot.getHighestVersion();
    }

    /** Returns whether the last record that this key has signed on this router was dated by a time that has since been set back beyond the skew. */
    boolean isLastRecordFutureDated() {
        long publishTimeMillis = getLastVersion().liveUntilMillis()
                - parameters.getLifetimeMillis(owner.getLookupTarget().getRecordType());
        return publishTimeMillis > environment.clock().getWallTimeMillis() + parameters.maxClockSkewMillis();
    }

    boolean hasSigned() {
        return !signedRank.equals(Rank.NONE);
    }

    /** Returns whether no signer of this owner on this router has signed a later record than {@code record}. */
    boolean isLatest(SignedRecord record) {
        return !signedRank.max(getLastStamp().rank()).isAbove(record.getHeader().rank());
    }

    /** Returns whether another host signed {@code stamp} above this one's last record. */
    boolean isSupersededBy(VersionStamp stamp) {
        return !signedRank.isAbove(stamp.rank()) && stamp.isNewerOrTied(getLastStamp());
    }

    long getPublishTimeMillis() {
        return environment.clock().getPublishTimeMillis() + clockOffsetMillis;
    }

    /**
     * Returns the date of the next record. One that is dated before its predecessor would end that record's life early, even if its own publish
     * fails. Only a predecessor that readers refuse as future-dated does not count.
     */
    long choosePublishTimeMillis() {
        long lifetimeMillis =
                parameters.getLifetimeMillis(owner.getLookupTarget().getRecordType());
        return LongStream.of(
                        observedHeader == null ? 0 : observedHeader.expiresAtMillis(),
                        getLastVersion().liveUntilMillis())
                .map(expiryMillis -> expiryMillis - lifetimeMillis)
                .filter(publishTimeMillis ->
                        publishTimeMillis <= environment.clock().getWallTimeMillis() + parameters.maxClockSkewMillis())
                .reduce(getPublishTimeMillis(), Math::max);
    }

    /** Returns a recent backward step of the network's time that {@link #choosePublishTimeMillis} cannot make up for, or 0. */
    private long getRewindMillis() {
        long retentionMillis =
                parameters.getRetentionMillis(owner.getLookupTarget().getRecordType());
        long rewindMillis = -environment.clock().getRecentAdjustmentMillis(retentionMillis);
        return rewindMillis > parameters.maxClockSkewMillis() ? rewindMillis : 0;
    }

    private SignedRecord signRecord(Rank rank, boolean isRetained, long publishTimeMillis, byte[] body) {
        signedRank = rank;
        SignedRecord record = SignedRecord.sign(
                environment.crypto(), parameters, owner, rank, isRetained, publishTimeMillis, getRewindMillis(), body);
        if (owner instanceof ServiceIdentity) {
            // The publish need not wait for this write: if it is lost, the replicas show the higher rank.
            saveVersion(record, Storage.WriteCallback.NONE);
        }
        return record;
    }
}
