package net.redwater.netdb.core.terms;

/** The properties of claimed terms, each named by its violation. */
enum Violation {
    /** A read can miss a live saved record. */
    STALE_READ,
    /** A live saved record is superseded by that of a call which had ended before its own began. */
    HIDDEN_SAVE,
    /** A record above a saved one has a reader whom that excludes, and no later call has readmitted the reader. */
    READMITTED_CLIENT,
    /** Such a reader can decrypt plaintext that the application gave after the save, in a record of any rank. */
    DISCLOSED_PLAINTEXT,
    /** A delegated key's record supersedes, or is saved after, a saved record of a later generation. */
    RETIRED_KEY_WORKS,
    /** A standby's record supersedes a saved record of its own generation that is not about to expire. */
    DISPLACED_PRIMARY,
    /** A record above a primary's live save has neither its entry point nor a later one, although no call has replaced all hosts. */
    HIDDEN_HOST,
    /** A record has an entry point that another key, which may be stolen, has published. */
    ENTRY_POINT_OF_ANOTHER_KEY,
    /** A call that an earlier save rejects has retired the key of that save, so that no host publishes. */
    REJECTED_CALL_RETIRES_A_KEY,
    /** After the faults have stopped, the owner's claim and store give no readable save. */
    NO_PROGRESS,
    /** A replica keeps more than a retirement, long after the last signature. */
    UNBOUNDED_STORAGE
}
