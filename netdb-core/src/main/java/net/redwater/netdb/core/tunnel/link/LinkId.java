package net.redwater.netdb.core.tunnel.link;

import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.DatagramType;
import net.redwater.netdb.core.wire.Endpoint;

/** Names a link at one of its ends. The end nearer to the origin draws {@code number} at random. */
public record LinkId(Endpoint peer, int number) implements Comparable<LinkId> {
    /** The datagram type and the link number, which start every datagram of a link. */
    static final int PREFIX_BYTES = 1 + Integer.BYTES;

    /** Reads the start of a datagram that was exchanged with {@code peer}. */
    public static LinkId read(Endpoint peer, ByteReader reader) {
        return new LinkId(peer, reader.skip(1).readInt());
    }

    /** Keeps hash table lookups logarithmic, although peers choose IDs and can make their hash codes collide. */
    @Override
    public int compareTo(LinkId other) {
        return number != other.number ? Integer.compare(number, other.number) : peer.compareTo(other.peer);
    }

    ByteWriter startDatagram(DatagramType type, int capacity) {
        return type.createWriter(capacity).writeInt(number);
    }
}
