package net.redwater.netdb.core.client;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import net.redwater.netdb.core.directory.CompletionRules;
import net.redwater.netdb.core.directory.DirectoryReply;
import net.redwater.netdb.core.directory.ProofOfWork;
import net.redwater.netdb.core.directory.StoreQuery;
import net.redwater.netdb.core.directory.StoreQuery.Delivery;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.overload.AttemptQueue;
import net.redwater.netdb.core.overload.PathDelay;
import net.redwater.netdb.core.overload.Priority;
import net.redwater.netdb.core.record.Delegation;
import net.redwater.netdb.core.record.Rank;
import net.redwater.netdb.core.record.RejectionReason;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.Quorum;
import net.redwater.netdb.core.routing.ReplicaGroups;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Backoff;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.tunnel.Tunnel;
import net.redwater.netdb.core.wire.RequestType;
import org.jspecify.annotations.Nullable;

/** Saves one record or claim under one routing key: asks every replica until the {@link WriteTally} allows a result. */
public final class StoreOperation implements AttemptScheduler.Operation {
    /** Includes the time in which the pool notices that the response is late, and builds a second tunnel. */
    private static final long MIN_FAN_OUT_MILLIS = 900;

    /** The replicas of each group that ask for the upload at once. The fastest gets it, and the rest cost a datagram. */
    private static final int FLOOD_CANDIDATES_PER_GROUP = 2;

    /** Covers an upload and its flood. An attempt that uploads to all replicas usually finds the record on most of them. */
    private static final long FLOOD_FAN_OUT_TIMEOUT_MILLIS = 1200;

    private static final long UPLOAD_FAN_OUT_TIMEOUT_MILLIS = 800;

    /** Time for retransmissions in the tunnel, within the attempt that confirmations must fit. */
    private static final long ATTEMPT_MARGIN_MILLIS = 600;

    /** The publish that this store is a part of. */
    public interface Listener {
        /** Reports a newer record or claim that another host, or a forgotten run of this one, signed, or a later one of this publisher. Returns whether that has ended this store. */
        boolean handleNewerRecord(SignedRecord newerRecord);

        /** Reports that honest replicas refuse the record as future-dated. Returns whether that has ended this store. */
        boolean handleFutureDate();

        void handleResult(OperationResult result);
    }

    private final ClientContext context;
    private final RoutingKey routingKey;
    private final SignedRecord record;
    private final Listener listener;
    private final PendingStores pendingStores;
    private final ReplicaReplies replies = new ReplicaReplies();
    private final WriteTally tally;
    private final AttemptScheduler scheduler;
    private final WorkSolver solver;
    /** The tunnels through which a claim got a response without replies. */
    private final Set<Tunnel> emptyTunnels = new HashSet<>();

    private int responseCount;

    /** The tunnel of the first attempt, if it is not the pool's choice; later that of the response which made the strongest quorum. */
    private @Nullable Tunnel provenTunnel;

    /** From this monotonic time on, a claim takes any quorum, so that its store has time. */
    private long claimCutoffMillis;

    private Cancellable claimTimer = Cancellable.NONE;

    private long maxConfirmationCount;

    /** The strongest quorum that has existed at any time. Confirmations expire, but a save does not. */
    private WriteTally.Strength strength = WriteTally.Strength.NONE;

    /** The record that this quorum holds: {@code record}, or that of a later store of the publisher. */
    private SignedRecord storedRecord;

    /** The monotonic time until which the first attempt's response is expected. */
    private long firstResponseDueMillis = Long.MIN_VALUE;

