package net.redwater.netdb.testbed.trace;

/**
 * A chain of tasks and datagrams, each caused by the one before, that begins with a call. The one that reaches the call's result is
 * its critical path.
 *
 * @param originIndex the router of the call
 * @param startMicros the call's scheduled start, on that router's host. Calls that share both values may share their paths.
 * @param parts all of the time from then until the end of the chain
 */
public record CausalPath(int originIndex, long startMicros, LatencyParts parts) {
    public CausalPath addMicros(LatencyPart part, long micros) {
        return micros == 0 ? this : new CausalPath(originIndex, startMicros, parts.addMicros(part, micros));
    }

    boolean hasSameCall(CausalPath other) {
        return originIndex == other.originIndex && startMicros == other.startMicros;
    }
}
