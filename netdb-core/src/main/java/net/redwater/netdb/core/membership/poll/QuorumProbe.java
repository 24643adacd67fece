package net.redwater.netdb.core.membership.poll;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import net.redwater.netdb.core.membership.probe.Prober;
import net.redwater.netdb.core.membership.state.MembershipContext;
import net.redwater.netdb.core.membership.state.PeerSample;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.FloodfillTable;

/** Probes the members of a table until half of them have replied, or cannot any more. Unlike a poll's sample, the count is exact. */
final class QuorumProbe {
    private static final int MAX_PENDING_COUNT = 64;

    private final Prober prober;
    private final Consumer<Boolean> callback;
    private final Queue<Contact> unprobedPeers;
    private int missingReplyCount;
    private int pendingCount;
    private boolean finished;

    /** {@code callback} runs once, with whether half of {@code table} is reachable. */
    QuorumProbe(MembershipContext context, FloodfillTable table, Consumer<Boolean> callback) {
        this.callback = callback;
        prober = new Prober(context);
        unprobedPeers =
                new ArrayDeque<>(PeerSample.draw(context, table, table.size()).peers());
        missingReplyCount = (table.size() + 1) / 2 - (table.size() - unprobedPeers.size());
    }

    void sendProbes() {
        if (missingReplyCount <= 0 || missingReplyCount > pendingCount + unprobedPeers.size()) {
            finished = true;
            callback.accept(missingReplyCount <= 0);
        }
        while (!finished && pendingCount < MAX_PENDING_COUNT && !unprobedPeers.isEmpty()) {
            Contact peer = unprobedPeers.remove();
            pendingCount++;
            prober.probePeers(List.of(peer), 1, result -> {
                pendingCount--;
                missingReplyCount -= result.hasReplied(peer.getPosition()) ? 1 : 0;
                if (!finished) {
                    sendProbes();
                }
            });
        }
    }
}