    /** {@code backoff} spaces the attempts. It outlasts the store, so that a publisher's attempts get rarer in an outage. {@code shownRecords} gets the records of a claim's grants. */
    public StoreOperation(
            ClientContext context,
            Backoff backoff,
            RoutingKey routingKey,
            SignedRecord record,
            ShownRecords shownRecords,
            boolean needsWideSave,
            Listener listener) {
        // No claim completes another.
        pendingStores = record.isClaim() ? new PendingStores() : context.pendingStores();
        this.context = context;
        this.routingKey = routingKey;
        this.record = record;
        this.listener = listener;
        tally = new WriteTally(context, routingKey, record, replies, shownRecords, needsWideSave);
        storedRecord = record;
        WorkBudget budget = context.workBudget();
        AttemptScheduler.Settings settings = new AttemptScheduler.Settings(
                budget.isRenewalDue() ? AttemptQueue.Rank.RENEWAL : AttemptQueue.Rank.PUBLISH,
                budget.isPublishDue() ? Priority.UPKEEP : Priority.FIRST_ATTEMPT,
                backoff);
        scheduler = new AttemptScheduler(context, this, settings, context.lane().createTicket());
        solver = new WorkSolver(
                context.environment(), new StoreQuery(routingKey, record.getStamp()), scheduler::retryNow);
    }

    /** The first attempt takes {@code preferredTunnel} if the pool still offers it. Meanwhile the solver searches for {@code workBits}, unless that is 0. */
    public void start(long deadlineMillis, @Nullable Tunnel preferredTunnel, int workBits) {
        if (workBits > 0) {
            solver.solveBits(workBits);
        }
        provenTunnel = preferredTunnel;
        pendingStores.addStore(this);
        if (record.isClaim()) {
            long delayMillis = (deadlineMillis - context.getMonotonicMillis()) / 2;
            claimCutoffMillis = context.getMonotonicMillis() + delayMillis;
            claimTimer = context.schedule(delayMillis, () -> {
                if (strength != WriteTally.Strength.NONE) {
                    finish(createResult());
                }
            });
        }
        scheduler.start(deadlineMillis);
    }

    public void cancel() {
        pendingStores.removeStore(this);
        claimTimer.cancel();
        scheduler.stop();
        solver.stop();
    }

    RoutingKey getRoutingKey() {
        return routingKey;
    }

    /** {@code other} has the same routing key, and therefore the same master key. */
    boolean hasSameSigner(StoreOperation other) {
        return Arrays.equals(findDelegatedKey(), other.findDelegatedKey());
    }

    private byte @Nullable [] findDelegatedKey() {
        Delegation delegation = record.getHeader().delegation();
        return delegation == null ? null : delegation.signingKey();
    }

    /** Counts attempts, because each one avoids the tunnels that lost the others. While attempts are refused, only responses count. */
    int getProgress() {
        return context.lane().isCongested() ? responseCount : scheduler.getAttemptCount();
    }

    Rank getRank() {
        return record.getHeader().rank();
    }

    public boolean hasSave() {
        return strength.compareTo(WriteTally.Strength.SAVE) >= 0;
    }

    public @Nullable Tunnel findProvenTunnel() {
        return provenTunnel;
    }

    /** Returns the proof of work that this store has last decided to pay, or 0. */
    public int getOfferedBits() {
        return solver.getTargetBits();
    }

    /** Returns whether replicas that are catching up have kept the record from being saved. */
    public boolean isBlockedByGaps() {
        return tally.isBlockedByGaps(getGroups());
    }

    public boolean hasClosestSave() {
        return strength.compareTo(WriteTally.Strength.CLOSEST_SAVE) >= 0;
    }

    boolean isAwaitingFirstResponse() {
        return responseCount == 0 && context.getMonotonicMillis() < firstResponseDueMillis;
    }

    @Override
    public boolean isRedundant() {
        return pendingStores.isOvertaken(this)
                || (scheduler.getAttemptCount() == 0 && pendingStores.isPredecessorInFlight(this));
    }

    @Override
    public boolean isTableUsable() {
        return context.membership().isWritable();
    }

    @Override
    public boolean prefersTunnel(Tunnel tunnel) {
        return scheduler.getAttemptCount() == 0 && tunnel.equals(provenTunnel);
    }

