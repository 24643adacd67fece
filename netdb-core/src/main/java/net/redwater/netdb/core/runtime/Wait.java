package net.redwater.netdb.core.runtime;

/** What the work of a {@link Span} has waited for. */
public enum Wait {
    /** A call, for a verified clock, for earlier calls, or for the lookup that precedes a publish. */
    CALL_START,
    /** A call, for its operation, which it may share with later calls. */
    CALL_RESULT,
    /** An operation, for the permit of its first attempt. */
    PERMIT,
    /** An operation, for the table and the tunnel of its first attempt. */
    TUNNEL,
    /** An operation, from an attempt that has no response yet until the next one, or until its timeout. */
    RETRY_AFTER_SILENCE,
    /** Likewise, from an attempt whose response did not suffice. */
    RETRY_AFTER_RESPONSE,
    /** Likewise, from an attempt that has ended, once a relay or a replica has refused the operation. */
    RETRY_AFTER_REFUSAL,
    /** An attempt, for its response. */
    RESPONSE,
    /** A lookup, for the fsync of the version that it returns (R2). */
    VERSION_FSYNC,
    /** A cell, from its transmission until its retransmission. */
    CELL_REPAIR,
    /** A received datagram, in a queue of the router. */
    TASK_QUEUE,
    /** A last relay, for the first reply of a fan-out. */
    FIRST_REPLY,
    /** A last relay, for the further replies that the request's rules need. */
    QUORUM,
    /** A last relay that needs no further reply, for a record or a proxy's answer. */
    ATTACHMENT,
    /** A proxied query, until its batch is sent, and again until the uplink has room for its answer. */
    PROXY_BATCH,
    /** A proxied query, for the attestations of its batch. */
    PROXY_ATTESTATION,
    /** A store query, for the upload or the flood of its record. */
    RECORD_TRANSFER,
    /** A store query, for the fsync of its record. */
    RECORD_FSYNC,
    /** A store query, until other floodfills know the replica's write counter (R7). */
    COUNTER_ANNOUNCEMENT
}
