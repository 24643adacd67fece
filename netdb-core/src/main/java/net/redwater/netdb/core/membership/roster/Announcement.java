package net.redwater.netdb.core.membership.roster;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.RecordType;
import net.redwater.netdb.core.record.RouterIdentity;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;

/**
 * A router's signed request to be listed as {@code member}. It needs no sequence number: a floodfill admits it only
 * after the router has confirmed {@code memberId} in a probe, so the replay of a superseded one has no effect.
 *
 * @param encoding the member, the Ed25519 public key and the signature
 */
public record Announcement(Member member, long memberId, byte[] encoding) {
    private static final byte[] SIGNATURE_LABEL = "netdb floodfill announcement".getBytes(StandardCharsets.US_ASCII);
    private static final int TRAILER_BYTES = CryptoSuite.KEY_BYTES + CryptoSuite.SIGNATURE_BYTES;

    public static Announcement sign(CryptoSuite crypto, long networkId, RouterIdentity identity, Member member) {
        byte[] encoding = member.write(new ByteWriter())
                .writeBytes(identity.signingKeyPair().publicKey())
                .writeBytes(crypto.sign(identity.signingKeyPair(), createSignedMessage(networkId, member)))
                .toByteArray();
        return new Announcement(member, member.computeId(crypto), encoding);
    }

    /** Parses {@code bytes} without checking the signature, or throws {@code MalformedMessageException}. */
    public static Announcement decode(CryptoSuite crypto, byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        Member member = Member.read(reader);
        reader.skip(TRAILER_BYTES).requireEnd();
        return new Announcement(member, member.computeId(crypto), bytes);
    }

    /** Parses a sequence of announcements, each after its 16-bit length. */
    public static List<Announcement> decodeList(CryptoSuite crypto, byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        List<Announcement> announcements = new ArrayList<>();
        while (reader.getRemaining() > 0) {
            announcements.add(decode(crypto, reader.readSizedBytes()));
        }
        return announcements;
    }

    public boolean isAuthentic(CryptoSuite crypto, long networkId) {
        ByteReader trailer = new ByteReader(encoding).skip(encoding.length - TRAILER_BYTES);
        byte[] publicKey = trailer.readBytes(CryptoSuite.KEY_BYTES);
        return RecordKey.derive(crypto, RecordType.ROUTER, publicKey).equals(member.getKey())
                && crypto.verify(publicKey, createSignedMessage(networkId, member), trailer.readRemainingBytes());
    }

    private static byte[] createSignedMessage(long networkId, Member member) {
        return member.write(new ByteWriter().writeBytes(SIGNATURE_LABEL).writeLong(networkId))
                .toByteArray();
    }
}
