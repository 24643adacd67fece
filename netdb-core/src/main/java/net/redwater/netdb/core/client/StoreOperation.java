package net.redwater.netdb.core.client;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import net.redwater.netdb.core.directory.CompletionRules;
import net.redwater.netdb.core.directory.DirectoryReply;
import net.redwater.netdb.core.directory.StoreQuery;
import net.redwater.netdb.core.directory.StoreQuery.Delivery;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.Quorum;
import net.redwater.netdb.core.routing.ReplicaGroups;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.wire.RequestType;
import org.jspecify.annotations.Nullable;

/** Saves one record under one routing key: asks every replica until the {@link WriteTally} allows a result. */
final class StoreOperation implements AttemptScheduler.Operation {
    /** Includes the time in which the pool notices that the response is late, and builds a second tunnel. */
    private static final long MIN_HEDGE_DELAY_MILLIS = 900;

    /** The replicas of each group that ask for the upload at once. The fastest gets it, and the rest cost a datagram. */
    private static final int FLOOD_CANDIDATES_PER_GROUP = 2;

    /** The first attempt waits for a flood. Later ones usually find the record on most replicas, unless it was refused. */
    private static final long FLOOD_FAN_OUT_TIMEOUT_MILLIS = 1200;

    private static final long RETRY_FAN_OUT_TIMEOUT_MILLIS = 800;

    /** Time for retransmissions in the tunnel, within the attempt that confirmations must fit. */
    private static final long ATTEMPT_MARGIN_MILLIS = 600;

    /** The publish that this store is a part of. */
    interface Listener {
        /** Returns whether the publisher has signed no later version than this store's. */
        boolean isLatestPublish();

        /** Reports a newer version that another host, or a forgotten run of this one, published. */
        void handleNewerRecord(SignedRecord newerRecord);

        void handleResult(OperationResult result);
    }

    private final ClientContext context;
    private final PublishBackoff backoff;
    private final RoutingKey routingKey;
    private final SignedRecord record;
    private final Listener listener;
    private final ReplicaStates states = new ReplicaStates();
    private final WriteTally tally;
    private final AttemptScheduler scheduler;
    private final WorkSolver solver;
    private long earliestAttemptMillis = Long.MIN_VALUE;
    private long lastWorkNonce;
    private int repetitionCount;

    /** Whether some attempt was sufficient to finish unconfirmed at the timeout. */
    private boolean savedAsLastResort;

    StoreOperation(
            ClientContext context,
            PublishBackoff backoff,
            RoutingKey routingKey,
            SignedRecord record,
            Listener listener) {
        this.context = context;
        this.backoff = backoff;
        this.routingKey = routingKey;
        this.record = record;
        this.listener = listener;
        tally = new WriteTally(context, routingKey, record, states, listener::isLatestPublish);
        scheduler = new AttemptScheduler(context, this);
        solver = new WorkSolver(
                context.environment(), new StoreQuery(routingKey, record.getStamp()), scheduler::retryNow);
    }

    void start(long deadlineMillis) {
        scheduler.start(deadlineMillis);
    }

    void cancel() {
        scheduler.stop();
        solver.stop();
    }

