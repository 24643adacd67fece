package net.redwater.netdb.core.client;

import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import net.redwater.netdb.core.client.HedgeBudget.Evidence;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.overload.AttemptQueue;
import net.redwater.netdb.core.overload.Priority;
import net.redwater.netdb.core.runtime.Backoff;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.runtime.DeadlineTimer;
import net.redwater.netdb.core.runtime.Span;
import net.redwater.netdb.core.runtime.Wait;
import net.redwater.netdb.core.tunnel.Tunnel;
import org.jspecify.annotations.Nullable;

/**
 * Decides when, and through which tunnel, an operation sends each attempt. The next one follows only when the latest has been
 * answered, refused or is overdue (O1), and has a permit from the {@link AttemptQueue} (O3). The exceptions are hedges and
 * {@link AttemptPipeline pipelined} attempts, which the {@link HedgeBudget} limits. Only the operation's result or its deadline ends it.
 */
public final class AttemptScheduler {
    /** When an operation finishes with the replies so far. This leaves time to save a version within the 10 s limit. */
    public static final long OPERATION_TIMEOUT_MILLIS = 9300;

    /** How often an operation that holds a permit asks again for a table or a tunnel. */
    private static final long POLL_INTERVAL_MILLIS = 100;

    /** The time between hedges on tunnels that the operation has used, while they lose requests. */
    private static final long REPEAT_INTERVAL_MILLIS = 400;

    /** The three links of a tunnel, then a query and a pull. */
    private static final int ROUND_TRIP_LINK_COUNT = 5;

    /** Bounds the wait after a refusal. It may be a lie, and a publisher's backoff outlasts its operations. */
    private static final long MAX_REFUSAL_BACKOFF_MILLIS = 1000;

    /** The protocol logic that the scheduler drives, until it calls {@link #stop}. */
    public interface Operation {
        /** Returns whether the floodfill table is recent enough for an attempt (R8). */
        boolean isTableUsable();

        /** Returns whether the result waits for an attempt through {@code tunnel}, even if that has responded before. */
        default boolean prefersTunnel(Tunnel tunnel) {
            return false;
        }

        /** Returns whether the result probably needs a response through every tunnel, and no response would change the next request. */
        default boolean expectsAllTunnels() {
            return false;
        }

        /** Returns whether only the return of silent replicas can give a result, so that one further attempt before the deadline suffices. */
        default boolean awaitsSilentReplicas() {
            return false;
        }

        /** Returns the request for {@code attempt}, or null if its tunnel can reach no replica that is needed. */
        @Nullable
        Request createRequest(Attempt attempt);

        /** Returns the time after the start of {@code attempt} from which it is worth a hedge through a tunnel that has no attempt yet. */
        default OptionalLong getUnusedTunnelDelayMillis(Attempt attempt) {
            return OptionalLong.empty();
        }

        /** Returns how long the last relay usually takes for the latest attempt, if a later response is worth a hedge. */
        default OptionalLong getFanOutMillis(Attempt attempt) {
            return OptionalLong.empty();
        }

        /** Returns whether {@code response} has brought the operation closer to its result. */
        boolean handleResponse(Attempt attempt, Response response);

        /** Returns the replicas' {@code retry_after}, if more of them are busy than may be hostile. */
        Optional<OperationResult.Busy> findOverloadResult();

        /** Returns whether the caller will discard any result, so that the operation should time out now. */
        default boolean isObsolete() {
            return false;
        }

        /** Returns whether other operations' attempts are expected to complete this one, so that it sends none for now. */
        default boolean isRedundant() {
            return false;
        }

        void handleTimeout();
    }

    /** What distinguishes the kinds of operation. {@code firstPriority} is that of the first attempt. */
    record Settings(AttemptQueue.Rank rank, Priority firstPriority, Backoff backoff) {}

    private enum State {
        AWAITING_PERMIT,
        /** It holds a permit, but lacks a table or a tunnel. */
        AWAITING_TUNNEL,
        /** The latest attempt is in flight, and may be hedged from {@code dueMillis} on. */
        AWAITING_RESPONSE,
        /** Until {@code dueMillis}. After a refusal it keeps its permit meanwhile, so refusals slow even the smallest window. */
        BACKING_OFF,
        STOPPED
    }

