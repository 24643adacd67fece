package net.redwater.netdb.core.tunnel;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** Decides which of a pool's ready tunnels need a replacement, and which to retire once there is one. It has no state. */
final class ReplacementPolicy {
    private final OriginContext context;
    private final TunnelRanking ranking;

    ReplacementPolicy(OriginContext context, TunnelRanking ranking) {
        this.context = context;
        this.ranking = ranking;
    }

    /** Returns whether {@code tunnel} counts toward the number of tunnels that its pool keeps. */
    boolean countsTowardTarget(OriginTunnel tunnel) {
        return !isDueForReplacement(tunnel)
                && !needsRerouting(tunnel)
                && (!tunnel.getPath().fallback() || isOnlyAlternative(tunnel));
    }

    /** Returns the least useful of {@code tunnels}, which must not be empty. */
    OriginTunnel selectSurplusTunnel(List<OriginTunnel> tunnels) {
        return Collections.max(
                tunnels,
                Comparator.<OriginTunnel, Boolean>comparing(tunnel -> tunnel.getHealth() == TunnelHealth.SUSPECT)
                        .thenComparing(this::isDueForReplacement)
                        .thenComparing(tunnel -> !isOnlyAlternative(tunnel))
                        .thenComparing(OriginTunnel::isCongested)
                        .thenComparing(OriginTunnel::isUnreliable)
                        .thenComparing(tunnel -> tunnel.getPath().fallback())
                        .thenComparing(OriginTunnel::getCreationMillis));
    }

    List<TunnelPath> getWorkingPaths() {
        return ranking.getTunnels().stream()
                .filter(tunnel -> tunnel.getHealth() != TunnelHealth.SUSPECT && !isDueForReplacement(tunnel))
                .map(OriginTunnel::getPath)
                .toList();
    }

    /** One suspect tunnel is usually a lost datagram. Several are an outage, so their last probes are not awaited. */
    private boolean isDueForReplacement(OriginTunnel tunnel) {
        return context.getNowMillis() >= tunnel.getExpiryMillis()
                || context.selector().hasSampleGrownSince(tunnel.getPath().sampleSize())
                || (tunnel.getHealth() == TunnelHealth.SUSPECT && ranking.countSuspectTunnels() > 1);
    }

    /** Full relays refuse builds too, so a replacement moves the load to relays that have room for it. */
    private boolean needsRerouting(OriginTunnel tunnel) {
        return tunnel.isCongested() && ranking.isCongested();
    }

    /** Returns whether {@code tunnel} alone can reach the floodfill that is the first hop of all others (R11). */
    private boolean isOnlyAlternative(OriginTunnel tunnel) {
        List<TunnelPath> paths = new ArrayList<>(getWorkingPaths());
        return !context.selector().shareFloodfillFirstHop(paths)
                && paths.remove(tunnel.getPath())
                && context.selector().shareFloodfillFirstHop(paths);
    }
}
