package net.redwater.netdb.core.attestation;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import net.redwater.netdb.core.directory.DirectoryReply;
import net.redwater.netdb.core.directory.Referral;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.Quorum;
import net.redwater.netdb.core.routing.QuorumPolicy;
import net.redwater.netdb.core.routing.ReplicaGroups;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.runtime.Counter;
import net.redwater.netdb.core.runtime.Span;
import net.redwater.netdb.core.runtime.Wait;

/** Groups one key's queries into batches. A query joins only a batch that has not been sent yet (R10). */
final class KeyBatcher {
    private static final double INITIAL_COLLECTION_MILLIS = 300;

    /** A last relay replaces or abandons an answer that is later than announced. */
    private static final double COLLECTION_MARGIN = 1.25;

    /** Queries are admitted for a record of this size until the first attestation. */
    private static final int ASSUMED_RECORD_BYTES = 1000;

    /** The replicas can take the first batches of this many proxies at once. */
    private static final int IMMEDIATE_RANK_COUNT = 64;

    private record PendingQuery(IncomingRequest request, ProxyQuery query, long receivedAtMillis, Span span) {}

    private final ProxyContext context;
    private final ProxiedKey key;
    private final ClosestGroupHealth closestGroup;
    private final SeniorGroupHealth seniorGroup;
    private final BatchBackoff backoff;
    private List<PendingQuery> openBatch = new ArrayList<>();
    private long deadlineMillis;
    private Cancellable timer = Cancellable.NONE;
    private long timerAtMillis;
    private boolean attested;
    private long firstBatchAtMillis = Long.MIN_VALUE;

    /** The smoothed time from sending a batch to having its attestations. */
    private double collectionMillis = INITIAL_COLLECTION_MILLIS;

    KeyBatcher(ProxyContext context, RoutingKey routingKey) {
        this.context = context;
        key = new ProxiedKey(context, routingKey);
        closestGroup = new ClosestGroupHealth(context.environment().random());
        seniorGroup = new SeniorGroupHealth(context.environment().random());
        backoff = new BatchBackoff(context.environment().random());
    }

    void addQuery(IncomingRequest request, ProxyQuery query) {
        int recordBytes = attested ? key.getRecordBytes(query.knownStamp()).length : ASSUMED_RECORD_BYTES;
        if (openBatch.size() == MerkleTree.MAX_LEAF_COUNT || !context.budget().acquireQuery(query, recordBytes)) {
            context.counters().refusals().increment();
            request.refuse(new DirectoryReply.Busy(BatchWindow.MAX_MILLIS).encode());
            return;
        }
        openBatch.add(new PendingQuery(
                request,
                query,
                context.getMonotonicMillis(),
                context.environment().tracer().openSpan()));
        backoff.recordQuery();
        int batchSize = openBatch.size();
        if (batchSize == 1) {
            deadlineMillis = context.getMonotonicMillis() + BatchWindow.MAX_MILLIS;
        }
        if (batchSize == 1 || batchSize == ProxyBudget.MIN_FULL_BATCH_SIZE) {
            sendBatchIfDue();
        }
        double pacingMillis =
                batchSize * context.budget().getPacingMillis(query, KeyCapacity.PROOF_WIRE_BYTES + recordBytes);
        // A large batch before the first attestation is that of a sudden crowd, which has left the replicas with a
        // queue.
        double expectedMillis = attested || batchSize < BatchBackoff.QUERIES_PER_BATCH
                ? collectionMillis * COLLECTION_MARGIN
                : AttestationCollector.LARGE_BATCH_TIMEOUT_MILLIS * 0.75;
        request.announceAttachment(
                timerAtMillis - context.getMonotonicMillis() + (long) (expectedMillis + pacingMillis));
    }

    /** Answers the queries of the open batch without attestations. Batches that have been sent still get theirs. */
    void refuseOpenBatch() {
        answerBatch(closeBatch(), index -> List.of(), Map.of());
    }

    private void sendBatchIfDue() {
        long nowMillis = context.getMonotonicMillis();
        ReplicaGroups groups = context.membership().getTable().getReplicas(key.routingKey);
        List<Quorum> quorums = closestGroup.isFailing()
                ? List.of(QuorumPolicy.getGroupReadQuorum(groups.senior()))
                : seniorGroup.getQuorums(groups);
        List<Contact> rankedMembers = key.schedule.rankMembers(groups, nowMillis);
        long dueAtMillis = Math.min(
                deadlineMillis,
                Math.max(
                        firstBatchAtMillis,
                        key.schedule.getDueAtMillis(ReplicaSchedule.selectMembers(quorums, rankedMembers))));
        if (nowMillis < dueAtMillis) {
            scheduleBatch(dueAtMillis - nowMillis);
        } else if (backoff.allowsBatch(nowMillis) && context.budget().acquireBatch(openBatch.size())) {
            if (firstBatchAtMillis == Long.MIN_VALUE) {
                firstBatchAtMillis = nowMillis + computeStartDelayMillis();
            }
            if (nowMillis < Math.min(deadlineMillis, firstBatchAtMillis)) {
                sendBatchIfDue();
            } else {
                sendBatch(groups, quorums, rankedMembers);
            }
        } else if (nowMillis < deadlineMillis) {
            scheduleBatch(ProxyBudget.SMALL_BATCH_INTERVAL_MILLIS);
        } else {
            refuseOpenBatch();
        }
    }

