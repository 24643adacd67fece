package net.redwater.netdb.testbed.exploration;

/**
 * A generated scenario that failed.
 *
 * @param cause the kinds of violation in lower case, joined by "+", or the class name of an exception
 * @param description the earliest violation of the first kind, or the exception and where it was thrown
 */
public record SeedFailure(long seed, FaultPattern pattern, String cause, String description) {}
