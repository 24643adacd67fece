package net.redwater.netdb.core.exchange;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.overload.Flow;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.core.wire.MalformedMessageException;
import org.jspecify.annotations.Nullable;

/**
 * Executes one sealed request: sends its queries, collects replies and attachments, and serves its upload. It holds no
 * key, so the same code runs at the origin of a direct request and on the last relay of a tunnel. Every input updates
 * the state and calls {@link #advanceState}, which sends what is due and keeps one timer for the earliest deadline.
 */
final class FanOut implements Cancellable {
    /** A timeout that is noticed this late means that the router itself was paused, not that the targets are silent. */
    private static final long MAX_TIMER_LAG_MILLIS = 500;

    /** More than may be hostile among one key's replicas. */
    private static final int MIN_OVERLOADED_TARGET_COUNT = 3;

    private final Environment environment;
    private final FanOutDispatcher dispatcher;
    private final FanOutPlan plan;
    private final @Nullable Flow relayFlow;
    private final Consumer<FanOutResult> callback;
    private final QuerySender queries;
    private final QuerySchedule schedule;
    private final AttachmentFetcher attachments;
    private final @Nullable UploadSender uploads;
    private final List<FanOutResult.SealedReply> replies = new ArrayList<>();
    private final long timeoutAtMillis;

    private Cancellable timer = Cancellable.NONE;
    private long timerAtMillis = FanOutTiming.NEVER;
    private boolean finished;

    /**
     * {@code endpointResolver} maps a target's index to its endpoint, or to null if it must not be queried.
     * {@code relayFlow} is the tunnel that pays for all that is sent, or null for the router's own request.
     */
    FanOut(
            Environment environment,
            FanOutDispatcher dispatcher,
            FanOutPlan plan,
            IntFunction<@Nullable Endpoint> endpointResolver,
            @Nullable Flow relayFlow,
            Consumer<FanOutResult> callback) {
        this.environment = environment;
        this.dispatcher = dispatcher;
        this.plan = plan;
        this.relayFlow = relayFlow;
        this.callback = callback;
        queries = new QuerySender(environment, dispatcher, this, plan, endpointResolver, relayFlow);
        long nowMillis = environment.clock().getMonotonicMillis();
        FanOutTiming timing =
                FanOutTiming.create(dispatcher.getDelayEstimator().getHedgeDelayMillis(), plan.timeoutMillis());
        schedule = new QuerySchedule(plan, queries.getResolvedMask(), timing, nowMillis);
        attachments = new AttachmentFetcher(environment.transport(), plan, timing);
        uploads = plan.upload() == null ? null : new UploadSender(environment.transport(), relayFlow, plan);
        timeoutAtMillis = nowMillis + plan.timeoutMillis();
    }

    void start() {
        if (schedule.isComplete()) {
            // There is no target to query, but the callback must not run before the caller returns.
            timer = environment.scheduler().schedule(0, this::advanceState);
        } else {
            advanceState();
        }
    }

    @Override
    public void cancel() {
        if (finished) {
            return;
        }
        finished = true;
        timer.cancel();
        queries.removeQueries();
    }

    void handleReply(SentQuery query, ReplyDatagram reply) {
        // One reply of an invalid size would make the origin reject the whole response.
        int payloadLength = reply.ciphertext().length - CryptoSuite.TAG_BYTES;
        int maxLength = query.datagram().getMaxReplyPayloadBytes();
        if (payloadLength < 0 || payloadLength > maxLength) {
            throw new MalformedMessageException(
                    "reply payload length is " + payloadLength + ", expected 0 to " + maxLength);
        }
        if (!schedule.recordReply(query.getTargetBit(), reply.refused())) {
            return;
        }
        queries.recordReply(query);
        replies.add(new FanOutResult.SealedReply(query.targetIndex(), reply.nonce(), reply.ciphertext(), null));
        if (reply.hasAttachment()) {
            attachments.addOffer(query, reply, environment.clock().getMonotonicMillis());
        }
        if (uploads != null) {
            // This reply waited for a flood and a disk write, so it is no sample of the round trip.
            uploads.removeRequest(query.targetIndex());
        } else if (!reply.deferred()) {
            dispatcher.getDelayEstimator().addSample(environment.clock().getMonotonicMillis() - query.sentAtMillis());
        }
        advanceState();
    }

