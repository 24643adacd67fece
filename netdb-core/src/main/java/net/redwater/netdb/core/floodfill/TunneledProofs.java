package net.redwater.netdb.core.floodfill;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import net.redwater.netdb.core.catchup.DiskVerifier;
import net.redwater.netdb.core.catchup.WriteToken;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.membership.MembershipView;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.tunnel.SingleRequest;
import net.redwater.netdb.core.tunnel.Tunnel;
import net.redwater.netdb.core.tunnel.TunnelPool;
import org.jspecify.annotations.Nullable;

/**
 * Sends an isolated floodfill's peers their tokens through tunnels (R7). They may have been restored, and are about to remove this
 * floodfill. From then on no reader asks it, although it may be the last holder of a save.
 */
final class TunneledProofs {
    /** Gives several tunnels a turn in the minute before a removal. A peer may be restored at any time, so a reply ends nothing. */
    private static final long MEAN_INTERVAL_MILLIS = 10_000;

    private final Environment environment;
    private final MembershipView membership;
    private final DiskVerifier diskVerifier;
    private final AntiEntropy antiEntropy;
    private final Supplier<TunnelPool> poolFactory;
    private boolean running;

    /** How many peers have had a turn, since a request has room for only some. */
    private int peerOffset;

    TunneledProofs(
            Environment environment,
            MembershipView membership,
            DiskVerifier diskVerifier,
            AntiEntropy antiEntropy,
            Supplier<TunnelPool> poolFactory) {
        this.environment = environment;
        this.membership = membership;
        this.diskVerifier = diskVerifier;
        this.antiEntropy = antiEntropy;
        this.poolFactory = poolFactory;
    }

    void handleRequest(IncomingRequest request) {
        diskVerifier.handleOwnToken(
                diskVerifier.getPosition(),
                ProofQuery.decode(request.getPayload()).token());
        request.reply(new byte[0], null);
    }

    void handleMembershipChange() {
        if (!running && membership.isIsolated()) {
            running = true;
            scheduleRequest();
        }
    }

    private void scheduleRequest() {
        long delayMillis = environment.random().nextLong(MEAN_INTERVAL_MILLIS / 2, MEAN_INTERVAL_MILLIS * 3 / 2);
        environment.scheduler().schedule(delayMillis, () -> {
            if (!membership.isIsolated()) {
                running = false;
            } else if (findPeersWithTokens().isEmpty()) {
                scheduleRequest();
            } else {
                new SingleRequest(
                                poolFactory.get(), this::createRequest, (tunnel, response) -> {}, this::scheduleRequest)
                        .start(environment.scheduler());
            }
        });
    }

    private @Nullable Request createRequest(Tunnel tunnel) {
        List<Contact> peers = new ArrayList<>(findPeersWithTokens());
        Collections.rotate(peers, -peerOffset);
        peerOffset = (peerOffset + Request.MAX_TARGETS) % Math.max(1, peers.size());
        List<Request.Target> targets = peers.stream()
                .limit(Request.MAX_TARGETS)
                // The first hop must be no target (R11).
                .filter(peer -> !peer.routerKey().equals(tunnel.getRelayKeys().get(0)))
                .map(peer -> new Request.Target(
                        peer, new ProofQuery(diskVerifier.getToken(peer.getPosition())).encode(), false))
                .toList();
        return targets.isEmpty() ? null : new Request(targets, List.of(), 0, null, false, Request.MAX_TIMEOUT_MILLIS);
    }

    private List<Contact> findPeersWithTokens() {
        return antiEntropy.getPeerPositions().stream()
                .filter(position -> !diskVerifier.getToken(position).equals(WriteToken.NONE))
                .map(position -> Objects.requireNonNull(antiEntropy.findContact(position)))
                .toList();
    }
}
