package net.redwater.netdb.testbed.report;

/** How much evidence the checker saw, warmup included. Zero violations mean little if these are zero too. */
public enum CheckCount {
    /** Routers whose history was checked. */
    ROUTERS,
    /** Lookups of live keys inside promise 1's precondition. */
    PROMISE_1_LOOKUPS,
    /** Those of them that gave a stale record, NOT_FOUND or REJECTED. The other violations of promise 1 are failed or late calls. */
    PROMISE_1_WRONG_ANSWERS,
    /** Records that clients accepted. */
    PROMISE_2_RECORDS,
    /** Pairs of a snapshot and a version that was saved at least 60 s before it. */
    PROMISE_3_REPLICAS,
    /** Pairs of a snapshot and a version that its floodfill had acknowledged. */
    PROMISE_4_ACKNOWLEDGEMENTS,
    /** Confirmed answers that were compared with a confirmed save. */
    CONFIRMED_READS,
    /** Answers and saves that were compared with an earlier save, whatever the faults. */
    ANSWERS,
    /** Those of them that were wrong, but excused because a replica was hostile while a third of the closest were faulty. */
    ANSWERS_AMONG_LIARS,
    /** Those of them that were wrong, but excused because no floodfill within reach could detect a rollback. */
    ANSWERS_AFTER_DATA_LOSS,
    /** The {@link #ANSWERS_AFTER_DATA_LOSS} that were confirmed. */
    CONFIRMED_ANSWERS_AFTER_DATA_LOSS,
    /** The {@link #ANSWERS_AFTER_DATA_LOSS} that were NOT_FOUND. */
    DENIALS_AFTER_DATA_LOSS,
    /** The {@link #ANSWERS_AFTER_DATA_LOSS} that were SAVED. The rest were stale records. */
    SAVES_AFTER_DATA_LOSS,
    /** Saves that were compared with the replicas' acknowledgments. */
    SAVE_QUORUMS,
    /** Lookups and publishes that ended BUSY or UNAVAILABLE and are no violation. */
    EXCUSED_FAILURES,
    /** Those of them that ended BUSY while the offered load exceeded a processor or an uplink. */
    OVERLOAD_REFUSALS,
    /** Calls that ended BUSY under overload, which did not excuse them because the goodput was too low. */
    REFUSALS_BELOW_GOODPUT_FLOOR,
    /** Lookups of live keys by connected routers outside promise 1's precondition. */
    OUTSIDE_PRECONDITION_LOOKUPS,
    /** Lookups outside promise 1's precondition by routers that were paused or cut off, or had just returned. */
    DISCONNECTED_LOOKUPS,
    /** Lookups whose router stopped before they ended. */
    ABANDONED_LOOKUPS
}
