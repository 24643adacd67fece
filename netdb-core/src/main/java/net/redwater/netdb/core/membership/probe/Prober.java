package net.redwater.netdb.core.membership.probe;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.membership.state.MembershipContext;
import net.redwater.netdb.core.membership.state.MembershipMessage;
import net.redwater.netdb.core.routing.Contact;
import org.jspecify.annotations.Nullable;

/** Sends probes: the only evidence on which a floodfill lists or removes another by itself (R14). */
public final class Prober {
    private static final int TIMEOUT_MILLIS = 2000;
    private static final byte[] PAYLOAD = MembershipMessage.PROBE.createWriter().toByteArray();

    private final MembershipContext context;
    private long lastResponderPosition;
    private long lastReplyMillis = Long.MIN_VALUE;
    private long otherResponderReplyMillis = Long.MIN_VALUE;

    public Prober(MembershipContext context) {
        this.context = context;
    }

    /** Probes 1 to 32 {@code peers} until {@code replyCount} have replied. The replies are keyed by position. */
    public void probePeers(List<Contact> peers, int replyCount, Consumer<Map<Long, ProbeReply>> callback) {
        context.sendToAll(peers, PAYLOAD, replyCount, TIMEOUT_MILLIS, response -> {
            Map<Long, ProbeReply> replies = new HashMap<>();
            for (Response.Reply reply : response.replies()) {
                ProbeReply decoded = context.decodeOrNull(() -> ProbeReply.decode(reply.payload()));
                if (decoded != null) {
                    replies.put(reply.floodfill().getPosition(), decoded);
                    recordReply(reply.floodfill().getPosition());
                }
            }
            callback.accept(replies);
        });
    }

    /** Probes any number of {@code subjects}, and passes each to {@code callback} with its reply or null. */
    public <T> void probeEach(
            List<T> subjects, Function<T, Contact> toContact, BiConsumer<T, @Nullable ProbeReply> callback) {
        for (int index = 0; index < subjects.size(); index += Request.MAX_TARGETS) {
            List<T> batch = subjects.subList(index, Math.min(subjects.size(), index + Request.MAX_TARGETS));
            probePeers(batch.stream().map(toContact).toList(), batch.size(), replies -> {
                for (T subject : batch) {
                    callback.accept(
                            subject, replies.get(toContact.apply(subject).getPosition()));
                }
            });
        }
    }

    public boolean haveTwoPeersRepliedSince(long monotonicMillis) {
        return otherResponderReplyMillis >= monotonicMillis;
    }

    private void recordReply(long position) {
        if (position != lastResponderPosition) {
            otherResponderReplyMillis = lastReplyMillis;
            lastResponderPosition = position;
        }
        lastReplyMillis = context.getMonotonicMillis();
    }
}
