package net.redwater.netdb.testbed.simulator;

import java.util.SplittableRandom;
import net.redwater.netdb.testbed.scenario.ProcessorSettings;

/** The times at which one core does not run. Stalls, and the intervals between them, have exponential lengths. */
final class StallSchedule {
    /** Its multiples spread evenly over the quantiles for any number of hosts, so every seed has the same slow ones. */
    private static final double GOLDEN_RATIO = (StrictMath.sqrt(5) - 1) / 2;

    private final SplittableRandom random;
    private final double share;
    private final double meanStallMicros;
    private final double meanIntervalMicros;
    private long stallStartMicros;
    private long stallEndMicros;

    StallSchedule(ProcessorSettings.Stalls settings, int hostIndex, long seed, long startMicros) {
        random = new SplittableRandom(seed);
        share = settings.computeShare((0.5 + hostIndex * GOLDEN_RATIO) % 1);
        meanStallMicros = settings.meanDurationMillis() * 1000.0;
        meanIntervalMicros = meanStallMicros * (1 - share) / share;
        stallStartMicros = share == 0 ? Long.MAX_VALUE : startMicros;
        stallEndMicros = stallStartMicros;
    }

    /** Returns the share of the time, from 0 to 1, that the stalls take. */
    double getShare() {
        return share;
    }

    /** Returns when {@code workMicros} of work end that may begin at {@code startMicros}, which must not precede an earlier result. */
    long computeEndMicros(long startMicros, long workMicros) {
        long endMicros = startMicros + workMicros;
        while (stallStartMicros <= endMicros) {
            endMicros += Math.max(0, stallEndMicros - Math.max(stallStartMicros, startMicros));
            stallStartMicros = stallEndMicros + 1 + (long) (meanIntervalMicros * random.nextExponential());
            stallEndMicros = stallStartMicros + (long) (meanStallMicros * random.nextExponential());
        }
        return endMicros;
    }
}
