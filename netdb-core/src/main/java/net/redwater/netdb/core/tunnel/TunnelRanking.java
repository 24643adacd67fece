package net.redwater.netdb.core.tunnel;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.tunnel.onion.TunnelLimits;
import org.jspecify.annotations.Nullable;

/**
 * The ready tunnels of one pool: the order in which to use them, and which of them need a replacement.
 *
 * <p>Requests stay on one tunnel while it works, so that its health is always known. The order is random, because
 * round-trip times would favor nearby relays. The one exception is {@link #avoidSlowestTunnel}.
 */
final class TunnelRanking {
    /** One tunnel cannot ask its own first hop (R11), and one last relay could choose the answers. */
    static final int MIN_WORKING_COUNT = 2;

    /** Avoiding one tunnel of this many raises the probability of any order by a factor of at most 5/4. */
    static final int TUNNELS_PER_AVOIDED_TUNNEL = 5;

    private static final int MIN_OUTAGE_SILENT_COUNT = 2;

    private final OriginContext context;
    private final List<OriginTunnel> tunnels = new ArrayList<>();

    // The latest result of sortTunnels, and what it depends on. Each lookup in progress asks for it at each change of
    // health.
    private List<OriginTunnel> order = List.of();
    private List<OriginTunnel> orderedInput = List.of();
    private List<TunnelHealth> orderedHealths = List.of();

    TunnelRanking(OriginContext context) {
        this.context = context;
    }

    /** Inserts at a random index, because the order of completion is the order of latency. */
    void addTunnel(OriginTunnel tunnel) {
        tunnels.add(context.environment().random().nextInt(tunnels.size() + 1), tunnel);
    }

    boolean removeTunnel(OriginTunnel tunnel) {
        // An idle pool must not retain closed tunnels.
        order = List.of();
        orderedInput = List.of();
        return tunnels.remove(tunnel);
    }

    void demoteTunnel(OriginTunnel tunnel) {
        if (tunnels.remove(tunnel)) {
            tunnels.add(tunnel);
        }
    }

    /**
     * Moves the pool's slowest tunnel to a random later index if it is the first that is offered. That yields a random order, conditioned on an
     * event with a probability of at least 4/5. One withheld tunnel still counts, or the slowest could succeed each tunnel that is late once.
     * No tunnel is closed or built for its round trip, so a relay that delays tunnels causes no further draw of a path. See journal/slowest-tunnel.md.
     */
    void avoidSlowestTunnel() {
        List<OriginTunnel> offered = new ArrayList<>(tunnels.size());
        for (OriginTunnel tunnel : tunnels) {
            if (tunnel.getHealth().compareTo(TunnelHealth.UNVERIFIED) <= 0) {
                offered.add(tunnel);
            }
        }
        if (tunnels.size() < TUNNELS_PER_AVOIDED_TUNNEL || offered.size() < TUNNELS_PER_AVOIDED_TUNNEL - 1) {
            return;
        }
        OriginTunnel first = offered.remove(0);
        for (OriginTunnel tunnel : tunnels) {
            if (!tunnel.equals(first) && tunnel.getMinRoundTripMillis() >= first.getMinRoundTripMillis()) {
                return;
            }
        }
        tunnels.remove(first);
        OriginTunnel predecessor = offered.get(context.environment().random().nextInt(offered.size()));
        tunnels.add(tunnels.indexOf(predecessor) + 1, first);
    }

    /** Returns a copy sorted by health. Where health is equal, consecutive tunnels have different first hops. */
    List<OriginTunnel> getTunnels() {
        if (!isOrderCurrent()) {
            orderedInput = List.copyOf(tunnels);
            orderedHealths = tunnels.stream().map(OriginTunnel::getHealth).toList();
            order = sortTunnels();
        }
        return new ArrayList<>(order);
    }

    private boolean isOrderCurrent() {
        if (orderedInput.size() != tunnels.size()) {
            return false;
        }
        for (int index = 0; index < tunnels.size(); index++) {
            OriginTunnel tunnel = tunnels.get(index);
            if (!tunnel.equals(orderedInput.get(index)) || tunnel.getHealth() != orderedHealths.get(index)) {
                return false;
            }
        }
        return true;
    }

    private List<OriginTunnel> sortTunnels() {
        List<OriginTunnel> ranked = new ArrayList<>(tunnels);
        ranked.sort(Comparator.comparing(OriginTunnel::getHealth));
        for (int index = 1; index < ranked.size(); index++) {
            FirstHop previousHop = ranked.get(index - 1).getPath().firstHop();
            TunnelHealth health = ranked.get(index).getHealth();
            for (int next = index; next < ranked.size() && ranked.get(next).getHealth() == health; next++) {
                if (ranked.get(next).getPath().firstHop() != previousHop) {
                    ranked.add(index, ranked.remove(next));
                    break;
                }
            }
        }
        return ranked;
    }

    /**
     * Returns the healthiest tunnels only, because a hedge prefers a disjoint tunnel to a better-ranked one. If they all
     * start at one floodfill, the best tunnel that may ask it (R11) follows.
     */
    List<OriginTunnel> getOfferedTunnels() {
        List<OriginTunnel> ranked = getTunnels();
        if (ranked.isEmpty()) {
            return ranked;
        }
        TunnelHealth worstHealth = Collections.max(List.of(ranked.get(0).getHealth(), TunnelHealth.UNVERIFIED));
        Contact firstRelay = ranked.get(0).getPath().getFirstRelay();
        boolean needsAlternative = !context.selector().isPlainRelay(firstRelay);
        List<OriginTunnel> offered = new ArrayList<>(ranked.size());
        for (OriginTunnel tunnel : ranked) {
            boolean alternative =
                    needsAlternative && !tunnel.getPath().getFirstRelay().equals(firstRelay);
            if (alternative || tunnel.getHealth().compareTo(worstHealth) <= 0) {
                offered.add(tunnel);
                needsAlternative &= !alternative;
            }
        }
        return offered;
    }

