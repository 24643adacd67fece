package net.redwater.netdb.core.membership.hotkey;

import java.nio.charset.StandardCharsets;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.crypto.SigningKeyPair;
import net.redwater.netdb.core.membership.roster.Member;
import net.redwater.netdb.core.membership.state.MembershipMessage;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;

/**
 * A floodfill's signed statement that the routing key at {@code position} is hot.
 *
 * @param level that of a {@link HotKeyList}, as a witness has measured it, or {@link #CROWD} from any floodfill
 * @param publicKey the floodfill's signing key, of which tables hold only the hash
 */
public record HotKeyNotice(long position, int level, long wallMillis, byte[] publicKey, byte[] signature) {
    /** Stands for the level of a sudden crowd, whose rate is not known yet. */
    public static final int CROWD = HotKeyList.MAX_LEVEL + 1;

    private static final byte[] SIGNATURE_LABEL = "netdb hot key".getBytes(StandardCharsets.US_ASCII);

    public static HotKeyNotice sign(
            CryptoSuite crypto, long networkId, SigningKeyPair keyPair, long position, int level, long wallMillis) {
        HotKeyNotice unsigned = new HotKeyNotice(position, level, wallMillis, keyPair.publicKey(), new byte[0]);
        return new HotKeyNotice(
                position,
                level,
                wallMillis,
                keyPair.publicKey(),
                crypto.sign(keyPair, unsigned.createSignedMessage(networkId)));
    }

    public static HotKeyNotice read(ByteReader reader) {
        HotKeyNotice notice = new HotKeyNotice(
                reader.readLong(),
                reader.readBoundedU8("hot key level", CROWD),
                Member.readTime(reader),
                reader.readBytes(CryptoSuite.KEY_BYTES),
                reader.readBytes(CryptoSuite.SIGNATURE_BYTES));
        reader.requireEnd();
        return notice;
    }

    /** Returns the payload of the request that passes this notice on. */
    public byte[] encode() {
        return writeStatement(MembershipMessage.HOT_KEY.createWriter())
                .writeBytes(publicKey)
                .writeBytes(signature)
                .toByteArray();
    }

    boolean isAuthentic(CryptoSuite crypto, long networkId) {
        return crypto.verify(publicKey, createSignedMessage(networkId), signature);
    }

    private byte[] createSignedMessage(long networkId) {
        return writeStatement(new ByteWriter().writeBytes(SIGNATURE_LABEL).writeLong(networkId))
                .toByteArray();
    }

    private ByteWriter writeStatement(ByteWriter writer) {
        return writer.writeLong(position).writeU8(level).writeLong(wallMillis);
    }
}
