package net.redwater.netdb.core.hosting;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import net.redwater.netdb.core.client.AttemptScheduler;
import net.redwater.netdb.core.client.ClientContext;
import net.redwater.netdb.core.client.OperationGuard;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.client.OperationTracker;
import net.redwater.netdb.core.record.BodyCodec;
import net.redwater.netdb.core.record.ClientPublicKey;
import net.redwater.netdb.core.record.Identity;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.ReaderPolicy;
import net.redwater.netdb.core.record.RecordBody;
import net.redwater.netdb.core.record.RejectionReason;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.runtime.Backoff;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.runtime.Span;
import net.redwater.netdb.core.runtime.Wait;
import org.jspecify.annotations.Nullable;

/** One call of a {@link Publisher}, from its lookup to its result. It decides before each signature whether the call may still sign. */
final class Publish implements PublishOperation.Draft {
    /** A call in a backlog is not signed with less time left, so that the versions before it can be saved. */
    private static final long MIN_STORE_MILLIS = 1000;

    /** Lets the calls of one burst get the result that the last of them has at its timeout. */
    private static final long JOIN_GRACE_MILLIS =
            OperationGuard.CALL_TIMEOUT_MILLIS - AttemptScheduler.OPERATION_TIMEOUT_MILLIS;

    static final OperationResult CANCELLED =
            new OperationResult.Unavailable("the publication was closed, or has yielded to another host");

    private static final OperationResult KEY_REPLACED =
            new OperationResult.Unavailable("a later call on this router uses another key of the service");

    private static final OperationResult READERS_UNKNOWN =
            new OperationResult.Unavailable("the service's current readers could not be looked up");

    private static final OperationResult DELEGATED_AGAIN = new OperationResult.Unavailable(
            "a delegation that was issued after this withdrawal began has published; withdraw again to retire it too");

    private static final OperationResult DELEGATIONS_NOT_RETIRED = new OperationResult.Unavailable(
            "the record is withdrawn, but a later call came before the delegations were retired; withdraw again to retire them");

    /** What a service's publisher needs in order to share the service with other hosts. {@code widenings} are the started ones without a result, and {@code tiedWithdrawals} those that need a tie-breaker. */
    record Host(
            ReaderGuard readers,
            RecordProbe probe,
            CheckedPublishQueue queue,
            SigningHistory history,
            EarlierCalls earlierCalls,
            Set<Publish> widenings,
            Set<Publish> tiedWithdrawals) {}

    /** The parts of a {@link Publisher} that its calls share. {@code host} is null for a router's own record. */
    record Parts(
            ClientContext context,
            Identity owner,
            RecordSigner signer,
            OperationTracker operations,
            OperationGuard guard,
            Backoff backoff,
            @Nullable Host host,
            Consumer<SignedRecord> recordObserver) {}

    /** What the role of a host adds to the conditions of its publishes. */
    interface RoleCheck {
        RoleCheck NONE = new RoleCheck() {};

        /** Returns whether the publish must not sign unless its lookup has read the replicas. */
        default boolean isReadRequired() {
            return false;
        }

        /** Returns whether the publish may supersede {@code version}, which its lookup or a replica has shown. */
        default boolean admitPublish(RecordProbe.Version version) {
            return true;
        }
    }

    private final Parts parts;
    private final ClientContext context;
    private final RecordSigner signer;
    private final @Nullable Host host;

    /** Null for a withdrawal. */
    private final @Nullable RecordBody body;

    private final @Nullable List<ClientPublicKey> clients;
    private final ReaderPolicy policy;
    private final PublishObserver observer;
    private final Span span;

    /** In running time. The timeout includes the lookup and every wait. */
    private final long callMillis;

    /** The running time at which the call reached the loop. Unlike {@code callMillis}, it is never before the caller's call. */
    private final long arrivalMillis;

    private RoleCheck roleCheck = RoleCheck.NONE;
    private Cancellable queueEntry = Cancellable.NONE;
    private @Nullable PublishOperation operation;
    private byte[] encodedBody = new byte[0];

    /** The earlier calls that have signed nothing, and get this call's result. */
    private List<Publish> joinedCalls = new ArrayList<>(0);

