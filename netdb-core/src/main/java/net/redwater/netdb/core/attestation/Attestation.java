package net.redwater.netdb.core.attestation;

import java.nio.charset.StandardCharsets;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.crypto.SigningKeyPair;
import net.redwater.netdb.core.directory.DirectoryReply;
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
public record Attestation(VersionStamp stamp, boolean provisional, byte[] publicKey, byte[] signature) {
    static final int BYTES = VersionStamp.BYTES + 1 + CryptoSuite.KEY_BYTES + CryptoSuite.SIGNATURE_BYTES;

    private static final byte[] SIGNATURE_LABEL = "netdb attestation".getBytes(StandardCharsets.US_ASCII);

    static Attestation sign(
            CryptoSuite crypto,
            long networkId,
            SigningKeyPair keyPair,
            Challenge challenge,
            DirectoryReply.Answer answer) {
        byte[] message = createSignedMessage(networkId, challenge, answer.stamp(), answer.provisional());
        return new Attestation(
                answer.stamp(), answer.provisional(), keyPair.publicKey(), crypto.sign(keyPair, message));
    }

    static Attestation read(ByteReader reader) {
        return new Attestation(
                VersionStamp.read(reader),
                reader.readBoolean(),
                reader.readBytes(CryptoSuite.KEY_BYTES),
                reader.readBytes(CryptoSuite.SIGNATURE_BYTES));
    }

    void write(ByteWriter writer) {
        stamp.write(writer);
        writer.writeBoolean(provisional).writeBytes(publicKey).writeBytes(signature);
    }

    RecordKey computeSignerKey(CryptoSuite crypto) {
        return RecordKey.derive(crypto, RecordType.ROUTER, publicKey);
    }

    boolean isAuthentic(CryptoSuite crypto, long networkId, Challenge challenge) {
        return crypto.verify(publicKey, createSignedMessage(networkId, challenge, stamp, provisional), signature);
    }

    private static byte[] createSignedMessage(
            long networkId, Challenge challenge, VersionStamp stamp, boolean provisional) {
        ByteWriter writer = new ByteWriter().writeBytes(SIGNATURE_LABEL).writeLong(networkId);
        challenge.routingKey().write(writer);
        stamp.write(writer.writeBytes(challenge.merkleRoot()));
        return writer.writeBoolean(provisional).toByteArray();
    }
}