    /** The avoided tunnel shares the range of the slowest other one. */
    QuantileRange getRoundTripQuantiles(OriginTunnel tunnel) {
        int fasterCount = 0;
        int slowerCount = 0;
        for (OriginTunnel other : tunnels) {
            fasterCount += other.getMinRoundTripMillis() < tunnel.getMinRoundTripMillis() ? 1 : 0;
            slowerCount += other.getMinRoundTripMillis() > tunnel.getMinRoundTripMillis() ? 1 : 0;
        }
        if (fasterCount + slowerCount == tunnels.size()) {
            // The tunnel has left the pool.
            return QuantileRange.ALL;
        }
        double usedCount = tunnels.size() - (tunnels.size() >= TUNNELS_PER_AVOIDED_TUNNEL ? 1 : 0);
        return new QuantileRange(
                Math.min(fasterCount, usedCount - 1) / usedCount,
                Math.min(tunnels.size() - slowerCount, usedCount) / usedCount);
    }

    long countTunnels(Predicate<TunnelHealth> condition) {
        return tunnels.stream().map(OriginTunnel::getHealth).filter(condition).count();
    }

    List<TunnelPath> getWorkingPaths() {
        return tunnels.stream()
                .filter(tunnel -> tunnel.getHealth().isWorking() && !isOutdated(tunnel))
                .map(OriginTunnel::getPath)
                .toList();
    }

    /**
     * Returns whether several tunnels have missed a probe, and none of the others has answered its own. Their timeouts are no
     * reason to delay builds, because that of a tunnel with few round-trip samples can exceed 3 s.
     */
    boolean isOutageLikely() {
        return countTunnels(TunnelHealth.SILENT::equals) >= MIN_OUTAGE_SILENT_COUNT
                && countTunnels(health -> health != TunnelHealth.UNVERIFIED && !health.isOverdue()) == 0;
    }

    /** Returns the tunnels that need no replacement. Silent or refusing ones are awaited while {@code enoughWork} (O4). */
    List<OriginTunnel> getRetainedTunnels(boolean enoughWork) {
        return tunnels.stream()
                .filter(tunnel -> !isOutdated(tunnel) && (enoughWork || !isUseless(tunnel)))
                .filter(tunnel -> !tunnel.getPath().fallback() || isOnlyAlternative(tunnel))
                .toList();
    }

    /** Returns the relays that new tunnels should avoid. Congestion alone is no reason to leave a first hop. */
    Set<Contact> getSuspectRelays() {
        Set<Contact> suspectRelays = new HashSet<>();
        for (OriginTunnel tunnel : tunnels) {
            if (!tunnel.getHealth().isWorking()) {
                int firstIndex = tunnel.getHealth() == TunnelHealth.CONGESTED ? 1 : 0;
                suspectRelays.addAll(tunnel.getPath().relays().subList(firstIndex, TunnelLimits.RELAY_COUNT));
            }
        }
        return suspectRelays;
    }

    /** Returns the least useful tunnel if there are over {@code maxCount}, or null. New ones count once their probe has a result. */
    @Nullable
    OriginTunnel findSurplusTunnel(int maxCount) {
        List<OriginTunnel> tested = tunnels.stream()
                .filter(tunnel -> tunnel.getHealth() != TunnelHealth.NEW)
                .toList();
        return tested.size() <= maxCount
                ? null
                : tested.stream()
                        .sorted(Comparator.comparing(TunnelRanking::isUseless)
                                .thenComparing(this::isOutdated)
                                .thenComparing(tunnel -> !tunnel.getHealth().isWorking())
                                .thenComparing(tunnel -> !isOnlyAlternative(tunnel))
                                .thenComparing(
                                        tunnel -> tunnel.getPath().firstHop().isDown())
                                .thenComparing(tunnel -> tunnel.getPath().fallback())
                                .thenComparing(OriginTunnel::getCreationMillis))
                        .toList()
                        .get(tested.size() - 1);
    }

    private static boolean isUseless(OriginTunnel tunnel) {
        return tunnel.getHealth() == TunnelHealth.SILENT
                || (tunnel.getHealth() == TunnelHealth.CONGESTED
                        && tunnel.getMonitor().isRefusingAll());
    }

    private boolean isOutdated(OriginTunnel tunnel) {
        return context.getNowMillis() >= tunnel.getExpiryMillis()
                || tunnel.isLastRelayDisconnected()
                || context.selector().hasSampleGrownSince(tunnel.getPath().sampleSize());
    }

    /** Returns whether {@code tunnel} alone can reach the floodfill that is the first hop of all others (R11). */
    private boolean isOnlyAlternative(OriginTunnel tunnel) {
        List<TunnelPath> paths = new ArrayList<>(getWorkingPaths());
        return !context.selector().shareFloodfillFirstHop(paths)
                && paths.remove(tunnel.getPath())
                && context.selector().shareFloodfillFirstHop(paths);
    }
}
