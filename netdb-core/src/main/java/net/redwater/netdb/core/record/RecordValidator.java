package net.redwater.netdb.core.record;

import java.time.Duration;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.runtime.Clock;
import net.redwater.netdb.core.wire.MalformedMessageException;
import org.jspecify.annotations.Nullable;

/** The one definition of a valid record, shared by floodfills and clients. */
public final class RecordValidator {
    /** By how much an earlier network file's lifetime may exceed the current one. It keeps every accepted expiry a valid date. */
    public static final long MAX_LIFETIME_EXCESS_MILLIS = Duration.ofDays(365).toMillis();

    private final CryptoSuite crypto;
    private final Clock clock;
    private final NetworkParameters parameters;

    public RecordValidator(CryptoSuite crypto, Clock clock, NetworkParameters parameters) {
        this.crypto = crypto;
        this.clock = clock;
        this.parameters = parameters;
    }

    /** Returns the record or the claim in {@code bytes} if it is authentic and has not expired. */
    public SignedRecord validateLive(byte[] bytes) throws InvalidRecordException {
        SignedRecord record = validateHeader(bytes);
        long publishTimeMillis = record.getHeader().publishTimeMillis();
        requireLifetime(
                record.getHeader(),
                parameters.getExpiryMillis(record.getHeader().type(), publishTimeMillis) - publishTimeMillis);
        Delegation delegation = record.getHeader().delegation();
        require(
                delegation == null
                        || !delegation.isIssuedAfter(record.getHeader().publishTimeMillis(), parameters),
                RejectionReason.DELEGATION_FUTURE_DATED);
        require(
                delegation == null || clock.getWallTimeMillis() < delegation.getExpiresAtMillis(),
                RejectionReason.DELEGATION_EXPIRED);
        require(!record.getHeader().isExpired(clock.getWallTimeMillis()), RejectionReason.EXPIRED);
        return record;
    }

    public static void requireLifetime(RecordHeader header, long maxLifetimeMillis) throws InvalidRecordException {
        require(header.getLifetimeMillis() <= maxLifetimeMillis, RejectionReason.LIFETIME_TOO_LONG);
    }

    /** Returns whether a reader may use {@code header}, which {@link #validateAuthentic} has accepted, at this time. */
    public boolean isUsable(RecordHeader header) {
        long wallTimeMillis = clock.getWallTimeMillis();
        return !header.isExpired(wallTimeMillis) && !parameters.hasExceededLifetime(header, wallTimeMillis);
    }

    /**
     * Returns the record in {@code bytes} even if it has expired, because it still supersedes older versions (R2), and even if its
     * lifetime is that of an earlier network file.
     */
    public SignedRecord validateAuthentic(byte[] bytes) throws InvalidRecordException {
        SignedRecord record = validateHeader(bytes);
        require(!record.isClaim(), RejectionReason.WRONG_KEY);
        return record;
    }

    /** Like {@link #validateAuthentic}, but also accepts a claim. */
    public SignedRecord validateHeader(byte[] bytes) throws InvalidRecordException {
        SignedRecord record = validateSignatures(bytes);
        // After the signature, so that FUTURE_DATED proves that the owner's clock and ours disagree.
        require(!isFutureDated(record.getHeader()), RejectionReason.FUTURE_DATED);
        return record;
    }

    /**
     * Like {@link #validateHeader}, for a header that a replica shows its owner. One that was signed before the time was set back still
     * fences a term, so it counts. A generation in the future does not: adopting it would retire delegations that are yet to be issued.
     */
    public SignedRecord validateShownHeader(byte[] bytes) throws InvalidRecordException {
        SignedRecord record = validateSignatures(bytes);
        RecordHeader header = record.getHeader();
        long maxGeneration =
                Delegation.computeRetiringGeneration(clock.getWallTimeMillis() + parameters.maxClockSkewMillis());
        require(
                !isFutureDated(header)
                        || (header.type() == RecordType.SERVICE && header.rank().generation() <= maxGeneration),
                RejectionReason.FUTURE_DATED);
        return record;
    }

