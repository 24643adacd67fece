package net.redwater.netdb.testbed.network;

/** A tail-drop queue that holds one second of traffic in front of a link of fixed rate. */
final class UplinkQueue {
    private static final long MICROS_PER_SECOND = 1_000_000;
    private static final long MAX_BACKLOG_MICROS = MICROS_PER_SECOND;

    private final double microsPerByte;
    private double backlogMicros;
    private long updatedAtMicros;

    UplinkQueue(long bytesPerSecond) {
        this.microsPerByte = (double) MICROS_PER_SECOND / bytesPerSecond;
    }

    /** Returns the microseconds until the last byte has left, or {@link RouterLink#DROPPED} if the queue is full. */
    long enqueueDatagram(int byteCount, long nowMicros) {
        backlogMicros = Math.max(0, backlogMicros - (double) (nowMicros - updatedAtMicros));
        updatedAtMicros = nowMicros;
        double delayMicros = backlogMicros + byteCount * microsPerByte;
        if (delayMicros > MAX_BACKLOG_MICROS) {
            return RouterLink.DROPPED;
        }
        backlogMicros = delayMicros;
        return Math.round(delayMicros);
    }
}
