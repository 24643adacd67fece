package net.redwater.netdb.core.floodfill;

/** How far a floodfill trusts what it holds, or does not hold, under a routing key. From least to most. */
enum Readiness {
    NOT_READY,
    /** Caught up by an unconfirmed read (R6). */
    PROVISIONAL,
    READY;

    Readiness limitTo(Readiness limit) {
        return compareTo(limit) <= 0 ? this : limit;
    }
}
