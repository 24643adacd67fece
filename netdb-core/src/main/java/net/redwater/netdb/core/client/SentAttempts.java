package net.redwater.netdb.core.client;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.membership.MembershipView;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.tunnel.PoolKind;
import net.redwater.netdb.core.tunnel.Tunnel;
import net.redwater.netdb.core.tunnel.TunnelPool;
import org.jspecify.annotations.Nullable;

/** The attempts that one operation has made. Each new one goes through the tunnel that has the least in common with them. */
final class SentAttempts {
    /** No tunnel with a shorter round trip counts as stalled. */
    private static final long PLAUSIBLE_ROUND_TRIP_MILLIS = 700;

    /** Allows for jitter when a last relay responds at its timeout. */
    private static final long OVERDUE_MARGIN_MILLIS = 100;

    /** Beyond this many requests in flight on one tunnel, the next takes another, so that a burst has the bandwidth of all. */
    private static final int REQUESTS_PER_TUNNEL = 8;

    /** Only a gateway or a burst has more requests in flight on one tunnel. See journal/gateway.md. */
    private static final int BUSY_TUNNEL_REQUEST_COUNT = 128;

    private static final class SentAttempt {
        final Attempt attempt;
        Cancellable request = Cancellable.NONE;
        long overdueMillis;

        /** Whether it awaits a response or a relay's refusal. */
        boolean pending;

        boolean responded;

        SentAttempt(Attempt attempt) {
            this.attempt = attempt;
            overdueMillis = attempt.startMillis();
        }

        /** Reusing a tunnel is worse than sharing a relay, and both are worse if it has not responded. */
        int getPenalty(Tunnel candidate) {
            int overlap = candidate.equals(attempt.tunnel())
                    ? 3
                    : Collections.disjoint(
                                    candidate.getRelayKeys(), attempt.tunnel().getRelayKeys())
                            ? 0
                            : 1;
            return responded ? overlap : 2 * overlap;
        }
    }

    private final TunnelPool pool;
    private final MembershipView membership;
    private final CryptoSuite crypto;
    private final List<SentAttempt> attempts = new ArrayList<>(2);
    private final AttemptPipeline pipeline = new AttemptPipeline();
    private final List<Tunnel> respondingTunnels = new ArrayList<>(2);

    /** The pool's tunnels at the time of the latest attempt. A first attempt follows no loss, and needs none. */
    private List<Tunnel> knownTunnels = List.of();

    SentAttempts(TunnelPool pool, MembershipView membership, CryptoSuite crypto) {
        this.crypto = crypto;
        this.membership = membership;
        this.pool = pool;
    }

    void addAttempt(Attempt attempt) {
        assert attempt.index() == attempts.size();
        pipeline.addAttempt(attempt.pipelined());
        attempts.add(new SentAttempt(attempt));
        if (attempt.index() > 0) {
            knownTunnels = pool.getAllTunnels();
        }
    }

    void sendRequest(Attempt attempt, Request request, long roundTripMillis, Consumer<Response> callback) {
        SentAttempt sent = attempts.get(attempt.index());
        Tunnel tunnel = attempt.tunnel();
        sent.pending = true;
        sent.overdueMillis = attempt.startMillis() + roundTripMillis + request.timeoutMillis() + OVERDUE_MARGIN_MILLIS;
        sent.request = PreparedRequest.send(
                crypto,
                tunnel,
                request,
                response -> pipeline.deliverResponse(attempt.index(), () -> {
                    sent.pending = false;
                    sent.responded = !response.relayBusy();
                    // A tunnel without relays has no last relay to distrust, so each of its responses counts.
                    if (sent.responded
                            && (!respondingTunnels.contains(tunnel)
                                    || tunnel.getRelayKeys().isEmpty())) {
                        respondingTunnels.add(tunnel);
                    }
                    callback.accept(response);
                }));
    }

    boolean hasPipelinedAttempt() {
        return pipeline.hasNextAttempt();
    }

    /** Makes the first pipelined attempt the latest one. */
    void awaitPipelinedAttempt() {
        pipeline.awaitNextAttempt();
    }

    /**
     * Returns an offered tunnel for a pipelined attempt, or null. It is one that {@code isPreferred} and has no attempt in flight, or
     * an unused one while the attempts in flight cannot complete the weakest read.
     */
    @Nullable
    Tunnel selectPipelineTunnel(Predicate<Tunnel> isPreferred) {
        List<Tunnel> awaitedTunnels = attempts.subList(pipeline.getAwaitedIndex(), attempts.size()).stream()
                .map(sent -> sent.attempt.tunnel())
                .toList();
        boolean lacksTunnels = respondingTunnels.size() + awaitedTunnels.size() < PoolKind.CLIENT.getTunnelCount();
        return selectTunnel(pool.getTunnels().stream()
                .filter(tunnel -> (lacksTunnels && !hasUsed(tunnel))
                        || (!awaitedTunnels.contains(tunnel) && isPreferred.test(tunnel)))
                .toList());
    }

    void cancelRequests() {
        attempts.forEach(sent -> sent.request.cancel());
    }

    int getCount() {
        return attempts.size();
    }

    boolean isLatest(Attempt attempt) {
        return attempt.index() == pipeline.getAwaitedIndex();
    }

    boolean isLatestPending() {
        return getLatest().pending;
    }

    boolean isPreviousPending(Attempt attempt) {
        return attempt.index() > 0 && attempts.get(attempt.index() - 1).pending;
    }

    long getLatestStartMillis() {
        return getLatest().attempt.startMillis();
    }

