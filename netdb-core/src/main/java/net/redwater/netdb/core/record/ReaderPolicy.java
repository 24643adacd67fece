package net.redwater.netdb.core.record;

/** Whether one call may let more clients read a service's record than can now. */
public enum ReaderPolicy {
    /** The default: a record that drops the list of authorized clients, or adds a client to it, is rejected. */
    KEEP_RESTRICTION,

    /** The record's readers replace the current ones. This ends with the call's first save, or when a standby starts to wait. */
    WIDEN
}
