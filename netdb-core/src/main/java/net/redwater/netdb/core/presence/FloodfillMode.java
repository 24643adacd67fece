package net.redwater.netdb.core.presence;

/** Whether a router volunteers as a floodfill. */
public enum FloodfillMode {
    /** Volunteers while its reachability, bandwidth, uptime and clock qualify. */
    AUTO,
    ON,
    OFF
}
