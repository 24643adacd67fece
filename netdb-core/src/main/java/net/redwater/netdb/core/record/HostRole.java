package net.redwater.netdb.core.record;

/** When a host publishes a service that other hosts may publish too. */
public enum HostRole {
    /** Publishes at once and before each expiry, whatever other hosts publish, unless they restrict its readers further. */
    PRIMARY,

    /** Publishes only while no other host's record is live, or when that is about to lapse. */
    STANDBY
}
