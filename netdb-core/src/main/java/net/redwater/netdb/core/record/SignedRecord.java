package net.redwater.netdb.core.record;

import java.util.Arrays;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.MalformedMessageException;

/** A well-formed record or claim: header, signature and body. Only {@link RecordValidator} tells whether it is valid. Immutable. */
public final class SignedRecord {
    /** 4 KiB, and a term. */
    public static final int MAX_BYTES = 4096 + Rank.TERM_BYTES;

    /** The size of a record with an empty body, no term and no delegation. */
    public static final int OVERHEAD_BYTES = RecordHeader.BYTES + CryptoSuite.SIGNATURE_BYTES;

    /** A service's withdrawal that has a body starts with this many zeros, in place of a random salt. */
    static final int WITHDRAWAL_PREFIX_BYTES = 16;

    private static final byte[] WITHDRAWAL_PREFIX = new byte[WITHDRAWAL_PREFIX_BYTES];

    private final byte[] bytes;
    private final RecordHeader header;
    private final RecordKey key;
    private final VersionStamp stamp;

    private SignedRecord(CryptoSuite crypto, byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        this.bytes = bytes;
        header = RecordHeader.read(reader);
        reader.skip(CryptoSuite.SIGNATURE_BYTES);
        if (header.rank().isClaim()) {
            reader.requireEnd();
        }
        key = RecordKey.derive(crypto, header.type(), header.publicKey());
        stamp = new VersionStamp(header.rank(), new ByteReader(crypto.hash(header.encode())).readLong());
    }

    /** Parses {@code bytes} without checking the signature, or throws {@link MalformedMessageException}. */
    public static SignedRecord decode(CryptoSuite crypto, byte[] bytes) {
        return new SignedRecord(crypto, bytes);
    }

    /** Signs a record without a term, with the network's full lifetime, or until its delegation expires. An empty {@code body} withdraws. */
    public static SignedRecord sign(
            CryptoSuite crypto,
            NetworkParameters parameters,
            Identity owner,
            long version,
            long publishTimeMillis,
            byte[] body) {
        return sign(crypto, parameters, owner, TermRules.convertVersion(version), false, publishTimeMillis, 0, body);
    }

    /** Signs a record or a claim. {@code rewindMillis} is a recent backward step of the network's time. */
    public static SignedRecord sign(
            CryptoSuite crypto,
            NetworkParameters parameters,
            Identity owner,
            Rank rank,
            boolean retained,
            long publishTimeMillis,
            long rewindMillis,
            byte[] body) {
        RecordType type = owner.getLookupTarget().getRecordType();
        Delegation delegation = owner.delegation();
        byte[] header = new RecordHeader(
                        parameters.networkId(),
                        type,
                        delegation == null ? owner.signingKeyPair().publicKey() : delegation.masterKey(),
                        rank,
                        retained,
                        publishTimeMillis,
                        Math.min(
                                parameters.getExpiryMillis(type, publishTimeMillis),
                                delegation == null ? Long.MAX_VALUE : delegation.getExpiresAtMillis()),
                        crypto.hash(body),
                        delegation,
                        RecordHeader.computeRewindExponent(rewindMillis))
                .encode();
        return decode(
                crypto,
                new ByteWriter(header.length + CryptoSuite.SIGNATURE_BYTES + body.length)
                        .writeBytes(header)
                        .writeBytes(crypto.sign(owner.signingKeyPair(), header))
                        .writeBytes(body)
                        .toByteArray());
    }

    /** Returns the encoded record, which the caller must not modify. */
    public byte[] getBytes() {
        return bytes;
    }

    public RecordHeader getHeader() {
        return header;
    }

    public RecordKey getKey() {
        return key;
    }

    public VersionStamp getStamp() {
        return stamp;
    }

    public byte[] getBody() {
        return Arrays.copyOfRange(bytes, getBodyOffset(), bytes.length);
    }

    public int getBodyOffset() {
        return header.getByteCount() + CryptoSuite.SIGNATURE_BYTES;
    }

    /** Returns whether this header only claims its term. No lookup returns it. */
    public boolean isClaim() {
        return header.rank().isClaim();
    }

    /** Returns whether the owner published this version to supersede its older ones with nothing. */
    public boolean isWithdrawal() {
        int offset = getBodyOffset();
        int prefixEnd = Math.min(bytes.length, offset + WITHDRAWAL_PREFIX_BYTES);
        return bytes.length == offset
                || (header.type() == RecordType.SERVICE
                        && Arrays.equals(bytes, offset, prefixEnd, WITHDRAWAL_PREFIX, 0, WITHDRAWAL_PREFIX_BYTES));
    }

    /** Returns whether the body has the header's hash, and the header has the signature of the key that it names. */
    public boolean isIntact(CryptoSuite crypto) {
        return Arrays.equals(crypto.hash(getBody()), header.bodyHash()) && hasValidSignature(crypto);
    }

    private boolean hasValidSignature(CryptoSuite crypto) {
        Delegation delegation = header.delegation();
        return crypto.verify(
                delegation == null ? header.publicKey() : delegation.signingKey(),
                Arrays.copyOf(bytes, header.getByteCount()),
                Arrays.copyOfRange(bytes, header.getByteCount(), getBodyOffset()));
    }
}
