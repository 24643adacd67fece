package net.redwater.netdb.core.client;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import net.redwater.netdb.core.membership.MembershipView;
import net.redwater.netdb.core.overload.Admission;
import net.redwater.netdb.core.overload.PathDelay;
import net.redwater.netdb.core.record.RejectionReason;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.runtime.Clock;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Span;
import net.redwater.netdb.core.runtime.Wait;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one identity's operations from running on an unverified clock or a mismatched network file, and withholds any result
 * that spans a clock step or a suspend. Routing keys, publish times and expiry all depend on the clock.
 */
public final class OperationGuard {
    private static final long POLL_INTERVAL_MILLIS = 20;

    /** A call that has waited ends at this age. The timeout of its operation, whose result is more specific, comes first. */
    public static final long CALL_TIMEOUT_MILLIS = AttemptScheduler.OPERATION_TIMEOUT_MILLIS + 200;

    /** Starts a lookup that has waited for {@code waitMillis}. It must call {@code callback} once, unless it is cancelled. */
    @FunctionalInterface
    interface Starter {
        Cancellable start(long waitMillis, Consumer<OperationResult> callback);
    }

    private final Environment environment;
    private final MembershipView membership;
    private final Admission admission;
    private final long maxClockSkewMillis;

    /** In the order of the calls, so that a later publish gets a higher version. */
    private final Set<Call> waitingCalls = new LinkedHashSet<>();

    private Cancellable pollTimer = Cancellable.NONE;

    public OperationGuard(ClientContext context) {
        environment = context.environment();
        membership = context.membership();
        admission = context.admission();
        maxClockSkewMillis = context.network().parameters().maxClockSkewMillis();
    }

    /** Starts a lookup that has already waited for {@code waitMillis}, and again if the clock changes before its result. */
    Cancellable runLookup(long waitMillis, Starter starter, Consumer<OperationResult> callback) {
        Call call = new Call(getRunningMillis() - waitMillis, starter, true, callback);
        call.startOrWait();
        return () -> {
            call.stop();
            call.operation.cancel();
        };
    }

    /**
     * Like {@link #runLookup}, but checks the result by the new clock instead: a repetition could supersede a later publish.
     * {@code callMillis} is in running time.
     */
    public void runPublish(
            long callMillis, Consumer<Consumer<OperationResult>> starter, Consumer<OperationResult> callback) {
        Starter publishStarter = (waitMillis, guardedCallback) -> {
            starter.accept(guardedCallback);
            return Cancellable.NONE;
        };
        new Call(callMillis, publishStarter, false, callback).startOrWait();
    }

    /** A record is stored in the key's current epoch only if it is neither expired nor future-dated by the new time (R3). */
    private OperationResult revalidatePublish(OperationResult result) {
        SignedRecord record = result.getServedRecord();
        long wallMillis = environment.clock().getWallTimeMillis();
        boolean outdated = record == null
                ? result instanceof OperationResult.Rejected rejected
                        && rejected.reason() != RejectionReason.DELEGATION_SUPERSEDED
                : record.getHeader().isExpired(wallMillis)
                        || record.getHeader().publishTimeMillis() > wallMillis + maxClockSkewMillis;
        return outdated ? new OperationResult.Unavailable("this router's clock changed during the publish") : result;
    }

    /** A success by a verified time stands while both clocks stay within the skew of it, like that of any router with such a clock. */
    private boolean isResultValid(OperationResult result, ClockReading start) {
        ClockReading end = new ClockReading(environment.clock());
        // A record may have been signed between two larger steps that cancel each other.
        boolean isSuccess = result instanceof OperationResult.Saved saved
                ? Math.abs(saved.record().getHeader().publishTimeMillis()
                                - environment.clock().getWallTimeMillis())
                        <= 2 * maxClockSkewMillis
                : result instanceof OperationResult.Found || result instanceof OperationResult.NotFound;
        return end.revision() == start.revision() || (isSuccess && end.getShiftMillis(start) <= maxClockSkewMillis);
    }

