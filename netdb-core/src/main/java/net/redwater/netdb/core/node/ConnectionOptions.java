package net.redwater.netdb.core.node;

import net.redwater.netdb.core.quota.QuotaSettings;
import net.redwater.netdb.core.wire.Endpoint;
import org.jspecify.annotations.Nullable;

/**
 * What an operator states about the host's Internet connection.
 *
 * @param ipv6Endpoint where a router of an IPv4 network also receives unsolicited IPv6 datagrams, or null
 * @param quota null if traffic is not metered
 */
public record ConnectionOptions(
        @Nullable Endpoint ipv6Endpoint, @Nullable QuotaSettings quota) {
    public static final ConnectionOptions NONE = new ConnectionOptions(null, null);
}
