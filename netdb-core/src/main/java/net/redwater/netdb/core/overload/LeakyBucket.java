package net.redwater.netdb.core.overload;

/** A count of bytes that drains at a constant rate, as the queue in front of a link does. */
final class LeakyBucket {
    private final double bytesPerMilli;
    private double levelBytes;
    private long updatedAtMillis;

    LeakyBucket(double bytesPerMilli, long nowMillis) {
        this.bytesPerMilli = bytesPerMilli;
        updatedAtMillis = nowMillis;
    }

    double getLevelBytes(long nowMillis) {
        levelBytes = Math.max(0, levelBytes - (double) (nowMillis - updatedAtMillis) * bytesPerMilli);
        updatedAtMillis = nowMillis;
        return levelBytes;
    }

    void addBytes(double byteCount, long nowMillis) {
        levelBytes = getLevelBytes(nowMillis) + byteCount;
    }

    void limitLevel(double maxBytes) {
        levelBytes = Math.min(levelBytes, maxBytes);
    }
}
