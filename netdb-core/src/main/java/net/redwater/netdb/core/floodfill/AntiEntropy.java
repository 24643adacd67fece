package net.redwater.netdb.core.floodfill;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import net.redwater.netdb.core.membership.MembershipView;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.routing.ReplicaRange;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Scheduler;

/** Reconciles with every peer periodically, which repairs whatever floods missed well within 60 s (promise 3). */
final class AntiEntropy {
    private static final long PERIOD_MILLIS = 40_000;

    private final Scheduler scheduler;
    private final MembershipView membership;
    private final Placement placement;
    private final Reconciler reconciler;
    private final Set<Contact> activePeers = new HashSet<>();

    AntiEntropy(Environment environment, MembershipView membership, Placement placement, Reconciler reconciler) {
        scheduler = environment.scheduler();
        this.membership = membership;
        this.placement = placement;
        this.reconciler = reconciler;
        scheduler.schedule(environment.random().nextLong(PERIOD_MILLIS / 4), this::runPeriod);
    }

    /** Starts a session with each peer that has none, evenly spread over {@code spreadMillis}. */
    void reconcileWithPeers(long spreadMillis) {
        FloodfillTable table = membership.getTable();
        ReplicaRange range = placement.getRange(table);
        List<Contact> peers = placement.findPeers(List.of(table), range);
        for (int index = 0; index < peers.size(); index++) {
            Contact peer = peers.get(index);
            scheduler.schedule(spreadMillis * index / peers.size(), () -> {
                if (activePeers.add(peer)) {
                    reconciler.reconcileRange(peer, range, outcome -> activePeers.remove(peer));
                }
            });
        }
    }

    private void runPeriod() {
        scheduler.schedule(PERIOD_MILLIS, this::runPeriod);
        if (membership.isReadable()) {
            reconcileWithPeers(PERIOD_MILLIS);
        }
    }
}
