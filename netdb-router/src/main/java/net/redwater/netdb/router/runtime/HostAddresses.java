package net.redwater.netdb.router.runtime;

import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.nio.channels.DatagramChannel;
import net.redwater.netdb.core.wire.Endpoint;

/** Queries single addresses of the host. Listing them takes quadratic time in the JDK, and a host may have tens of thousands. */
public final class HostAddresses {
    private HostAddresses() {}

    /** Returns whether a socket can be bound to the address of {@code endpoint}. A tentative IPv6 address cannot. */
    public static boolean isAssigned(Endpoint endpoint) {
        try (DatagramChannel channel =
                DatagramChannel.open(endpoint.isIpv4() ? StandardProtocolFamily.INET : StandardProtocolFamily.INET6)) {
            channel.bind(endpoint.withPort(0).toSocketAddress());
            return true;
        } catch (IOException | UnsupportedOperationException exception) {
            return false;
        }
    }
}
