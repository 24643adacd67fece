package net.redwater.netdb.core.overload;

/** A sum whose terms decay exponentially. At a steady rate it approaches the amount that is added per window. */
public final class DecayingSum {
    private final long windowMillis;
    private double sum;
    private long updatedAtMillis;

    public DecayingSum(long windowMillis, long nowMillis) {
        this.windowMillis = windowMillis;
        updatedAtMillis = nowMillis;
    }

    public double getSum(long nowMillis) {
        if (nowMillis != updatedAtMillis) {
            sum *= StrictMath.exp((double) (updatedAtMillis - nowMillis) / (double) windowMillis);
            updatedAtMillis = nowMillis;
        }
        return sum;
    }

    public void addAmount(double amount, long nowMillis) {
        sum = getSum(nowMillis) + amount;
    }
}
