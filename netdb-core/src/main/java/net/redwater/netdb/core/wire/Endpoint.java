package net.redwater.netdb.core.wire;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;

/** A UDP address. The two longs hold an IPv6 address; IPv4 addresses are IPv4-mapped. */
public record Endpoint(long addressHigh, long addressLow, int port) implements Comparable<Endpoint> {
    /** The IP and UDP headers of one datagram. */
    public static final int IPV4_HEADER_BYTES = 28;

    private static final int IPV6_HEADER_BYTES = 48;
    private static final int IPV4_LOOPBACK_ADDRESS = 0x7f000001;
    private static final long IPV4_MAPPED_PREFIX = 0xffffL << Integer.SIZE;

    public Endpoint {
        if (port < 0 || port > 0xffff) {
            throw new IllegalArgumentException("port is " + port + ", expected 0 to 65535");
        }
    }

    public static Endpoint ofIpv4(int address, int port) {
        return new Endpoint(0, IPV4_MAPPED_PREFIX | Integer.toUnsignedLong(address), port);
    }

    /** Returns {@code port} of 127.0.0.1. */
    public static Endpoint ofLoopback(int port) {
        return ofIpv4(IPV4_LOOPBACK_ADDRESS, port);
    }

    /** Returns {@code port} of {@code 0.0.0.0} or {@code ::}. */
    public static Endpoint ofWildcard(boolean ipv4, int port) {
        return ipv4 ? ofIpv4(0, port) : new Endpoint(0, 0, port);
    }

    /** Converts a resolved socket address. */
    public static Endpoint of(InetSocketAddress socketAddress) {
        ByteBuffer address = ByteBuffer.wrap(socketAddress.getAddress().getAddress());
        return address.remaining() == Integer.BYTES
                ? ofIpv4(address.getInt(), socketAddress.getPort())
                : new Endpoint(address.getLong(), address.getLong(), socketAddress.getPort());
    }

    public static Endpoint read(ByteReader reader) {
        int transportType = reader.readU8();
        return switch (transportType) {
            case 4 -> ofIpv4(reader.readInt(), reader.readU16());
            case 6 -> new Endpoint(reader.readLong(), reader.readLong(), reader.readU16());
            default ->
                throw new MalformedMessageException("transport type is " + transportType + ", expected 4 or 6 for UDP");
        };
    }

    public void write(ByteWriter writer) {
        writeAddress(writer.writeU8(isIpv4() ? 4 : 6)).writeU16(port);
    }

    /** Returns the size of the encoding. */
    public int getByteCount() {
        return 1 + (isIpv4() ? Integer.BYTES : 2 * Long.BYTES) + Short.BYTES;
    }

    public boolean isIpv4() {
        return addressHigh == 0 && addressLow >>> Integer.SIZE == 0xffff;
    }

    /** Returns whether the address is {@code 0.0.0.0} or {@code ::}, to which no peer can send. */
    public boolean isWildcard() {
        return addressHigh == 0 && (addressLow == 0 || addressLow == IPV4_MAPPED_PREFIX);
    }

    /** Returns the size of a datagram to or from this endpoint, IP and UDP headers included. */
    public int getWireBytes(int payloadBytes) {
        return payloadBytes + (isIpv4() ? IPV4_HEADER_BYTES : IPV6_HEADER_BYTES);
    }

    public boolean hasSameAddress(Endpoint other) {
        return addressHigh == other.addressHigh && addressLow == other.addressLow;
    }

    public Endpoint withPort(int newPort) {
        return new Endpoint(addressHigh, addressLow, newPort);
    }

    /** Returns the /16 of an IPv4 address or the /32 of an IPv6 address: what one operator is assumed to control. */
    public long getAddressPrefix() {
        return isIpv4() ? addressLow >>> Short.SIZE : addressHigh >>> Integer.SIZE;
    }

    public InetSocketAddress toSocketAddress() {
        try {
            return new InetSocketAddress(
                    InetAddress.getByAddress(writeAddress(new ByteWriter(4)).toByteArray()), port);
        } catch (UnknownHostException exception) {
            throw new AssertionError("an address has 4 or 16 bytes", exception);
        }
    }

    @Override
    public int compareTo(Endpoint other) {
        int order = Long.compareUnsigned(addressHigh, other.addressHigh);
        order = order != 0 ? order : Long.compareUnsigned(addressLow, other.addressLow);
        return order != 0 ? order : Integer.compare(port, other.port);
    }

    /** Returns {@code HOST:PORT}, with an IPv6 host in brackets. */
    @Override
    public String toString() {
        String host = toSocketAddress().getAddress().getHostAddress();
        return (isIpv4() ? host : "[" + host + "]") + ":" + port;
    }

    private ByteWriter writeAddress(ByteWriter writer) {
        return isIpv4()
                ? writer.writeInt((int) addressLow)
                : writer.writeLong(addressHigh).writeLong(addressLow);
    }
}
