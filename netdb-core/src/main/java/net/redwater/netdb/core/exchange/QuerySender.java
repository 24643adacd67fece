package net.redwater.netdb.core.exchange;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import net.redwater.netdb.core.overload.Flow;
import net.redwater.netdb.core.overload.Priority;
import net.redwater.netdb.core.overload.RedundancyBudget;
import org.jspecify.annotations.Nullable;

/**
 * Decides which targets of one fan-out to query, and sends the queries. The first that the rules need are essential; every
 * other one is paid from the redundancy budget (O1). A set of targets is a mask in which bit i is target i.
 */
final class QuerySender {
    /** A query and its reply. */
    static final int DATAGRAMS_PER_QUERY = 2;

    private static final int MIN_GROUP_SIZE = 6;

    /** Sybils that own the closest group cannot keep this many witnesses from replying. */
    private static final int MIN_GROUP_REPLY_COUNT = 2;

    private final FanOutDispatcher dispatcher;
    private final RedundancyBudget budget;
    private final FanOutPlan plan;
    private final @Nullable Flow relayFlow;
    private final AttachmentFetcher attachments;
    private final @Nullable UploadSender uploads;

    /** Null for a target whose endpoint is unknown. */
    private final @Nullable Query[] queries;

    private final double[] costs;

    /** Whether all targets are spares, by which the origin leaves the choice to the fan-out. */
    private final boolean selective;

    private int resolvedMask;

    /** The targets that were silent or busy before this request. */
    private int avoidedMask;

    private int sentMask;
    private int repeatedMask;
    private int repairedMask;
    private int essentialCount;
    private IntPredicate extraQueryLimit = queryCount -> true;
    private Runnable transmissionListener = () -> {};

    QuerySender(
            FanOutDispatcher dispatcher,
            FanOutPlan plan,
            @Nullable Flow relayFlow,
            @Nullable Query[] queries,
            AttachmentFetcher attachments,
            @Nullable UploadSender uploads,
            long nowMillis) {
        this.dispatcher = dispatcher;
        budget = dispatcher.getLoadControl().getRedundancyBudget();
        this.plan = plan;
        this.relayFlow = relayFlow;
        this.queries = queries;
        this.attachments = attachments;
        this.uploads = uploads;
        selective = Integer.numberOfTrailingZeros(~plan.spareMask()) >= queries.length;
        costs = new double[queries.length];
        for (Query query : queries) {
            if (query != null) {
                resolvedMask |= query.getTargetBit();
                costs[query.targetIndex] = query.peer.getCostMillis(nowMillis);
                avoidedMask |= costs[query.targetIndex] < PeerTable.AVOIDANCE_COST_MILLIS ? 0 : query.getTargetBit();
            }
        }
    }

    /** See {@link DirectChannel}. */
    void setExtraQueryLimit(IntPredicate limit) {
        extraQueryLimit = limit;
    }

    /** {@code listener} runs before each query datagram. */
    void setTransmissionListener(Runnable listener) {
        transmissionListener = listener;
    }

    int getResolvedMask() {
        return resolvedMask;
    }

    /** Sends the targets that are no spares, and the spares that {@code rules} need besides. */
    void sendFirstQueries(List<Request.CompletionRule> rules, long nowMillis) {
        int essentialMask = resolvedMask & ~plan.spareMask();
        essentialMask |= selectSpares(rules, 0, essentialMask, resolvedMask & ~essentialMask);
        essentialCount = Integer.bitCount(essentialMask);
        int pullMask = uploads == null ? selectPullTargets(essentialMask) : 0;
        for (int mask = essentialMask; mask != 0; mask &= mask - 1) {
            sendQuery(getFirstQuery(mask), (pullMask & Integer.lowestOneBit(mask)) != 0, nowMillis);
        }
        sendExtraQueries(rules, essentialMask, nowMillis);
    }

    /** Replaces the targets that are late or have refused with spares. Once these run out, it repeats the late queries. */
    void sendReplacements(List<Request.CompletionRule> rules, int answeredMask, long nowMillis) {
        int expectedMask = answeredMask | (getTimelyMask(nowMillis) & ~repeatedMask);
        if (expectedMask == sentMask || (isGroupSilent() && countReplies() == 0)) {
            return;
        }
        int spareMask = selectSpares(rules, 0, expectedMask, resolvedMask & ~sentMask);
        expectedMask |= trySendQueries(spareMask, nowMillis) ? spareMask : 0;
        if (isGroupSilent()) {
            return;
        }
        // Without a surplus, a second loss would cost a second timeout. A refusal alone is no reason for more load.
        if (spareMask != 0 || countReplies() == Integer.bitCount(answeredMask)) {
            sendExtraQueries(TargetSelection.findUnmetRules(rules, answeredMask), expectedMask, nowMillis);
        }

        // An avoided peer may have been the only spare left, and is no reason to wait with the repetition.
        for (Request.CompletionRule rule :
                TargetSelection.findUnmetRules(rules, answeredMask | (expectedMask & ~avoidedMask))) {
            // The retry of a read is a repetition already, and asks the targets that were late before.
            if (relayFlow == null || uploads != null || plan.priority() != Priority.RETRY) {
                repeatLateQueries(rule.targetMask(), nowMillis);
            }
            // The rule may fail, and the origin may then be able to finish on the answers of other targets.
            trySendQueries(resolvedMask & ~sentMask, nowMillis);
        }
    }

