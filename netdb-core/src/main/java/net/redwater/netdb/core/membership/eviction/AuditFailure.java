package net.redwater.netdb.core.membership.eviction;

/** Why a member has failed an audit. The later a constant, the longer an honest floodfill can fail for that reason. */
public enum AuditFailure {
    /** It denies a record that it should hold, which overload does not explain. */
    RECORD_MISSING,
    /** It has not replied in time, or with a reply of the wrong type. */
    NO_REPLY,
    OVERLOADED,
    /** It is catching up, has restarted, has no current table, or rejects the audit's record by its own clock. */
    NOT_READY;

    /** Returns whether an honest floodfill can fail in this way without hostile relays. */
    public boolean isExcusable() {
        return compareTo(OVERLOADED) >= 0;
    }

    AuditFailure max(AuditFailure other) {
        return compareTo(other) >= 0 ? this : other;
    }
}
