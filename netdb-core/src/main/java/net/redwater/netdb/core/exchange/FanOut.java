package net.redwater.netdb.core.exchange;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import net.redwater.netdb.core.overload.Admission;
import net.redwater.netdb.core.overload.Flow;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Span;
import net.redwater.netdb.core.runtime.Wait;
import net.redwater.netdb.core.wire.Endpoint;
import org.jspecify.annotations.Nullable;

/**
 * Executes one sealed request: sends its queries, collects replies and attachments, and serves its upload. It holds no
 * key, so the same code runs at the origin of a direct request and on the last relay of a tunnel. Every input updates
 * the masks and calls {@link #advanceState}, which changes the state, sends what is due and sets the one timer.
 */
final class FanOut implements Cancellable {
    /** The deadline of an action that is not scheduled. */
    static final long NEVER = Long.MAX_VALUE;

    /** A relayed read to which hardly any target has replied ends after this time, before its origin would hedge it. */
    private static final long SILENCE_TIMEOUT_MILLIS = 280;

    private enum State {
        /** The rules do not hold yet, but can. Targets that are late or refuse are replaced. */
        QUERYING,
        /** The rules can no longer hold. Replies that are on their way are awaited, since a retry can use them. */
        DRAINING,
        /** No further reply is needed. Attachments are awaited. */
        FETCHING,
        /** The response has been sent. Targets that have not confirmed the upload are asked again. */
        REPAIRING,
        CLOSED
    }

    private final Environment environment;
    private final FanOutPlan plan;
    private final Listener listener;
    private final QuerySender queries;
    private final AttachmentFetcher attachments;
    private final @Nullable UploadSender uploads;
    private final List<Request.CompletionRule> rules;
    private final long startMillis;

    /** Null for a relayed request, whose origin has set the timeout that it can afford. */
    private final @Nullable Admission directAdmission;

    /** Whether unresponsive targets count as failed. The origin of a relayed read gains more from its next attempt. */
    private final boolean endsEarly;

    private final long silenceAtMillis;

    private final List<FanOutResult.SealedReply> replies = new ArrayList<>();
    private final List<FanOutResult.Refusal> refusals = new ArrayList<>(0);
    private State state = State.QUERYING;
    private int answeredMask;
    private int refusedMask;
    private Cancellable timer = Cancellable.NONE;
    private long timerAtMillis = NEVER;

    /** Traces a relayed request until its response. */
    private Span span;

    interface Listener {
        void handleResult(FanOutResult result);

        /** Returns whether the fan-out may keep {@code byteCount} further bytes of a target. Otherwise it drops their datagram. */
        default boolean tryRetainBytes(int byteCount) {
            return true;
        }

        /** The fan-out holds no more state. */
        default void handleClose() {}
    }

    /**
     * {@code endpointResolver} maps a target's index to its endpoint, or to null if it must not be queried.
     * {@code relayFlow} is the tunnel that pays for all that is sent, or null for the router's own request.
     */
    FanOut(
            FanOutDispatcher dispatcher,
            FanOutPlan plan,
            int attachmentLimit,
            IntFunction<@Nullable Endpoint> endpointResolver,
            @Nullable Flow relayFlow,
            Listener listener) {
        environment = dispatcher.getEnvironment();
        this.plan = plan;
        this.listener = listener;
        long nowMillis = getNowMillis();
        startMillis = nowMillis;
        span = relayFlow == null ? Span.NONE : environment.tracer().openSpan();
        directAdmission = relayFlow == null ? dispatcher.getLoadControl() : null;
        @Nullable Query[] targets = new Query[plan.targets().size()];
        for (int index = 0; index < targets.length; index++) {
            Endpoint endpoint = endpointResolver.apply(index);
            if (endpoint != null) {
                targets[index] = new Query(
                        this, index, endpoint, dispatcher.getPeers().getPeer(endpoint, nowMillis), relayFlow == null);
            }
        }
        attachments = new AttachmentFetcher(dispatcher, plan, attachmentLimit);
        for (Query target : targets) {
            if (target != null && target.peer.isBusy(nowMillis)) {
                attachments.deferPulls();
            }
        }
        uploads = plan.upload() == null ? null : new UploadSender(dispatcher, plan, relayFlow);
        queries = new QuerySender(dispatcher, plan, relayFlow, targets, attachments, uploads, nowMillis);
        endsEarly = relayFlow != null && uploads == null && !plan.rules().isEmpty();
        silenceAtMillis = endsEarly ? nowMillis + SILENCE_TIMEOUT_MILLIS : NEVER;
        int resolvedMask = queries.getResolvedMask();
        rules = plan.rules().isEmpty()
                ? List.of(new Request.CompletionRule(resolvedMask, Integer.bitCount(resolvedMask)))
                : plan.rules();
    }

