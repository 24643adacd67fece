package net.redwater.netdb.core.hosting;

import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.redwater.netdb.core.client.AttemptScheduler;
import net.redwater.netdb.core.client.VersionMemory;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.record.Delegation;
import net.redwater.netdb.core.record.Identity;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.RecordBody;
import net.redwater.netdb.core.record.RecordHeader;
import net.redwater.netdb.core.record.RecordType;
import net.redwater.netdb.core.record.RecordValidator;
import net.redwater.netdb.core.record.RejectionReason;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.core.wire.ByteReader;
import org.jspecify.annotations.Nullable;

/** Signs one owner's records with increasing versions (R1). */
final class RecordSigner {
    /** A service's clock offset is below this fraction of the tolerated skew: 2 s by default. */
    private static final int SKEW_PER_OFFSET = 30;

    /** The versions that a host may sign after its last knowledge of the service's record. */
    private static final int MAX_CONDITIONAL_VERSION_COUNT = 32;

    private static final int READER_CHANGE_STEP = MAX_CONDITIONAL_VERSION_COUNT + 1;

    /** Far below {@link #READER_CHANGE_STEP}, so that no renewal passes a change of readers. */
    private static final int TIE_SKIP_BOUND = 8;

    /** What a master key skips after the expiry of a delegation: as many versions as 248 unsaved changes of readers take. */
    private static final int EXPIRED_DELEGATION_STEP = 1 << 14;

    private final Environment environment;
    private final NetworkParameters parameters;
    private final Identity owner;
    private final VersionMemory.Slot versionSlot;
    private final long clockOffsetMillis;
    private final long minVersion;
    private final long maxVersion;
    private long highestVersion;

    /** How much earlier than its signature the first version of this key is dated. */
    private long firstVersionAgeMillis;

    /** The highest version that the replicas have shown, or saved, or that was signed after a lookup; 0 if none. */
    private long knownVersion;

    /** Every change of readers that this signer has missed exceeds this version by more than the conditional ones. */
    private long conditionalBaseVersion;

    /** The wall time until which that holds. After a lapse, other hosts may continue with lower versions (R2). */
    private long conditionalExpiryMillis;

    /** The last version that another key of the service signed on this router, if this key can exceed it. */
    private long predecessorVersion;

    /** The highest version that an observed withdrawal of the master key has announced. Its store may still be on the way. */
    private long announcedVersion;

    /** The highest version that the delegation of any observed record permits. */
    private long observedDelegationEnd;

    /** The earliest running time at which that delegation is known to have existed. */
    private long observedDelegationMillis = Long.MIN_VALUE;

    /** The expiry of the newest record that the replicas have shown or saved. */
    private long observedExpiryMillis;

    /** The lifetime of that record, which exceeds the network's after that has been shortened. */
    private long observedLifetimeMillis;

    private long observedVersion;

    /** The delegation that has signed that record, if this is the master key. */
    private @Nullable Delegation observedDelegation;