    private Cancellable joinTimer = Cancellable.NONE;

    /** False if the call consults neither the network nor the disk before it signs. */
    private boolean checked;

    private boolean lookupFailed;

    /** Whether the call may remove readers, and does not know yet which version its margin must start from. */
    private boolean marginPending;

    /** Whether another host may have signed another change of readers with the version of this call's last record. */
    private boolean tieBreakerPending;

    /** The versions of a concurrent change of readers, which a withdrawal saves in this order before its tie-breaker. */
    private List<Long> tiedVersions = List.of();

    private boolean hasSignedAboveOtherRecord;
    private long signedVersion;
    private boolean signingStopped;
    private boolean finished;

    Publish(Parts parts, @Nullable RecordBody body, ReaderPolicy policy, PublishObserver observer) {
        this.parts = parts;
        context = parts.context();
        signer = parts.signer();
        host = parts.host();
        this.body = body;
        this.policy = policy;
        this.observer = observer;
        span = context.openSpan();
        clients = body instanceof ServiceRecord record ? record.authorizedClients() : null;
        callMillis = context.getCallStartMillis();
        arrivalMillis = context.environment().clock().getRunningMillis();
    }

    /** Starts a service's call after its earlier ones and a lookup. */
    void enqueue(RoleCheck newRoleCheck) {
        roleCheck = newRoleCheck;
        checked = true;
        queueEntry = getHost().queue().submitChecked(this, this::handleLookup, this::finish);
    }

    void start() {
        parts.operations().startCall(this::finish, trackedCallback -> {
            span.join(
                    Wait.CALL_START, () -> parts.guard().runPublish(callMillis, this::startOperation, trackedCallback));
            return Cancellable.NONE;
        });
    }

    /** Ends the call now, so that it signs and sends nothing more. */
    void cancel() {
        signingStopped = true;
        finish(CANCELLED);
        if (operation != null) {
            operation.finish(CANCELLED);
        }
    }

    /** Lets only the version that is already signed continue. */
    void stopSigning() {
        signingStopped = true;
        if (operation == null) {
            finish(KEY_REPLACED);
        }
    }

    boolean isFinished() {
        return finished;
    }

    /** Returns 0 if the call has signed nothing. */
    long getSignedVersion() {
        return signedVersion;
    }

    boolean isWithdrawal() {
        return body == null;
    }

    boolean isHosted() {
        return body != null && hasRoleCheck();
    }

    private boolean hasRoleCheck() {
        return !roleCheck.equals(RoleCheck.NONE);
    }

    @Override
    public @Nullable OperationResult findConflict(SignedRecord newerRecord) {
        parts.recordObserver().accept(newerRecord);
        if (body == null) {
            // The next version retires the delegations. Otherwise a host that keeps publishing could prevent its own
            // retirement.
            tieBreakerPending = false;
        }
        RejectionReason reason =
                signer.findVersionRejection(newerRecord.getHeader().version());
        if (reason == RejectionReason.DELEGATION_SUPERSEDED && checked) {
            getHost().probe().saveRetirement(newerRecord);
        }
        OperationResult failure = reason == null ? findSigningFailure() : new OperationResult.Rejected(reason);
        return failure == null
                        && hasRoleCheck()
                        && !roleCheck.admitPublish(getHost().probe().describeRecord(newerRecord))
                ? CANCELLED
                : failure;
    }

    /**
     * A withdrawal and a removal of readers must not be overridden by a concurrent call that did not know of them. A hosted record is
     * signed again once, which ends a standby's takeover. Only another primary continues after that.
     */
    @Override
    public boolean mayYieldToLaterRecord(SignedRecord laterRecord) {
        if (!checked || (isHosted() && !hasSignedAboveOtherRecord)) {
            return false;
        }
        if (body == null) {
            // Equal sizes show that both or neither have a restriction.
            return laterRecord.isWithdrawal() && laterRecord.getBody().length == encodedBody.length;
        }
        return clients == null || (!marginPending && getHost().readers().hasExactReaders(laterRecord, clients));
    }

