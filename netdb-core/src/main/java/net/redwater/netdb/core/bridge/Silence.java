package net.redwater.netdb.core.bridge;

/** The queries that were sent on one path since its latest reply. */
final class Silence {
    private int queryCount;
    private long startMillis;

    void recordQuery(long nowMillis) {
        if (queryCount == 0) {
            startMillis = nowMillis;
        }
        queryCount = Math.min(queryCount, Integer.MAX_VALUE - 1) + 1;
    }

    void recordReply() {
        queryCount = 0;
    }

    /** Returns whether at least {@code minQueryCount} queries are unanswered, the first of them for {@code timeoutMillis}. */
    boolean exceeds(int minQueryCount, long timeoutMillis, long nowMillis) {
        return queryCount >= minQueryCount && nowMillis - startMillis >= timeoutMillis;
    }
}
