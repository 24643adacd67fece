package net.redwater.netdb.core.membership.probe;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.membership.state.MembershipContext;
import net.redwater.netdb.core.membership.state.MembershipMessage;
import net.redwater.netdb.core.membership.state.PeerSample;
import net.redwater.netdb.core.membership.state.TableReachability;
import net.redwater.netdb.core.overload.Priority;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.FloodfillTable;

/**
 * Puts one question to the members of a table, until a quorum has agreed or cannot any more. Unlike a poll's sample, the count is
 * exact. A member that disagrees counts as silent, so a liar gains nothing by that.
 */
public final class QuorumProbe {
    private static final byte[] AGREEMENT = {1};
    private static final byte[] DISAGREEMENT = {0};
    private static final int MAX_PENDING_COUNT = 64;
    private static final long REPEAT_DELAY_MILLIS_PER_MEMBER = 20;

    private final MembershipContext context;
    private final byte[] payload;
    private final int memberCount;
    private final Predicate<TableReachability> isQuorum;
    private final Consumer<Boolean> callback;
    private final Queue<Contact> unprobedPeers;
    private int failureCount;
    private int pendingCount;
    private boolean finished;

    /** {@code callback} runs once, with whether this floodfill and the members of {@code table} that agree satisfy {@code isQuorum}. */
    public QuorumProbe(
            MembershipContext context,
            FloodfillTable table,
            byte[] payload,
            Predicate<TableReachability> isQuorum,
            Consumer<Boolean> callback) {
        this.context = context;
        this.payload = payload;
        this.isQuorum = isQuorum;
        this.callback = callback;
        memberCount = table.size();
        unprobedPeers =
                new ArrayDeque<>(PeerSample.draw(context, table, memberCount).peers());
    }

    /** Returns the question whether a member's roster lists this floodfill. */
    public static byte[] createListingCheck(MembershipContext context) {
        return MembershipMessage.CHECK_LISTING
                .createWriter()
                .writeLong(context.getOwnPosition())
                .toByteArray();
    }

    /** Returns the delay between two counts of {@code table} that limits a floodfill to 50 requests a second. */
    public static long getRepeatDelayMillis(FloodfillTable table) {
        return REPEAT_DELAY_MILLIS_PER_MEMBER * table.size();
    }

    public static void sendReply(IncomingRequest request, boolean agrees) {
        request.reply(agrees ? AGREEMENT : DISAGREEMENT, null);
    }

    /** Counts the members that {@code isSilent} accepts as failed, without waiting for their timeouts. */
    public QuorumProbe skipMembers(LongPredicate isSilent) {
        int peerCount = unprobedPeers.size();
        unprobedPeers.removeIf(peer -> isSilent.test(peer.getPosition()));
        failureCount += peerCount - unprobedPeers.size();
        return this;
    }

    public void sendProbes() {
        boolean reached =
                isQuorum.test(new TableReachability(memberCount, failureCount + pendingCount + unprobedPeers.size()));
        if (reached || !isQuorum.test(new TableReachability(memberCount, failureCount))) {
            finished = true;
            callback.accept(reached);
        }
        while (!finished && pendingCount < MAX_PENDING_COUNT && !unprobedPeers.isEmpty()) {
            pendingCount++;
            context.sendToAll(
                    List.of(unprobedPeers.remove()),
                    payload,
                    1,
                    MembershipContext.TIMEOUT_MILLIS,
                    Priority.UPKEEP,
                    this::handleResponse);
        }
    }

    private void handleResponse(Response response) {
        pendingCount--;
        if (response.replies().stream().noneMatch(reply -> Arrays.equals(reply.payload(), AGREEMENT))) {
            failureCount++;
        }
        if (!finished) {
            sendProbes();
        }
    }
}
