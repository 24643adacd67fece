package net.redwater.netdb.core.membership.poll;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Predicate;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.membership.state.MembershipContext;
import net.redwater.netdb.core.membership.state.MembershipMessage;
import net.redwater.netdb.core.membership.state.PeerSample;
import net.redwater.netdb.core.membership.state.TableReachability;
import net.redwater.netdb.core.overload.Priority;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.FloodfillTable;

/**
 * Asks the members of a table whether they list this floodfill, until a quorum does or cannot any more. Unlike a poll's sample, the
 * count is exact. A member that has removed this floodfill counts as silent, so a liar gains nothing by claiming that.
 */
final class QuorumProbe {
    static final byte[] LISTED_REPLY = {1};
    static final byte[] UNLISTED_REPLY = {0};

    private static final int MAX_PENDING_COUNT = 64;

    private final MembershipContext context;
    private final byte[] payload;
    private final int memberCount;
    private final Predicate<TableReachability> isQuorum;
    private final Consumer<Boolean> callback;
    private final Queue<Contact> unprobedPeers;
    private int failureCount;
    private int pendingCount;
    private boolean finished;

    /** {@code callback} runs once, with whether the members of {@code table} that list this floodfill satisfy {@code isQuorum}. */
    QuorumProbe(
            MembershipContext context,
            FloodfillTable table,
            Predicate<TableReachability> isQuorum,
            Consumer<Boolean> callback) {
        this.context = context;
        this.isQuorum = isQuorum;
        this.callback = callback;
        payload = MembershipMessage.CHECK_LISTING
                .createWriter()
                .writeLong(context.getOwnPosition())
                .toByteArray();
        memberCount = table.size();
        unprobedPeers =
                new ArrayDeque<>(PeerSample.draw(context, table, memberCount).peers());
    }

    void sendProbes() {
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
        if (response.replies().stream().noneMatch(reply -> Arrays.equals(reply.payload(), LISTED_REPLY))) {
            failureCount++;
        }
        if (!finished) {
            sendProbes();
        }
    }
}
