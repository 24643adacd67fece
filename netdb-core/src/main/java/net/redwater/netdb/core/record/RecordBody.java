package net.redwater.netdb.core.record;

import org.jspecify.annotations.Nullable;

/** The content of a record, as its owner writes it and a client reads it. */
public sealed interface RecordBody permits RouterRecord, ServiceRecord {
    /** Returns the plaintext encoding. */
    byte[] encode();

    /** Returns this body without the parts that have expired at {@code wallTimeMillis}, or null if it is useless without them. */
    default @Nullable RecordBody findLivePart(long wallTimeMillis) {
        return this;
    }

    /** Returns this body with an expiry in place of each entry point's lifetime, for a publish at {@code wallTimeMillis}. */
    default RecordBody resolveLifetimes(long wallTimeMillis) {
        return this;
    }

    /** Returns the maximum long if no entry point has a lifetime. */
    default long getShortestLifetimeMillis() {
        return Long.MAX_VALUE;
    }
}
