package net.redwater.netdb.core.runtime;

/** A router's two time sources. */
public interface Clock {
    /** Returns Unix time, which may be wrong and may step. */
    long getWallTimeMillis();

    /** Returns time since an arbitrary origin; it never decreases and keeps running while the process is paused. */
    long getMonotonicMillis();
}
