package net.redwater.netdb.core.overload;

/** A limit on the attempts in flight, with slow start, additive increase and multiplicative decrease. */
final class CongestionWindow {
    /** Carries the planned rate of an identity, so that no refusal, true or faked, makes such a one wait for long. */
    static final int MIN_SIZE = 4;

    static final int INITIAL_SIZE = 8;

    static final double REFUSAL_DECREASE_FRACTION = 0.3;

    /** Congestion lasts this long after a decrease. A suspended slow start resumes then, or proportionally sooner after one below {@link #REFUSAL_DECREASE_FRACTION}. */
    static final long CONGESTION_MILLIS = 4000;

    /** The growth per round trip during congestion. A large window gets it per {@link #INITIAL_SIZE} permits, or it would regain nothing within a call. */
    private static final double ADDITIVE_INCREASE = 0.5;

    /** A backlog of over this many windows would spend a third of its deadline in doublings, so slow start then quadruples. */
    private static final int LONG_BACKLOG_WINDOW_COUNT = 10;

    private static final int LONG_BACKLOG_GROWTH_FACTOR = 4;

    private double size = INITIAL_SIZE;
    private int permitCount;

    /**
     * {@code permitCount} when the latest permit was issued. The current count understates the usage, because an event loop handles
     * a whole batch of responses before it reissues their permits. See journal/lookup-bursts.md.
     */
    private int usedPermitCount;

    private long decreasedAtMillis = Long.MIN_VALUE;
    private long slowStartMillis = Long.MIN_VALUE;
    private double sizeBeforeDecrease;
    private double decreaseFraction;

    boolean isOpen() {
        return permitCount + 1 <= size;
    }

    double getSize() {
        return size;
    }

    int getPermitCount() {
        return permitCount;
    }

    long getCongestionEndMillis() {
        return decreasedAtMillis + CONGESTION_MILLIS;
    }

    void addPermit() {
        permitCount++;
        usedPermitCount = permitCount;
    }

    void removePermit() {
        assert permitCount > 0;
        permitCount--;
    }

    /** Records a success of an identity with {@code backlogCount} waiting attempts. A window that is not used does not grow. */
    void increaseSize(int backlogCount, long nowMillis) {
        boolean isSlowStart = nowMillis >= slowStartMillis;
        if (isSlowStart
                && backlogCount > LONG_BACKLOG_WINDOW_COUNT * size
                && size < LONG_BACKLOG_GROWTH_FACTOR * usedPermitCount) {
            size += LONG_BACKLOG_GROWTH_FACTOR - 1;
        } else if (size < getUsableSize() || size < INITIAL_SIZE) {
            size += isSlowStart ? 1 : ADDITIVE_INCREASE / Math.min(size, INITIAL_SIZE);
        }
    }

    /**
     * An attempt that began before the latest decrease causes no other, so there is at most one per round trip. Slow start
     * is suspended only if {@code isSustained}, because a pause of the process causes a brief queue too.
     */
    void decreaseSize(double fraction, boolean isSustained, long attemptStartMillis, long nowMillis) {
        if (attemptStartMillis >= decreasedAtMillis) {
            beginDecrease(nowMillis);
            applyDecrease(fraction);
            if (isSustained) {
                suspendSlowStart();
            }
        }
    }

    /**
     * The first refusal of a round trip removes {@link #INITIAL_SIZE} permits and each further one removes one, up to {@link
     * #REFUSAL_DECREASE_FRACTION} of the size. A large window thus falls to about the number of attempts that were admitted.
     */
    void recordRefusal(long attemptStartMillis, long nowMillis) {
        int removedCount = 1;
        if (attemptStartMillis >= decreasedAtMillis) {
            beginDecrease(nowMillis);
            removedCount = INITIAL_SIZE;
        }
        if (decreaseFraction < REFUSAL_DECREASE_FRACTION) {
            applyDecrease(Math.min(REFUSAL_DECREASE_FRACTION, decreaseFraction + removedCount / sizeBeforeDecrease));
            suspendSlowStart();
        }
    }

    /** Makes room for the permits that were issued while the window was not enforced. */
    void includePermits() {
        size = Math.max(size, permitCount);
    }

    private void beginDecrease(long nowMillis) {
        sizeBeforeDecrease = Math.max(MIN_SIZE, Math.min(size, getUsableSize()));
        decreaseFraction = 0;
        decreasedAtMillis = nowMillis;
    }

    private void applyDecrease(double fraction) {
        decreaseFraction = fraction;
        size = Math.max(MIN_SIZE, sizeBeforeDecrease * (1 - fraction));
    }

    private void suspendSlowStart() {
        double share = Math.min(1, decreaseFraction / REFUSAL_DECREASE_FRACTION);
        slowStartMillis = Math.max(slowStartMillis, decreasedAtMillis + (long) (CONGESTION_MILLIS * share));
    }

    private double getUsableSize() {
        return 2.0 * usedPermitCount;
    }
}