    @Override
    public @Nullable Request createRequest(Attempt attempt) {
        // Every attempt asks every replica, because earlier confirmations may be too old by the time it ends.
        List<Contact> targets = ReplicaGroups.findMembers(context.membership().getWriteTables(), routingKey).stream()
                .filter(attempt::canReach)
                .sorted(Comparator.comparing(tally::hasConfirmed))
                .limit(Request.MAX_TARGETS)
                .toList();
        if (targets.isEmpty()) {
            return null;
        }
        // Uploads to all replicas bypass one that does not flood, but in an overload the last relay cannot afford them.
        boolean refused = solver.getQuery().workNonce() != 0
                || getGroups().senior().stream().anyMatch(replies::isBusy);
        // A claim is small enough to afford that at once. A hedge mostly follows an attempt that awaits silent
        // replicas, and need not wait as long for them.
        boolean isHedge = attempt.index() == 1 && context.lane().hasSlack();
        boolean uploadToAll = (responseCount > 0 || record.isClaim() || isHedge) && !refused;
        long roundTripMillis = attempt.tunnel().getRoundTripMillis();
        getFanOutMillis(attempt)
                .ifPresent(fanOutMillis ->
                        firstResponseDueMillis = attempt.startMillis() + roundTripMillis + fanOutMillis);
        // On a slow path no confirmation is prompt, however early the last relay responds.
        long maxTimeoutMillis = context.admission().getPathDelayMillis() >= PathDelay.SIGNIFICANT_MILLIS
                ? Request.MAX_TIMEOUT_MILLIS
                : StoreQuery.ATTEMPT_MILLIS - ATTEMPT_MARGIN_MILLIS - roundTripMillis;
        long timeoutMillis = Math.max(
                uploadToAll && !awaitsAttachment(targets)
                        ? UPLOAD_FAN_OUT_TIMEOUT_MILLIS
                        : FLOOD_FAN_OUT_TIMEOUT_MILLIS,
                Math.min(roundTripMillis, maxTimeoutMillis));
        return new Request(
                uploadToAll
                        ? targets.stream()
                                .map(replica -> createTarget(replica, Delivery.UPLOAD_ONLY))
                                .toList()
                        : createFloodTargets(targets),
                responseCount >= 2 || tally.isProvisional(getGroups())
                        ? List.of()
                        : CompletionRules.create(targets, tally.getConfirmedQuorums(), member -> false),
                attempt.index() == 0 ? 1 : Request.MAX_ATTACHMENTS,
                record.getBytes(),
                uploadToAll,
                (int) timeoutMillis);
    }

    /** A claim whose replicas have begun to grant it may need the time for a pull of their record too. */
    private boolean awaitsAttachment(List<Contact> targets) {
        return record.isClaim() && targets.stream().anyMatch(replica -> replies.findReply(replica) != null);
    }

    /** Draws the candidates for the flood from both groups, so that Sybils in one of them cannot be all candidates. */
    private List<Request.Target> createFloodTargets(List<Contact> replicas) {
        ReplicaGroups groups = getGroups();
        List<Contact> candidates = new ArrayList<>();
        for (List<Contact> group : List.of(groups.closest(), groups.senior())) {
            List<Contact> remaining = new ArrayList<>(group);
            remaining.retainAll(replicas);
            remaining.removeAll(candidates);
            for (int count = 0; count < FLOOD_CANDIDATES_PER_GROUP && !remaining.isEmpty(); count++) {
                candidates.add(remaining.remove(context.environment().random().nextInt(remaining.size())));
            }
        }

        return replicas.stream()
                .map(replica -> createTarget(
                        replica, candidates.contains(replica) ? Delivery.UPLOAD_AND_FLOOD : Delivery.AWAIT_FLOOD))
                .toList();
    }