    /** Queries one more target, if there is one, because those that have answered do not deliver their attachment. */
    void sendSpare(long nowMillis) {
        trySendQueries(TargetSelection.selectCheapest(resolvedMask & ~sentMask, 1, costs), nowMillis);
    }

    /** Repeats each late query to a target of {@code targetMask}, unless it has been repeated before. */
    void repeatLateQueries(int targetMask, long nowMillis) {
        for (int mask = targetMask & sentMask & ~repeatedMask; mask != 0; mask &= mask - 1) {
            Query query = getFirstQuery(mask);
            if (!query.replied && nowMillis >= query.lateAtMillis && tryAcquireQueries(1)) {
                repeatedMask |= query.getTargetBit();
                dispatcher.recordRetransmission();
                transmitQuery(query, QueryDatagram.REPEATED_FLAG, null, nowMillis);
            }
        }
    }

    /**
     * Repeats the late queries of an upload after its response, each up to twice. A repetition needs three datagrams, and a target
     * that misses the upload costs readers a second attempt until its reconciliation (bug 542).
     */
    void repairLateQueries(long nowMillis) {
        int repairMask = getUnresponsiveMask(nowMillis) & ~avoidedMask & ~repairedMask;
        repairedMask |= repairMask;
        repeatedMask &= ~repairMask;
        repeatLateQueries(resolvedMask, nowMillis);
    }

    /** Returns the targets whose replies are awaited and not late. */
    int getTimelyMask(long nowMillis) {
        int timelyMask = 0;
        for (int mask = sentMask; mask != 0; mask &= mask - 1) {
            Query query = getFirstQuery(mask);
            timelyMask |= !query.replied && nowMillis < query.lateAtMillis ? query.getTargetBit() : 0;
        }
        return timelyMask;
    }

    /** Returns the targets whose replies are late although their queries were repeated, or although they were avoided. */
    int getUnresponsiveMask(long nowMillis) {
        int unresponsiveMask = 0;
        for (int mask = sentMask & (repeatedMask | avoidedMask); mask != 0; mask &= mask - 1) {
            Query query = getFirstQuery(mask);
            unresponsiveMask |= !query.replied && nowMillis >= query.lateAtMillis ? query.getTargetBit() : 0;
        }
        return unresponsiveMask;
    }

    /** Loss rarely affects a whole group at once, so the replies are then queued, and more queries would keep them so (O4). */
    boolean isGroupSilent() {
        return uploads == null
                && Integer.bitCount(sentMask) >= MIN_GROUP_SIZE
                && countReplies() < MIN_GROUP_REPLY_COUNT;
    }

    /** Returns when the next reply becomes late, or {@link FanOut#NEVER}. */
    long getNextDeadlineMillis(long nowMillis) {
        long deadlineMillis = FanOut.NEVER;
        for (int mask = getTimelyMask(nowMillis); mask != 0; mask &= mask - 1) {
            deadlineMillis = Math.min(deadlineMillis, getFirstQuery(mask).lateAtMillis);
        }
        return deadlineMillis;
    }

    /** Returns a refusal for each unanswered query whose target is busy, because an overloaded one omits most refusals. */
    List<FanOutResult.Refusal> inferRefusals(long nowMillis) {
        List<FanOutResult.Refusal> refusals = new ArrayList<>(0);
        for (int mask = sentMask; mask != 0; mask &= mask - 1) {
            Query query = getFirstQuery(mask);
            if (!query.replied && query.peer.isBusy(nowMillis)) {
                refusals.add(
                        new FanOutResult.Refusal(query.targetIndex, (int) query.peer.getBusyMillis(nowMillis), false));
            }
        }
        return refusals;
    }

    /** Refills the budget for the essential queries among the {@code answerCount} that were answered. */
    void recordSuccess(int answerCount) {
        budget.recordSuccess(DATAGRAMS_PER_QUERY * Math.min(answerCount, essentialCount));
    }

    void detachQueries() {
        for (int mask = sentMask; mask != 0; mask &= mask - 1) {
            dispatcher.detachQuery(getFirstQuery(mask));
        }
    }

    /**
     * Uses slack to ask one target more than each rule needs, so that a lost datagram costs no timeout, and to find out
     * whether a silent peer has recovered.
     */
    private void sendExtraQueries(List<Request.CompletionRule> rules, int expectedMask, long nowMillis) {
        if (!selective || !dispatcher.getLoadControl().mayStart(Priority.OPTIONAL)) {
            return;
        }
        int probeMask = 0;
        for (int mask = resolvedMask & ~sentMask; mask != 0; mask &= mask - 1) {
            Query query = getFirstQuery(mask);
            probeMask |= query.peer.isProbeDue(nowMillis) ? query.getTargetBit() : 0;
        }
        int extraMask = probeMask | selectSpares(rules, 1, expectedMask, resolvedMask & ~sentMask & ~avoidedMask);
        if (extraMask != 0
                && extraQueryLimit.test(Integer.bitCount(extraMask))
                && budget.tryAcquireFromSlack(DATAGRAMS_PER_QUERY * Integer.bitCount(extraMask))) {
            sendQueries(extraMask, nowMillis);
            // A probe counts as repeated: no reply to it is expected, and it is not sent again.
            repeatedMask |= probeMask;
        }
    }

