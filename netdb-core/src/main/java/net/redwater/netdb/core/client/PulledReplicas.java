package net.redwater.netdb.core.client;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.tunnel.Tunnel;

/**
 * The replicas that the last relays of one lookup have asked for the record. While the lookup lacks it, each of them has failed to
 * deliver it, and is likely to be asked first again. That is only a relay's word, so it excludes a replica only on that relay's tunnel (R14).
 */
final class PulledReplicas {
    private final Map<Tunnel, Set<Contact>> replicasByTunnel = new HashMap<>();

    void recordResponse(Attempt attempt, Response response) {
        replicasByTunnel
                .computeIfAbsent(attempt.tunnel(), unused -> new HashSet<>())
                .addAll(response.pulledTargets());
    }

    /** Returns the {@code targets} that were not pulled through {@code tunnel}, or all if none of those claims to have the record. */
    List<Contact> filterTargets(List<Contact> targets, Tunnel tunnel, Predicate<Contact> hasUnbackedClaim) {
        Set<Contact> pulled = replicasByTunnel.getOrDefault(tunnel, Set.of());
        List<Contact> others =
                targets.stream().filter(target -> !pulled.contains(target)).toList();
        return others.stream().anyMatch(hasUnbackedClaim) ? others : targets;
    }

    /** Returns how many copies of the record include one from a member of {@code targets} that was not pulled before. */
    int getCopyCount(List<Contact> targets) {
        return 1 + (int) targets.stream().filter(this::wasPulled).count();
    }

    private boolean wasPulled(Contact replica) {
        return replicasByTunnel.values().stream().anyMatch(pulled -> pulled.contains(replica));
    }
}