    @Override
    public OptionalLong findCheckedTimeMillis(SignedRecord record) {
        if (!checked || body == null) {
            return OptionalLong.empty();
        }
        // A record that the lookup has missed is dated at most the margin earlier, and is stored for a lifetime and a
        // skew.
        NetworkParameters parameters = context.network().parameters();
        return OptionalLong.of(
                lookupFailed
                        ? context.environment().clock().getWallTimeMillis()
                        : record.getHeader().publishTimeMillis()
                                - signer.getMarginMillis()
                                + parameters.serviceLifetimeMillis()
                                + parameters.maxClockSkewMillis());
    }

    @Override
    public SignedRecord signRecord() {
        hasSignedAboveOtherRecord = operation != null;
        if (checked && hasSignedAboveOtherRecord) {
            signer.skipRandomVersions();
        }
        if (body != null) {
            // Without a lookup, a widening must still replace the restriction that floodfills may keep as a retirement.
            boolean changesReaders = mayRemoveReaders() || (lookupFailed && policy == ReaderPolicy.WIDEN);
            tieBreakerPending = changesReaders && !lookupFailed && signer.hasObservedRecord();
            return recordSignature(signer.signRecord(encodedBody, changesReaders));
        }
        encodeWithdrawal();
        if (!tieBreakerPending) {
            return recordSignature(signer.signWithdrawal(encodedBody, arrivalMillis));
        }
        tiedVersions = signer.computeConcurrentChangeVersions();
        return recordSignature(signer.signKnownVersion(encodedBody, tiedVersions.get(0)));
    }

    @Override
    public @Nullable SignedRecord signTieBreaker() {
        if (!tieBreakerPending || findSigningFailure() != null || signer.findVersionRejection(signedVersion) != null) {
            return null;
        }
        for (long version : tiedVersions) {
            if (version > signer.getPreviousVersion()) {
                return recordSignature(signer.signKnownVersion(encodedBody, version));
            }
        }
        tieBreakerPending = false;
        return recordSignature(
                body == null
                        ? signer.signWithdrawalTieBreaker(encodedBody, arrivalMillis)
                        : signer.signTieBreaker(encodedBody));
    }

    @Override
    public @Nullable SignedRecord redateRecord(SignedRecord record) {
        boolean allowed = findSigningFailure() == null && (!isConditional() || signer.canSignConditionally());
        if (body == null && tieBreakerPending) {
            // The announced version has followed the wrong time too.
            encodeWithdrawal();
        }
        SignedRecord redatedRecord = allowed ? signer.redateRecord(record, encodedBody) : null;
        return redatedRecord == null ? null : recordSignature(redatedRecord);
    }

    boolean mayStopWaitingForLookup() {
        return !roleCheck.isReadRequired() && canSignWithoutLookup();
    }

    boolean needsSecondStoreWithoutLookup() {
        return policy == ReaderPolicy.KEEP_RESTRICTION ? mayRemoveReaders() : clients != null;
    }

    /** A lookup that fails long before its timeout has read the replicas. Only the disk or a disputed time withheld its result. */
    boolean mayIgnoreLookupFailure() {
        return (!roleCheck.isReadRequired() || getRemainingMillis() > AttemptScheduler.OPERATION_TIMEOUT_MILLIS / 2)
                && canSignWithoutLookup();
    }

    /** The readers of an earlier widening count only once it is saved. A withdrawal retires the delegations only with its tie-breaker. */
    boolean isAwaitingEarlierCall() {
        return !getHost().tiedWithdrawals().isEmpty() || (!getHost().widenings().isEmpty() && isWideningForbidden());
    }

    /** Returns whether an earlier call with another key of the service has no result yet. */
    boolean followsCallOfOtherKey() {
        return getHost().earlierCalls().hasPendingCall();
    }

    private boolean isWideningForbidden() {
        return policy == ReaderPolicy.KEEP_RESTRICTION && getHost().readers().isWidenedBy(clients);
    }

    private boolean canSignWithoutLookup() {
        return policy == ReaderPolicy.WIDEN || signer.canSignConditionally();
    }

    private boolean isConditional() {
        return lookupFailed && policy == ReaderPolicy.KEEP_RESTRICTION;
    }

