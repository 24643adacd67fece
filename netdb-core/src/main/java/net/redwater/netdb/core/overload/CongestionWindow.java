package net.redwater.netdb.core.overload;

/** A limit on the attempts in flight, with slow start, additive increase and multiplicative decrease. */
final class CongestionWindow {
    /** Carries the planned rate of an identity, so that no refusal, true or faked, makes such a one wait for long. */
    static final int MIN_SIZE = 4;

    static final int INITIAL_SIZE = 8;

    static final double REFUSAL_DECREASE_FRACTION = 0.3;

    /** Congestion lasts this long after a decrease. Slow start resumes then, or proportionally sooner after a smaller one than a refusal's. */
    static final long CONGESTION_MILLIS = 4000;

    /** The growth per round trip during congestion. */
    private static final double ADDITIVE_INCREASE = 0.5;

    private double size = INITIAL_SIZE;
    private int permitCount;
    private long decreasedAtMillis = Long.MIN_VALUE;
    private long slowStartMillis = Long.MIN_VALUE;

    boolean isOpen() {
        return permitCount + 1 <= size;
    }

    int getPermitCount() {
        return permitCount;
    }

    long getCongestionEndMillis() {
        return decreasedAtMillis + CONGESTION_MILLIS;
    }

    void addPermit() {
        permitCount++;
    }

    void removePermit() {
        assert permitCount > 0;
        permitCount--;
    }

    /** Records a success. A window that is not used does not grow. */
    void increaseSize(long nowMillis) {
        if (size < getUsableSize() || size < INITIAL_SIZE) {
            size += nowMillis >= slowStartMillis ? 1 : ADDITIVE_INCREASE / size;
        }
    }

    /** An attempt that began before the latest decrease causes no other, so there is at most one per round trip. */
    void decreaseSize(double fraction, long attemptStartMillis, long nowMillis) {
        if (attemptStartMillis >= decreasedAtMillis) {
            size = Math.max(MIN_SIZE, Math.min(size, getUsableSize()) * (1 - fraction));
            decreasedAtMillis = nowMillis;
            slowStartMillis = Math.max(
                    slowStartMillis,
                    nowMillis + (long) (CONGESTION_MILLIS * Math.min(1, fraction / REFUSAL_DECREASE_FRACTION)));
        }
    }

    /** Makes room for the permits that were issued while the window was not enforced. */
    void includePermits() {
        size = Math.max(size, permitCount);
    }

    private double getUsableSize() {
        return 2.0 * permitCount;
    }
}
