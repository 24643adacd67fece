package net.redwater.netdb.core.wire;

/** Where an address is valid, from the narrowest scope to the widest. */
public enum AddressScope {
    /** Unspecified, broadcast and multicast addresses, IPv6 addresses that embed an IPv4 address, and port 0. */
    RESERVED,
    LOOPBACK,
    LINK_LOCAL,
    /** Routed only inside an organization or a provider. */
    PRIVATE,
    /** The ranges for documentation and benchmarks, which replace public addresses in test networks. */
    TEST,
    PUBLIC;

    /** The addresses whose first {@code prefixLength} bits, at most 32, equal those of {@code prefix}. */
    private record Range(int prefix, int prefixLength, AddressScope scope) {}

    private static final Range[] IPV4_RANGES = {
        new Range(0x00000000, 8, RESERVED), // 0.0.0.0/8
        new Range(0x0a000000, 8, PRIVATE), // 10.0.0.0/8
        new Range(0x64400000, 10, PRIVATE), // 100.64.0.0/10
        new Range(0x7f000000, 8, LOOPBACK), // 127.0.0.0/8
        new Range(0xa9fe0000, 16, LINK_LOCAL), // 169.254.0.0/16
        new Range(0xac100000, 12, PRIVATE), // 172.16.0.0/12
        new Range(0xc0000000, 24, PRIVATE), // 192.0.0.0/24
        new Range(0xc0000200, 24, TEST), // 192.0.2.0/24
        new Range(0xc0586300, 24, RESERVED), // 192.88.99.0/24, 6to4 relays
        new Range(0xc0a80000, 16, PRIVATE), // 192.168.0.0/16
        new Range(0xc6120000, 15, TEST), // 198.18.0.0/15
        new Range(0xc6336400, 24, TEST), // 198.51.100.0/24
        new Range(0xcb007100, 24, TEST), // 203.0.113.0/24
        new Range(0xe0000000, 4, RESERVED), // 224.0.0.0/4, multicast
        new Range(0xffffffff, 32, RESERVED), // broadcast
        new Range(0xf0000000, 4, PRIVATE), // 240.0.0.0/4
    };

    private static final Range[] IPV6_RANGES = {
        new Range(0x00000000, 8, RESERVED), // ::/8, which includes NAT64
        new Range(0x20010000, 23, RESERVED), // 2001::/23, which includes Teredo
        new Range(0x20010db8, 32, TEST), // 2001:db8::/32
        new Range(0x20020000, 16, RESERVED), // 2002::/16, 6to4
        new Range(0x3fff0000, 20, TEST), // 3fff::/20
        new Range(0x20000000, 3, PUBLIC), // 2000::/3
        new Range(0xfe800000, 10, LINK_LOCAL), // fe80::/10
        new Range(0xff000000, 8, RESERVED), // ff00::/8, multicast
    };

    public static AddressScope of(Endpoint endpoint) {
        if (endpoint.port() == 0) {
            return RESERVED;
        }
        if (endpoint.isIpv4()) {
            return findScope(IPV4_RANGES, (int) endpoint.addressLow(), PUBLIC);
        }
        return endpoint.addressHigh() == 0 && endpoint.addressLow() == 1
                ? LOOPBACK
                : findScope(IPV6_RANGES, (int) (endpoint.addressHigh() >>> Integer.SIZE), PRIVATE);
    }

    /** Returns the scope of the first of {@code ranges} that contains an address that starts with {@code leadingBits}. */
    private static AddressScope findScope(Range[] ranges, int leadingBits, AddressScope defaultScope) {
        for (Range range : ranges) {
            if (Integer.numberOfLeadingZeros(leadingBits ^ range.prefix()) >= range.prefixLength()) {
                return range.scope();
            }
        }
        return defaultScope;
    }
}
