package net.redwater.netdb.core.bridge;

import net.redwater.netdb.core.routing.DestinationPolicy;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.core.wire.Extensions;
import net.redwater.netdb.core.wire.MalformedMessageException;
import org.jspecify.annotations.Nullable;

/** The extension field with which a router of an IPv4 network states its IPv6 endpoint, in its record and its roster entry. */
public final class Ipv6Field {
    private Ipv6Field() {}

    /** Returns {@code extensions} unchanged if {@code endpoint} is null. */
    public static Extensions addEndpoint(Extensions extensions, @Nullable Endpoint endpoint) {
        if (endpoint == null) {
            return extensions;
        }
        ByteWriter writer = new ByteWriter();
        endpoint.write(writer);
        return extensions.withField(Extensions.IPV6_ENDPOINT_TAG, writer.toByteArray());
    }

    /** Returns null if the field is absent or malformed, or if {@code policy} forbids its endpoint. */
    static @Nullable Endpoint findEndpoint(Extensions extensions, DestinationPolicy policy) {
        byte[] field = extensions.findField(Extensions.IPV6_ENDPOINT_TAG);
        try {
            Endpoint endpoint = field == null ? null : Endpoint.read(new ByteReader(field));
            return endpoint != null && policy.isPermittedIpv6Peer(endpoint) ? endpoint : null;
        } catch (MalformedMessageException exception) {
            return null;
        }
    }
}
