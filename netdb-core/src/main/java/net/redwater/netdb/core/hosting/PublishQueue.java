package net.redwater.netdb.core.hosting;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import net.redwater.netdb.core.client.AttemptScheduler;
import net.redwater.netdb.core.client.ClientContext;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.Rank;
import net.redwater.netdb.core.record.RejectionReason;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.TermRules;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Backoff;
import net.redwater.netdb.core.runtime.Cancellable;
import org.jspecify.annotations.Nullable;

/**
 * Lets the calls of one key of a service sign in their order (R18). If the first needs a lookup or a claim, the queue runs one, which serves every
 * call that was waiting at its start. Stores overlap.
 */
final class PublishQueue implements PublishOperation.Listener {
    /** A call is not signed with less time left while later ones wait, so that the records before it can be saved. */
    private static final long MIN_STORE_MILLIS = 1000;

    /** A call waits this long for the earlier calls of other keys, which its signature would end. */
    private static final long MAX_OTHER_KEY_WAIT_MILLIS = 2000;

    /** A lookup then accepts provisional answers, so that a claim and a store can follow. */
    private static final long MAX_SEARCH_MILLIS = 2000;

    /** After more conflicts than this, a call skips every second slot at random. */
    private static final int MIN_SKIPPING_CONFLICT_COUNT = 3;

    /** A call has time for several slots. */
    private static final long MAX_SLOT_MILLIS = 2048;

    /** The attempts of a claim are as close as those of a lookup, because a store must follow within the same call. */
    private static final long INITIAL_CLAIM_BACKOFF_MILLIS = 100;

    private static final long MAX_CLAIM_BACKOFF_MILLIS = 1600;

    private static final OperationResult FORMER_EPOCH_UNREAD = new OperationResult.Unavailable(
            "the network's time has moved into another epoch, and the service's readers are unknown until the former time's records have expired");

    private enum State {
        IDLE,
        LOOKING_UP,
        CLAIMING,
        /** Until the timer: for the next task, a verified clock, the calls of another key, or a competing host. */
        WAITING
    }

    private final Publish.Parts parts;
    private final ClientContext context;
    private final ServiceHost host;

    /** The calls that have yet to sign. */
    private final Deque<ServicePublish> waitingCalls = new ArrayDeque<>();

    /** The waiting calls that preceded the start of the lookup or claim in progress, and those that preceded a successful one. */
    private final Set<ServicePublish> servedCalls = new HashSet<>();

    private final Set<ServicePublish> informedCalls = new HashSet<>();

    /** The calls that have signed and have no result, in the order of their ranks. */
    private final Set<ServicePublish> storingCalls = new LinkedHashSet<>();

    /** The widenings that have signed and have no result. Their readers count only once they are saved. */
    private final Set<ServicePublish> storingWidenings = new HashSet<>();

    /** The calls that other keys of the service began on this router before this queue was created, latest first. */
    private final List<ServicePublish> otherKeysCalls = new ArrayList<>();

    private State state = State.IDLE;
    private Cancellable work = Cancellable.NONE;

    /** The last claim, until a record has been signed. Its store reuses the tunnel and the price of the grants. */
    private @Nullable PublishOperation claim;

    /** What the last lookup or the last grants have shown. */
    private RecordProbe.@Nullable Version version;

    /** The refusals by higher terms since the queue was last empty without a store. */
    private int conflictCount;

    /** The monotonic time at which the last claim began, and the time from the last one's start to its grant or refusal. */
    private long claimStartMillis;

    private long claimMillis;

    PublishQueue(Publish.Parts parts, ServiceHost host) {
        this.parts = parts;
        this.host = host;
        context = parts.context();
    }

    void addCall(ServicePublish call) {
        if (waitingCalls.isEmpty()) {
            conflictCount = 0;
        }
        waitingCalls.add(call);
        scheduleAdvance();
    }

    /** {@code call} has signed the latest record, which a higher term has fenced. */
    void repeatCall(ServicePublish call) {
        storingCalls.remove(call);
        storingWidenings.remove(call);
        waitingCalls.addFirst(call);
        if (state == State.IDLE || state == State.WAITING) {
            handleConflict();
        }
    }

    void removeCall(ServicePublish call) {
        waitingCalls.remove(call);
        servedCalls.remove(call);
        informedCalls.remove(call);
        storingCalls.remove(call);
        storingWidenings.remove(call);
        if (waitingCalls.isEmpty()) {
            enterState(State.IDLE);
        } else {
            scheduleAdvance();
        }
    }

    /** Adds the pending calls of the preceding publisher, latest first, and the calls that preceded those. */
    void followCalls(List<ServicePublish> pendingCalls, PublishQueue precedingQueue) {
        otherKeysCalls.addAll(pendingCalls);
        otherKeysCalls.addAll(precedingQueue.otherKeysCalls);
        otherKeysCalls.removeIf(ServicePublish::isFinished);
    }

