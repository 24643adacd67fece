package net.redwater.netdb.testbed.plan;

import net.redwater.netdb.core.presence.FloodfillMode;
import net.redwater.netdb.core.presence.Reachability;
import net.redwater.netdb.router.config.RouterConfig;
import net.redwater.netdb.testbed.scenario.Interval;
import net.redwater.netdb.testbed.scenario.NetworkSettings;
import net.redwater.netdb.testbed.scenario.Role;

/**
 * The fixed properties of one router.
 *
 * @param joinMillis the scenario time at which it first starts; {@link #DURING_SETUP} for initial routers
 * @param optInTimeMillis the Unix time at which a floodfill opted in. One that has yet to serve probation reads the
 *     exact value from its own clock
 * @param clockOffsetMillis its wall clock minus true time
 * @param uplinkBytesPerSecond its uplink cap, or 0 for none
 */
public record PlannedRouter(
        int index,
        Type type,
        Origin origin,
        long joinMillis,
        long optInTimeMillis,
        long clockOffsetMillis,
        long uplinkBytesPerSecond) {
    public static final long DURING_SETUP = -Interval.NEVER;

    /** The most that a router does for others. */
    public enum Type {
        FLOODFILL,
        RELAY,
        FIREWALLED
    }

    /** How a router enters the network. */
    public enum Origin {
        INITIAL,
        JOINED,
        FRESH_SYBIL,
        AGED_SYBIL
    }

    public boolean isFloodfill() {
        return type == Type.FLOODFILL;
    }

    public boolean isFirewalled() {
        return type == Type.FIREWALLED;
    }

    public boolean isSybil() {
        return origin == Origin.FRESH_SYBIL || origin == Origin.AGED_SYBIL;
    }

    /** Returns whether this is a floodfill that serves no probation during the run. */
    public boolean isEstablishedOnArrival() {
        return isFloodfill() && (origin == Origin.INITIAL || origin == Origin.AGED_SYBIL);
    }

    /** Returns the shipped defaults, with the router's role and the limits that {@code network} sets. */
    public RouterConfig createConfig(NetworkSettings network) {
        return createConfig(network, false);
    }

    /** Like {@link #createConfig(NetworkSettings)}, for a floodfill that may have {@code optedOut}. */
    public RouterConfig createConfig(NetworkSettings network, boolean optedOut) {
        RouterConfig.Builder config = RouterConfig.builder()
                .reachability(isFirewalled() ? Reachability.FIREWALLED : Reachability.PUBLIC)
                .floodfill(isFloodfill() && !optedOut ? FloodfillMode.ON : FloodfillMode.OFF)
                .maxRecordCount(network.maxRecordCount());
        if (network.bandwidthKbytesPerSecond() > 0) {
            config.bandwidthKbytesPerSecond(network.bandwidthKbytesPerSecond());
        } else if (uplinkBytesPerSecond > 0) {
            config.bandwidthKbytesPerSecond(
                    Math.max(RouterConfig.MIN_BANDWIDTH_KBYTES_PER_SECOND, (int) (uplinkBytesPerSecond / 1000)));
        }
        return config.build();
    }

    boolean hasRole(Role role) {
        return switch (role) {
            case FLOODFILL -> isFloodfill();
            case RELAY -> type == Type.RELAY;
            case ANY -> true;
        };
    }
}
