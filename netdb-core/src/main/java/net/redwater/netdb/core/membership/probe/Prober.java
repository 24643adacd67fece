package net.redwater.netdb.core.membership.probe;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.membership.roster.Announcement;
import net.redwater.netdb.core.membership.state.MembershipContext;
import net.redwater.netdb.core.membership.state.MembershipMessage;
import net.redwater.netdb.core.membership.state.QueryClass;
import net.redwater.netdb.core.routing.Contact;

/** Sends probes: the only evidence on which a floodfill lists or removes another by itself (R14). */
public final class Prober {

    private static final byte[] PAYLOAD = MembershipMessage.PROBE.createWriter().toByteArray();

    /** A request waits until the budget covers all of its queries, and delays the other classes meanwhile. */
    private static final int MAX_BATCH_SIZE = 16;

    private final MembershipContext context;
    private StartListener startListener = (position, startMillis) -> {};

    /** When the latest of the answered probes was sent. */
    private long answeredSendMillis = Long.MIN_VALUE;

    private long lastResponderPosition;
    private long lastReplyMillis = Long.MIN_VALUE;
    private long otherResponderReplyMillis = Long.MIN_VALUE;

    /**
     * The outcome of one request, by position.
     *
     * @param stalled whether this router was itself paused or overloaded, so that silence proves nothing (O4)
     * @param sendMillis the monotonic time at which the budget let the request be sent
     */
    public record Result(Map<Long, ProbeReply> replies, Set<Long> busyPositions, boolean stalled, long sendMillis) {
        /** Returns whether the peer should stay listed. BUSY is a sign of life (O4). */
        public boolean isServing(long position) {
            ProbeReply reply = replies.get(position);
            return reply == null ? busyPositions.contains(position) : !reply.optedOut();
        }

        public boolean hasReplied(long position) {
            return replies.containsKey(position) || busyPositions.contains(position);
        }

        /** Returns whether the peer has opted out, or was silent although this router was listening. */
        public boolean isAbsent(long position) {
            return !isServing(position) && (!stalled || replies.containsKey(position));
        }

        /** Returns whether the router at {@code announcement}'s address has confirmed that entry. */
        public boolean confirmsEntry(Announcement announcement) {
            ProbeReply reply = replies.get(announcement.member().getPosition());
            return reply != null && reply.memberId() == announcement.memberId();
        }
    }

    /** Gets the monotonic time of a peer's start, or of the latest step of its system clock, by that peer's own statement. */
    public interface StartListener {
        void handleStart(long position, long startMillis);
    }

    public Prober(MembershipContext context) {
        this.context = context;
    }

    public void setStartListener(StartListener listener) {
        startListener = listener;
    }

    /** Probes 1 to 32 {@code peers} until {@code replyCount} have replied. */
    public void probePeers(QueryClass queryClass, List<Contact> peers, int replyCount, Consumer<Result> callback) {
        context.sendToAll(queryClass, peers, PAYLOAD, replyCount, (response, sendMillis) -> {
            Map<Long, ProbeReply> replies = new HashMap<>();
            for (Response.Reply reply : response.replies()) {
                ProbeReply decoded = context.decodeOrNull(() -> ProbeReply.decode(reply.payload()));
                if (decoded != null) {
                    replies.put(
                            reply.floodfill().getPosition(),
                            context.documents().isDenied(reply.floodfill()) ? decoded.toOptedOut() : decoded);
                    recordReply(reply.floodfill().getPosition());
                    answeredSendMillis = Math.max(answeredSendMillis, sendMillis);
                    startListener.handleStart(reply.floodfill().getPosition(), sendMillis - decoded.continuousMillis());
                }
            }
            Set<Long> busyPositions = new HashSet<>();
            response.refusals().stream()
                    .filter(refusal -> !context.documents().isDenied(refusal.floodfill()))
                    .forEach(refusal -> busyPositions.add(refusal.floodfill().getPosition()));
            callback.accept(
                    new Result(replies, busyPositions, response.relayBusy() || wasStalled(sendMillis), sendMillis));
        });
    }

    /** Probes any number of {@code subjects}, and passes each to {@code callback} with the result of its batch. */
    public <T> void probeEach(
            QueryClass queryClass, List<T> subjects, Function<T, Contact> toContact, BiConsumer<T, Result> callback) {
        for (int index = 0; index < subjects.size(); index += MAX_BATCH_SIZE) {
            List<T> batch = subjects.subList(index, Math.min(subjects.size(), index + MAX_BATCH_SIZE));
            probePeers(
                    queryClass,
                    batch.stream().map(toContact).toList(),
                    batch.size(),
                    result -> batch.forEach(subject -> callback.accept(subject, result)));
        }
    }

    public boolean haveTwoPeersRepliedSince(long monotonicMillis) {
        return otherResponderReplyMillis >= monotonicMillis;
    }

    /** An overloaded router's queues are in order, so the reply to a later probe shows that they do not hold this one's. */
    private boolean wasStalled(long sendMillis) {
        return answeredSendMillis > sendMillis
                ? context.wasPaused(sendMillis, MembershipContext.TIMEOUT_MILLIS)
                : context.wasStalled(sendMillis, MembershipContext.TIMEOUT_MILLIS);
    }

    private void recordReply(long position) {
        if (position != lastResponderPosition) {
            otherResponderReplyMillis = lastReplyMillis;
            lastResponderPosition = position;
        }
        lastReplyMillis = context.getMonotonicMillis();
    }
}
