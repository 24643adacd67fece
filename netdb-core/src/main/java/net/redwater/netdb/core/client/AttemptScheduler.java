package net.redwater.netdb.core.client;

import java.util.Optional;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.tunnel.Tunnel;
import net.redwater.netdb.core.tunnel.onion.TunnelLimits;
import org.jspecify.annotations.Nullable;

/** Decides when, and through which tunnel, an operation sends each attempt: first, hedged, or as a retry. */
final class AttemptScheduler {
    /** When an operation finishes with the replies so far. This leaves time to save a version within the 10 s limit. */
    static final long OPERATION_TIMEOUT_MILLIS = 9300;

    private static final long POLL_INTERVAL_MILLIS = 100;
    private static final long RETRY_DELAY_MILLIS = 400;
    private static final int IMMEDIATE_ATTEMPT_COUNT = 3;
    private static final int MAX_ATTEMPT_COUNT = 32;

    private static final long BUSY_RETRY_AFTER_MILLIS = 1000;

    /** The protocol logic that the scheduler drives, until it calls {@link #stop}. */
    interface Operation {
        /** Returns whether the floodfill table is recent enough for an attempt (R8). */
        boolean isTableUsable();

        /** Returns the request for {@code attempt}, or null if its tunnel can reach no replica that is needed. */
        @Nullable
        Request createRequest(Attempt attempt);

        /** Returns how long the last relay usually takes; after that and the round trip, the attempt is hedged. */
        long getHedgeDelayMillis(Attempt attempt);

        /** Returns whether the replicas can bear the concurrent attempts of {@link FastHedging}. */
        default boolean allowsFastHedging() {
            return false;
        }

        /** Returns the monotonic time before which no attempt may start, whatever its cause. */
        default long getEarliestAttemptMillis() {
            return Long.MIN_VALUE;
        }

        /** Returns the least delay before the next attempt. */
        long handleResponse(Attempt attempt, Request request, Response response);

        /** Returns the BUSY result to end with if another attempt would add to the replicas' overload. */
        Optional<OperationResult> findOverloadResult();

        void handleTimeout();

        /** Ends the operation with {@code result}. */
        void finish(OperationResult result);
    }

    private final ClientContext context;
    private final Operation operation;
    private final SentAttempts attempts;
    private final AttemptThrottle throttle;
    private final FastHedging fastHedging;
    private Cancellable demand = Cancellable.NONE;
    private Cancellable attemptTimer = Cancellable.NONE;
    private Cancellable deadlineTimer = Cancellable.NONE;
    private long deadlineMillis;
    private boolean waitingForTunnel;
    private boolean stopped;
    private int responseCount;

    AttemptScheduler(ClientContext context, Operation operation) {
        this.context = context;
        this.operation = operation;
        attempts = new SentAttempts(context.tunnels(), context.membership());
        throttle = new AttemptThrottle(context.environment(), context.pacer());
        fastHedging =
                new FastHedging(context, attempts, () -> throttle.hasSeenOverload() || !operation.allowsFastHedging());
    }

    void start(long deadlineMillis) {
        this.deadlineMillis = deadlineMillis;
        context.pacer().recordOperationStart();
        context.retryBudget().recordOperationStart();
        deadlineTimer = context.schedule(deadlineMillis - context.getMonotonicMillis(), operation::handleTimeout);
        demand = context.tunnels().addDemand(this::handlePoolChange);
        sendAttempt();
    }

    void stop() {

        stopped = true;
        attemptTimer.cancel();
        deadlineTimer.cancel();
        attempts.cancelRequests();
        demand.cancel();
    }

    /** Sends the next attempt without the remaining delay. */
    void retryNow() {
        scheduleAttempt(0);
    }

    int getResponseCount() {
        return responseCount;
    }

    /** Returns whether an overload explains why no replica has been heard, so that asking more of them would not help. */
    boolean isBlockedByOverload() {
        return throttle.hasSeenOverload() && responseCount == 0;
    }

