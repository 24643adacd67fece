package net.redwater.netdb.testbed.scenario;

/** What a crashed router finds on its disk when it restarts. */
public enum DiskState {
    /** Every write that was synced before the crash. */
    KEPT,
    /** A backup from the time of the key {@code backup_at}, by default the start of the warmup. */
    OLD,
    EMPTY
}