    RecordSigner(Environment environment, NetworkParameters parameters, Identity owner, VersionMemory versionMemory) {
        this.environment = environment;
        this.parameters = parameters;
        this.owner = owner;
        Delegation delegation = owner.delegation();
        minVersion = delegation == null ? 1 : delegation.getMinVersion();
        maxVersion = delegation == null ? RecordHeader.MAX_INTEGER : delegation.getMaxVersion();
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
    void backdateFirstVersion(long ageMillis) {
        firstVersionAgeMillis = ageMillis;
    }

    /** Makes later versions exceed that of {@code record}, which the replicas have shown or saved. */
    void handleObservedRecord(SignedRecord record) {
        Delegation delegation = record.getHeader().delegation();
        if (delegation != null && delegation.getMaxVersion() > observedDelegationEnd) {
            observedDelegationEnd = delegation.getMaxVersion();
            // The master key's clock may be ahead, so a record can precede the issue time of its delegation.
            long ageMillis = environment.clock().getPublishTimeMillis()
                    - Math.min(
                            delegation.getIssuedAtMillis(), record.getHeader().publishTimeMillis());
            observedDelegationMillis = environment.clock().getRunningMillis() - Math.max(0, ageMillis);
        }
        if (record.getHeader().version() >= knownVersion) {
            observedExpiryMillis = record.getHeader().expiresAtMillis();
            observedLifetimeMillis = record.getHeader().getLifetimeMillis();
            observedVersion = record.getHeader().version();
            observedDelegation = owner.delegation() == null ? delegation : null;
        }
        knownVersion = Math.max(knownVersion, record.getHeader().version());
        conditionalBaseVersion = record.getHeader().version();
        conditionalExpiryMillis = record.getHeader().expiresAtMillis();
    }

    /** Makes later versions exceed {@code version}, so that the announced withdrawal hides none of them. */
    void handleAnnouncedVersion(long version) {
        announcedVersion = Math.max(announcedVersion, version);
    }

    boolean isRetirementAnnounced() {
        return findVersionRejection(announcedVersion) == RejectionReason.DELEGATION_SUPERSEDED;
    }

    /** A change of readers that the lookup has missed is signed later, and so starts from the clock at least. */
    void handleSuccessfulLookup() {
        long nowMillis = getPublishTimeMillis();
        if (getClockVersion(nowMillis) >= conditionalBaseVersion) {
            conditionalBaseVersion = getClockVersion(nowMillis);
            conditionalExpiryMillis = nowMillis + parameters.serviceLifetimeMillis();
        }
    }

    /** Makes later versions exceed {@code version}, which another key of the service has signed, if this key can. */
    void continueAbove(long version) {
        if (version < maxVersion) {
            predecessorVersion = Math.max(predecessorVersion, version);
        }
    }

    /** Returns whether this master key has observed a delegation that was issued after {@code runningMillis}. */
    boolean hasObservedDelegationAfter(long runningMillis) {
        return owner.delegation() == null && observedDelegationMillis > runningMillis;
    }

    /**
     * Signs {@code body} with a version above every version signed or observed before.
     *
     * @param changesReaders whether it must also supersede the renewals of hosts that know only its predecessor
     */
    SignedRecord signRecord(byte[] body, boolean changesReaders) {
        long nowMillis = getPublishTimeMillis();
        if (firstVersionAgeMillis > 0 && getPreviousVersion() == 0) {
            knownVersion = Math.max(1, nowMillis - firstVersionAgeMillis);
            return signVersion(body, knownVersion, knownVersion);
        }
        return signKnownVersion(
                body,
                changesReaders
                        ? computeReaderChangeVersion(nowMillis)
                        : Math.max(getPreviousVersion() + 1, computeRenewalVersion(nowMillis)));
    }

    /**
     * A master key must exceed the unsaved versions of the observed delegation, which would replace its record and expire sooner. It
     * stays below that delegation's changes of readers for as long as its lookup may have missed the save of one.
     */
    private long computeRenewalVersion(long nowMillis) {
        if (observedDelegation == null) {
            return getClockVersion(nowMillis);
        }
        long version = Math.max(observedVersion, observedDelegation.getClockVersion(nowMillis));
        long remainingMillis = observedDelegation.getExpiresAtMillis() - nowMillis;
        if (remainingMillis >= parameters.serviceLifetimeMillis()) {
            // If this call fails, a version ahead of the clock would replace the delegation's later saves.
            return version;
        }
        boolean hasExpired = remainingMillis <= -AttemptScheduler.OPERATION_TIMEOUT_MILLIS;
        return version + (hasExpired ? EXPIRED_DELEGATION_STEP : MAX_CONDITIONAL_VERSION_COUNT);
    }

    /** Returns the one or two versions that a concurrent change of the observed record's readers has, in ascending order. */
    List<Long> computeConcurrentChangeVersions() {
        long nowMillis = getPublishTimeMillis();
        return Stream.of(nowMillis - getMarginMillis() / 2, nowMillis)
                .map(this::computeReaderChangeVersion)
                .distinct()
                .toList();
    }

    /**
     * Hosts that change the same record get the same version, of which the replicas save at most one (R1). So the margin starts at that
     * record's expiry, or the fewest whole lifetimes later that reach {@code signingTimeMillis}.
     */
    private long computeReaderChangeVersion(long signingTimeMillis) {
        long startMillis = Math.max(signingTimeMillis, observedExpiryMillis);
        if (hasObservedRecord()) {
            startMillis += Math.floorMod(observedExpiryMillis - startMillis, parameters.serviceLifetimeMillis());
        }
        long marginEndMillis = startMillis + getMarginMillis();
        long marginVersion = getClockVersion(marginEndMillis, true);
        if (observedDelegation != null) {
            // The versions follow that delegation's clock. A concurrent renewal on a faster clock may take it for
            // expired.
            marginVersion = observedDelegation.getClockVersion(marginEndMillis);
            if (signingTimeMillis + parameters.maxClockSkewMillis() >= observedDelegation.getExpiresAtMillis()) {
                marginVersion = Math.max(observedVersion, marginVersion) + EXPIRED_DELEGATION_STEP;
            }
        }
        return Math.max(getPreviousVersion(), marginVersion) + 2 * READER_CHANGE_STEP;
    }

    /**
     * Signs {@code body} again after the save of a change of readers. The version exceeds a refused change that ties with the saved
     * one, and its renewals. It stays below a change that follows either of the two.
     */
    SignedRecord signTieBreaker(byte[] body) {
        return signKnownVersion(body, getPreviousVersion() + READER_CHANGE_STEP);
    }

    /** Like {@link #signTieBreaker}, with the version of {@link #signWithdrawal} if that is higher. */
    SignedRecord signWithdrawalTieBreaker(byte[] body, long callMillis) {
        highestVersion = getPreviousVersion() + MAX_CONDITIONAL_VERSION_COUNT;
        return signWithdrawal(body, callMillis);
    }

    /** While versions are ahead of the clock, hosts that sign above the same record would otherwise tie each time. */
    void skipRandomVersions() {
        highestVersion = getPreviousVersion() + environment.random().nextInt(TIE_SKIP_BOUND);
    }

    /** Returns the wall time through whose epoch {@code record} must be stored, so that no epoch keeps its predecessor (R3). */
    long computePlacementEndMillis(SignedRecord record) {
        RecordHeader header = record.getHeader();
        return Math.max(
                parameters.getLatestExpiryMillis(header),
                Math.min(observedExpiryMillis, header.publishTimeMillis() + observedLifetimeMillis));
    }

    /** Returns whether the replicas have shown or saved a record, which may have expired. */
    boolean hasObservedRecord() {
        return observedExpiryMillis > 0;
    }

    /** {@code version} must exceed {@link #getPreviousVersion}. */
    SignedRecord signKnownVersion(byte[] body, long version) {
        knownVersion = Math.min(version, maxVersion);
        return signVersion(body, knownVersion, choosePublishTimeMillis(getPublishTimeMillis()));
    }

    /**
     * A renewal whose lookup misses a save is signed at most two timeouts after that record, by another clock. The lifetime bounds
     * the margin.
     */
    long getMarginMillis() {
        return Math.min(
                2 * (AttemptScheduler.OPERATION_TIMEOUT_MILLIS + parameters.maxClockSkewMillis()),
                parameters.serviceLifetimeMillis());
    }

    /** Signs a withdrawal. That of a master key retires the delegations that were issued until {@code callMillis}, in running time. */
    SignedRecord signWithdrawal(byte[] body, long callMillis) {
        return signVersion(body, computeWithdrawalVersion(callMillis), choosePublishTimeMillis(getPublishTimeMillis()));
    }

    long computeWithdrawalVersion(long callMillis) {
        long nowMillis = getPublishTimeMillis();
        long version = Math.max(getPreviousVersion() + 1, getClockVersion(nowMillis));
        if (owner.delegation() == null && owner instanceof ServiceIdentity) {
            // Without the offset, which would also retire the delegations of the next 2 s.
            long callTimeMillis =
                    nowMillis - clockOffsetMillis - (environment.clock().getRunningMillis() - callMillis);
            version = Math.max(
                    version, Math.max(observedDelegationEnd + 1, Delegation.getRevokingVersion(callTimeMillis)));
        }
        return Math.min(version, maxVersion);
    }

    /** Returns the stamp that this key has last signed on this router, also before a restart. */
    VersionStamp getLastStamp() {
        return versionSlot.getHighestVersion().stamp();
    }

    /** Returns the version of {@link #getLastStamp}. */
    VersionMemory.SeenVersion getLastVersion() {
        return versionSlot.getHighestVersion();
    }

    /** Returns whether {@code record} is dated later than this key would have dated it at {@code wallTimeMillis}. */
    boolean isDatedAfter(SignedRecord record, long wallTimeMillis) {
        return record.getHeader().publishTimeMillis() > wallTimeMillis + clockOffsetMillis;
    }

    /** Returns whether {@code version} precedes all of this key's, like those of an older delegation. */
    boolean isBelowRange(long version) {
        return version < minVersion;
    }

    /** Returns whether another key of the service has signed a version on this router that the replicas have not shown yet. */
    boolean hasUnseenPredecessor() {
        return predecessorVersion > knownVersion;
    }

    boolean hasSigned() {
        return highestVersion > 0;
    }

    /** After a suspend of the whole network, the replicas still hold the records that were live by the former time. */
    boolean canSignConditionally() {
        long advanceMillis =
                environment.clock().getRecentAdjustmentMillis(parameters.getRetentionMillis(RecordType.SERVICE));
        return isNextVersionNear(conditionalBaseVersion)
                && environment.clock().getWallTimeMillis() - Math.max(0, advanceMillis) < conditionalExpiryMillis;
    }

    private boolean isNextVersionNear(long baseVersion) {
        return baseVersion >= minVersion
                && getPreviousVersion() < Math.min(baseVersion + MAX_CONDITIONAL_VERSION_COUNT, maxVersion);
    }

    /**
     * Signs {@code body} with the next version, whatever the time. It is below that of any change of readers that this host has
     * missed, so the replicas refuse it and show that record.
     */
    SignedRecord signConditionalRecord(byte[] body) {
        assert isNextVersionNear(conditionalBaseVersion);
        return signVersion(body, getPreviousVersion() + 1, choosePublishTimeMillis(getPublishTimeMillis()));
    }

    /**
     * Signs {@code body} in place of {@code record}, which the replicas refuse as future-dated, with the next version and the current time.
     * Returns null if that time is no earlier, or if no conditional version may follow {@code record}.
     */
    @Nullable
    SignedRecord redateRecord(SignedRecord record, byte[] body) {
        long nowMillis = getPublishTimeMillis();
        if (record.getHeader().publishTimeMillis() <= nowMillis
                || record.getHeader().version() != getPreviousVersion()
                || !isNextVersionNear(knownVersion)) {
            return null;
        }
        observedExpiryMillis = 0;
        return signVersion(body, getPreviousVersion() + 1, nowMillis);
    }

    long getPreviousVersion() {
        return LongStream.of(
                        highestVersion,
                        knownVersion,
                        predecessorVersion,
                        announcedVersion,
                        versionSlot.getVersionFloor())
                .reduce(0, Math::max);
    }

    private long getClockVersion(long timeMillis) {
        return getClockVersion(timeMillis, Delegation.isDelegatedVersion(getPreviousVersion()));
    }

    /** Floodfills keep a service's last record in the delegations' range beyond the retention, so a master key's restriction goes there. */
    private long getClockVersion(long timeMillis, boolean isInDelegatedRange) {
        Delegation delegation = owner.delegation();
        if (delegation != null) {
            return delegation.getClockVersion(timeMillis);
        }
        return isInDelegatedRange && owner instanceof ServiceIdentity
                ? Delegation.MIN_DELEGATED_VERSION + timeMillis
                : timeMillis;
    }

    long getPublishTimeMillis() {
        return environment.clock().getPublishTimeMillis() + clockOffsetMillis;
    }

    /**
     * A version that is dated before its predecessor would end that record's life early, even if its own publish fails. Only a
     * predecessor that readers refuse as future-dated does not count.
     */
    private long choosePublishTimeMillis(long nowMillis) {
        long lifetimeMillis =
                parameters.getLifetimeMillis(owner.getLookupTarget().getRecordType());
        return LongStream.of(
                        observedExpiryMillis, versionSlot.getHighestVersion().liveUntilMillis())
                .map(expiryMillis -> expiryMillis - lifetimeMillis)
                .filter(publishTimeMillis ->
                        publishTimeMillis <= environment.clock().getWallTimeMillis() + parameters.maxClockSkewMillis())
                .reduce(nowMillis, Math::max);
    }

    /** Returns a recent backward step of the network's time that {@link #choosePublishTimeMillis} cannot make up for, or 0. */
    private long getRewindMillis() {
        long retentionMillis =
                parameters.getRetentionMillis(owner.getLookupTarget().getRecordType());
        long rewindMillis = -environment.clock().getRecentAdjustmentMillis(retentionMillis);
        return rewindMillis > parameters.maxClockSkewMillis() ? rewindMillis : 0;
    }

    private SignedRecord signVersion(byte[] body, long version, long publishTimeMillis) {
        highestVersion = version;
        SignedRecord record = SignedRecord.sign(
                environment.crypto(), parameters, owner, version, publishTimeMillis, getRewindMillis(), body);
        // The publish need not wait for this write: if it is lost, the replicas show the higher version.
        versionSlot.saveVersion(record, Storage.WriteCallback.NONE);
        return record;
    }

    /** Returns whether no signer of this owner on this router has signed a later version than {@code record}. */
    boolean isLatest(SignedRecord record) {
        return record.getHeader().version()
                >= Math.max(
                        highestVersion, versionSlot.getHighestVersion().stamp().version());
    }

    /** Returns why this key cannot sign a version above {@code version}, or null if it can. */
    @Nullable
    RejectionReason findVersionRejection(long version) {
        if (version < maxVersion) {
            return null;
        }
        return version == maxVersion ? RejectionReason.VERSIONS_EXHAUSTED : RejectionReason.DELEGATION_SUPERSEDED;
    }

    /** Returns whether another host signed {@code stamp} after this one's last version, and not with an older delegation. */
    boolean isSupersededBy(VersionStamp stamp) {
        return stamp.version() >= Math.max(minVersion, highestVersion)
                && stamp.isNewerOrTied(versionSlot.getHighestVersion().stamp());
    }

    /** Returns why this key cannot publish {@code body} now, or null if it can. A null body is a withdrawal. */
    @Nullable
    RejectionReason findRejection(@Nullable RecordBody body, long wallTimeMillis) {
        RejectionReason reason = RecordValidator.findPublishRejection(parameters, owner, body, wallTimeMillis);
        // Only the replicas can tell what follows this signer's own highest version.
        return reason == null && knownVersion != highestVersion ? findVersionRejection(knownVersion) : reason;
    }
}
