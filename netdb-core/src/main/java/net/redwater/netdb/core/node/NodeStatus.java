package net.redwater.netdb.core.node;

import java.util.List;
import java.util.stream.Stream;
import net.redwater.netdb.core.document.DocumentStatus;
import net.redwater.netdb.core.membership.state.ProtocolStatus;
import net.redwater.netdb.core.presence.Reachability;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.routing.FloodfillTable;

/**
 * A snapshot of one router. It names no looked-up key and no service.
 *
 * @param problems why the router is not healthy, as sentences for its operator; causes precede their consequences
 * @param roleReason why the router is or is not a floodfill
 * @param clockOffsetMillis the local clock minus the median of the peers' clocks
 */
public record NodeStatus(
        RecordKey routerKey,
        List<String> problems,
        Role role,
        String roleReason,
        long probationRemainingMillis,
        Reachability reachability,
        long clockOffsetMillis,
        FloodfillTable table,
        List<Long> candidatePositions,
        int knownRelayCount,
        int tunnelCount,
        int transitTunnelCount,
        int storedRecordCount,
        ProtocolStatus protocol,
        DocumentStatus document,
        ConnectionStatus connection) {
    /** The most that a router does for others. */
    public enum Role {
        CLIENT,
        RELAY,
        CANDIDATE,
        FLOODFILL
    }

    /** Returns whether lookups work and, on a floodfill, whether it has caught up. */
    public boolean isHealthy() {
        return problems.isEmpty();
    }

    /** Returns this status with the problems that the router's host has found. */
    public NodeStatus withProblems(List<String> additionalProblems) {
        return joinProblems(problems, additionalProblems);
    }

    /** Like {@link #withProblems}, for problems that precede the present ones. */
    public NodeStatus withCauses(List<String> causes) {
        return joinProblems(causes, problems);
    }

    private NodeStatus joinProblems(List<String> firstProblems, List<String> lastProblems) {
        return new NodeStatus(
                routerKey,
                Stream.concat(firstProblems.stream(), lastProblems.stream()).toList(),
                role,
                roleReason,
                probationRemainingMillis,
                reachability,
                clockOffsetMillis,
                table,
                candidatePositions,
                knownRelayCount,
                tunnelCount,
                transitTunnelCount,
                storedRecordCount,
                protocol,
                document,
                connection);
    }
}
