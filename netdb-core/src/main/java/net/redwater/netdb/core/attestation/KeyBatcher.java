package net.redwater.netdb.core.attestation;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import net.redwater.netdb.core.directory.DirectoryReply;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.ReplicaGroups;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Cancellable;

/** Groups one key's queries into batches. A query joins only a batch that has not been sent yet (R10). */
final class KeyBatcher {
    /** The attestations of both read quorums, a path and the headers. */
    private static final int ESTIMATED_PROOF_BYTES = 7 * Attestation.BYTES + 200;

    private record PendingQuery(IncomingRequest request, byte[] nonce) {}

    private final ProxyContext context;
    private final ProxiedKey key;
    private List<PendingQuery> openBatch = new ArrayList<>();
    private long deadlineMillis;
    private Cancellable timer = Cancellable.NONE;

    KeyBatcher(ProxyContext context, RoutingKey routingKey) {
        this.context = context;
        key = new ProxiedKey(routingKey);
    }

    void addQuery(IncomingRequest request, byte[] nonce) {
        if (openBatch.size() == MerkleTree.MAX_LEAF_COUNT
                || !context.budget().acquireQuery(ESTIMATED_PROOF_BYTES + key.getRecordBytes().length)) {
            refuseQuery(request, new DirectoryReply.Busy(BatchWindow.MAX_MILLIS));
            return;
        }
        openBatch.add(new PendingQuery(request, nonce));
        if (openBatch.size() == 1) {
            deadlineMillis = context.getMonotonicMillis() + BatchWindow.MAX_MILLIS;
            sendBatchIfDue();
        } else if (openBatch.size() == ProxyBudget.MIN_FULL_BATCH_SIZE) {
            sendBatchIfDue();
        }
    }

    /** Refuses the queries of the open batch. Batches that have been sent are still answered. */
    void refuseOpenBatch() {
        refuseBatch(closeBatch());
    }

    private void sendBatchIfDue() {
        timer.cancel();
        long nowMillis = context.getMonotonicMillis();
        ReplicaGroups groups = context.membership().getTable().getReplicas(key.routingKey);
        List<Contact> rankedMembers = key.schedule.rankMembers(groups, nowMillis);
        List<Contact> quorum = ReplicaSchedule.selectQuorum(groups, rankedMembers);
        long dueAtMillis = Math.min(deadlineMillis, key.schedule.getDueAtMillis(quorum));
        if (nowMillis < dueAtMillis) {
            timer = context.environment().scheduler().schedule(dueAtMillis - nowMillis, this::sendBatchIfDue);
        } else if (context.budget().acquireBatch(openBatch.size())) {
            sendBatch(groups, rankedMembers, quorum);
        } else if (nowMillis < deadlineMillis) {
            timer = context.environment()
                    .scheduler()
                    .schedule(ProxyBudget.SMALL_BATCH_INTERVAL_MILLIS, this::sendBatchIfDue);
        } else {
            refuseOpenBatch();
        }
    }

    private List<PendingQuery> closeBatch() {
        timer.cancel();
        List<PendingQuery> batch = openBatch;
        openBatch = new ArrayList<>();
        return batch;
    }

    private void sendBatch(ReplicaGroups groups, List<Contact> rankedMembers, List<Contact> quorum) {
        context.counters().batches().increment();
        List<PendingQuery> batch = closeBatch();
        MerkleTree tree = new MerkleTree(
                context.environment().crypto(),
                batch.stream().map(PendingQuery::nonce).toList());
        new AttestationCollector(
                        context, key, groups, tree.getRoot(), attestations -> answerBatch(batch, tree, attestations))
                .start(rankedMembers, quorum);
    }

    private void answerBatch(
            List<PendingQuery> batch, MerkleTree tree, Map<Contact, Attestation> attestationsByReplica) {
        if (attestationsByReplica.isEmpty()) {
            refuseBatch(batch);
            return;
        }
        int windowMillis = key.schedule.getWindowMillis(attestationsByReplica.keySet());
        List<Attestation> attestations = List.copyOf(attestationsByReplica.values());
        for (int index = 0; index < batch.size(); index++) {
            IncomingRequest request = batch.get(index).request();
            byte[] answer =
                    new ProxyAnswer(windowMillis, tree.getPath(index), attestations, key.getRecordBytes()).encode();
            context.environment().scheduler().schedule(context.budget().reserveReplyDelayMillis(answer.length), () -> {
                context.budget().releaseQuery();
                context.counters().answers().increment();
                request.reply(new byte[0], answer);
            });
        }
    }

    private void refuseBatch(List<PendingQuery> batch) {
        for (PendingQuery query : batch) {
            context.budget().releaseQuery();
            // BUSY would spread the crowd over more proxies, which means smaller batches and more load on the replicas.
            refuseQuery(query.request(), new DirectoryReply.NotReady());
        }
    }

    private void refuseQuery(IncomingRequest request, DirectoryReply refusal) {
        context.counters().refusals().increment();
        request.refuse(refusal.encode());
    }
}
