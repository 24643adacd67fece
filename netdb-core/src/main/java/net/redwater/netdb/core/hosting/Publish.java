package net.redwater.netdb.core.hosting;

import java.util.Objects;
import java.util.function.Consumer;
import net.redwater.netdb.core.client.AttemptScheduler;
import net.redwater.netdb.core.client.ClientContext;
import net.redwater.netdb.core.client.OperationGuard;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.client.OperationTracker;
import net.redwater.netdb.core.client.TimeoutCause;
import net.redwater.netdb.core.record.Identity;
import net.redwater.netdb.core.record.Rank;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.runtime.Backoff;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.runtime.Span;
import net.redwater.netdb.core.runtime.Wait;
import org.jspecify.annotations.Nullable;

/** What the calls of routers and services share: the deadline, the wait for a verified clock, the store of a signed record, and the result. */
abstract class Publish implements PublishOperation.Listener {
    static final OperationResult CANCELLED =
            new OperationResult.Unavailable("the publication was closed, or has yielded to another host");

    /** The grants have shown that there is no outage, and the claim has used part of the call's timeout. */
    private static final long INITIAL_BACKOFF_AFTER_CLAIM_MILLIS = 400;

    private static final long MAX_BACKOFF_AFTER_CLAIM_MILLIS = 800;

    /** The parts of a {@link Publisher} that its calls share. */
    record Parts(
            ClientContext context,
            Identity owner,
            RecordSigner signer,
            OperationTracker operations,
            OperationGuard guard,
            Backoff backoff) {}

    final Parts parts;
    final ClientContext context;
    final RecordSigner signer;

    private final PublishObserver observer;
    private final Span span;

    /** In running time. The timeout includes every lookup, claim and wait. */
    private final long callMillis;

    private @Nullable PublishOperation operation;

    /** Null before the call has passed its guard, and after its end. */
    private @Nullable Consumer<OperationResult> guardedCallback;

    private boolean finished;

    Publish(Parts parts, PublishObserver observer) {
        this.parts = parts;
        this.observer = observer;
        context = parts.context();
        signer = parts.signer();
        span = context.openSpan();
        callMillis = context.getCallStartMillis();
    }

    final void start() {
        parts.operations().startCall(this::reportResult, trackedCallback -> {
            span.join(
                    Wait.CALL_START,
                    () -> parts.guard().runPublish(callMillis, this::handleGuardPassed, trackedCallback));
            return Cancellable.NONE;
        });
    }

    /** Begins the work, once the clock is verified. It must not end the call in the same task. */
    abstract void run();

    /** Stops the store, and ends the call with {@code result} as far as its guard permits. */
    void finish(OperationResult result) {
        cancelOperation();
        Consumer<OperationResult> callback = guardedCallback;
        guardedCallback = null;
        if (callback == null) {
            reportResult(result);
        } else {
            callback.accept(result);
        }
    }

    /** Runs {@code step} as a continuation of this call's span, which a timer or another call's operation would not continue. */
    final void runStep(Runnable step) {
        span.join(Wait.CALL_START, step);
    }

    final long getRemainingMillis() {
        return callMillis
                + AttemptScheduler.OPERATION_TIMEOUT_MILLIS
                - context.environment().clock().getRunningMillis();
    }

    /** Returns the result of a call whose time has run out before it could sign. */
    static OperationResult describeExpiredCall(ClientContext context) {
        return TimeoutCause.isOverloaded(context)
                ? OperationResult.Busy.DEFAULT
                : new OperationResult.Unavailable("the waits before the record could be signed took the whole timeout");
    }

    /** Stores {@code record}, which the call has just signed, in place of its earlier one. */
    final void storeRecord(SignedRecord record) {
        storeRecord(record, null);
    }

    final void reportClaim(Rank term) {
        observer.claimListener().accept(term);
    }

    /** {@code claim} is the claim that has directly preceded the signature, if any. */
    final void storeRecord(SignedRecord record, @Nullable PublishOperation claim) {
        observer.signatureListener().accept(record);
        PublishOperation previousOperation = operation;
        Backoff backoff = parts.backoff();
        if (claim != null) {
            backoff.reset();
            backoff = new Backoff(
                    context.environment().random(), INITIAL_BACKOFF_AFTER_CLAIM_MILLIS, MAX_BACKOFF_AFTER_CLAIM_MILLIS);
        }
        operation = new PublishOperation(context, signer, backoff, record, this);
        operation.start(context.getMonotonicMillis() + getRemainingMillis(), claim);
        // Cancelled last, so that the demand for the tunnels is never interrupted.
        if (previousOperation != null) {
            previousOperation.cancel();
        }
    }

    /** The call must have signed. */
    final PublishOperation getOperation() {
        return Objects.requireNonNull(operation);
    }

    final void cancelOperation() {
        if (operation != null) {
            operation.cancel();
        }
    }

    final boolean hasSigned() {
        return operation != null;
    }

    private void handleGuardPassed(Consumer<OperationResult> callback) {
        if (finished) {
            callback.accept(CANCELLED);
        } else {
            guardedCallback = callback;
            run();
        }
    }

    private void reportResult(OperationResult result) {
        if (!finished) {
            finished = true;
            span.join(Wait.CALL_RESULT, () -> observer.callback().accept(result));
        }
    }
}
