package net.redwater.netdb.core.attestation;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import net.redwater.netdb.core.directory.DirectoryReply;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.Quorum;
import net.redwater.netdb.core.routing.ReplicaGroups;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.runtime.Counter;

/** Groups one key's queries into batches. A query joins only a batch that has not been sent yet (R10). */
final class KeyBatcher {
    private static final double INITIAL_COLLECTION_MILLIS = 300;

    /** A last relay replaces or abandons an answer that is later than announced. */
    private static final double COLLECTION_MARGIN = 1.25;

    private record PendingQuery(IncomingRequest request, ProxyQuery query, long receivedAtMillis) {}

    private final ProxyContext context;
    private final ProxiedKey key;
    private final ClosestGroupHealth closestGroup = new ClosestGroupHealth();
    private List<PendingQuery> openBatch = new ArrayList<>();
    private long deadlineMillis;
    private Cancellable timer = Cancellable.NONE;
    private long timerAtMillis;

    /** The smoothed time from sending a batch to having its attestations. */
    private double collectionMillis = INITIAL_COLLECTION_MILLIS;

    KeyBatcher(ProxyContext context, RoutingKey routingKey) {
        this.context = context;
        key = new ProxiedKey(routingKey);
    }

    void addQuery(IncomingRequest request, ProxyQuery query) {
        int recordBytes = key.getRecordBytes(query.knownStamp()).length;
        if (openBatch.size() == MerkleTree.MAX_LEAF_COUNT || !context.budget().acquireQuery(query, recordBytes)) {
            context.counters().refusals().increment();
            request.refuse(new DirectoryReply.Busy(BatchWindow.MAX_MILLIS).encode());
            return;
        }
        openBatch.add(new PendingQuery(request, query, context.getMonotonicMillis()));
        int batchSize = openBatch.size();
        if (batchSize == 1) {
            deadlineMillis = context.getMonotonicMillis() + BatchWindow.MAX_MILLIS;
        }
        if (batchSize == 1 || batchSize == ProxyBudget.MIN_FULL_BATCH_SIZE) {
            sendBatchIfDue();
        }
        double pacingMillis =
                batchSize * context.budget().getPacingMillis(query, KeyCapacity.PROOF_WIRE_BYTES + recordBytes);
        request.announceAttachment(timerAtMillis
                - context.getMonotonicMillis()
                + (long) (collectionMillis * COLLECTION_MARGIN + pacingMillis));
    }

    /** Answers the queries of the open batch without attestations. Batches that have been sent still get theirs. */
    void refuseOpenBatch() {
        answerBatch(closeBatch(), index -> List.of(), Map.of());
    }

    private void sendBatchIfDue() {
        long nowMillis = context.getMonotonicMillis();
        ReplicaGroups groups = context.membership().getTable().getReplicas(key.routingKey);
        List<Quorum> quorums = closestGroup.isFailing()
                ? List.of(ReplicaGroups.getReadQuorum(groups.senior()))
                : groups.getReadQuorums();
        List<Contact> rankedMembers = key.schedule.rankMembers(groups, nowMillis);
        long dueAtMillis = Math.min(
                deadlineMillis, key.schedule.getDueAtMillis(ReplicaSchedule.selectMembers(quorums, rankedMembers)));
        if (nowMillis < dueAtMillis) {
            scheduleBatch(dueAtMillis - nowMillis);
        } else if (context.budget().acquireBatch(openBatch.size())) {
            sendBatch(groups, quorums, rankedMembers);
        } else if (nowMillis < deadlineMillis) {
            scheduleBatch(ProxyBudget.SMALL_BATCH_INTERVAL_MILLIS);
        } else {
            refuseOpenBatch();
        }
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
        openBatch = new ArrayList<>();
        return batch;
    }

    private void sendBatch(ReplicaGroups groups, List<Quorum> quorums, List<Contact> rankedMembers) {
        long nowMillis = context.getMonotonicMillis();
        context.counters().batches().increment();
        List<PendingQuery> batch = closeBatch();
        key.schedule.recordLookups(batch.stream()
                .mapToDouble(pending -> pending.query().getWeight())
                .sum());
        MerkleTree tree = new MerkleTree(
                context.environment().crypto(),
                batch.stream().map(pending -> pending.query().nonce()).toList());
        boolean awaitsClosestGroup = !closestGroup.isFailing();
        new AttestationCollector(context, key, groups, tree.getRoot(), attestations -> {
                    if (awaitsClosestGroup) {
                        closestGroup.recordResult(groups, attestations.keySet());
                    }
                    collectionMillis += ((double) (context.getMonotonicMillis() - nowMillis) - collectionMillis) / 4;
                    answerBatch(batch, tree::getPath, attestations);
                    if (!openBatch.isEmpty()) {
                        sendBatchIfDue(); // The intervals may have shrunk.
                    }
                })
                .start(quorums, rankedMembers, key.schedule.selectWithSurplus(quorums, rankedMembers, nowMillis));
        if (closestGroup.acquireProbe(nowMillis)) {
            new AttestationCollector(
                            context,
                            key,
                            groups,
                            tree.getRoot(),
                            attestations -> closestGroup.recordResult(groups, attestations.keySet()))
                    .start(List.of(ReplicaGroups.getReadQuorum(groups.closest())), groups.closest(), groups.closest());
        }
    }

    private void answerBatch(
            List<PendingQuery> batch,
            IntFunction<List<byte[]>> paths,
            Map<Contact, Attestation> attestationsByReplica) {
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
            context.answerQueue().addAnswer(pending.receivedAtMillis(), () -> {
                counter.increment();
                pending.request().reply(new byte[0], answer);
            });
        }
    }
}
