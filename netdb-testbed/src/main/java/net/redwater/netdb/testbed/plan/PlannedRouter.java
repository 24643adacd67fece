package net.redwater.netdb.testbed.plan;

import net.redwater.netdb.testbed.scenario.Interval;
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

    boolean hasRole(Role role) {
        return switch (role) {
            case FLOODFILL -> isFloodfill();
            case RELAY -> type == Type.RELAY;
            case ANY -> true;
        };
    }
}