    long countResponses() {
        return attempts.stream().filter(sent -> sent.responded).count();
    }

    int countRespondingTunnels() {
        return respondingTunnels.size();
    }

    /** A pool that is replacing tunnels keeps offering new ones, so the count of a full pool suffices too. */
    boolean haveAllTunnelsResponded() {
        return hasFullPoolResponded() || respondingTunnels.containsAll(pool.getTunnels());
    }

    boolean hasFullPoolResponded() {
        return respondingTunnels.size() >= PoolKind.CLIENT.getTunnelCount();
    }

    /** Returns when the latest attempt is overdue. Its last relay responds by then, whatever the floodfills do. */
    long getOverdueMillis() {
        return getLatest().overdueMillis;
    }

    /** Returns when the first attempt since the latest response is overdue, so that a tunnel has lost it, or {@code Long.MAX_VALUE}. */
    long getLossMillis() {
        long lossMillis = Long.MAX_VALUE;
        for (SentAttempt sent : attempts.subList(0, pipeline.getAwaitedIndex() + 1)) {
            if (sent.responded) {
                lossMillis = Long.MAX_VALUE;
            } else if (sent.pending) {
                lossMillis = Math.min(lossMillis, sent.overdueMillis);
            }
        }
        return lossMillis;
    }

    /** The pool withdraws a broken tunnel long before a response is overdue. */
    boolean isLatestWithdrawn() {
        return !pool.getTunnels().contains(getLatest().attempt.tunnel());
    }

    boolean isLatestTunnelBusy() {
        return getLatest().attempt.tunnel().getPendingRequestCount() > BUSY_TUNNEL_REQUEST_COUNT;
    }

    boolean isLatestWorking() {
        return getLatest().attempt.tunnel().isWorking();
    }

    /** After a loss, returns whether the latest attempt's tunnel does not work, and the pool offers one that has been built since. */
    boolean isLatestReplaced() {
        return !isLatestWorking() && !knownTunnels.containsAll(pool.getTunnels());
    }

    /**
     * Returns the first tunnel among those that have the least in common with earlier attempts.
     *
     * @param isPreferred restricts the choice if it holds for any tunnel, unless {@code afterLoss}
     */
    @Nullable
    Tunnel selectTunnel(boolean afterLoss, Predicate<Tunnel> isPreferred) {
        List<Tunnel> candidates = afterLoss ? getCandidatesAfterLoss() : pool.getTunnels();
        List<Tunnel> preferredTunnels =
                afterLoss ? List.of() : candidates.stream().filter(isPreferred).toList();
        return selectTunnel(preferredTunnels.isEmpty() ? candidates : preferredTunnels);
    }

    private @Nullable Tunnel selectTunnel(List<Tunnel> candidates) {
        Tunnel selected = null;
        int selectedPenalty = Integer.MAX_VALUE;
        int selectedLoad = 0;
        for (Tunnel tunnel : candidates) {
            int penalty = 0;
            for (SentAttempt sent : attempts) {
                penalty += sent.getPenalty(tunnel) + (shareFloodfillFirstHop(sent.attempt.tunnel(), tunnel) ? 1 : 0);
            }
            int load = tunnel.getPendingRequestCount() / REQUESTS_PER_TUNNEL;
            if (penalty < selectedPenalty || (penalty == selectedPenalty && load < selectedLoad)) {
                selectedLoad = load;
                selected = tunnel;
                selectedPenalty = penalty;
            }
        }
        return selected;
    }

    /** The pool may not have noticed yet that its best tunnel is broken. So each tunnel gets one attempt, and then all working ones take turns. */
    private List<Tunnel> getCandidatesAfterLoss() {
        List<Tunnel> allTunnels = pool.getAllTunnels();
        List<Tunnel> offeredTunnels = pool.getTunnels();
        boolean areAllUsed = allTunnels.stream().allMatch(this::hasUsed);
        return allTunnels.stream()
                .filter(tunnel -> areAllUsed ? tunnel.isWorking() || offeredTunnels.contains(tunnel) : !hasUsed(tunnel))
                .toList();
    }

    /** A relay that stalls probes inflates its tunnel's round trip, and would otherwise leave time for few attempts. */
    long getRoundTripMillis(Tunnel tunnel) {
        long roundTripMillis = tunnel.getRoundTripMillis();
        if (roundTripMillis > PLAUSIBLE_ROUND_TRIP_MILLIS) {
            for (Tunnel other : pool.getTunnels()) {
                roundTripMillis = Math.min(
                        roundTripMillis, Math.max(PLAUSIBLE_ROUND_TRIP_MILLIS, 2 * other.getRoundTripMillis()));
            }
        }
        return roundTripMillis;
    }

    /** A pipelined attempt becomes the latest only when its predecessor has ended. */
    private SentAttempt getLatest() {
        return attempts.get(pipeline.getAwaitedIndex());
    }

    boolean hasUsed(Tunnel tunnel) {
        return attempts.stream().anyMatch(sent -> sent.attempt.tunnel().equals(tunnel));
    }

    /** A first hop is never asked (R11), so its answer needs a tunnel that begins elsewhere. */
    private boolean shareFloodfillFirstHop(Tunnel earlier, Tunnel candidate) {
        List<RecordKey> relayKeys = earlier.getRelayKeys();
        return !relayKeys.isEmpty()
                && relayKeys.get(0).equals(candidate.getRelayKeys().get(0))
                && membership.getTable().contains(relayKeys.get(0));
    }
}
