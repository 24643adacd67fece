package net.redwater.netdb.core.tunnel;

import java.util.List;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.ReplicaGroups;
import net.redwater.netdb.core.wire.RequestType;

/**
 * Finds out whether a tunnel's last relay reaches any floodfill. An empty response does not show that, because the key's replicas can
 * cause it, and they must not cause a rebuild (R12). So it only starts a ping of random floodfills through the tunnel, and their silence decides.
 */
final class LastRelayCheck {
    private static final int PING_COUNT = ReplicaGroups.GROUP_SIZE;

    /** The silence of a single floodfill says nothing about the relay. */
    private static final int MIN_TARGET_COUNT = 2;

    private static final long MIN_PING_TIMEOUT_MILLIS = 600;

    /** No ping follows a floodfill's reply or another ping sooner than this. */
    private static final long MIN_INTERVAL_MILLIS = 3000;

    private final OriginContext context;
    private final OriginTunnel tunnel;
    private final ManagedPool pool;
    private long nextPingMillis = Long.MIN_VALUE;
    private boolean disconnected;

    LastRelayCheck(OriginContext context, OriginTunnel tunnel, ManagedPool pool) {
        this.context = context;
        this.tunnel = tunnel;
        this.pool = pool;
    }

    /** Returns whether the latest ping got no reply, nor has any request since. */
    boolean isDisconnected() {
        return disconnected;
    }

    void handleResponse(int targetCount, Response response) {
        if (hasReachedFloodfill(response)) {
            disconnected = false;
            nextPingMillis = context.getNowMillis() + MIN_INTERVAL_MILLIS;
        } else if (!disconnected && targetCount >= MIN_TARGET_COUNT && context.getNowMillis() >= nextPingMillis) {
            sendPings();
        }
    }

    private void sendPings() {
        List<Contact> floodfills = context.selector().drawFloodfills(PING_COUNT, tunnel.getRelayKeys());
        if (floodfills.isEmpty() || !pool.tryAcquireProbe(2 * floodfills.size())) {
            return;
        }
        int timeoutMillis = (int)
                Math.min(Request.MAX_TIMEOUT_MILLIS, Math.max(MIN_PING_TIMEOUT_MILLIS, tunnel.getRoundTripMillis()));
        nextPingMillis = context.getNowMillis() + timeoutMillis + MIN_INTERVAL_MILLIS;
        byte[] payload = RequestType.RELAY_PING.createWriter().toByteArray();
        tunnel.send(
                new Request(Request.Target.createAll(floodfills, payload), List.of(), 0, null, false, timeoutMillis),
                response -> {
                    if (!response.relayBusy() && !hasReachedFloodfill(response)) {
                        disconnected = pool.tryReplaceLastRelay(tunnel);
                    }
                });
    }

    /** A last relay that is a floodfill reaches itself. A refusal shows overload, which is no reason for a rebuild (O4). */
    private boolean hasReachedFloodfill(Response response) {
        Contact lastRelay = tunnel.getPath().getLastRelay();
        return !response.refusals().isEmpty()
                || response.replies().stream()
                        .anyMatch(reply -> !reply.floodfill().routerKey().equals(lastRelay.routerKey()));
    }
}
