package net.redwater.netdb.testbed.plan;

import java.util.Arrays;
import java.util.function.LongToDoubleFunction;
import java.util.stream.LongStream;
import net.redwater.netdb.testbed.scenario.Interval;

/** A rate that is constant between breakpoints in scenario time. Immutable. */
public final class RateSchedule {
    private final long[] breakpointsMillis;

    /** {@code rates[i]} applies before {@code breakpointsMillis[i]}, and the last element ever after. */
    private final double[] rates;

    /** Samples {@code rateAt}, which must change only at {@code breakpointsMillis}. */
    RateSchedule(LongStream breakpointsMillis, LongToDoubleFunction rateAt) {
        this.breakpointsMillis = breakpointsMillis.sorted().distinct().toArray();
        this.rates = LongStream.concat(LongStream.of(PlannedRouter.DURING_SETUP), Arrays.stream(this.breakpointsMillis))
                .mapToDouble(rateAt)
                .toArray();
    }

    /**
     * Returns the time at which the integral of the rate from {@code fromMillis} reaches {@code amount}, or {@link
     * Interval#NEVER}.
     */
    public double advanceTime(double fromMillis, double amount) {
        int searchResult = Arrays.binarySearch(breakpointsMillis, (long) Math.floor(fromMillis));
        double timeMillis = fromMillis;
        double remaining = amount;
        for (int index = Math.abs(searchResult + 1); index < rates.length; index++) {
            double endMillis = (double) (index < breakpointsMillis.length ? breakpointsMillis[index] : Interval.NEVER);
            double segmentAmount = rates[index] * (endMillis - timeMillis);
            if (segmentAmount > remaining) {
                return timeMillis + remaining / rates[index];
            }
            remaining -= segmentAmount;
            timeMillis = endMillis;
        }
        return (double) Interval.NEVER;
    }
}
