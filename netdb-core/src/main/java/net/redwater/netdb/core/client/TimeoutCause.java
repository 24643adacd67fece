package net.redwater.netdb.core.client;

import net.redwater.netdb.core.overload.PathDelay;

/** Tells a caller why its call has reached the deadline. No decision depends on it. */
public final class TimeoutCause {
    static final String MISSING_QUORUM_MESSAGE = "too few replicas answered";

    private TimeoutCause() {}

    /** Returns whether the identity has met overload within the timeout of a call. */
    public static boolean isOverloaded(ClientContext context) {
        return context.lane()
                        .wasCongestedSince(context.getMonotonicMillis() - AttemptScheduler.OPERATION_TIMEOUT_MILLIS)
                || context.admission().isOverloaded()
                || Math.round(context.tunnels().getRefusedBuildCount()) > 0;
    }

    /** {@code waited} is whether the call has waited for a permit. */
    static OperationResult describeTimeout(
            ClientContext context, boolean waited, int attemptCount, int respondingTunnelCount) {
        String latency = PathDelay.describeLatency(context.admission().getPathDelayMillis());
        String incompatibility = context.membership().findIncompatibility();
        if (incompatibility != null) {
            return new OperationResult.Unavailable(incompatibility);
        } else if (isOverloaded(context)) {
            return OperationResult.Busy.DEFAULT;
        } else if (latency != null) {
            return new OperationResult.Unavailable(latency);
        } else if (context.membership().isIsolated()) {
            return new OperationResult.Unavailable("this router cannot reach most floodfills");
        } else if (respondingTunnelCount == 0 && !context.membership().isReady()) {
            return new OperationResult.Unavailable("this router has no current floodfill table");
        } else if (attemptCount == 0 && context.tunnels().getTunnels().isEmpty()) {
            return new OperationResult.Unavailable("no tunnel could be built");
        } else if (waited) {
            return OperationResult.Busy.DEFAULT;
        }
        return new OperationResult.Unavailable(
                respondingTunnelCount > 0 ? MISSING_QUORUM_MESSAGE : "no tunnel delivered a response");
    }
}
