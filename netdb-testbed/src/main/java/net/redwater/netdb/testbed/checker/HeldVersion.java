package net.redwater.netdb.testbed.checker;

/**
 * What one snapshot shows under one routing key.
 *
 * @param version 0 if the replica holds no record
 * @param wallTimeMillis the replica's clock at {@code timeMicros}
 */
record HeldVersion(
        RouterTimeline replica, Neighborhood neighborhood, long version, long timeMicros, long wallTimeMillis) {}