    private final ClientContext context;
    private final Operation operation;
    private final Settings settings;
    private final AttemptQueue.Ticket ticket;
    private final SentAttempts attempts;
    private final DeadlineTimer timer;
    private final Span span;

    private State state = State.AWAITING_PERMIT;

    /** Null before the first permit, because the builds of a service's tunnels are much of a publish's cost. */
    private @Nullable Cancellable demand;

    private long dueMillis;
    private long deadlineMillis;

    /** From then on the latest attempt of a lookup may be hedged because time runs out. */
    private long deadlineHedgeMillis = DeadlineTimer.NEVER;

    /** Whether an attempt was refused, so that overload is the likely cause of any silence. */
    private boolean refused;

    /** From this monotonic time the latest attempt is late, if the pool offers an unused tunnel. */
    private long unusedTunnelMillis = Long.MAX_VALUE;

    /** {@code ticket} may already hold the first permit. */
    AttemptScheduler(ClientContext context, Operation operation, Settings settings, AttemptQueue.Ticket ticket) {
        this.context = context;
        this.operation = operation;
        this.settings = settings;
        this.ticket = ticket;
        attempts = new SentAttempts(
                context.tunnels(), context.membership(), context.environment().crypto());
        timer = new DeadlineTimer(context.environment(), this::advanceState);
        span = context.openSpan();
    }

    void start(long deadlineMillis) {
        this.deadlineMillis = deadlineMillis;
        context.hedgeBudget().recordOperation();
        awaitPermit(settings.rank());
    }

    void stop() {
        if (state != State.STOPPED) {
            state = State.STOPPED;
            timer.cancel();
            attempts.cancelRequests();
            ticket.release();
            Objects.requireNonNullElse(demand, Cancellable.NONE).cancel();
        }
    }

    /** Ends the wait for the next attempt, because the operation has made progress by itself that no earlier one includes. */
    void retryNow() {
        if (state == State.BACKING_OFF || state == State.AWAITING_RESPONSE) {
            backOff(0);
        }
    }

    /** Returns whether responses have come through two tunnels, so that no single last relay has chosen the replies (R6). */
    boolean hasSecondTunnelResponded() {
        return attempts.countRespondingTunnels() >= 2;
    }

    /** Returns whether responses have come through as many tunnels as a full pool has. */
    boolean hasFullPoolResponded() {
        return attempts.hasFullPoolResponded();
    }

    /** Returns whether, in addition, the pool offers no tunnel that has not responded, or as many have as a full pool has. */
    boolean haveAllTunnelsResponded() {
        return hasSecondTunnelResponded() && attempts.haveAllTunnelsResponded();
    }

    /** Returns whether an attempt has been sent whose response counts after that of the awaited one. */
    boolean hasPipelinedAttempt() {
        return attempts.hasPipelinedAttempt();
    }

    int getAttemptCount() {
        return attempts.getCount();
    }

    /** Returns the most likely reason for a timeout. */
    OperationResult describeTimeout() {
        return TimeoutCause.describeTimeout(
                context, ticket.hasWaited(), attempts.getCount(), attempts.countRespondingTunnels());
    }

    private void advanceState() {
        long nowMillis = context.getMonotonicMillis();
        if (state != State.STOPPED && (nowMillis >= deadlineMillis || operation.isObsolete())) {
            span.resume(getWait(), operation::handleTimeout);
            return;
        }
        switch (state) {
            case AWAITING_TUNNEL -> {
                Tunnel tunnel = selectTunnel(nowMillis >= attempts.getLossMillis() && !refused);
                if (tunnel == null) {
                    setTimer(nowMillis + POLL_INTERVAL_MILLIS);
                } else if (context.lane().isCongested()
                        && nowMillis + attempts.getRoundTripMillis(tunnel) > deadlineMillis) {
                    // The response would come too late, at the expense of other calls.
                    ticket.release();
                    backOff(deadlineMillis - nowMillis);
                } else {
                    sendAttempt(tunnel);
                }
            }
            case AWAITING_RESPONSE -> {
                if (attempts.hasPipelinedAttempt()) {
                    // Other tunnels can make the pool withhold a working one, and must not thereby pass it.
                    if (nowMillis >= attempts.getOverdueMillis() || !attempts.isLatestWorking()) {
                        awaitPipelinedAttempt();
                    } else {
                        setTimer(attempts.getOverdueMillis());
                    }
                } else if (isOverdue(nowMillis)) {
                    retryAttempt(settings.rank());
                } else if (!tryHedge(nowMillis)) {
                    setResponseTimer(nowMillis);
                }
            }
            case BACKING_OFF -> {
                if (nowMillis >= dueMillis) {
                    retryAttempt(settings.rank());
                } else {
                    setTimer(dueMillis);
                }
            }
            case AWAITING_PERMIT -> setTimer(deadlineMillis);
            case STOPPED -> {}
        }
    }

