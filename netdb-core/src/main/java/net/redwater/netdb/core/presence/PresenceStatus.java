package net.redwater.netdb.core.presence;

/**
 * A snapshot of a router's presence.
 *
 * @param relay whether the router's record advertises an endpoint
 * @param roleReason why the router is or is not a floodfill, for its operator
 */
public record PresenceStatus(Reachability reachability, boolean relay, String roleReason) {}
