package net.redwater.netdb.core.record;

/** When a host publishes a service that other hosts may publish too. */
public enum HostRole {
    /** Publishes at once and before each expiry, unless another host has restricted its readers further. Its records keep the entry points of the other primaries that have the same key. */
    PRIMARY,

    /** Publishes only while no other host's record is live, or when that is about to lapse. */
    STANDBY
}
