package net.redwater.netdb.core.hosting;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import net.redwater.netdb.core.client.AttemptScheduler;
import net.redwater.netdb.core.client.OperationGuard;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.Delegation;
import net.redwater.netdb.core.record.HostRole;
import net.redwater.netdb.core.record.Rank;
import net.redwater.netdb.core.record.ReaderPolicy;
import net.redwater.netdb.core.record.RejectionReason;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.runtime.Clock;
import org.jspecify.annotations.Nullable;

/** One publish or withdrawal of a service. Its {@link PublishQueue} gets it the term and the knowledge that it needs, and lets it sign. */
final class ServicePublish extends Publish {
    private static final OperationResult KEY_REPLACED =
            new OperationResult.Unavailable("a later call on this router uses another key of the service");
    private static final OperationResult DELEGATED_AGAIN = new OperationResult.Unavailable(
            "a delegation that was issued after this withdrawal began has published; withdraw again to retire it too");

    /** Lets a call get the more specific result of the lookup, claim or later call for which it waits. */
    private static final long RESULT_GRACE_MILLIS =
            OperationGuard.CALL_TIMEOUT_MILLIS - AttemptScheduler.OPERATION_TIMEOUT_MILLIS;

    /** What the role of a host adds to the conditions of its publishes. */
    interface RoleCheck {
        RoleCheck NONE = new RoleCheck() {};

        /** Returns null unless the router republishes the record. */
        default @Nullable HostRole findRole() {
            return null;
        }

        /** Returns whether the publish must neither claim nor sign before a lookup has read the replicas. */
        default boolean isReadRequired() {
            return false;
        }

        /** Returns whether the publish may supersede {@code version}, which a lookup or the replicas have shown. */
        default boolean admitPublish(RecordProbe.Version version) {
            return true;
        }
    }

    private enum State {
        AWAITING_GUARD,
        QUEUED,
        STORING,
        /** It has signed nothing, and gets the result of a later call. */
        JOINED,
        FINISHED
    }

    /** Null for a withdrawal. */
    final @Nullable ServiceRecord body;

    final ReaderPolicy policy;
    final RoleCheck roleCheck;

    private final ServiceHost host;
    private final PublishQueue queue;

    /** The running time at which the call reached the loop. It is never before the caller's call. */
    private final long arrivalMillis;

    /** The earlier calls that get this call's result. */
    private List<ServicePublish> joinedCalls = new ArrayList<>(0);

    private State state = State.AWAITING_GUARD;
    private Cancellable waitTimer = Cancellable.NONE;
    private long signMonotonicMillis;
    private boolean signingStopped;

    ServicePublish(
            Parts parts,
            ServiceHost host,
            PublishQueue queue,
            @Nullable ServiceRecord body,
            ReaderPolicy policy,
            RoleCheck roleCheck,
            PublishObserver observer) {
        super(parts, observer);
        this.host = host;
        this.queue = queue;
        this.body = body;
        this.policy = policy;
        this.roleCheck = roleCheck;
        arrivalMillis = context.environment().clock().getRunningMillis();
    }

    @Override
    void run() {
        awaitTurn();
        queue.addCall(this);
    }

    @Override
    void finish(OperationResult result) {
        if (state != State.FINISHED) {
            state = State.FINISHED;
            waitTimer.cancel();
            queue.removeCall(this);
            joinedCalls.forEach(call -> call.finish(result));
            super.finish(result);
        }
    }

    /** Ends the call now, so that it signs and sends nothing more. */
    void cancel() {
        finish(CANCELLED);
    }

    /** Lets only the record that is already being stored continue. */
    void stopSigning() {
        signingStopped = true;
        if (state != State.STORING && state != State.JOINED) {
            finish(KEY_REPLACED);
        }
    }

    boolean isQueued() {
        return state == State.QUEUED;
    }

    boolean isFinished() {
        return state == State.FINISHED;
    }

    boolean isHosted() {
        return body != null && !roleCheck.equals(RoleCheck.NONE);
    }

    boolean isWidening() {
        return body != null && policy == ReaderPolicy.WIDEN;
    }

    /** Returns whether the restrictions that the host knows forbid the call (T4). */
    boolean isWideningForbidden() {
        return body != null && policy == ReaderPolicy.KEEP_RESTRICTION && host.isWidenedBy(body.authorizedClients());
    }

    /** Returns whether the newest record may forbid the call. */
    boolean mayBeRejected() {
        return policy == ReaderPolicy.KEEP_RESTRICTION || roleCheck.isReadRequired();
    }

