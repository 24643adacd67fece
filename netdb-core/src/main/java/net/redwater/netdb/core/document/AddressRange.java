package net.redwater.netdb.core.document;

import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.Endpoint;

/** The addresses whose first {@code bitCount} bits are those of {@code address}, whose port is 0. */
public record AddressRange(Endpoint address, int bitCount) {
    private static final int IPV6_BIT_COUNT = 128;

    /** Throws {@link IllegalArgumentException} for a range beyond an IPv4 /16 or an IPv6 /32, or with bits after the prefix. */
    public AddressRange {
        address = address.withPort(0);
        int minBitCount = address.isIpv4() ? Short.SIZE : Integer.SIZE;
        int maxBitCount = address.isIpv4() ? Integer.SIZE : IPV6_BIT_COUNT;
        if (bitCount < minBitCount || bitCount > maxBitCount) {
            throw new IllegalArgumentException(
                    "prefix length is " + bitCount + ", expected " + minBitCount + " to " + maxBitCount);
        }
        if (!maskAddress(address, bitCount).equals(address)) {
            throw new IllegalArgumentException("address has bits after its prefix, expected "
                    + new AddressRange(maskAddress(address, bitCount), bitCount));
        }
    }

    static AddressRange read(ByteReader reader) {
        return new AddressRange(Endpoint.read(reader), reader.readU8());
    }

    void write(ByteWriter writer) {
        address.write(writer);
        writer.writeU8(bitCount);
    }

    public boolean contains(Endpoint endpoint) {
        return endpoint.isIpv4() == address.isIpv4()
                && maskAddress(endpoint, bitCount).equals(address);
    }

    @Override
    public String toString() {
        return address.toSocketAddress().getAddress().getHostAddress() + "/" + bitCount;
    }

    private static Endpoint maskAddress(Endpoint endpoint, int bitCount) {
        int hostBitCount = (endpoint.isIpv4() ? Integer.SIZE : IPV6_BIT_COUNT) - bitCount;
        return new Endpoint(
                endpoint.addressHigh() & (-1L << Math.max(0, hostBitCount - Long.SIZE)),
                hostBitCount >= Long.SIZE ? 0 : endpoint.addressLow() & (-1L << hostBitCount),
                0);
    }
}
