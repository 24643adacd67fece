package net.redwater.netdb.core.presence;

/** Whether a router receives unsolicited datagrams. */
public enum Reachability {
    /** Not known yet; as a setting, to be found by a test. */
    UNKNOWN,
    PUBLIC,
    FIREWALLED
}