    private Request.Target createTarget(Contact replica, Delivery delivery) {
        StoreQuery query = solver.getQuery().withDelivery(delivery).withKnownStamp(tally.getKnownStamp(replica));
        return new Request.Target(replica, query.encode(RequestType.STORE), false);
    }

    /** Only the first attempt is hedged. */
    @Override
    public OptionalLong getFanOutMillis(Attempt attempt) {
        return attempt.index() == 0
                ? OptionalLong.of(
                        Math.max(MIN_FAN_OUT_MILLIS, 2 * attempt.tunnel().getRoundTripMillis()))
                : OptionalLong.empty();
    }

    @Override
    public boolean handleResponse(Attempt attempt, Response response) {
        responseCount++;
        replies.recordResponse(attempt, response);
        SignedRecord newerRecord = tally.readAttachments(response);
        WriteTally.Strength responseStrength = tally.getStrength();
        provenTunnel = responseStrength.compareTo(strength) > 0 ? attempt.tunnel() : provenTunnel;
        recordQuorum(responseStrength, record);
        boolean isFutureDated = replies.findRejectedResult(getGroups().senior())
                .filter(rejected -> rejected.reason() == RejectionReason.FUTURE_DATED)
                .isPresent();
        if (newerRecord != null
                ? listener.handleNewerRecord(newerRecord)
                : isFutureDated && listener.handleFutureDate()) {
            return true;
        }
        // Their deadlines may come while this store waits for another tunnel.
        pendingStores.forEachPredecessor(this, store -> store.recordQuorum(strength, storedRecord));

        // Weaker quorums wait for more tunnels, so that no hostile last relay can choose the replicas (R6).
        boolean sufficient = switch (strength) {
            case CONFIRMED_SAVE, REPAIRED_SAVE -> true;
            case CLOSEST_SAVE -> scheduler.hasSecondTunnelResponded();
            case SAVE -> scheduler.haveAllTunnelsResponded() && !tally.isClosestGroupBusy();
            // A later call has kept this version from being dated again, so its save ends this store too.
            case NARROW_SAVE, SENIORS_ONLY, NONE ->
                tally.haveAllRejected(getGroups()) && !(isFutureDated && pendingStores.hasSuccessor(this));
        };
        if ((record.isClaim() && strength != WriteTally.Strength.NONE) ? isClaimSufficient(sufficient) : sufficient) {
            finish(createResult());
            return true;
        }
        solveProofOfWork();
        long previousCount = maxConfirmationCount;
        maxConfirmationCount = Math.max(
                previousCount,
                getGroups().getMembers().stream().filter(tally::hasConfirmed).count());
        // A claim leaves its store time only if it passes faulty last relays without a backoff.
        boolean isNewTunnelEmpty =
                record.isClaim() && response.replies().isEmpty() && emptyTunnels.add(attempt.tunnel());
        return (maxConfirmationCount > previousCount || isNewTunnelEmpty) && !solver.isSolving();
    }

    /** Sybils in the closest group must not keep a host from signing, and the seniors' part of a confirmed save intersects every save. */
    private boolean isClaimSufficient(boolean isSaveSufficient) {
        return context.getMonotonicMillis() >= claimCutoffMillis
                || ((isSaveSufficient || (tally.hasSeniorSave() && scheduler.hasSecondTunnelResponded()))
                        && (!tally.isProvisional(getGroups()) || scheduler.haveAllTunnelsResponded()));
    }

    /** An attempt that is paid for with work does not add to the overload. */
    @Override
    public Optional<OperationResult.Busy> findOverloadResult() {
        return solver.isSolving() || strength == WriteTally.Strength.CLOSEST_SAVE
                ? Optional.empty()
                : replies.findOverloadResult(getGroups());
    }

    @Override
    public void handleTimeout() {
        finish(createResult());
    }

    private void recordQuorum(WriteTally.Strength quorumStrength, SignedRecord quorumRecord) {
        if (quorumStrength.compareTo(strength) > 0) {
            strength = quorumStrength;
            storedRecord = quorumRecord;
        }
    }

