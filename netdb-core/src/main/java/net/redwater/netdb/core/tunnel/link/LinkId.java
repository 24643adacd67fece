package net.redwater.netdb.core.tunnel.link;

import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.DatagramType;
import net.redwater.netdb.core.wire.Endpoint;

/** Names a link at one of its ends. The end nearer to the origin draws {@code number} at random. */
public record LinkId(Endpoint peer, int number) implements Comparable<LinkId> {
    /** The datagram type and the link number, which start every datagram of a link. */
    static final int PREFIX_BYTES = 1 + Integer.BYTES;

    static LinkId read(Endpoint source, ByteReader reader) {
        return new LinkId(source, (int) reader.skip(1).readU32());
    }

    /** Keeps hash table lookups logarithmic, although peers choose IDs and can make their hash codes collide. */
    @Override
    public int compareTo(LinkId other) {
        return number != other.number ? Integer.compare(number, other.number) : peer.compareTo(other.peer);
    }

    ByteWriter startDatagram(DatagramType type, int capacity) {
        return new ByteWriter(capacity).writeU8(type.getCode()).writeU32(Integer.toUnsignedLong(number));
    }
}
