package net.redwater.netdb.core.client;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import net.redwater.netdb.core.overload.AttemptQueue;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.runtime.Span;
import net.redwater.netdb.core.runtime.Wait;
import org.jspecify.annotations.Nullable;

/**
 * Lets one identity's calls for the same target share operations (O3), always one that starts after the call (R10). Calls that wait
 * together start one operation, and its answer also ends the earlier calls that are still in progress.
 */
final class SharedLookups {
    /** With this many operations in progress a target's next one waits, so that a hot key leaves permits to the others. */
    private static final int MAX_PROMPT_OPERATION_COUNT = 2;

    /** Operations that are stuck must not use up the time of later calls. */
    private static final long MAX_DEFERRAL_MILLIS = 1000;

    /** Starts an operation whose {@code ticket} holds a permit, and which has already used {@code waitMillis} of its time. */
    @FunctionalInterface
    interface Starter {
        Cancellable start(
                LookupRequest request, AttemptQueue.Ticket ticket, long waitMillis, Consumer<OperationResult> callback);
    }

    private final ClientContext context;
    private final Starter starter;

    /** In the order of their calls. Only the last of a target can be waiting. */
    private final Map<LookupRequest, List<SharedLookup>> lookupsByRequest = new HashMap<>();

    SharedLookups(ClientContext context, Starter starter) {
        this.context = context;
        this.starter = starter;
    }

    Cancellable addCall(LookupRequest request, Consumer<OperationResult> callback) {
        List<SharedLookup> lookups = lookupsByRequest.computeIfAbsent(request, unused -> new ArrayList<>(1));
        if (lookups.isEmpty() || lookups.get(lookups.size() - 1).started) {
            lookups.add(new SharedLookup(request, lookups));
        }
        SharedLookup lookup = lookups.get(lookups.size() - 1);
        Call call = new Call(callback, context.getCallStartMillis(), context.openSpan());
        lookup.addCall(call);
        return () -> lookup.removeCall(call);
    }

    /** Calls are timed without suspends, because one may be confirmed only after a later call has begun. */
    private long getRunningMillis() {
        return context.environment().clock().getRunningMillis();
    }

    /** A failure with a last known record cannot be returned later, because the record may expire meanwhile. */
    private static boolean isEmptyFailure(OperationResult result) {
        return result instanceof OperationResult.Busy
                || (result instanceof OperationResult.Unavailable unavailable && unavailable.lastKnown() == null);
    }

    private static final class Call {
        final Consumer<OperationResult> callback;
        final long startMillis;
        final Span span;
        Cancellable timer = Cancellable.NONE;

        Call(Consumer<OperationResult> callback, long startMillis, Span span) {
            this.callback = callback;
            this.startMillis = startMillis;
            this.span = span;
        }
    }

    private final class SharedLookup {
        private final LookupRequest request;

        /** All lookups of the target, this one included. */
        private final List<SharedLookup> lookups;

        private final AttemptQueue.Ticket ticket = context.lane().createTicket();
        private final Deque<Call> calls = new ArrayDeque<>(1);
        private Cancellable operation = Cancellable.NONE;
        private boolean started;

        /** Null unless this lookup waits for an earlier one to end. */
        private @Nullable Cancellable deferralTimer;

        /** The result of the first operation, if that has timed out before the deadline of some calls. */
        private @Nullable OperationResult timeoutResult;

        SharedLookup(LookupRequest request, List<SharedLookup> lookups) {
            this.request = request;
            this.lookups = lookups;
        }

        void addCall(Call call) {
            calls.add(call);
            if (calls.size() > 1) {
                ticket.addCall();
            } else if (lookups.size() > MAX_PROMPT_OPERATION_COUNT) {
                deferralTimer = context.schedule(MAX_DEFERRAL_MILLIS, this::endDeferral);
            } else {
                ticket.acquirePermit(AttemptQueue.Rank.LOOKUP, this::start);
            }
            if (!started) {
                scheduleTimeout(call);
            }
        }

        private void scheduleTimeout(Call call) {
            long leftMillis = call.startMillis + AttemptScheduler.OPERATION_TIMEOUT_MILLIS - getRunningMillis();
            if (leftMillis > 0) {
                call.timer = context.schedule(leftMillis, () -> scheduleTimeout(call));
            } else {
                OperationResult result = Objects.requireNonNullElseGet(
                        timeoutResult, () -> TimeoutCause.describeTimeout(context, true, 0, 0));
                call.span.join(started ? Wait.CALL_START : Wait.PERMIT, () -> finishCall(call, result));
            }
        }

        /** Returns false if {@code call} has ended before. */
        boolean removeCall(Call call) {
            if (!calls.remove(call)) {
                return false;
            }
            call.timer.cancel();
            if (calls.isEmpty()) {
                close();
            }
            return true;
        }

        private void endDeferral() {
            if (deferralTimer != null) {
                deferralTimer.cancel();
                deferralTimer = null;
                ticket.acquirePermit(AttemptQueue.Rank.LOOKUP, this::start);
            }
        }

        private void start() {
            calls.getLast().span.resume(Wait.PERMIT, this::startOperation);
        }

        /**
         * The calls of one deferral share an operation with the deadline of the first, and so its result at that timeout. Older calls have waited for a
         * permit, and keep their timers.
         */
        private void startOperation() {
            started = true;
            long latestMillis = calls.getLast().startMillis;
            long startMillis = latestMillis;
            for (Call call : calls) {
                if (latestMillis - call.startMillis <= MAX_DEFERRAL_MILLIS) {
                    call.timer.cancel();
                    startMillis = Math.min(startMillis, call.startMillis);
                }
            }
            long deadlineMillis = startMillis + AttemptScheduler.OPERATION_TIMEOUT_MILLIS;
            operation = starter.start(request, ticket, getRunningMillis() - startMillis, result -> {
                if (getRunningMillis() >= deadlineMillis && isEmptyFailure(result)) {
                    retryLaterCalls(result);
                } else {
                    handleResult(result);
                }
            });
        }

        /** Starts a second operation for the calls that have time left. Unless it answers, each gets {@code result} at its own deadline. */
        private void retryLaterCalls(OperationResult result) {
            timeoutResult = result;
            for (Call call : List.copyOf(calls)) {
                call.timer.cancel();
                scheduleTimeout(call);
            }
            if (!calls.isEmpty()) {
                operation = starter.start(
                        request,
                        ticket,
                        getRunningMillis() - calls.getLast().startMillis,
                        retryResult -> handleResult(isEmptyFailure(retryResult) ? result : retryResult));
            }
        }

        private void handleResult(OperationResult result) {
            boolean isAnswer = result instanceof OperationResult.Found || result instanceof OperationResult.NotFound;
            for (SharedLookup lookup :
                    isAnswer ? List.copyOf(lookups.subList(0, lookups.indexOf(this) + 1)) : List.of(this)) {
                List.copyOf(lookup.calls).forEach(call -> lookup.finishCall(call, result));
            }
        }

        private void finishCall(Call call, OperationResult result) {
            if (removeCall(call)) {
                call.span.join(Wait.CALL_RESULT, () -> call.callback.accept(result));
            }
        }

        private void close() {
            Objects.requireNonNullElse(deferralTimer, Cancellable.NONE).cancel();
            operation.cancel();
            ticket.release();
            lookups.remove(this);
            if (lookups.isEmpty()) {
                lookupsByRequest.remove(request);
            } else if (lookups.size() <= MAX_PROMPT_OPERATION_COUNT) {
                lookups.get(lookups.size() - 1).endDeferral();
            }
        }
    }
}