    QuerySender getQuerySender() {
        return queries;
    }

    /** The listener is not called before this method returns. */
    void start() {
        long nowMillis = getNowMillis();
        queries.sendFirstQueries(rules, nowMillis);
        long deadlineMillis = queries.getNextDeadlineMillis(nowMillis);
        setTimer(deadlineMillis == NEVER ? nowMillis : deadlineMillis, nowMillis);
    }

    /** Has no effect once the response has been delivered. */
    @Override
    public void cancel() {
        if (state != State.REPAIRING && state != State.CLOSED) {
            close();
        }
    }

    void handleReply(Query query, ReplyDatagram reply) {
        // One reply of an invalid size would make the origin reject the whole response.
        FanOutResult.checkReplyLength(
                reply.ciphertext().length,
                QueryDatagram.getMaxReplyPayloadBytes(plan.getSealedPayload(query.targetIndex)));
        byte[] attachment = reply.attachment();
        if (!listener.tryRetainBytes(reply.ciphertext().length + (attachment == null ? 0 : attachment.length))) {
            return;
        }
        replies.add(new FanOutResult.SealedReply(query.targetIndex, reply.ciphertext(), null));
        attachments.handleReply(query, reply, getNowMillis());
        recordReply(query, reply.hasFlag(ReplyDatagram.REFUSED_FLAG));
    }

    void handleBusy(Query query, BusyDatagram busy) {
        refusals.add(new FanOutResult.Refusal(query.targetIndex, busy.retryAfterMillis(), busy.hotKey()));
        attachments.removeDownload(query);
        if (state == State.QUERYING) {
            attachments.deferPulls();
        }
        recordReply(query, true);
    }

    void handleAttachment(Query query, BlobFragment fragment) {
        if (listener.tryRetainBytes(fragment.data().length)) {
            attachments.handleFragment(query, fragment, getNowMillis());
            span.join(getWait(), this::advanceState);
        }
    }

    void handleUploadRequest(Query query, FragmentRequest request) {
        if (uploads != null) {
            uploads.addRequest(query, request, getNowMillis());
            span.join(getWait(), this::advanceState);
        }
    }

    private void recordReply(Query query, boolean refused) {
        assert !query.replied : "target " + query.targetIndex + " has replied before";
        query.replied = true;
        Wait wait = getWait();
        // A request without rules waits for every target, and a refusal ends the wait for that one.
        if (refused && !plan.rules().isEmpty()) {
            refusedMask |= query.getTargetBit();
        } else {
            answeredMask |= query.getTargetBit();
        }
        span.join(wait, this::advanceState);
    }

    private Wait getWait() {
        if (state == State.FETCHING) {
            return Wait.ATTACHMENT;
        }
        return (answeredMask | refusedMask) == 0 ? Wait.FIRST_REPLY : Wait.QUORUM;
    }

