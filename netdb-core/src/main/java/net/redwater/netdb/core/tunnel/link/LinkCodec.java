package net.redwater.netdb.core.tunnel.link;

import java.security.MessageDigest;
import java.util.Arrays;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.DatagramType;
import net.redwater.netdb.core.wire.MalformedMessageException;

/**
 * Encodes and authenticates the packets of one end of a link.
 *
 * <pre>
 * type (1) | link number (4) | acknowledged sequence (3) | flags (1) | bitmap (4) | [sequence (3) | body] | tag (8)
 * </pre>
 *
 * A cell keeps its sequence number along the tunnel, because that is the nonce of its onion layers. Masks that differ
 * per link and direction keep those bytes from repeating on the next link (R11).
 */
final class LinkCodec {
    private static final int TAG_BYTES = 8;
    private static final int FLAG_BIT = 0x80;
    private static final int HIGH_REDUNDANCY_BIT = 0x40;
    private static final Cell.Role[] ROLES = Cell.Role.values();

    private static final int HEADER_BYTES = LinkId.PREFIX_BYTES + Long.BYTES + 3;

    static final int CELL_OVERHEAD_BYTES = HEADER_BYTES + TAG_BYTES;

    private final CryptoSuite crypto;
    private final LinkId id;
    private final DirectionKeys sendKeys;
    private final DirectionKeys receiveKeys;

    private record DirectionKeys(byte[] tagKey, long acknowledgmentMask, int sequenceMask) {
        static DirectionKeys derive(CryptoSuite crypto, byte[] linkKey, boolean forward) {
            byte[] tagKey = crypto.deriveKey(linkKey, forward ? "forward" : "backward");
            ByteReader masks = new ByteReader(crypto.deriveKey(tagKey, "mask"));
            return new DirectionKeys(tagKey, masks.readLong(), readU24(masks));
        }
    }

    /** {@code sendsForward} is true at the end nearer to the origin. */
    LinkCodec(CryptoSuite crypto, LinkId id, byte[] linkKey, boolean sendsForward) {
        this.crypto = crypto;
        this.id = id;
        sendKeys = DirectionKeys.derive(crypto, linkKey, sendsForward);
        receiveKeys = DirectionKeys.derive(crypto, linkKey, !sendsForward);
    }

    byte[] encode(LinkPacket packet) {
        Cell cell = packet.cell();
        long flags = (packet.flag() ? FLAG_BIT : 0) | (cell == null ? 0 : encodeFlags(cell));
        long header = ((long) packet.acknowledgment().sequence() << 40)
                | (flags << 32)
                | Integer.toUnsignedLong(packet.acknowledgment().bitmap());
        ByteWriter writer =
                id.startDatagram(packet.type(), HEADER_BYTES).writeLong(header ^ sendKeys.acknowledgmentMask());
        if (cell != null) {
            int maskedSequence = cell.sequence() ^ sendKeys.sequenceMask();
            writer.writeU8(maskedSequence >>> Short.SIZE).writeU16(maskedSequence & 0xffff);
        }
        return appendTag(crypto, sendKeys.tagKey(), writer.toByteArray(), cell == null ? new byte[0] : cell.body());
    }

    /** Throws {@link MalformedMessageException} unless the peer encoded {@code datagram}. */
    LinkPacket decode(DatagramType type, byte[] datagram) {
        ByteReader reader = new ByteReader(datagram).skip(LinkId.PREFIX_BYTES);
        long header = reader.readLong() ^ receiveKeys.acknowledgmentMask();
        int flags = (int) (header >>> 32) & 0xff;
        int roleCode = flags & ~FLAG_BIT & ~HIGH_REDUNDANCY_BIT;
        boolean hasCell = type == DatagramType.CELL;
        int sequence = hasCell ? readU24(reader) ^ receiveKeys.sequenceMask() : 0;
        byte[] body = readTaggedBody(crypto, receiveKeys.tagKey(), datagram, reader.getPosition());
        if (hasCell ? !CellSizes.isBodySize(body.length) : body.length != 0) {
            throw new MalformedMessageException(type + " has an invalid body size of " + body.length + " bytes");
        }
        if (roleCode >= ROLES.length) {
            throw new MalformedMessageException("cell role is " + roleCode + ", expected less than " + ROLES.length);
        }
        Cell.Redundancy redundancy =
                (flags & HIGH_REDUNDANCY_BIT) == 0 ? Cell.Redundancy.STANDARD : Cell.Redundancy.HIGH;
        return new LinkPacket(
                type,
                new Acknowledgment((int) (header >>> 40), (int) header),
                (flags & FLAG_BIT) != 0,
                hasCell ? new Cell(sequence, ROLES[roleCode], redundancy, body) : null);
    }

    /** Returns {@code header}, {@code body} and their truncated HMAC. */
    static byte[] appendTag(CryptoSuite crypto, byte[] key, byte[] header, byte[] body) {
        return new ByteWriter(header.length + body.length + TAG_BYTES)
                .writeBytes(header)
                .writeBytes(body)
                .writeBytes(crypto.hmac(key, header, body), 0, TAG_BYTES)
                .toByteArray();
    }

    /** Reverses {@link #appendTag}, or throws {@link MalformedMessageException}. */
    static byte[] readTaggedBody(CryptoSuite crypto, byte[] key, byte[] datagram, int headerBytes) {
        ByteReader reader = new ByteReader(datagram);
        byte[] header = reader.readBytes(headerBytes);
        byte[] body = reader.readBytes(reader.getRemaining() - TAG_BYTES);
        byte[] expectedTag = Arrays.copyOf(crypto.hmac(key, header, body), TAG_BYTES);
        if (!MessageDigest.isEqual(expectedTag, reader.readRemainingBytes())) {
            throw new MalformedMessageException("the tag of a link datagram is not authentic");
        }
        return body;
    }

    private static int encodeFlags(Cell cell) {
        return cell.role().code | (cell.redundancy() == Cell.Redundancy.HIGH ? HIGH_REDUNDANCY_BIT : 0);
    }

    private static int readU24(ByteReader reader) {
        return (reader.readU8() << Short.SIZE) | reader.readU16();
    }
}
