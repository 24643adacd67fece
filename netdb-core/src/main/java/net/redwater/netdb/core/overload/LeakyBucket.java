package net.redwater.netdb.core.overload;

/** A level that drains at a constant rate, as the queue in front of a link does. Its user chooses the unit. */
public final class LeakyBucket {
    private final double drainPerMilli;
    private double level;
    private long updatedAtMillis;

    public LeakyBucket(double drainPerMilli, long nowMillis) {
        this.drainPerMilli = drainPerMilli;
        updatedAtMillis = nowMillis;
    }

    /** Returns the level, which is at least 0. */
    public double getLevel(long nowMillis) {
        level = Math.max(0, level - (double) (nowMillis - updatedAtMillis) * drainPerMilli);
        updatedAtMillis = nowMillis;
        return level;
    }

    /** Adds {@code amount}, which may be negative. */
    public void addAmount(double amount, long nowMillis) {
        level = getLevel(nowMillis) + amount;
    }

    /** Adds {@code amount} and returns true, unless the level would exceed {@code capacity}. */
    public boolean addWithinCapacity(double amount, double capacity, long nowMillis) {
        if (getLevel(nowMillis) + amount > capacity) {
            return false;
        }
        level += amount;
        return true;
    }

    void limitLevel(double maxLevel) {
        level = Math.min(level, maxLevel);
    }
}
