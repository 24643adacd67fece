package net.redwater.netdb.core.tunnel;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import net.redwater.netdb.core.routing.Contact;

/**
 * The ready tunnels of one pool, in the order in which to use them.
 *
 * <p>Requests stay on one tunnel while it works, so that its cells carry each other's acknowledgments and its health
 * is always known. The order never depends on round-trip times, which would favor nearby relays.
 */
final class TunnelRanking {
    private final List<OriginTunnel> tunnels = new ArrayList<>();

    /** Inserts at a random index, because the order of completion is the order of latency. */
    void addTunnel(OriginTunnel tunnel, RandomGenerator random) {
        tunnels.add(random.nextInt(tunnels.size() + 1), tunnel);
    }

    void removeTunnel(OriginTunnel tunnel) {
        tunnels.remove(tunnel);
    }

    void demoteTunnel(OriginTunnel tunnel) {
        if (tunnels.remove(tunnel)) {
            tunnels.add(tunnel);
        }
    }

    /** Returns the relays that new tunnels should avoid. Congestion alone is no reason to leave a first hop. */
    Set<Contact> getSuspectRelays() {
        Set<Contact> suspectRelays = new HashSet<>();
        for (OriginTunnel tunnel : tunnels) {
            List<Contact> relays = tunnel.getPath().relays();
            if (tunnel.getHealth() == TunnelHealth.SUSPECT) {
                suspectRelays.addAll(relays);
            } else if (tunnel.isCongested()) {
                suspectRelays.addAll(relays.subList(1, relays.size()));
            }
        }
        return suspectRelays;
    }

    /** Returns whether at least half of the tunnels are congested. */
    boolean isCongested() {
        return 2 * tunnels.stream().filter(OriginTunnel::isCongested).count() >= tunnels.size();
    }

    long countSuspectTunnels() {
        return tunnels.stream()
                .filter(tunnel -> tunnel.getHealth() == TunnelHealth.SUSPECT)
                .count();
    }

    /** Returns a copy sorted by health. Where health is equal, consecutive tunnels have different first hops. */
    List<OriginTunnel> getTunnels() {
        List<OriginTunnel> ranked = new ArrayList<>(tunnels);
        ranked.sort(Comparator.comparing(OriginTunnel::getHealth));
        for (int index = 1; index < ranked.size(); index++) {
            alternateFirstHop(ranked, index);
        }
        return ranked;
    }

    /**
     * Returns the tunnels for requests. A hedge prefers a disjoint tunnel to a better-ranked one, so those that are more
     * likely to be broken or refused than the best one are left out.
     */
    List<OriginTunnel> getUsableTunnels() {
        int lowestRisk =
                tunnels.stream().mapToInt(TunnelRanking::getRiskLevel).min().orElse(0);
        List<OriginTunnel> ranked = getTunnels();
        ranked.removeIf(tunnel -> getRiskLevel(tunnel) > lowestRisk);
        return ranked;
    }

    private static int getRiskLevel(OriginTunnel tunnel) {
        return switch (tunnel.getHealth()) {
            case RESPONSIVE, UNVERIFIED -> tunnel.isCongested() ? 2 : 0;
            case NEW -> tunnel.getPath().firstHop().isDown() ? 2 : 1;
            case SUSPECT, FAILED -> 3;
        };
    }

    private static void alternateFirstHop(List<OriginTunnel> ranked, int index) {
        FirstHop previousHop = ranked.get(index - 1).getPath().firstHop();
        TunnelHealth health = ranked.get(index).getHealth();
        for (int next = index; next < ranked.size() && ranked.get(next).getHealth() == health; next++) {
            if (ranked.get(next).getPath().firstHop() != previousHop) {
                ranked.add(index, ranked.remove(next));
                return;
            }
        }
    }
}