    /** A suspend is added to the monotonic time only once it is confirmed, which may be after a later call has begun. */
    private long getRunningMillis() {
        return environment.clock().getRunningMillis();
    }

    private boolean isBlocked() {
        return !environment.clock().isVerified() || membership.findIncompatibility() != null;
    }

    private void pollWaitingCalls() {
        String mismatch = membership.findIncompatibility();
        if (mismatch != null) {
            List.copyOf(waitingCalls).forEach(call -> call.finish(new OperationResult.Unavailable(mismatch)));
        }
        while (!waitingCalls.isEmpty() && !isBlocked()) {
            waitingCalls.iterator().next().start();
        }
        schedulePoll();
    }

    private void schedulePoll() {
        pollTimer.cancel();
        if (!waitingCalls.isEmpty()) {
            pollTimer = environment.scheduler().schedule(POLL_INTERVAL_MILLIS, this::pollWaitingCalls);
        }
    }

    /** The origins are the wall time and the system time minus the running time. */
    private record ClockReading(int revision, long wallOriginMillis, long systemOriginMillis) {
        ClockReading(Clock clock) {
            this(
                    clock.getRevision(),
                    clock.getWallTimeMillis() - clock.getRunningMillis(),
                    clock.getSystemTimeMillis() - clock.getRunningMillis());
        }

        long getShiftMillis(ClockReading start) {
            return Math.max(
                    Math.abs(wallOriginMillis - start.wallOriginMillis),
                    Math.abs(systemOriginMillis - start.systemOriginMillis));
        }
    }

    private final class Call {
        private final long callMillis;
        private final Starter starter;
        private final boolean repeatable;
        private final Consumer<OperationResult> callback;
        private final Span span = environment.tracer().openSpan();
        private Cancellable operation = Cancellable.NONE;
        private Cancellable timeoutTimer = Cancellable.NONE;
        private boolean finished;

        /** The result of a publish that spans a change of the clock, until that is verified. */
        private @Nullable OperationResult pendingResult;

        Call(long callMillis, Starter starter, boolean repeatable, Consumer<OperationResult> callback) {
            this.callMillis = callMillis;
            this.starter = starter;
            this.repeatable = repeatable;
            this.callback = callback;
        }

        void startOrWait() {
            if (waitingCalls.isEmpty() && !isBlocked()) {
                start();
            } else {
                enqueue();
            }
        }

        void start() {
            span.join(Wait.CALL_START, this::startOperation);
        }

        private void startOperation() {
            waitingCalls.remove(this);
            if (pendingResult != null) {
                finish(revalidatePublish(pendingResult));
                return;
            }
            ClockReading reading = new ClockReading(environment.clock());
            operation = starter.start(getRunningMillis() - callMillis, result -> {
                if (isResultValid(result, reading)) {
                    finish(result);
                } else if (!finished) {
                    pendingResult = repeatable ? null : result;
                    enqueue();
                }
            });
        }

        private void enqueue() {
            scheduleTimeout();
            waitingCalls.add(this);
            if (waitingCalls.size() == 1) {
                schedulePoll();
            }
        }

        private void scheduleTimeout() {
            timeoutTimer.cancel();
            timeoutTimer = environment
                    .scheduler()
                    .schedule(getRemainingMillis(), () -> span.resume(Wait.CALL_START, this::handleTimeout));
        }

        private long getRemainingMillis() {
            return Math.max(0, callMillis + CALL_TIMEOUT_MILLIS - getRunningMillis());
        }

        private void handleTimeout() {
            if (getRemainingMillis() > 0) {
                scheduleTimeout();
                return;
            }
            finish(new OperationResult.Unavailable(Objects.requireNonNullElse(
                    PathDelay.describeLatency(admission.getPathDelayMillis()),
                    environment.clock().isVerified()
                            ? "too little time was left after this router had verified its clock"
                            : "this router cannot reach most floodfills, or they do not confirm its clock")));
        }

        void finish(OperationResult result) {
            if (!finished) {
                stop();
                callback.accept(result);
            }
        }

        void stop() {
            finished = true;
            waitingCalls.remove(this);
            timeoutTimer.cancel();
        }
    }
}
