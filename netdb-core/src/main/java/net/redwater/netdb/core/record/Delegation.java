package net.redwater.netdb.core.record;

import java.nio.charset.StandardCharsets;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.crypto.SigningKeyPair;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.MalformedMessageException;

/**
 * A master key's permission for {@code signingKey} to sign the service's records until an expiry. It signs only in the
 * generation that equals its issue second, so every record of a later delegation is newer than every record of this one.
 */
public record Delegation(
        byte[] masterKey, byte[] signingKey, long issuedAtSeconds, long expiresAtSeconds, byte[] signature) {
    /** The encoded size, without {@code masterKey}, which the record's header has. */
    public static final int BYTES = CryptoSuite.KEY_BYTES + 2 * Integer.BYTES + CryptoSuite.SIGNATURE_BYTES;

    private static final long MAX_SECONDS = (1L << Integer.SIZE) - 1;

    /** No header starts with these bytes, so neither kind of signature can pass for the other. */
    private static final byte[] SIGNATURE_LABEL = "netdb delegation".getBytes(StandardCharsets.US_ASCII);

    static Delegation sign(
            CryptoSuite crypto, SigningKeyPair master, byte[] signingKey, long issuedAtSeconds, long expiresAtSeconds) {
        if (!isValidPeriod(issuedAtSeconds, expiresAtSeconds)) {
            throw new IllegalArgumentException("delegation lasts from " + issuedAtSeconds + " to " + expiresAtSeconds
                    + " in Unix seconds, expected at least 1 s between 1970 and 2106");
        }
        byte[] message = new Delegation(master.publicKey(), signingKey, issuedAtSeconds, expiresAtSeconds, new byte[0])
                .encodeSignedMessage();
        return new Delegation(
                master.publicKey(), signingKey, issuedAtSeconds, expiresAtSeconds, crypto.sign(master, message));
    }

    static Delegation read(ByteReader reader, byte[] masterKey) {
        Delegation delegation = new Delegation(
                masterKey,
                reader.readBytes(CryptoSuite.KEY_BYTES),
                reader.readU32(),
                reader.readU32(),
                reader.readBytes(CryptoSuite.SIGNATURE_BYTES));
        if (!isValidPeriod(delegation.issuedAtSeconds, delegation.expiresAtSeconds)) {
            throw new MalformedMessageException("a delegation's expiry does not follow its issue time");
        }
        return delegation;
    }

    ByteWriter write(ByteWriter writer) {
        return writeTerms(writer).writeBytes(signature);
    }

    public long getIssuedAtMillis() {
        return issuedAtSeconds * 1000;
    }

    public long getExpiresAtMillis() {
        return expiresAtSeconds * 1000;
    }

    public long getGeneration() {
        return issuedAtSeconds;
    }

    /** Returns the lowest generation that retires every delegation issued until {@code wallTimeMillis}. */
    public static long computeRetiringGeneration(long wallTimeMillis) {
        return wallTimeMillis / 1000 + 1;
    }

    /** The master key's clock may be ahead of the host's by the tolerated skew. */
    boolean isIssuedAfter(long wallTimeMillis, NetworkParameters parameters) {
        return getIssuedAtMillis() > wallTimeMillis + parameters.maxClockSkewMillis();
    }

    boolean hasValidSignature(CryptoSuite crypto) {
        return crypto.verify(masterKey, encodeSignedMessage(), signature);
    }

    private byte[] encodeSignedMessage() {
        return writeTerms(new ByteWriter().writeBytes(SIGNATURE_LABEL).writeBytes(masterKey))
                .toByteArray();
    }

    private ByteWriter writeTerms(ByteWriter writer) {
        return writer.writeBytes(signingKey).writeU32(issuedAtSeconds).writeU32(expiresAtSeconds);
    }

    private static boolean isValidPeriod(long issuedAtSeconds, long expiresAtSeconds) {
        return 0 < issuedAtSeconds && issuedAtSeconds < expiresAtSeconds && expiresAtSeconds <= MAX_SECONDS;
    }
}
