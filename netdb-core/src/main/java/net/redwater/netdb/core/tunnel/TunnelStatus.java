package net.redwater.netdb.core.tunnel;

/**
 * A router's tunnel counts.
 *
 * @param readyTunnelCount the open tunnels of all of this router's pools
 * @param relayedTunnelCount the tunnels that this router relays for others
 * @param firstHopCount the sticky first hops that currently work
 */
public record TunnelStatus(int readyTunnelCount, int relayedTunnelCount, int firstHopCount) {}
