package net.redwater.netdb.core.node;

import net.redwater.netdb.core.quota.QuotaStatus;
import org.jspecify.annotations.Nullable;

/**
 * How a router uses the host's Internet connection.
 *
 * @param bridgeCount the dual-stack floodfills through which a router without IPv4 reaches the others, or 0
 * @param quota null if traffic is not metered
 */
public record ConnectionStatus(int bridgeCount, @Nullable QuotaStatus quota) {}