    @Override
    public boolean isTableUsable() {
        return context.membership().isReady();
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
        // A new proof of work has cost time already, and waiting longer would let the price outrun it.
        long workNonce = solver.getQuery().workNonce();
        repetitionCount = attempt.index() == 0 || workNonce != lastWorkNonce ? 0 : repetitionCount + 1;
        lastWorkNonce = workNonce;
        earliestAttemptMillis = attempt.startMillis() + backoff.recordAttempt(repetitionCount);
        // Uploads to all replicas bypass one that does not flood, but in an overload the last relay cannot afford them.
        boolean refused = workNonce != 0 || states.isAnyBusy(getGroups().senior());
        boolean uploadToAll = scheduler.getResponseCount() > 0 && !refused;
        long roundTripMillis = attempt.tunnel().getRoundTripMillis();
        long timeoutMillis = Math.max(
                attempt.index() == 0 || refused ? FLOOD_FAN_OUT_TIMEOUT_MILLIS : RETRY_FAN_OUT_TIMEOUT_MILLIS,
                Math.min(roundTripMillis, StoreQuery.ATTEMPT_MILLIS - ATTEMPT_MARGIN_MILLIS - roundTripMillis));
        return new Request(
                uploadToAll
                        ? Request.Target.createAll(targets, encodeQuery(Delivery.UPLOAD_ONLY))
                        : createFloodTargets(targets),
                scheduler.getResponseCount() >= 2
                        ? List.of()
                        : CompletionRules.create(targets, tally.getWriteQuorums(), member -> false),
                attempt.index() == 0 ? 1 : Request.MAX_ATTACHMENTS,
                record.getBytes(),
                uploadToAll,
                (int) timeoutMillis);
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
        byte[] candidatePayload = encodeQuery(Delivery.UPLOAD_AND_FLOOD);
        byte[] otherPayload = encodeQuery(Delivery.AWAIT_FLOOD);
        return replicas.stream()
                .map(replica -> new Request.Target(
                        replica, candidates.contains(replica) ? candidatePayload : otherPayload, false))
                .toList();
    }

    private byte[] encodeQuery(Delivery delivery) {
        return solver.getQuery().withDelivery(delivery).encode(RequestType.STORE);
    }

    @Override
    public long getEarliestAttemptMillis() {
        return earliestAttemptMillis;
    }

    @Override
    public long getHedgeDelayMillis(Attempt attempt) {
        return Math.max(MIN_HEDGE_DELAY_MILLIS, 2 * attempt.tunnel().getRoundTripMillis());
    }

    @Override
    public long handleResponse(Attempt attempt, Request request, Response response) {
        states.recordResponse(
                attempt, request, response, replica -> states.getState(replica).reply instanceof DirectoryReply.Stored);
        SignedRecord newerRecord = listener.isLatestPublish() ? tally.findNewerRecord(attempt, response) : null;
        ReplicaGroups groups = getGroups();
        if (newerRecord != null) {
            listener.handleNewerRecord(newerRecord);
        } else if (tally.areQuorumsMet()) {
            finish(new OperationResult.Saved(record, !context.membership().isIsolated()));
        } else if (tally.isSufficientWithoutQuorums(groups, false)) {
            finish(new OperationResult.Saved(record, false));
        } else if (tally.haveAllRejected(groups)) {
            handleTimeout();
        } else {
            savedAsLastResort |= tally.isSufficientWithoutQuorums(groups, true);
            payPrice();
        }
        return attempt.index() == 0 && !solver.isSolving() && !states.areOverloaded(groups)
                ? 0
                : states.getRetryDelayMillis();
    }

    /** An attempt that is paid for with work needs no retry budget. */
    @Override
    public Optional<OperationResult> findOverloadResult() {
        return !solver.isSolving() && !savedAsLastResort && states.areOverloaded(getGroups())
                ? states.findBusyResult()
                : Optional.empty();
    }

    @Override
    public void handleTimeout() {
        finish(
                savedAsLastResort
                        ? new OperationResult.Saved(record, false)
                        : states.findRejectedResult(getGroups().senior())
                                .or(states::findBusyResult)
                                .orElseGet(scheduler::describeTimeout));
    }

    /** Solves for the lowest price at which the quorums are possible, so a few hostile replicas cannot raise it. */
    private void payPrice() {
        List<Quorum> quorums = tally.getWriteQuorums();
        int maxBits = context.workBudget().getMaxBits();
        int priceBits = 0;
        for (int bits = 0; bits <= maxBits; bits++) {
            int offeredBits = bits;
            if (states.hasPrice(offeredBits)) {
                priceBits = offeredBits;
            }
            if (Quorum.areMet(quorums, member -> states.getState(member).mayAccept(offeredBits))) {
                break;
            }
        }
        solver.solvePrice(priceBits);
    }

    private ReplicaGroups getGroups() {
        return context.membership().getTable().getReplicas(routingKey);
    }

    @Override
    public void finish(OperationResult result) {
        cancel();
        context.workBudget().recordResult(result);
        listener.handleResult(result);
    }
}
