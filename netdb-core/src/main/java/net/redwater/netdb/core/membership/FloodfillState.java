package net.redwater.netdb.core.membership;

/** A router's standing as a floodfill. */
public enum FloodfillState {
    /** It has not opted in, or has opted out. */
    NONE,
    /** It has opted in and waits for the end of its probation, or for its return to take effect. */
    CANDIDATE,
    /** It is in the table. */
    ESTABLISHED
}