    /** Returns the most likely reason for a timeout. */
    OperationResult describeTimeout() {
        if (throttle.hasSeenOverload()) {
            return new OperationResult.Busy(BUSY_RETRY_AFTER_MILLIS);
        }
        String message;
        if (context.membership().isIsolated()) {
            message = "this router cannot reach most floodfills";
        } else if (responseCount > 0) {
            message = "too few replicas answered";
        } else if (!context.membership().isReady()) {
            message = "this router has no current floodfill table";
        } else {
            message = attempts.getCount() == 0 ? "no tunnel could be built" : "no tunnel delivered a response";
        }
        return new OperationResult.Unavailable(message);
    }

    /** A proxy attempt is hedged only after seconds, but the pool withdraws a broken tunnel much earlier. */
    private void handlePoolChange() {
        boolean attemptDue = attempts.getCount() < MAX_ATTEMPT_COUNT
                && (fastHedging.isActive() ? !attempts.findUnusedTunnels().isEmpty() : attempts.isLatestLost());
        if (!stopped && (waitingForTunnel || attemptDue)) {
            sendAttempt();
        }
    }

    private void sendAttempt() {
        if (context.getMonotonicMillis() < operation.getEarliestAttemptMillis()) {
            scheduleAttempt(operation.getEarliestAttemptMillis() - context.getMonotonicMillis());
            return;
        }
        if (!throttle.checkThreadLag()) {
            scheduleAttempt(context.environment().random().nextLong(RETRY_DELAY_MILLIS));
            return;
        }
        boolean fastHedge = fastHedging.isActive();
        Tunnel tunnel = operation.isTableUsable()
                ? attempts.selectTunnel(
                        fastHedge ? fastHedging.getTunnels() : context.tunnels().getTunnels())
                : null;
        waitingForTunnel = tunnel == null;
        if (tunnel == null) {
            scheduleAttempt(POLL_INTERVAL_MILLIS);
        } else if (throttle.acquireAttempt(deadlineMillis)) {
            if (fastHedge) {
                context.fastHedgeBudget().recordHedge();
            }
            sendRequest(attempts.addAttempt(tunnel, context.getMonotonicMillis()));
        } else {
            attemptTimer.cancel();
            attemptTimer = throttle.awaitAttempt(deadlineMillis, this::sendAttempt);
        }
    }

    private void sendRequest(Attempt attempt) {
        Request request = operation.createRequest(attempt);
        if (request == null) {
            attempts.markAnswered(attempt);
            scheduleRetry(0);
            return;
        }
        attempts.sendRequest(attempt, request, response -> handleResponse(attempt, request, response));
        long hedgeDelayMillis = attempt.hedgeRoundTripMillis()
                + operation.getHedgeDelayMillis(attempt)
                + context.environment().scheduler().estimateQueueingMillis(TunnelLimits.RELAY_COUNT)
                + attempt.index() * POLL_INTERVAL_MILLIS;
        scheduleAttempt(fastHedging.limitHedgeDelay(hedgeDelayMillis));
    }

    private void handleResponse(Attempt attempt, Request request, Response response) {
        if (response.relayBusy()) {
            throttle.recordRefusal();
            scheduleRetry(0);
            return;
        }
        context.pacer().recordAdmission();
        responseCount++;
        long minDelayMillis = operation.handleResponse(attempt, request, response);
        if (stopped) {
            context.retryBudget().recordSuccess(attempt.index() > 0);
            return;
        }
        Optional<OperationResult> busyResult = operation.findOverloadResult();

        if (busyResult.isPresent() && !context.retryBudget().acquireRetryAfterBusy()) {
            operation.finish(busyResult.get());
        } else {
            scheduleRetry(minDelayMillis);
        }
    }

    private void scheduleRetry(long minDelayMillis) {
        scheduleAttempt(
                Math.max(minDelayMillis, attempts.getCount() < IMMEDIATE_ATTEMPT_COUNT ? 0 : RETRY_DELAY_MILLIS));
    }

    private void scheduleAttempt(long delayMillis) {
        attemptTimer.cancel();
        if (!stopped && attempts.getCount() < MAX_ATTEMPT_COUNT) {
            attemptTimer = context.schedule(delayMillis, this::sendAttempt);
        }
    }
}