    private void advanceState() {
        assert state != State.CLOSED : "a closed fan-out has received an input";
        long nowMillis = getNowMillis();
        if (nowMillis >= getTimeoutAtMillis()) {
            finish(false);
            return;
        }
        if (state == State.QUERYING || state == State.DRAINING) {
            state = computeState(nowMillis);
            if (TargetSelection.areRulesMet(rules, answeredMask)) {
                attachments.resumePulls();
            }
        }
        if (state == State.QUERYING) {
            queries.sendReplacements(rules, answeredMask, nowMillis);
        }
        long deadlineMillis = uploads == null ? NEVER : uploads.sendDueUploads(nowMillis);
        if (nowMillis < silenceAtMillis && queries.isGroupSilent()) {
            deadlineMillis = Math.min(deadlineMillis, silenceAtMillis);
        }
        if (state == State.REPAIRING) {
            queries.repairLateQueries(nowMillis);
            if (queries.getTimelyMask(nowMillis) == 0) {
                close();
                return;
            }
        } else {
            long pullDeadlineMillis = attachments.sendDuePulls(nowMillis);
            if (state == State.FETCHING && pullDeadlineMillis == NEVER) {
                finish(uploads != null && uploads.isSentToAll());
                return;
            }
            if (attachments.takeSpareRequest(nowMillis)) {
                queries.sendSpare(nowMillis);
            }
            deadlineMillis = Math.min(deadlineMillis, pullDeadlineMillis);
        }
        setTimer(Math.min(deadlineMillis, queries.getNextDeadlineMillis(nowMillis)), nowMillis);
    }

    private State computeState(long nowMillis) {
        if (TargetSelection.areRulesMet(rules, answeredMask)) {
            return State.FETCHING;
        }
        if (nowMillis >= silenceAtMillis && queries.isGroupSilent() && queries.getTimelyMask(nowMillis) == 0) {
            return State.FETCHING;
        }
        int failedMask = refusedMask | (endsEarly ? queries.getUnresponsiveMask(nowMillis) : 0);
        if (TargetSelection.areRulesMet(rules, queries.getResolvedMask() & ~failedMask)) {
            return State.QUERYING;
        }
        return queries.getTimelyMask(nowMillis) == 0 ? State.FETCHING : State.DRAINING;
    }

    /** Delivers the response unless that has happened. With {@code repairsUpload}, the fan-out stays open for that. */
    private void finish(boolean repairsUpload) {
        boolean responded = state == State.REPAIRING;
        span = Span.NONE;
        if (repairsUpload) {
            state = State.REPAIRING;
            advanceState();
        } else {
            close();
        }
        if (responded) {
            return;
        }
        if (plan.rules().isEmpty()) {
            queries.recordSuccess(replies.size());
        } else if (TargetSelection.areRulesMet(rules, answeredMask)) {
            queries.recordSuccess(Integer.bitCount(answeredMask));
        }
        if (!TargetSelection.areRulesMet(rules, answeredMask)) {
            refusals.addAll(queries.inferRefusals(getNowMillis()));
        }
        List<FanOutResult.SealedReply> completeReplies = new ArrayList<>(replies.size());
        for (FanOutResult.SealedReply reply : replies) {
            completeReplies.add(new FanOutResult.SealedReply(
                    reply.targetIndex(), reply.ciphertext(), attachments.findAttachment(reply.targetIndex())));
        }
        listener.handleResult(new FanOutResult(completeReplies, refusals, attachments.getPulledMask()));
    }

    private void close() {
        state = State.CLOSED;
        timer.cancel();
        queries.detachQueries();
        listener.handleClose();
    }

    /** A timer whose deadline has moved is replaced, because letting it fire would cost the thread a wake-up. */
    private void setTimer(long deadlineMillis, long nowMillis) {
        long atMillis = Math.min(deadlineMillis, getTimeoutAtMillis());
        if (atMillis != timerAtMillis) {
            timer.cancel();
            timerAtMillis = atMillis;
            timer = environment.scheduler().schedule(Math.max(0, atMillis - nowMillis), () -> {
                timerAtMillis = NEVER;
                span.join(getWait(), this::advanceState);
            });
        }
    }

    /** The path delay counts once for the queries, and once more for a transfer after them (O4). */
    private long getTimeoutAtMillis() {
        long extensionMillis = directAdmission == null ? 0 : directAdmission.getTimeoutExtensionMillis();
        return startMillis
                + plan.timeoutMillis()
                + (uploads != null || attachments.isPulling() ? 2 : 1) * extensionMillis;
    }

    private long getNowMillis() {
        return environment.clock().getMonotonicMillis();
    }
}