    /** Returns the calls without a result that have signed before {@code call}, which is storing. */
    List<ServicePublish> getEarlierStoringCalls(ServicePublish call) {
        return storingCalls.contains(call)
                ? storingCalls.stream().takeWhile(other -> !other.equals(call)).toList()
                : List.of();
    }

    boolean hasOtherKeysCall() {
        return !otherKeysCalls.stream().allMatch(ServicePublish::isFinished);
    }

    void stopOtherKeysCalls() {
        List<ServicePublish> calls = List.copyOf(otherKeysCalls);
        otherKeysCalls.clear();
        calls.forEach(ServicePublish::stopSigning);
    }

    @Override
    public void handleNewerHeader(SignedRecord newerHeader) {
        claimMillis = context.getMonotonicMillis() - claimStartMillis;
        host.handleShownHeader(newerHeader);
        if (!newerHeader.isClaim()) {
            ServicePublish call = waitingCalls.element();
            // A call that this record forbids must not depose its host.
            if (!call.roleCheck.admitPublish(host.probe.describeRecord(newerHeader))) {
                call.cancel();
            }
        }
        if (!waitingCalls.isEmpty()) {
            handleConflict();
        }
    }

    @Override
    public void handleFutureDate() {
        if (Objects.requireNonNull(claim).getRecord().getHeader().publishTimeMillis()
                > parts.signer().getPublishTimeMillis()) {
            waitFor(0);
        }
    }

    @Override
    public void handleResult(OperationResult result) {
        claimMillis = context.getMonotonicMillis() - claimStartMillis;
        PublishOperation operation = Objects.requireNonNull(claim);
        if (!(result instanceof OperationResult.Saved)) {
            failServedCalls(result);
            return;
        }
        if (operation.getShownRecords().findNewestRecord() == null
                && operation.missesFormerEpoch()
                && waitingCalls.element().mayBeRejected()
                && !host.remembersRecord()) {
            failServedCalls(FORMER_EPOCH_UNREAD);
            return;
        }
        RecordProbe.Version shownVersion = host.handleGrants(operation.getShownRecords());
        host.term.handleShownClaim(operation.getShownRecords().getHighestRank().getTerm());
        if (host.term.handleGrant(operation.getRecord())) {
            informServedCalls(shownVersion);
        } else {
            handleConflict();
        }
    }

    @Override
    public boolean needsWideSave(SignedRecord header, RoutingKey routingKey) {
        return TermRules.raisesGeneration(header.getHeader().rank(), new Rank(host.getRecordGeneration(), 0, 0, 0));
    }

    private void handleConflict() {
        informedCalls.clear();
        waitFor(conflictCount++ == 0 ? 0 : computeSlotDelayMillis());
    }

    /**
     * Returns the time until the next slot begins. Competing hosts then claim together, and the highest claim has the whole slot for its store.
     * After random delays they would keep deposing each other. Slots are powers of two, so those of slower hosts begin with one of faster hosts.
     */
    private long computeSlotDelayMillis() {
        long slotMillis = Math.min(MAX_SLOT_MILLIS, 2 * Long.highestOneBit(1 + claimMillis + claimMillis / 4));
        // If the slot is too short, two hosts could otherwise depose each other in turns for good.
        int slotCount = conflictCount > MIN_SKIPPING_CONFLICT_COUNT
                ? 1 + context.environment().random().nextInt(2)
                : 1;
        return slotCount * slotMillis - Math.floorMod(parts.signer().getPublishTimeMillis(), slotMillis);
    }

    private void scheduleAdvance() {
        if (state == State.IDLE) {
            waitFor(0);
        }
    }

    private void waitFor(long delayMillis) {
        enterState(State.WAITING);
        work = context.schedule(delayMillis, this::advanceQueue);
    }

    private void enterState(State newState) {
        work.cancel();
        work = Cancellable.NONE;
        servedCalls.clear();
        state = newState;
    }

    /** Takes one step for the first call. It signs at most one per task, because sealing a record for 127 clients takes about 10 ms. */
    private void advanceQueue() {
        enterState(State.IDLE);
        ServicePublish call = waitingCalls.peek();
        if (call != null) {
            call.runStep(() -> advanceCall(call));
        }
    }

