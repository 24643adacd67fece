package net.redwater.netdb.core.record;

import java.util.Arrays;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.runtime.Clock;
import net.redwater.netdb.core.wire.MalformedMessageException;

/** The one definition of a valid record, shared by floodfills and clients. */
public final class RecordValidator {
    private final CryptoSuite crypto;
    private final Clock clock;
    private final NetworkParameters parameters;

    public RecordValidator(CryptoSuite crypto, Clock clock, NetworkParameters parameters) {
        this.crypto = crypto;
        this.clock = clock;
        this.parameters = parameters;
    }

    /** Returns the record in {@code bytes} if it is authentic and has not expired. */
    public SignedRecord validateLive(byte[] bytes) throws InvalidRecordException {
        SignedRecord record = validateAuthentic(bytes);
        require(!record.getHeader().isExpired(clock.getWallTimeMillis()), RejectionReason.EXPIRED);
        return record;
    }

    /** Returns the record in {@code bytes} even if it has expired, because it still supersedes older versions (R2). */
    public SignedRecord validateAuthentic(byte[] bytes) throws InvalidRecordException {
        require(bytes.length <= SignedRecord.MAX_BYTES, RejectionReason.OVERSIZED);
        SignedRecord record;
        try {
            record = SignedRecord.decode(crypto, bytes);
        } catch (MalformedMessageException exception) {
            throw new InvalidRecordException(RejectionReason.MALFORMED);
        }
        RecordHeader header = record.getHeader();
        require(header.networkId() == parameters.networkId(), RejectionReason.WRONG_NETWORK);
        require(
                header.expiresAtMillis() - header.publishTimeMillis() <= parameters.getLifetimeMillis(header.type()),
                RejectionReason.LIFETIME_TOO_LONG);
        require(
                Arrays.equals(crypto.hash(record.getBody()), header.bodyHash()) && record.hasValidSignature(crypto),
                RejectionReason.FORGED);
        // After the signature, so that FUTURE_DATED proves that the owner's clock and ours disagree.
        require(
                header.publishTimeMillis() <= clock.getWallTimeMillis() + parameters.maxClockSkewMillis(),
                RejectionReason.FUTURE_DATED);
        return record;
    }

    private static void require(boolean condition, RejectionReason reason) throws InvalidRecordException {
        if (!condition) {
            throw new InvalidRecordException(reason);
        }
    }
}