    /** Returns the lowest generation in which the call may sign. A master key's withdrawal retires the delegations issued until its call. */
    long computeMinGeneration() {
        if (body != null || parts.owner().delegation() != null) {
            return 0;
        }
        Clock clock = context.environment().clock();
        // Without the service's clock offset, which would also retire the delegations of the next 2 s.
        long callTimeMillis = clock.getPublishTimeMillis() - (clock.getRunningMillis() - arrivalMillis);
        return Math.max(host.getDelegatedGeneration() + 1, Delegation.computeRetiringGeneration(callTimeMillis));
    }

    /** Returns why the call must not sign, whatever the readers are, or null if it may. */
    @Nullable
    OperationResult findFailure() {
        RejectionReason reason = host.findRejection(body);
        if (signingStopped) {
            return KEY_REPLACED;
        }
        if (host.isKeyRetired()) {
            return hasSigned() && !host.isKeyRetiredByRecord()
                    ? Publisher.RETIRED_AFTER_SIGNATURE
                    : new OperationResult.Rejected(RejectionReason.DELEGATION_SUPERSEDED);
        }
        if (reason != null) {
            // Its earlier record may take effect.
            return hasSigned()
                    ? new OperationResult.Unavailable(
                            "the record cannot be published again: " + reason.getDescription())
                    : new OperationResult.Rejected(reason);
        }
        return body == null && parts.owner().delegation() == null && host.hasObservedDelegationAfter(arrivalMillis)
                ? DELEGATED_AGAIN
                : null;
    }

    /** Returns whether sealing this restricted record is needless, because {@code next} supersedes it and meets the same conditions. */
    boolean isReplaceableBy(ServicePublish next) {
        return body != null
                && next.body != null
                && body.authorizedClients() != null
                && Objects.equals(body.authorizedClients(), next.body.authorizedClients())
                && policy == next.policy
                && roleCheck.equals(next.roleCheck)
                && next.findFailure() == null;
    }

    /** Ends this call with the result of {@code next}, or at its own deadline. */
    void joinCall(ServicePublish next) {
        state = State.JOINED;
        next.joinedCalls = joinedCalls;
        joinedCalls = new ArrayList<>(0);
        next.joinedCalls.add(this);
    }

    void signRecord(Rank term, @Nullable PublishOperation claim) {
        state = State.STORING;
        waitTimer.cancel();
        signMonotonicMillis = context.getMonotonicMillis();
        storeRecord(host.signRecord(term, body, roleCheck.findRole()), claim);
    }

    @Override
    public void handleNewerHeader(SignedRecord newerHeader) {
        host.handleShownHeader(newerHeader);
        PublishOperation operation = getOperation();
        if (host.term.isOwnStamp(newerHeader.getStamp()) || operation.isSavedBefore(newerHeader)) {
            return;
        }
        OperationResult failure = findFailure();
        if (failure == null && !newerHeader.isClaim() && isWideningForbidden()) {
            failure = new OperationResult.Rejected(RejectionReason.READERS_WIDENED);
        }
        if (failure != null) {
            if (host.isKeyRetired()) {
                // They would learn that only after their backoff.
                queue.getEarlierStoringCalls(this).forEach(call -> call.handleNewerHeader(newerHeader));
            }
            finish(failure);
        } else if (!newerHeader.isClaim() && !roleCheck.admitPublish(host.probe.describeRecord(newerHeader))) {
            cancel();
        } else if (state == State.STORING && signer.isLatest(operation.getRecord())) {
            // An earlier call would supersede the later one, whose save completes it.
            operation.cancel();
            awaitTurn();
            queue.repeatCall(this);
        }
    }

    @Override
    public void handleFutureDate() {
        SignedRecord record =
                findFailure() == null ? host.redateRecord(getOperation().getRecord(), body) : null;
        if (record != null) {
            storeRecord(record);
        }
    }

    @Override
    public void handleResult(OperationResult result) {
        SignedRecord servedRecord = result.getServedRecord();
        if (servedRecord != null) {
            host.handleSavedRecord(servedRecord, signMonotonicMillis);
            host.repair.recordSave(getOperation().getRecord(), result);
        } else if (getOperation().isBlockedByGaps()) {
            // Their gaps may be waiting for a fresh term (T11).
            host.term.endTerm(getOperation().getRecord().getHeader().rank().getTerm());
        }
        if (result instanceof OperationResult.Saved) {
            // Their stores may be fenced in an epoch that this record no longer needs.
            queue.getEarlierStoringCalls(this).forEach(call -> call.finish(result));
        }
        finish(result);
    }

    @Override
    public boolean needsWideSave(SignedRecord record, RoutingKey routingKey) {
        return host.repair.needsWideSave(record, routingKey);
    }

    private void awaitTurn() {
        state = State.QUEUED;
        waitTimer = context.schedule(
                getRemainingMillis() + RESULT_GRACE_MILLIS,
                () -> finish(state == State.JOINED ? OperationResult.Busy.DEFAULT : describeExpiredCall(context)));
    }
}