    private void handleLookup(RecordProbe.@Nullable Version version) {
        Publish next = getHost().queue().findNextPublish();
        if (next != null && isReplaceableBy(next)) {
            joinCall(next);
            return;
        }
        if (getHost().queue().isStartingBacklog() && getRemainingMillis() < MIN_STORE_MILLIS) {
            finish(OperationResult.Busy.DEFAULT);
            return;
        }
        if (policy == ReaderPolicy.WIDEN && body != null) {
            getHost().widenings().add(this);
        }
        lookupFailed = version == null;
        if (!lookupFailed) {
            signer.handleSuccessfulLookup();
        }
        if (!lookupFailed && mayHideRemoval()) {
            tieBreakerPending = true;
            getHost().tiedWithdrawals().add(this);
        }
        RecordProbe.Version readVersion =
                lookupFailed && roleCheck.isReadRequired() ? getHost().probe().findLastReadVersion() : version;
        if (readVersion == null || roleCheck.admitPublish(readVersion)) {
            start();
        } else {
            cancel();
        }
    }

    /**
     * A master key's withdrawal exceeds the margin of a concurrent removal of readers. So it is first saved with the version of such a
     * change, if there is time for two stores.
     */
    private boolean mayHideRemoval() {
        return body == null
                && parts.owner().delegation() == null
                && getHost().readers().isRestricted()
                && signer.hasObservedRecord()
                && getRemainingMillis() > AttemptScheduler.OPERATION_TIMEOUT_MILLIS * 3 / 4;
    }

    /** Returns whether sealing this restricted record is needless, because {@code next} supersedes it and meets the same conditions. */
    private boolean isReplaceableBy(Publish next) {
        long nowMillis = context.environment().clock().getWallTimeMillis();
        return clients != null
                && clients.equals(next.clients)
                && policy == next.policy
                && roleCheck.equals(next.roleCheck)
                && signer.findRejection(body, nowMillis) == null
                && signer.findRejection(next.body, nowMillis) == null;
    }

    /** Ends this call with the result of {@code next}, or at its own deadline. */
    private void joinCall(Publish next) {
        next.joinedCalls = joinedCalls;
        joinedCalls = new ArrayList<>(0);
        next.joinedCalls.add(this);
        joinTimer =
                context.schedule(getRemainingMillis() + JOIN_GRACE_MILLIS, () -> finish(OperationResult.Busy.DEFAULT));
    }

    private void startOperation(Consumer<OperationResult> guardedCallback) {
        long nowMillis = context.environment().clock().getWallTimeMillis();
        if (host != null) {
            host.earlierCalls().raiseVersion(signer);
        }
        OperationResult failure = findFailure(nowMillis);
        if (failure != null) {
            context.schedule(0, () -> guardedCallback.accept(failure));
            return;
        }
        marginPending = lookupFailed && needsSecondStoreWithoutLookup();
        encodeBody(nowMillis);
        SignedRecord record =
                isConditional() ? recordSignature(signer.signConditionalRecord(encodedBody)) : signRecord();
        storeRecord(record, result -> {
            if (marginPending && result.getServedRecord() != null) {
                storeWithMargin(nowMillis, guardedCallback);
            } else if (body == null && tieBreakerPending && result instanceof OperationResult.Saved) {
                guardedCallback.accept(DELEGATIONS_NOT_RETIRED);
            } else {
                guardedCallback.accept(result);
            }
        });
    }

    /** A withdrawal that needs a tie-breaker announces its version, because a removal of readers can be saved before that arrives. */
    private void encodeWithdrawal() {
        if (host != null) {
            long announcedVersion = tieBreakerPending ? signer.computeWithdrawalVersion(arrivalMillis) : 0;
            encodedBody = host.readers().encodeWithdrawal(context.environment(), lookupFailed, announcedVersion);
        }
    }

    /** A record that lacks its margin must not let a publish of the same list pass for a renewal. */
    private void encodeBody(long startMillis) {
        if (body != null) {
            encodedBody = BodyCodec.encode(
                    context.environment(),
                    parts.owner(),
                    Objects.requireNonNull(body.findLivePart(startMillis))
                            .resolveLifetimes(signer.getPublishTimeMillis()),
                    !marginPending);
        }
    }

