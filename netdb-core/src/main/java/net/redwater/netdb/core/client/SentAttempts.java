package net.redwater.netdb.core.client;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.membership.MembershipView;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.tunnel.Tunnel;
import net.redwater.netdb.core.tunnel.TunnelPool;
import org.jspecify.annotations.Nullable;

/** The attempts that one operation has made. Each new one goes through the tunnel that has the least in common with them. */
final class SentAttempts {

    /** No tunnel with a shorter round trip counts as stalled. */
    private static final long PLAUSIBLE_ROUND_TRIP_MILLIS = 700;

    private final TunnelPool pool;
    private final MembershipView membership;
    private final List<SentAttempt> attempts = new ArrayList<>(2);

    SentAttempts(TunnelPool pool, MembershipView membership) {
        this.membership = membership;
        this.pool = pool;
    }

    int getCount() {
        return attempts.size();
    }

    Attempt addAttempt(Tunnel tunnel, long nowMillis) {
        attempts.add(new SentAttempt(tunnel));
        return new Attempt(attempts.size() - 1, tunnel, nowMillis, getHedgeRoundTripMillis(tunnel));
    }

    void sendRequest(Attempt attempt, Request request, Consumer<Response> callback) {
        SentAttempt sent = attempts.get(attempt.index());
        sent.overdueMillis = attempt.startMillis() + attempt.hedgeRoundTripMillis() + request.timeoutMillis();
        sent.request = attempt.tunnel().send(request, response -> {
            markAnswered(attempt);
            callback.accept(response);
        });
    }

    void markAnswered(Attempt attempt) {
        attempts.get(attempt.index()).answered = true;
    }

    void cancelRequests() {
        attempts.forEach(sent -> sent.request.cancel());
    }

    /**
     * Returns the earliest time at which an unanswered attempt is overdue, or {@code Long.MAX_VALUE}. The last relay responds
     * by then whatever the floodfills do, so a tunnel has lost or delayed that attempt.
     */
    long getOverdueMillis() {
        long overdueMillis = Long.MAX_VALUE;
        for (SentAttempt sent : attempts) {
            if (!sent.answered) {
                overdueMillis = Math.min(overdueMillis, sent.overdueMillis);
            }
        }
        return overdueMillis;
    }

    /** Returns the pool's tunnels that no attempt has used, including the withheld ones. */
    List<Tunnel> findUnusedTunnels() {
        List<Tunnel> tunnels = new ArrayList<>(pool.getAllTunnels());
        attempts.forEach(sent -> tunnels.remove(sent.tunnel));
        return tunnels;
    }

    /** Returns whether the latest attempt awaits a response through a tunnel that the pool has withdrawn. */
    boolean isLatestLost() {
        if (attempts.isEmpty()) {
            return false;
        }
        SentAttempt latest = attempts.get(attempts.size() - 1);
        return !latest.answered && !pool.getTunnels().contains(latest.tunnel);
    }

    /** Returns the first of {@code tunnels} among those that have the least in common with earlier attempts. */
    @Nullable
    Tunnel selectTunnel(List<Tunnel> tunnels) {
        Tunnel selected = null;
        int selectedPenalty = Integer.MAX_VALUE;
        for (Tunnel tunnel : tunnels) {
            int penalty = 0;
            for (SentAttempt sent : attempts) {
                penalty += sent.getPenalty(tunnel) + (shareFloodfillFirstHop(sent.tunnel, tunnel) ? 1 : 0);
            }
            if (penalty < selectedPenalty) {
                selected = tunnel;
                selectedPenalty = penalty;
            }
        }
        return selected;
    }

    /** A first hop is never asked (R11), so its answer needs a tunnel that begins elsewhere. */
    private boolean shareFloodfillFirstHop(Tunnel earlier, Tunnel candidate) {
        List<RecordKey> relayKeys = earlier.getRelayKeys();
        return !relayKeys.isEmpty()
                && relayKeys.get(0).equals(candidate.getRelayKeys().get(0))
                && membership.getTable().contains(relayKeys.get(0));
    }

    /** A relay that stalls probes inflates its tunnel's round trip, and would otherwise leave time for few attempts. */
    private long getHedgeRoundTripMillis(Tunnel tunnel) {
        long roundTripMillis = tunnel.getRoundTripMillis();
        if (roundTripMillis > PLAUSIBLE_ROUND_TRIP_MILLIS) {
            for (Tunnel other : pool.getTunnels()) {
                roundTripMillis = Math.min(
                        roundTripMillis, Math.max(PLAUSIBLE_ROUND_TRIP_MILLIS, 2 * other.getRoundTripMillis()));
            }
        }
        return roundTripMillis;
    }

    private static final class SentAttempt {
        final Tunnel tunnel;
        Cancellable request = Cancellable.NONE;
        long overdueMillis = Long.MAX_VALUE;
        boolean answered;

        SentAttempt(Tunnel tunnel) {
            this.tunnel = tunnel;
        }

        /** Reusing a tunnel is worse than sharing a relay, and both are worse if it has not answered. */
        int getPenalty(Tunnel candidate) {
            int overlap = candidate.equals(tunnel)
                    ? 3
                    : Collections.disjoint(candidate.getRelayKeys(), tunnel.getRelayKeys()) ? 0 : 1;
            return answered ? overlap : 2 * overlap;
        }
    }
}
