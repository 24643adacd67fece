package net.redwater.netdb.testbed.report;

/** A service that Sybils or a flash crowd aim at. Times are seconds from the start of the measured part. */
public record Target(int rank, boolean flashCrowd, double fromSeconds, double untilSeconds) {}
