package net.redwater.netdb.core.record;

import java.util.Arrays;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;

/** A well-formed record: header, signature and body. Only {@link RecordValidator} tells whether it is valid. Immutable. */
public final class SignedRecord {
    public static final int MAX_BYTES = 4096;

    /** The size of a record with an empty body. */
    public static final int OVERHEAD_BYTES = RecordHeader.BYTES + CryptoSuite.SIGNATURE_BYTES;

    private final byte[] bytes;
    private final RecordHeader header;
    private final RecordKey key;
    private final VersionStamp stamp;

    private SignedRecord(CryptoSuite crypto, byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        this.bytes = bytes;
        header = RecordHeader.read(reader);
        reader.skip(CryptoSuite.SIGNATURE_BYTES);
        key = RecordKey.derive(crypto, header.type(), header.publicKey());
        stamp = new VersionStamp(header.version(), new ByteReader(crypto.hash(header.encode())).readLong());
    }

    /** Parses {@code bytes} without checking the signature, or throws {@link MalformedMessageException}. */
    public static SignedRecord decode(CryptoSuite crypto, byte[] bytes) {
        return new SignedRecord(crypto, bytes);
    }

    /** Signs a record with the network's full lifetime. An empty {@code body} makes it a withdrawal. */
    public static SignedRecord sign(
            CryptoSuite crypto,
            NetworkParameters parameters,
            Identity owner,
            long version,
            long publishTimeMillis,
            byte[] body) {
        RecordType type = owner.getLookupTarget().getRecordType();
        byte[] header = new RecordHeader(
                        parameters.networkId(),
                        type,
                        owner.signingKeyPair().publicKey(),
                        version,
                        publishTimeMillis,
                        publishTimeMillis + parameters.getLifetimeMillis(type),
                        crypto.hash(body))
                .encode();
        return decode(
                crypto,
                new ByteWriter(OVERHEAD_BYTES + body.length)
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
        return Arrays.copyOfRange(bytes, OVERHEAD_BYTES, bytes.length);
    }

    /** Returns whether the owner published this version to supersede its older ones with nothing. */
    public boolean isWithdrawal() {
        return bytes.length == OVERHEAD_BYTES;
    }

    boolean hasValidSignature(CryptoSuite crypto) {
        return crypto.verify(
                header.publicKey(),
                Arrays.copyOf(bytes, RecordHeader.BYTES),
                Arrays.copyOfRange(bytes, RecordHeader.BYTES, OVERHEAD_BYTES));
    }
}