    private void advanceCall(ServicePublish call) {
        long remainingMillis = call.getRemainingMillis();
        if (!context.environment().clock().isVerified()
                || (hasOtherKeysCall()
                        && AttemptScheduler.OPERATION_TIMEOUT_MILLIS - remainingMillis < MAX_OTHER_KEY_WAIT_MILLIS)) {
            waitFor(Republisher.CLOCK_POLL_INTERVAL_MILLIS);
            return;
        }
        OperationResult failure = call.findFailure();
        if (failure != null || remainingMillis <= 0) {
            call.finish(failure != null ? failure : Publish.describeExpiredCall(context));
            return;
        }
        if (!storingWidenings.isEmpty() && call.isWideningForbidden()) {
            return;
        }
        boolean isInformed = informedCalls.contains(call);
        if (isInformed && !admitCall(call)) {
            return;
        }
        long minGeneration = call.computeMinGeneration();
        Rank heldTerm = host.findNextTerm(call.body, minGeneration);
        // Claims would depose the active host each time that a forbidden call is retried.
        boolean needsRead = call.roleCheck.isReadRequired() || call.isWideningForbidden();
        if (!isInformed
                && call.body != null
                && !call.isWideningForbidden()
                && host.repair.needsClaim(needsRead || host.needsLookup(call.body))) {
            // The grants show what the lookup would, and the call is admitted by them.
            needsRead = false;
        } else if (heldTerm != null) {
            if (isInformed || !(needsRead || host.needsLookup(call.body))) {
                signCall(call, heldTerm);
                return;
            }
            // No lookup succeeds while the replicas hold a future-dated record, but grants show it.
            if (needsRead || !parts.signer().isLastRecordFutureDated()) {
                startLookup();
                return;
            }
        }
        Rank term = host.term.chooseTerm(Math.max(minGeneration, host.getKnownGeneration()));
        if (term == null) {
            call.finish(new OperationResult.Rejected(RejectionReason.VERSIONS_EXHAUSTED));
        } else if (!isInformed
                && (needsRead
                        || (call.mayBeRejected() && host.term.raisesGeneration(term, host.getRecordGeneration())))) {
            startLookup();
        } else {
            startClaim(term);
        }
    }

    /** Applies T4 to what the replicas have shown. Returns false if that has ended the call. */
    private boolean admitCall(ServicePublish call) {
        if (!call.roleCheck.admitPublish(Objects.requireNonNull(version))) {
            call.cancel();
        } else if (call.isWideningForbidden()) {
            call.finish(new OperationResult.Rejected(RejectionReason.READERS_WIDENED));
        }
        return call.isQueued() && state == State.IDLE;
    }

    private void signCall(ServicePublish call, Rank term) {
        waitingCalls.remove();
        boolean isInformed = informedCalls.remove(call);
        ServicePublish next = waitingCalls.peek();
        if (next != null) {
            waitFor(0);
        }
        if (next != null
                && call.isReplaceableBy(next)
                && (informedCalls.contains(next) || (!isInformed && !host.needsLookup(next.body)))) {
            call.joinCall(next);
        } else if (next != null && call.getRemainingMillis() < MIN_STORE_MILLIS) {
            call.finish(OperationResult.Busy.DEFAULT);
        } else {
            if (call.isWidening()) {
                storingWidenings.add(call);
            }
            storingCalls.add(call);
            call.signRecord(term, claim);
            claim = null;
            stopOtherKeysCalls();
        }
    }

    private void startLookup() {
        enterState(State.LOOKING_UP);
        servedCalls.addAll(waitingCalls);
        Cancellable lookup = host.probe.findNewestVersion(this::informServedCalls, this::handleLookupFailure);
        Cancellable searchTimer = waitingCalls.element().body == null || host.term.findNextTerm(false) == null
                ? context.schedule(MAX_SEARCH_MILLIS, host.probe::endSearches)
                : Cancellable.NONE;
        work = () -> {
            lookup.cancel();
            searchTimer.cancel();
        };
    }

    private void handleLookupFailure(OperationResult failure, RecordProbe.@Nullable Version readVersion) {
        if (readVersion != null && (readVersion.record() != null || host.remembersRecord())) {
            informServedCalls(readVersion);
        } else {
            // The last known record of a lookup has no meaning in the result of a publish.
            failServedCalls(
                    failure instanceof OperationResult.Unavailable unavailable
                            ? new OperationResult.Unavailable(unavailable.message())
                            : failure);
        }
    }

    private void startClaim(Rank term) {
        enterState(State.CLAIMING);
        claimStartMillis = context.getMonotonicMillis();
        servedCalls.addAll(waitingCalls);
        waitingCalls.element().reportClaim(term);
        Backoff backoff =
                new Backoff(context.environment().random(), INITIAL_CLAIM_BACKOFF_MILLIS, MAX_CLAIM_BACKOFF_MILLIS);
        claim = new PublishOperation(context, parts.signer(), backoff, host.term.signClaim(term), this);
        work = claim::cancel;
        claim.start(context.getMonotonicMillis() + waitingCalls.getLast().getRemainingMillis(), null);
    }

    private void informServedCalls(RecordProbe.Version shownVersion) {
        version = shownVersion;
        informedCalls.addAll(servedCalls);
        advanceQueue();
    }

    private void failServedCalls(OperationResult failure) {
        List<ServicePublish> calls =
                waitingCalls.stream().filter(servedCalls::contains).toList();
        waitFor(0);
        calls.forEach(call -> call.finish(failure));
    }
}
