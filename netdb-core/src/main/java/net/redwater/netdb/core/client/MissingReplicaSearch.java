package net.redwater.netdb.core.client;

import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;
import net.redwater.netdb.core.routing.ReplicaGroups;
import net.redwater.netdb.core.tunnel.Tunnel;

/**
 * Tracks the tunnels through which a lookup with provisional answers has awaited the missing replicas (R7). An attempt that
 * was sent before those answers ends at its quorum, so its tunnel has not.
 */
final class MissingReplicaSearch {
    private final ReadTally tally;
    private final BitSet awaitingAttemptIndexes = new BitSet();
    private final Set<Tunnel> searchedTunnels = new HashSet<>();

    MissingReplicaSearch(ReadTally tally) {
        this.tally = tally;
    }

    void recordAttempt(Attempt attempt, ReplicaGroups groups) {
        awaitingAttemptIndexes.set(attempt.index(), tally.isProvisional(groups));
    }

    /** Returns whether {@code attempt} is the first of its tunnel that has awaited the missing replicas. */
    boolean recordResponse(Attempt attempt) {
        return awaitingAttemptIndexes.get(attempt.index()) && searchedTunnels.add(attempt.tunnel());
    }

    /** Returns whether the answers are provisional, and {@code tunnel} may ask a missing replica but has not awaited it. */
    boolean needsAttempt(Tunnel tunnel, ReplicaGroups groups) {
        return tally.isProvisional(groups)
                && !searchedTunnels.contains(tunnel)
                && groups.getMembers().stream()
                        .anyMatch(member -> tally.isMissing(groups, member) && Attempt.canReach(tunnel, member));
    }
}