    /** A proxy's timeout is several times its usual time. No response is awaited for that long from a withdrawn tunnel, and after a loss none from a replaced one. */
    private boolean isOverdue(long nowMillis) {
        return nowMillis >= attempts.getOverdueMillis()
                || ((nowMillis >= dueMillis || isFirstDirectLookup()) && attempts.isLatestWithdrawn())
                || (nowMillis >= attempts.getLossMillis() && attempts.isLatestReplaced());
    }

    /** Its retry awaits no timeout. That adds at most one attempt to a lookup, and none under congestion, which withdraws tunnels too. The retries of a busy tunnel would be a burst that stalls the others. */
    private boolean isFirstDirectLookup() {
        return isDirectLookup()
                && attempts.getCount() == 1
                && !context.lane().isCongested()
                && !attempts.isLatestTunnelBusy();
    }

    private boolean isDirectLookup() {
        return settings.rank() == AttemptQueue.Rank.LOOKUP && dueMillis == deadlineMillis;
    }

    private void retryAttempt(AttemptQueue.Rank rank) {
        ticket.release();
        awaitPermit(Collections.min(List.of(rank, settings.rank())));
    }

    private void awaitPermit(AttemptQueue.Rank rank) {
        state = State.AWAITING_PERMIT;
        ticket.acquirePermit(rank, this::handlePermit);
        if (state == State.AWAITING_PERMIT) {
            setTimer(deadlineMillis);
        }
    }

    private void handlePermit() {
        if (operation.isRedundant()) {
            ticket.release();
            backOff(POLL_INTERVAL_MILLIS);
            return;
        }
        span.endWait(getWait());
        state = State.AWAITING_TUNNEL;
        if (demand == null) {
            demand = context.tunnels().addDemand(this::advanceState);
        }
        advanceState();
    }

    private boolean tryHedge(long nowMillis) {
        Evidence evidence = findEvidence(nowMillis);
        Tunnel tunnel = evidence == null ? null : selectTunnel(evidence != Evidence.DELAY);
        if (evidence == null || tunnel == null) {
            return false;
        }
        if (evidence == Evidence.LOSS && !attempts.hasUsed(tunnel)) {
            evidence = Evidence.LOSS_AND_NEW_TUNNEL;
        }
        if ((evidence == Evidence.LOSS && nowMillis < getRepeatMillis())
                || !context.hedgeBudget().tryAcquireToken(evidence)) {
            return false;
        }
        sendAttempt(tunnel);
        return true;
    }

    /** Returns the strongest reason for a hedge that the signs of congestion allow, or null. */
    private @Nullable Evidence findEvidence(long nowMillis) {
        // Only this router's own queues count, or a relay that loses some attempts and refuses others could prevent
        // hedges.
        if (nowMillis >= attempts.getLossMillis()
                && !refused
                && context.admission().mayStart(Priority.OPTIONAL)) {
            return Evidence.LOSS;
        }
        if (nowMillis >= deadlineHedgeMillis
                && (refused || context.lane().isCongested())
                && ticket.isRecent()
                && context.admission().getPressure() == 0) {
            return Evidence.DEADLINE;
        }
        boolean late = nowMillis >= dueMillis
                || attempts.isLatestWithdrawn()
                || (nowMillis >= unusedTunnelMillis
                        && !context.tunnels().getTunnels().stream().allMatch(attempts::hasUsed));
        return late && !refused && context.lane().hasSlack() ? Evidence.DELAY : null;
    }

    private long getRepeatMillis() {
        return attempts.getLatestStartMillis() + REPEAT_INTERVAL_MILLIS;
    }

    /** Waits until the latest attempt is overdue, or until the next time at which a hedge becomes due. */
    private void setResponseTimer(long nowMillis) {
        long atMillis = attempts.getOverdueMillis();
        for (long hedgeMillis : new long[] {
            dueMillis, unusedTunnelMillis, deadlineHedgeMillis, Math.max(attempts.getLossMillis(), getRepeatMillis())
        }) {
            atMillis = hedgeMillis > nowMillis ? Math.min(atMillis, hedgeMillis) : atMillis;
        }
        setTimer(atMillis);
    }