    private OperationResult createResult() {
        if (record.isClaim() && strength != WriteTally.Strength.NONE) {
            return new OperationResult.Saved(record, strength == WriteTally.Strength.CONFIRMED_SAVE);
        }
        Optional<OperationResult> busyResult = tally.isClosestGroupBusy() ? findBusyResult() : Optional.empty();
        return switch (strength) {
            case CONFIRMED_SAVE -> new OperationResult.Saved(storedRecord, true);
            case REPAIRED_SAVE, CLOSEST_SAVE -> new OperationResult.Saved(storedRecord, false);
            case SAVE -> busyResult.orElse(new OperationResult.Saved(storedRecord, false));
            case NARROW_SAVE ->
                findBusyResult()
                        .orElseGet(() -> preferOverload(OperationResult.Unavailable.ofNarrowSave(storedRecord)));
            case SENIORS_ONLY ->
                busyResult.orElseGet(() -> preferOverload(OperationResult.Unavailable.ofHeldBySeniors(storedRecord)));
            case NONE ->
                replies.findRejectedResult(getGroups().senior())
                        .map(OperationResult.class::cast)
                        .or(this::findBusyResult)
                        .orElseGet(() -> tally.isNarrowClaim()
                                ? preferOverload(OperationResult.Unavailable.ofNarrowClaim())
                                : scheduler.describeTimeout());
        };
    }

    /** Overload, also one that only delayed the attempts, explains the missing confirmations better than Sybils do, and needs a retry. */
    private OperationResult preferOverload(OperationResult.Unavailable result) {
        return scheduler.describeTimeout() instanceof OperationResult.Busy busy ? busy : result;
    }

    private Optional<OperationResult> findBusyResult() {
        return replies.findBusyResult().map(OperationResult.class::cast);
    }

    /** Solves for the lowest price at which the quorums are possible, so a few hostile replicas cannot raise it. */
    private void solveProofOfWork() {
        List<Quorum> quorums = tally.getConfirmedQuorums();
        int priceBits = 0;
        for (int bits = 0; bits <= ProofOfWork.MAX_BITS; bits++) {
            int offeredBits = bits;
            if (getGroups().getMembers().stream().anyMatch(member -> getPriceBits(member) == offeredBits)) {
                priceBits = offeredBits;
            }
            if (Quorum.areMet(quorums, member -> getPriceBits(member) <= offeredBits)) {
                break;
            }
        }
        solver.solvePrice(priceBits);
    }

    /** Returns the proof of work for which {@code replica} is expected to confirm, or the maximum integer if for none. */
    private int getPriceBits(Contact replica) {
        DirectoryReply reply = replies.findReply(replica);
        if (reply instanceof DirectoryReply.Busy busy && busy.priceBits() > 0) {
            // A space price neither falls with waiting nor rises with the bits paid, so a full margin costs only time.
            if (busy.isSpacePrice()) {
                return Math.max(busy.priceBits(), WorkSolver.MAX_OVERPAID_BITS - 1);
            }
            return busy.priceBits()
                            <= context.workBudget().getMaxBits(solver.getQuery().getRecordKey())
                    ? busy.priceBits()
                    : Integer.MAX_VALUE;
        }
        return reply instanceof DirectoryReply.Stored ? 0 : Integer.MAX_VALUE;
    }

    private ReplicaGroups getGroups() {
        return context.membership().getTable().getReplicas(routingKey);
    }

    private void finish(OperationResult result) {
        if (result instanceof OperationResult.Saved) {

            pendingStores.forEachPredecessor(
                    this,
                    store -> store.finish(store.strength.compareTo(strength) > 0 ? store.createResult() : result));
        }
        cancel();
        if (!(record.isClaim() && result instanceof OperationResult.Saved)) {
            context.workBudget().recordResult(solver.getQuery().getRecordKey(), result);
        }
        listener.handleResult(result);
    }
}
