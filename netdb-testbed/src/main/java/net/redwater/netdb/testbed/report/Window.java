package net.redwater.netdb.testbed.report;

/** The statistics of {@code lengthSeconds} that begin {@code startSecond} after the start of the measured part. */
record Window(int startSecond, int lengthSeconds, IntervalStatistics statistics) {
    double getRate(long amount) {
        return (double) amount / lengthSeconds;
    }
}