    private @Nullable Tunnel selectTunnel(boolean afterLoss) {
        return operation.isTableUsable() ? attempts.selectTunnel(afterLoss, operation::prefersTunnel) : null;
    }

    private Wait getWait() {
        if (attempts.getCount() == 0) {
            return state == State.AWAITING_TUNNEL ? Wait.TUNNEL : Wait.PERMIT;
        }
        if (attempts.isLatestPending()) {
            return Wait.RETRY_AFTER_SILENCE;
        }
        return refused ? Wait.RETRY_AFTER_REFUSAL : Wait.RETRY_AFTER_RESPONSE;
    }

    private void sendAttempt(Tunnel tunnel) {
        span.resume(getWait(), () -> {
            startAttempt(tunnel, false);
            fillPipeline();
        });
    }

    private void fillPipeline() {
        while (state == State.AWAITING_RESPONSE
                && !refused
                && operation.expectsAllTunnels()
                && context.lane().hasSlack()) {
            Tunnel tunnel = attempts.selectPipelineTunnel(operation::prefersTunnel);
            if (tunnel == null || !context.hedgeBudget().tryAcquireToken(Evidence.WEAK_READ)) {
                return;
            }
            startAttempt(tunnel, true);
        }
    }

    /** The attempt would be sent now in any case, so it has added no work. */
    private void awaitPipelinedAttempt() {
        context.hedgeBudget().refundToken();
        attempts.awaitPipelinedAttempt();
        advanceState();
    }

    private void startAttempt(Tunnel tunnel, boolean pipelined) {
        Attempt attempt =
                new Attempt(attempts.getCount(), tunnel, context.getMonotonicMillis(), deadlineMillis, pipelined);
        attempts.addAttempt(attempt);
        Request request = operation.createRequest(attempt);
        if (request == null) {
            if (!pipelined) {
                ticket.release();
                backOff(settings.backoff().generateDelayMillis());
            }
            return;
        }
        ticket.recordAttempt();
        boolean isUrgent = attempt.index() == 0 || settings.rank() == AttemptQueue.Rank.RENEWAL;
        long roundTripMillis = attempts.getRoundTripMillis(tunnel)
                + context.admission().getTimeoutExtensionMillis()
                + context.environment().scheduler().estimateQueueingMillis(ROUND_TRIP_LINK_COUNT);
        state = State.AWAITING_RESPONSE;
        OptionalLong fanOutMillis = operation.getFanOutMillis(attempt);
        dueMillis = fanOutMillis.isPresent()
                ? attempt.startMillis() + roundTripMillis + fanOutMillis.getAsLong()
                : deadlineMillis;
        OptionalLong unusedTunnelDelayMillis = operation.getUnusedTunnelDelayMillis(attempt);
        unusedTunnelMillis = unusedTunnelDelayMillis.isPresent()
                ? attempt.startMillis() + unusedTunnelDelayMillis.getAsLong()
                : Long.MAX_VALUE;
        if (settings.rank() == AttemptQueue.Rank.LOOKUP) {
            deadlineHedgeMillis = Math.max(
                    deadlineMillis - OPERATION_TIMEOUT_MILLIS / 2,
                    attempt.startMillis() + Math.max(REPEAT_INTERVAL_MILLIS, roundTripMillis));
        }
        Span attemptSpan = context.openSpan();
        attempts.sendRequest(
                attempt,
                request.withPriority(isUrgent ? settings.firstPriority() : Priority.RETRY),
                roundTripMillis,
                response -> attemptSpan.join(Wait.RESPONSE, () -> handleResponse(attempt, response)));
        setResponseTimer(attempt.startMillis());
    }

