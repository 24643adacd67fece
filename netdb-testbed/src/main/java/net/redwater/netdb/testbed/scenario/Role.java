package net.redwater.netdb.testbed.scenario;

/** The routers to which an event applies. */
public enum Role {
    FLOODFILL,
    /** Routers that are neither floodfills nor firewalled. */
    RELAY,
    ANY
}
