package net.redwater.netdb.core.membership.hotkey;

import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.DatagramType;
import net.redwater.netdb.core.wire.MalformedMessageException;

/**
 * The datagram with which a floodfill adds one key to the vote that it has given a router.
 *
 * @param entry the key's prefix and level, as in a {@link HotKeyList}
 * @param tag a MAC of {@code entry} under the vote's secret. It is short, because a guess takes a datagram, and a listing takes 4 voters
 */
public record HotKeyPush(int entry, int tag) {
    private static final int BYTES = 1 + 2 * Integer.BYTES;

    public static HotKeyPush create(CryptoSuite crypto, long pushSecret, int entry) {
        byte[] mac = crypto.hmac(
                new ByteWriter().writeLong(pushSecret).toByteArray(),
                new ByteWriter().writeInt(entry).toByteArray());
        return new HotKeyPush(entry, new ByteReader(mac).readInt());
    }

    /** Parses {@code datagram}, or throws {@link MalformedMessageException}. */
    public static HotKeyPush decode(byte[] datagram) {
        ByteReader reader = DatagramType.createReader(datagram);
        HotKeyPush push = new HotKeyPush(reader.readInt(), reader.readInt());
        reader.requireEnd();
        return push;
    }

    public byte[] encode() {
        return DatagramType.HOT_KEY_PUSH
                .createWriter(BYTES)
                .writeInt(entry)
                .writeInt(tag)
                .toByteArray();
    }
}
