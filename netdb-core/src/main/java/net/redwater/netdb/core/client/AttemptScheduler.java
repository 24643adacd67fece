package net.redwater.netdb.core.client;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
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
    private static final int MAX_ATTEMPT_COUNT = 24;

    /** Relays shed all work at half this lag, so beyond it this router's own operations are the cause. */
    private static final long MAX_ATTEMPT_LAG_MILLIS = 250;

    /** No tunnel with a shorter round trip counts as stalled. */
    private static final long PLAUSIBLE_ROUND_TRIP_MILLIS = 700;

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
    private final List<SentAttempt> sentAttempts = new ArrayList<>(2);
    private Cancellable demand = Cancellable.NONE;
    private Cancellable attemptTimer = Cancellable.NONE;
    private Cancellable deadlineTimer = Cancellable.NONE;
    private boolean waitingForTunnel;
    private boolean stopped;
    private int responseCount;
    private long lastAttemptMillis;
    private boolean overloadSeen;
    private boolean retryAcquired;

    AttemptScheduler(ClientContext context, Operation operation) {
        this.context = context;
        this.operation = operation;
    }

    void start(long deadlineMillis) {
        context.retryBudget().recordOperationStart();
        deadlineTimer = context.schedule(deadlineMillis - context.getMonotonicMillis(), operation::handleTimeout);
        demand = context.tunnels().addDemand(() -> {
            if ((waitingForTunnel || isLatestAttemptLost()) && !stopped) {
                sendAttempt();
            }
        });
        sendAttempt();
    }

    void stop() {
        if (!stopped) {
            context.retryBudget().recordOperationEnd();
        }
        stopped = true;
        attemptTimer.cancel();
        deadlineTimer.cancel();
        sentAttempts.forEach(sent -> sent.request.cancel());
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
        return overloadSeen && responseCount == 0;
    }

    /** Returns the most likely reason for a timeout. */
    OperationResult describeTimeout() {
        if (overloadSeen) {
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
            message = sentAttempts.isEmpty() ? "no tunnel could be built" : "no tunnel delivered a response";
        }
        return new OperationResult.Unavailable(message);
    }

    private void sendAttempt() {
        if (context.getMonotonicMillis() < operation.getEarliestAttemptMillis()) {
            scheduleAttempt(operation.getEarliestAttemptMillis() - context.getMonotonicMillis());
            return;
        }
        if (context.environment().scheduler().isOverloaded()) {
            recordOverload();
        }
        if (context.environment().scheduler().getLagMillis() > MAX_ATTEMPT_LAG_MILLIS) {
            scheduleAttempt(context.environment().random().nextLong(RETRY_DELAY_MILLIS));
            return;
        }
        Tunnel tunnel = operation.isTableUsable() ? selectTunnel() : null;
        waitingForTunnel = tunnel == null;
        if (tunnel == null) {
            scheduleAttempt(POLL_INTERVAL_MILLIS);
            return;
        }
        if (!sentAttempts.isEmpty()
                && !retryAcquired
                && !context.retryBudget().acquireRetry(context.getMonotonicMillis() - lastAttemptMillis)) {
            scheduleAttempt(RETRY_DELAY_MILLIS);
            return;
        }
        retryAcquired = false;
        lastAttemptMillis = context.getMonotonicMillis();
        Attempt attempt =
                new Attempt(sentAttempts.size(), tunnel, context.getMonotonicMillis(), getHedgeRoundTripMillis(tunnel));
        SentAttempt sent = new SentAttempt(tunnel);
        sentAttempts.add(sent);
        Request request = operation.createRequest(attempt);
        if (request == null) {
            sent.answered = true;
            scheduleRetry(0);
            return;
        }
        scheduleAttempt(attempt.hedgeRoundTripMillis()
                + operation.getHedgeDelayMillis(attempt)
                + context.environment().scheduler().estimateQueueingMillis(TunnelLimits.RELAY_COUNT)
                + attempt.index() * POLL_INTERVAL_MILLIS);
        sent.request = tunnel.send(request, response -> {
            sent.answered = true;
            if (response.relayBusy()) {
                recordOverload();
                scheduleRetry(0);
            } else {
                handleResponse(attempt, request, response);
            }
        });
    }

    /** A relay that stalls probes inflates its tunnel's round trip, and would otherwise leave time for few attempts. */
    private long getHedgeRoundTripMillis(Tunnel tunnel) {
        long roundTripMillis = tunnel.getRoundTripMillis();
        if (roundTripMillis > PLAUSIBLE_ROUND_TRIP_MILLIS) {
            for (Tunnel other : context.tunnels().getTunnels()) {
                roundTripMillis = Math.min(
                        roundTripMillis, Math.max(PLAUSIBLE_ROUND_TRIP_MILLIS, 2 * other.getRoundTripMillis()));
            }
        }
        return roundTripMillis;
    }

    private void handleResponse(Attempt attempt, Request request, Response response) {
        responseCount++;
        long minDelayMillis = operation.handleResponse(attempt, request, response);
        if (stopped) {
            context.retryBudget().recordSuccess(attempt.index() > 0);
            return;
        }
        Optional<OperationResult> busyResult = operation.findOverloadResult();
        retryAcquired = busyResult.isPresent() && context.retryBudget().acquireRetryAfterBusy();
        if (busyResult.isPresent() && !retryAcquired) {
            operation.finish(busyResult.get());
        } else {
            scheduleRetry(minDelayMillis);
        }
    }

    private void recordOverload() {
        overloadSeen = true;
        context.retryBudget().recordOverload();
    }

    /** Returns whether a new tunnel is worth trying at once, instead of awaiting the latest attempt. */
    private boolean isLatestAttemptLost() {
        int attemptCount = sentAttempts.size();
        if (attemptCount == 0 || attemptCount >= MAX_ATTEMPT_COUNT) {
            return false;
        }
        SentAttempt latest = sentAttempts.get(attemptCount - 1);
        // A proxy attempt is hedged only after seconds, but the pool withdraws a broken tunnel much earlier.
        return !latest.answered && !context.tunnels().getTunnels().contains(latest.tunnel);
    }

    private void scheduleRetry(long minDelayMillis) {
        scheduleAttempt(
                Math.max(minDelayMillis, sentAttempts.size() < IMMEDIATE_ATTEMPT_COUNT ? 0 : RETRY_DELAY_MILLIS));
    }

    private void scheduleAttempt(long delayMillis) {
        attemptTimer.cancel();
        if (!stopped && sentAttempts.size() < MAX_ATTEMPT_COUNT) {
            attemptTimer = context.schedule(delayMillis, this::sendAttempt);
        }
    }

    /** Returns the pool's first tunnel among those that have the least in common with earlier attempts. */
    private @Nullable Tunnel selectTunnel() {
        Tunnel selected = null;
        int selectedPenalty = Integer.MAX_VALUE;
        for (Tunnel tunnel : context.tunnels().getTunnels()) {
            int penalty = 0;
            for (SentAttempt sent : sentAttempts) {
                penalty += sent.getPenalty(tunnel);
            }
            if (penalty < selectedPenalty) {
                selected = tunnel;
                selectedPenalty = penalty;
            }
        }
        return selected;
    }

    private static final class SentAttempt {
        final Tunnel tunnel;
        Cancellable request = Cancellable.NONE;
        boolean answered;

        SentAttempt(Tunnel tunnel) {
            this.tunnel = tunnel;
        }

        /** Reusing a tunnel is worse than sharing a relay, and both are worse if it has not answered. */
        int getPenalty(Tunnel candidate) {
            int overlap = candidate.equals(tunnel)
                    ? 3
                    : Collections.disjoint(candidate.getRelayKeys(), tunnel.getRelayKeys()) ? 0 : 1;
            return answered ? overlap : 2 * overlap;
        }
    }
}