    void handleBusy(SentQuery query, BusyDatagram busy) {
        queries.recordBusy(query, busy);
        if (queries.acceptsRefusals() && schedule.recordReply(query.getTargetBit(), true)) {
            if (uploads != null) {
                uploads.removeRequest(query.targetIndex());
            }
            advanceState();
        }
    }

    void handleAttachment(SentQuery query, BlobFragment fragment) {
        attachments.addFragment(query.targetIndex(), fragment);
        advanceState();
    }

    void handleUploadRequest(SentQuery query, FragmentRequest request) {
        if (uploads != null && !schedule.hasReplied(query.getTargetBit())) {
            uploads.addRequest(query, request);
            advanceState();
        }
    }

    private void handleTimer() {
        timerAtMillis = FanOutTiming.NEVER;
        advanceState();
    }

    private void advanceState() {
        long nowMillis = environment.clock().getMonotonicMillis();
        boolean repliesComplete = schedule.isComplete();
        if (nowMillis >= timeoutAtMillis) {
            deliverResult(schedule.hasSilentTarget() && nowMillis - timeoutAtMillis <= MAX_TIMER_LAG_MILLIS);
            return;
        }
        if (!isPullDeferred()) {
            attachments.sendDuePulls(nowMillis);
        }
        if (repliesComplete && attachments.isIdle()) {
            deliverResult(schedule.hasSilentTarget());
            return;
        }
        if (!repliesComplete && (schedule.isRetransmissionDue(nowMillis) || isKeyShed()) && shouldYieldToOverload()) {
            deliverResult(false);
            return;
        }
        long deadlineMillis = Math.min(timeoutAtMillis, attachments.getNextDeadlineMillis());
        if (!repliesComplete) {
            queries.sendQueries(schedule.pollDueTargets(nowMillis), nowMillis);
            deadlineMillis = Math.min(deadlineMillis, schedule.getNextDeadlineMillis());
        } else if (attachments.areAllOverdue(nowMillis)) {
            queries.sendQueries(schedule.pollReplacement(), nowMillis);
        }
        if (uploads != null) {
            uploads.sendDueUploads(nowMillis);
            deadlineMillis = Math.min(deadlineMillis, uploads.getNextDeadlineMillis());
        }
        // An earlier timer stays, because most fan-outs finish before it fires.
        if (deadlineMillis < timerAtMillis) {
            timer.cancel();
            timerAtMillis = deadlineMillis;
            timer = environment.scheduler().schedule(deadlineMillis - nowMillis, this::handleTimer);
        }
    }

    /**
     * Overloaded targets omit most refusals, so one refusal among several missing answers stands for all. The origin
     * then gains more from an early response than from retransmissions. Only a first attempt has spares; later
     * ones continue until the timeout, so that they can still establish silence (R6).
     */
    private boolean shouldYieldToOverload() {
        return isRelayedRead()
                && plan.spareMask() != 0
                && schedule.countUnansweredQueries() >= MIN_OVERLOADED_TARGET_COUNT
                && !queries.findRefusals().isEmpty();
    }

    /**
     * If a target is overloaded, the attachment is not worth its bytes until a quorum has answered. An origin that asks for
     * several attachments, or sets no rules, needs them even without a quorum.
     */
    private boolean isPullDeferred() {
        boolean needsQuorum = plan.spareMask() != 0
                || (isRelayedRead()
                        && plan.attachmentLimit() == 1
                        && !plan.rules().isEmpty());
        return needsQuorum && queries.hasQueriedBusyTarget() && attachments.isIdle() && !schedule.areRulesMet();
    }

    /** Returns whether so many targets have refused a hot key that the origin will turn to proxies whatever the rest do. */
    private boolean isKeyShed() {
        int hotKeyMask = queries.getHotKeyMask();
        return Integer.bitCount(hotKeyMask) > MIN_OVERLOADED_TARGET_COUNT
                && plan.rules().stream().allMatch(rule -> (rule.targetMask() & hotKeyMask) != 0);
    }

    private boolean isRelayedRead() {
        return relayFlow != null && uploads == null;
    }

    private void deliverResult(boolean timedOut) {
        cancel();
        replies.replaceAll(reply -> new FanOutResult.SealedReply(
                reply.targetIndex(),
                reply.nonce(),
                reply.ciphertext(),
                attachments.findAttachment(reply.targetIndex())));
        // Targets that waited for an upload that this relay withheld were not silent.
        boolean throttled = uploads != null && uploads.wasThrottled();
        callback.accept(new FanOutResult(replies, queries.findRefusals(), timedOut && !throttled));
    }
}