    public boolean isFutureDated(RecordHeader header) {
        return header.publishTimeMillis() > clock.getWallTimeMillis() + parameters.maxClockSkewMillis();
    }

    /** Checks the signatures in {@code bytes} only for {@link CryptoSuite#prepareVerifications}, which remembers the valid ones. */
    public static void verifySignatures(CryptoSuite crypto, byte[] bytes) {
        try {
            SignedRecord record = SignedRecord.decode(crypto, bytes);
            Delegation delegation = record.getHeader().delegation();
            var unused = record.isIntact(crypto) && delegation != null && delegation.hasValidSignature(crypto);
        } catch (MalformedMessageException expected) {
            // The validation that follows reports it.
        }
    }

    private SignedRecord validateSignatures(byte[] bytes) throws InvalidRecordException {
        require(bytes.length <= SignedRecord.MAX_BYTES, RejectionReason.OVERSIZED);
        SignedRecord record;
        try {
            record = SignedRecord.decode(crypto, bytes);
        } catch (MalformedMessageException exception) {
            throw new InvalidRecordException(RejectionReason.MALFORMED);
        }
        RecordHeader header = record.getHeader();
        require(header.networkId() == parameters.networkId(), RejectionReason.WRONG_NETWORK);
        requireLifetime(header, parameters.getLifetimeMillis(header.type()) + MAX_LIFETIME_EXCESS_MILLIS);
        require(record.isIntact(crypto), RejectionReason.FORGED);
        Delegation delegation = header.delegation();
        if (delegation != null) {
            validateDelegation(header, delegation);
        }

        return record;
    }

    private void validateDelegation(RecordHeader header, Delegation delegation) throws InvalidRecordException {
        require(delegation.hasValidSignature(crypto), RejectionReason.DELEGATION_FORGED);
        require(header.rank().generation() == delegation.getGeneration(), RejectionReason.VERSION_NOT_DELEGATED);
        require(header.expiresAtMillis() <= delegation.getExpiresAtMillis(), RejectionReason.DELEGATION_EXPIRED);
        // The record may have been saved under a larger max_clock_skew.
        require(
                !delegation.isIssuedAfter(Math.max(header.publishTimeMillis(), clock.getWallTimeMillis()), parameters),
                RejectionReason.DELEGATION_FUTURE_DATED);
    }

    /** Returns why {@code owner} cannot publish {@code body} at {@code wallTimeMillis}, or null. A null body is a withdrawal. */
    public static @Nullable RejectionReason findPublishRejection(
            NetworkParameters parameters, Identity owner, @Nullable RecordBody body, long wallTimeMillis) {
        if (body != null && body.findLivePart(wallTimeMillis) == null) {
            return RejectionReason.ENTRY_POINTS_EXPIRED;
        }
        if (owner instanceof ServiceIdentity service
                && service.isPrivate()
                && body instanceof ServiceRecord record
                && record.authorizedClients() == null) {
            return RejectionReason.LIST_REQUIRED;
        }
        Delegation delegation = owner.delegation();
        if (delegation == null) {
            return null;
        }
        if (body instanceof ServiceRecord record
                && record.getSignedSize() + Delegation.BYTES > SignedRecord.MAX_BYTES) {
            return RejectionReason.OVERSIZED;
        }
        if (wallTimeMillis >= delegation.getExpiresAtMillis()) {
            return RejectionReason.DELEGATION_EXPIRED;
        }
        return delegation.isIssuedAfter(wallTimeMillis, parameters) ? RejectionReason.DELEGATION_FUTURE_DATED : null;
    }

    private static void require(boolean condition, RejectionReason reason) throws InvalidRecordException {
        if (!condition) {
            throw new InvalidRecordException(reason);
        }
    }
}