    /**
     * Without a lookup, only the save of a version shows that it exceeds every earlier record. A second version then also
     * exceeds the conditional versions of the hosts that know those.
     */
    private void storeWithMargin(long startMillis, Consumer<OperationResult> callback) {
        if (Objects.requireNonNull(operation).isLatestPublish()
                && getRemainingMillis() > 0
                && findSigningFailure() == null) {
            marginPending = false;
            encodeBody(startMillis);
            storeRecord(recordSignature(signer.signRecord(encodedBody, true)), callback);
        } else {
            callback.accept(READERS_UNKNOWN);
        }
    }

    private void storeRecord(SignedRecord record, Consumer<OperationResult> callback) {
        long deadlineMillis = context.getMonotonicMillis() + getRemainingMillis();
        operation = new PublishOperation(context, signer, this, parts.backoff(), record, deadlineMillis, result -> {
            handleResult(result);
            callback.accept(result);
        });
        operation.start();
    }

    long getRemainingMillis() {
        return callMillis
                + AttemptScheduler.OPERATION_TIMEOUT_MILLIS
                - context.environment().clock().getRunningMillis();
    }

    /** Returns why the call must not sign its first version, or null if it may. */
    private @Nullable OperationResult findFailure(long nowMillis) {
        RejectionReason reason = signer.findRejection(body, nowMillis);
        OperationResult failure = reason == null ? findSigningFailure() : new OperationResult.Rejected(reason);
        if (failure != null) {
            return failure;
        }
        if (getRemainingMillis() <= 0) {
            return context.admission().isOverloaded()
                    ? OperationResult.Busy.DEFAULT
                    : new OperationResult.Unavailable(
                            "the lookup of the service's current readers took the whole timeout");
        }
        return lookupFailed && !canSignWithoutLookup() ? READERS_UNKNOWN : null;
    }

    /** Returns why the call must not sign any version now, or null if it may. */
    private @Nullable OperationResult findSigningFailure() {
        if (signingStopped) {
            return KEY_REPLACED;
        }
        if (signer.isRetirementAnnounced() || (checked && getHost().probe().isKeyRetired())) {
            return new OperationResult.Rejected(RejectionReason.DELEGATION_SUPERSEDED);
        }
        if (isWideningForbidden()) {
            return new OperationResult.Rejected(RejectionReason.READERS_WIDENED);
        }
        return body == null && signer.hasObservedDelegationAfter(arrivalMillis) ? DELEGATED_AGAIN : null;
    }

    private boolean mayRemoveReaders() {
        return clients != null
                && (signer.hasUnseenPredecessor()
                        || getHost()
                                .history()
                                .mayRemoveReaders(clients, getHost().readers()));
    }

    private SignedRecord recordSignature(SignedRecord record) {
        signedVersion = record.getHeader().version();
        observer.signatureListener().accept(record);
        if (host != null) {
            host.earlierCalls().stopSigning();
            host.history().recordSignature(record.getStamp(), clients);
            if (body != null) {
                host.readers().handleSignedRecord(record, clients);
            }
        }
        return record;
    }

    private void handleResult(OperationResult result) {
        if (checked && result instanceof OperationResult.Saved saved) {
            // A save intersects every earlier one, so no replica has shown a missed change of readers.
            signer.handleObservedRecord(saved.record());
        }
        SignedRecord servedRecord = result.getServedRecord();
        if (host != null && servedRecord != null) {
            host.readers().handleSavedRecord(servedRecord);
            if (!marginPending) {
                host.history().recordSave(signedVersion);
            }
        }
    }

    private void finish(OperationResult result) {
        if (!finished) {
            finished = true;
            if (host != null) {
                host.widenings().remove(this);
                host.tiedWithdrawals().remove(this);
            }
            joinTimer.cancel();
            queueEntry.cancel();
            joinedCalls.forEach(call -> call.finish(result));
            span.join(Wait.CALL_RESULT, () -> observer.callback().accept(result));
        }
    }

    private Host getHost() {
        return Objects.requireNonNull(host);
    }
}