    private void handleResponse(Attempt attempt, Response response) {
        if (response.relayBusy()) {
            recordRefusal(attempt);
            backOffAfterRefusal(attempt, 0);
            return;
        }
        if (!attempt.pipelined() && attempts.isPreviousPending(attempt)) {
            context.hedgeBudget().refundToken();
        }
        ticket.recordResponse(attempt.startMillis());
        boolean progressed = operation.handleResponse(attempt, response);
        if (state == State.STOPPED) {
            return;
        }
        Optional<OperationResult.Busy> overloadResult = operation.findOverloadResult();
        // Overloaded replicas omit most refusals, so one in a response without a quorum stands for more.
        boolean busy = overloadResult.isPresent()
                || response.refusals().stream().anyMatch(refusal -> !refusal.hotKey() && !refusal.isUnsupported());
        if (busy) {
            recordRefusal(attempt);
        }
        if (!isAwaited(attempt)) {
            if (progressed && !refused && isLatestRepetition()) {
                retryAttempt(AttemptQueue.Rank.CONTINUATION);
            }
            return;
        }
        if (attempts.hasPipelinedAttempt()) {
            awaitPipelinedAttempt();
        } else if (progressed && overloadResult.isEmpty()) {
            retryAttempt(AttemptQueue.Rank.CONTINUATION);
        } else if (!refused && operation.awaitsSilentReplicas()) {
            ticket.release();
            backOff(getFinalAttemptDelayMillis());
        } else if (busy) {
            backOffAfterRefusal(
                    attempt,
                    overloadResult.map(OperationResult.Busy::retryAfterMillis).orElse(0L));
        } else {
            ticket.release();
            // Earlier refusals have lengthened the backoff, which must not outlast the confirmations of this response
            // (R4).
            boolean isBounded = refused && settings.rank() != AttemptQueue.Rank.LOOKUP;
            backOff(limitBackoffMillis(
                    settings.backoff().generateDelayMillis(isBounded ? MAX_REFUSAL_BACKOFF_MILLIS : Long.MAX_VALUE)));
        }
    }

    /** After the first response to a direct lookup, a later attempt in flight has the same request, and would lack the same replicas. */
    private boolean isLatestRepetition() {
        return state == State.AWAITING_RESPONSE
                && isDirectLookup()
                && attempts.countResponses() == 1
                && context.lane().hasSlack();
    }

    /** Leaves time for one attempt, also through a slower tunnel. After that attempt, it lasts until the deadline. */
    private long getFinalAttemptDelayMillis() {
        long remainingMillis = deadlineMillis - context.getMonotonicMillis();
        long attemptMillis = attempts.getOverdueMillis() - attempts.getLatestStartMillis();
        return remainingMillis > attemptMillis ? Math.max(0, remainingMillis - attemptMillis * 3 / 2) : remainingMillis;
    }

    /** A backoff can take most of a call. Unless there was a refusal, it leaves the time of two attempts, or else of one. */
    private long limitBackoffMillis(long delayMillis) {
        long remainingMillis = deadlineMillis - context.getMonotonicMillis();
        long attemptMillis = attempts.getOverdueMillis() - attempts.getLatestStartMillis();
        long maxDelayMillis = remainingMillis - (remainingMillis > 2 * attemptMillis ? 2 : 1) * attemptMillis;
        // A publisher's backoff outlasts its operations, and must slow them during an outage.
        boolean endsOperation = delayMillis >= remainingMillis && settings.rank() != AttemptQueue.Rank.LOOKUP;
        return refused || maxDelayMillis <= 0 || endsOperation ? delayMillis : Math.min(delayMillis, maxDelayMillis);
    }

    private void recordRefusal(Attempt attempt) {
        refused = true;
        ticket.recordRefusal(attempt.startMillis());
    }

    private void backOffAfterRefusal(Attempt attempt, long retryAfterMillis) {
        if (isAwaited(attempt) && attempts.hasPipelinedAttempt()) {
            awaitPipelinedAttempt();
        } else if (isAwaited(attempt)) {
            long backoffMillis = settings.backoff().generateDelayMillis(MAX_REFUSAL_BACKOFF_MILLIS);
            backOff(Math.max(backoffMillis, Math.min(retryAfterMillis, MAX_REFUSAL_BACKOFF_MILLIS)));
        }
    }

    /** The outcome of an attempt that has been hedged or was overdue causes no further one. */
    private boolean isAwaited(Attempt attempt) {
        return state == State.AWAITING_RESPONSE && attempts.isLatest(attempt);
    }

    private void backOff(long delayMillis) {
        state = State.BACKING_OFF;
        dueMillis = context.getMonotonicMillis() + delayMillis;
        setTimer(dueMillis);
    }

    private void setTimer(long atMillis) {
        timer.setDeadline(Math.min(atMillis, deadlineMillis));
    }
}