    /** Returns the targets whose queries pull their attachments: the fastest with a token, or else one whose query is padded. */
    private int selectPullTargets(int targetMask) {
        int tokenMask = 0;
        for (int mask = targetMask; mask != 0; mask &= mask - 1) {
            Query query = getFirstQuery(mask);
            tokenMask |= query.peer.getToken() == AddressTokens.NONE ? 0 : query.getTargetBit();
        }
        if (tokenMask != 0 || !selective || attachments.getLimit() != 1) {
            return TargetSelection.selectCheapest(tokenMask, attachments.getLimit(), costs);
        }
        // Unknown peers have equal costs, so all new relays would ask the same one. A masked secret is random.
        double[] ranks = plan.targets().stream()
                .mapToDouble(target -> target.maskedSecret()[0])
                .toArray();
        return TargetSelection.selectCheapest(targetMask, 1, ranks);
    }

    private int countReplies() {
        int replyCount = 0;
        for (int mask = sentMask; mask != 0; mask &= mask - 1) {
            replyCount += getFirstQuery(mask).replied ? 1 : 0;
        }
        return replyCount;
    }

    private int selectSpares(
            List<Request.CompletionRule> rules, int surplusCount, int expectedMask, int candidateMask) {
        // Equal costs select by index, which keeps the origin's order.
        return candidateMask == 0
                ? 0
                : TargetSelection.selectTargets(
                        rules,
                        surplusCount,
                        expectedMask,
                        candidateMask,
                        selective ? costs : new double[costs.length],
                        dispatcher.getPeers().getUnknownBoundMillis());
    }

    private boolean trySendQueries(int targetMask, long nowMillis) {
        boolean acquired = targetMask != 0 && tryAcquireQueries(Integer.bitCount(targetMask));
        if (acquired) {
            sendQueries(targetMask, nowMillis);
        }
        return acquired;
    }

    private boolean tryAcquireQueries(int queryCount) {
        return extraQueryLimit.test(queryCount) && budget.tryAcquire(DATAGRAMS_PER_QUERY * queryCount);
    }

    private void sendQueries(int targetMask, long nowMillis) {
        for (int mask = targetMask; mask != 0; mask &= mask - 1) {
            sendQuery(getFirstQuery(mask), false, nowMillis);
        }
    }

    private void sendQuery(Query query, boolean pullsAttachment, long nowMillis) {
        assert (sentMask & query.getTargetBit()) == 0 : "target " + query.targetIndex + " has been queried";
        sentMask |= query.getTargetBit();
        dispatcher.addQuery(query, nowMillis);
        byte[] upload = uploads == null ? null : uploads.takeCarriedUpload(query);
        if (uploads != null && uploads.shouldFollow(query)) {
            transmitQuery(query, QueryDatagram.UPLOAD_FOLLOWS_FLAG, null, nowMillis);
            uploads.sendUpload(
                    query,
                    new FragmentRequest(query.queryId, query.peer.getToken(), FragmentRequest.ALL_FRAGMENTS),
                    nowMillis);
            return;
        }
        transmitQuery(query, pullsAttachment ? QueryDatagram.PULL_FLAG : 0, upload, nowMillis);
        if (pullsAttachment) {
            attachments.recordPullByQuery(query);
        }
    }

    private void transmitQuery(Query query, int flags, byte @Nullable [] upload, long nowMillis) {
        int uploadFlag = uploads != null && uploads.replacesFlood() ? QueryDatagram.NO_FLOOD_FLAG : 0;
        byte[] datagram = plan.createQuery(
                        query.targetIndex, query.queryId, flags | uploadFlag, query.peer.getToken(), upload)
                .encode();
        query.lateAtMillis = nowMillis + getTimeoutMillis(query, (flags & QueryDatagram.REPEATED_FLAG) != 0);
        if (relayFlow != null) {
            relayFlow.chargeDatagram(datagram.length);
        }
        transmissionListener.run();
        dispatcher.getEnvironment().transport().send(query.endpoint, datagram);
    }

    private long getTimeoutMillis(Query query, boolean isRepetition) {
        if (uploads == null) {
            return query.peer.getTimeoutMillis();
        }
        return isRepetition ? uploads.getRepetitionTimeoutMillis(query) : uploads.getTimeoutMillis(query);
    }

    /** Returns the query of the lowest bit of {@code targetMask}, which is that of a resolved target. */
    private Query getFirstQuery(int targetMask) {
        return Objects.requireNonNull(queries[Integer.numberOfTrailingZeros(targetMask)]);
    }
}
