package net.redwater.netdb.core.attestation;

import java.nio.charset.StandardCharsets;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.crypto.SigningKeyPair;
import net.redwater.netdb.core.directory.DirectoryReply;
import net.redwater.netdb.core.directory.Referral;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.RecordType;
import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;

/**
 * A replica's signed answer to a {@link Challenge}. Unlike the reply to a lookup, it convinces third parties.
 *
 * @param publicKey the replica's signing key, of which tables hold only the hash
 */
public record Attestation(DirectoryReply.Answer answer, byte[] publicKey, byte[] signature) {
    static final int BYTES = DirectoryReply.Answer.HEADER_BYTES
            + VersionStamp.MAX_BYTES
            + Referral.BYTES
            + CryptoSuite.KEY_BYTES
            + CryptoSuite.SIGNATURE_BYTES;

    private static final byte[] SIGNATURE_LABEL = "netdb attestation".getBytes(StandardCharsets.US_ASCII);

    static Attestation sign(
            CryptoSuite crypto,
            long networkId,
            SigningKeyPair keyPair,
            Challenge challenge,
            DirectoryReply.Answer answer,
            long wallMillis) {
        byte[] message = createSignedMessage(networkId, challenge, answer, wallMillis);
        return new Attestation(answer, keyPair.publicKey(), crypto.sign(keyPair, message));
    }

    static Attestation read(ByteReader reader) {
        return new Attestation(
                DirectoryReply.Answer.readFixedSize(reader),
                reader.readBytes(CryptoSuite.KEY_BYTES),
                reader.readBytes(CryptoSuite.SIGNATURE_BYTES));
    }

    void write(ByteWriter writer) {
        answer.writeFixedSize(writer);
        writer.writeBytes(publicKey).writeBytes(signature);
    }

    RecordKey computeSignerKey(CryptoSuite crypto) {
        return RecordKey.derive(crypto, RecordType.ROUTER, publicKey);
    }

    /** The signature covers the whole time, which the answer truncates, so it fails if that is over 12 days from {@code wallMillis}. */
    boolean isAuthentic(CryptoSuite crypto, long networkId, Challenge challenge, long wallMillis) {
        return crypto.verify(publicKey, createSignedMessage(networkId, challenge, answer, wallMillis), signature);
    }

    private static byte[] createSignedMessage(
            long networkId, Challenge challenge, DirectoryReply.Answer answer, long wallMillis) {
        ByteWriter writer = new ByteWriter().writeBytes(SIGNATURE_LABEL).writeLong(networkId);
        challenge.routingKey().write(writer);
        answer.writeFixedSize(writer.writeBytes(challenge.merkleRoot()));
        return writer.writeLong(answer.expandTimeMillis(wallMillis)).toByteArray();
    }
}
