package net.redwater.netdb.core.membership.probe;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import net.redwater.netdb.core.membership.state.LocalRoster;
import net.redwater.netdb.core.membership.state.MembershipContext;
import net.redwater.netdb.core.membership.state.PeerSample;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.runtime.Cancellable;
import org.jspecify.annotations.Nullable;

/**
 * A floodfill's probe of one random peer every second. It finds silent peers, carries gossip, and shows when this
 * floodfill itself has been paused or cut off for longer than a store attempt (R7).
 *
 * <p>A late reply is usually the peer's fault, so suspicion escalates in steps: one peer, then five, then a census. All
 * three fit within the 3 s of silence that count as an isolation, which makes a false alarm as unlikely as a failed census.
 */
public final class Heartbeat {
    public static final long INTERVAL_MILLIS = 1000;

    private static final long ESCALATION_DELAY_MILLIS = 500;
    private static final int ESCALATION_PEER_COUNT = 5;

    private final MembershipContext context;
    private final LocalRoster local;
    private final Prober prober;
    private final ConnectivityMonitor connectivity;

    public Heartbeat(MembershipContext context, LocalRoster local, Prober prober, ConnectivityMonitor connectivity) {
        this.context = context;
        this.local = local;
        this.prober = prober;
        this.connectivity = connectivity;
    }

    /** Probes a random floodfill, and passes it to {@code callback} with its reply or null. */
    public void sendProbe(BiConsumer<Contact, @Nullable ProbeReply> callback) {
        connectivity.checkSilence();
        List<Contact> peers = PeerSample.draw(context, local.getTable(), 1).peers();
        if (peers.isEmpty()) {
            return;
        }
        long sendWallMillis = context.getWallMillis();
        Cancellable escalation = context.schedule(ESCALATION_DELAY_MILLIS, this::escalateProbing);
        prober.probeEach(peers, Function.identity(), (peer, reply) -> {
            if (reply != null) {
                escalation.cancel();
                context.clockOffsets().addHeartbeatSample(sendWallMillis - reply.wallMillis());
                connectivity.recordContact();
            }
            callback.accept(peer, reply);
        });
    }

    private void escalateProbing() {
        PeerSample sample = PeerSample.draw(context, local.getTable(), ESCALATION_PEER_COUNT);
        if (connectivity.isIsolated() || sample.peers().isEmpty()) {
            return;
        }
        if (local.getTable().size() <= 2 * ESCALATION_PEER_COUNT) {
            connectivity.handleLateReplies();
            return;
        }
        Cancellable census = context.schedule(ESCALATION_DELAY_MILLIS, connectivity::handleLateReplies);
        prober.probePeers(sample.peers(), sample.getMajorityCount(), replies -> {
            if (replies.size() >= sample.getMajorityCount()) {
                census.cancel();
                connectivity.recordContact();
            }
        });
    }
}