    /**
     * A sudden crowd reaches all proxies at once. Unless they start in turn, their batches collide in every window. Finding
     * the rank sorts the table, so it waits until the budget allows a batch.
     */
    private long computeStartDelayMillis() {
        return (long) BatchWindow.MAX_MILLIS
                * Math.max(0, context.findOwnRank(key.routingKey) - IMMEDIATE_RANK_COUNT)
                / (Referral.MAX_PROXY_COUNT - IMMEDIATE_RANK_COUNT);
    }

    private void scheduleBatch(long delayMillis) {
        timer.cancel();
        timerAtMillis = context.getMonotonicMillis() + delayMillis;
        timer = context.environment().scheduler().schedule(delayMillis, this::sendBatchIfDue);
    }

    private List<PendingQuery> closeBatch() {
        timer.cancel();
        timerAtMillis = context.getMonotonicMillis();
        List<PendingQuery> batch = openBatch;
        batch.forEach(pending -> pending.span().endWait(Wait.PROXY_BATCH));
        openBatch = new ArrayList<>();
        return batch;
    }

    private void sendBatch(ReplicaGroups groups, List<Quorum> quorums, List<Contact> rankedMembers) {
        long nowMillis = context.getMonotonicMillis();
        context.counters().batches().increment();
        backoff.recordBatch();
        List<PendingQuery> batch = closeBatch();
        key.schedule.recordLookups(batch.stream()
                .mapToDouble(pending -> pending.query().getWeight())
                .sum());
        MerkleTree tree = new MerkleTree(
                context.environment().crypto(),
                batch.stream().map(pending -> pending.query().nonce()).toList());
        boolean awaitsClosestGroup = !closestGroup.isFailing();
        new AttestationCollector(
                        context,
                        key,
                        groups,
                        tree.getRoot(),
                        batch.size() >= BatchBackoff.QUERIES_PER_BATCH,
                        attestations -> {
                            if (awaitsClosestGroup) {
                                closestGroup.recordBatch(
                                        groups,
                                        findResponsiveReplicas(groups, attestations),
                                        context.getMonotonicMillis());
                                seniorGroup.recordBatch(
                                        groups, quorums, attestations.keySet(), context.getMonotonicMillis());
                            }
                            backoff.recordResult(
                                    Quorum.areMet(quorums, attestations::containsKey), context.getMonotonicMillis());
                            collectionMillis +=
                                    ((double) (context.getMonotonicMillis() - nowMillis) - collectionMillis) / 4;
                            answerBatch(batch, tree::getPath, attestations);
                            if (!openBatch.isEmpty()) {
                                sendBatchIfDue(); // The intervals may have shrunk.
                            }
                        })
                .start(quorums, rankedMembers, key.schedule.selectWithSurplus(quorums, rankedMembers, nowMillis));
        if (closestGroup.acquireProbe(nowMillis)) {
            sendProbe(
                    groups,
                    tree,
                    QuorumPolicy.getGroupReadQuorum(groups.closest()),
                    attestations -> closestGroup.recordProbe(
                            groups, findResponsiveReplicas(groups, attestations), context.getMonotonicMillis()));
        }
        List<Contact> absentSeniors = seniorGroup.acquireProbeTargets(nowMillis);
        if (!absentSeniors.isEmpty()) {
            sendProbe(
                    groups,
                    tree,
                    new Quorum(absentSeniors, 1),
                    attestations -> seniorGroup.recordProbe(attestations.keySet()));
        }
    }

    /** Asks all members of {@code quorum} for attestations that no query awaits. */
    private void sendProbe(
            ReplicaGroups groups, MerkleTree tree, Quorum quorum, Consumer<Map<Contact, Attestation>> callback) {
        new AttestationCollector(context, key, groups, tree.getRoot(), false, callback)
                .start(List.of(quorum), quorum.members(), quorum.members());
    }

    /** Blaming an overloaded closest group would add probes to its load, and make each client fetch two answers. */
    private Set<Contact> findResponsiveReplicas(ReplicaGroups groups, Map<Contact, Attestation> attestations) {
        return key.schedule.findResponsiveReplicas(groups, attestations.keySet());
    }

    private void answerBatch(
            List<PendingQuery> batch,
            IntFunction<List<byte[]>> paths,
            Map<Contact, Attestation> attestationsByReplica) {
        attested |= !attestationsByReplica.isEmpty();
        int windowMillis = key.schedule.getWindowMillis(attestationsByReplica.keySet());
        List<Attestation> attestations = List.copyOf(attestationsByReplica.values());
        Counter counter = attestations.isEmpty()
                ? context.counters().refusals()
                : context.counters().answers();
        for (int index = 0; index < batch.size(); index++) {
            PendingQuery pending = batch.get(index);
            byte[] record = attestations.isEmpty()
                    ? new byte[0]
                    : key.getRecordBytes(pending.query().knownStamp());
            byte[] answer = new ProxyAnswer(windowMillis, paths.apply(index), attestations, record).encode();
            pending.span().endWait(Wait.PROXY_ATTESTATION);
            context.answerQueue().addAnswer(pending.receivedAtMillis(), () -> {
                counter.increment();
                pending.span().resume(Wait.PROXY_BATCH, () -> pending.request().reply(new byte[0], answer));
            });
        }
    }
}
