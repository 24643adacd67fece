package net.redwater.netdb.core.catchup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.QuorumPolicy;
import net.redwater.netdb.core.routing.ReplicaGroups;
import org.junit.jupiter.api.Test;

/**
 * All replicas of a key restart from backups that lack a save. Each gets the proof of its rollback at any time, catches up from any
 * subset of the others, and hears of their losses at any time. Once all proofs and notices have arrived, none may be ready.
 */
class LateProofModelTest {
    private static final ReplicaGroups GROUPS =
            ReplicationModel.Table.of("ABCD", "ABCD", "").groups();
    private static final int REPLICA_COUNT = GROUPS.closest().size();

    private enum Phase {
        RESTARTED,
        READY,
        LOST,
        READY_AFTER_LOSS
    }

    /**
     * @param sourceMask the peers that were ready for the catch-up after the loss, and of whose loss no notice has arrived
     * @param noticeMask the peers whose notices are on their way
     */
    private record Replica(Phase phase, int sourceMask, int noticeMask) {
        boolean isReady() {
            return phase == Phase.READY || phase == Phase.READY_AFTER_LOSS;
        }

        boolean isProven() {
            return phase == Phase.LOST || phase == Phase.READY_AFTER_LOSS;
        }
    }

    @Test
    void noReplicaStaysReadyAfterAllProofs() {
        assertThat(findFinalStates(true, true))
                .containsExactly(Collections.nCopies(REPLICA_COUNT, new Replica(Phase.LOST, 0, 0)));
    }

    @Test
    void replicaStaysReadyIfAProofRevokesNothing() {
        assertThat(findFinalStates(false, false))
                .anyMatch(state -> state.stream().anyMatch(Replica::isReady));
    }

    @Test
    void replicaStaysReadyIfARevocationIsNotPassedOn() {
        assertThat(findFinalStates(true, false))
                .anyMatch(state -> state.stream().anyMatch(Replica::isReady));
    }

    @Test
    void toleratedLiarsRevokeNoCatchUpFromAllOthers() {
        ReplicaGroups groups =
                ReplicationModel.Table.of("ABCDEFGH", "GHIJKLMN", "").groups();
        for (int liarMask = 0; liarMask < 1 << 14; liarMask += 2) {
            if (Integer.bitCount(liarMask & 0xff) <= 2 && Integer.bitCount(liarMask >>> 6) <= 2) {
                assertThat(CatchUpRules.outlastsLossOfSource(groups, toPredicate(~liarMask & ~1)))
                        .isTrue();
            }
        }
    }

    /** Returns the reachable states in which every replica is proven and no notice is on its way. */
    private static List<List<Replica>> findFinalStates(boolean revokes, boolean passesRevocationsOn) {
        List<Replica> initial = Collections.nCopies(REPLICA_COUNT, new Replica(Phase.RESTARTED, 0, 0));
        Set<List<Replica>> visited = new HashSet<>(Set.of(initial));
        Queue<List<Replica>> queue = new ArrayDeque<>(visited);
        while (!queue.isEmpty()) {
            List<Replica> state = queue.remove();
            List<List<Replica>> successors = new ArrayList<>();
            for (int index = 0; index < REPLICA_COUNT; index++) {
                if (!state.get(index).isProven()) {
                    successors.add(loseDisk(state, index, revokes));
                }
                addCatchUps(successors, state, index);
                addNotices(successors, state, index, passesRevocationsOn);
            }
            successors.stream().filter(visited::add).forEach(queue::add);
        }
        return visited.stream()
                .filter(state -> state.stream().allMatch(replica -> replica.isProven() && replica.noticeMask == 0))
                .toList();
    }

    /** A notice matters only to a peer that has caught up after its own loss. Any other gets it with the next session. */
    private static List<Replica> loseDisk(List<Replica> state, int index, boolean notifiesPeers) {
        List<Replica> next = new ArrayList<>(state);
        next.replaceAll(peer -> notifiesPeers && peer.phase == Phase.READY_AFTER_LOSS
                ? new Replica(peer.phase, peer.sourceMask, peer.noticeMask | 1 << index)
                : peer);
        return replaceReplica(next, index, new Replica(Phase.LOST, 0, 0));
    }

    private static void addNotices(
            List<List<Replica>> successors, List<Replica> state, int index, boolean passesRevocationsOn) {
        Replica replica = state.get(index);
        for (int mask = replica.noticeMask; mask != 0; mask &= mask - 1) {
            int otherPeers = ~Integer.lowestOneBit(mask);
            Replica notified =
                    new Replica(replica.phase, replica.sourceMask & otherPeers, replica.noticeMask & otherPeers);
            successors.add(
                    CatchUpRules.outlastsLossOfSource(GROUPS, toPredicate(notified.sourceMask))
                            ? replaceReplica(state, index, notified)
                            : loseDisk(state, index, passesRevocationsOn));
        }
    }

    private static void addCatchUps(List<List<Replica>> successors, List<Replica> state, int index) {
        Replica replica = state.get(index);
        for (int reachedMask = 0; reachedMask < 1 << REPLICA_COUNT && !replica.isReady(); reachedMask++) {
            int readyMask = reachedMask & selectReplicas(state, Replica::isReady);
            int keptMask = reachedMask & selectReplicas(state, peer -> peer.phase != Phase.LOST);
            if (CatchUpRules.isGapClosed(List.of(GROUPS), new Evidence(reachedMask, readyMask, keptMask))) {
                successors.add(replaceReplica(
                        state,
                        index,
                        replica.isProven()
                                ? new Replica(Phase.READY_AFTER_LOSS, readyMask, 0)
                                : new Replica(Phase.READY, 0, 0)));
            }
        }
    }

    private record Evidence(int reachedMask, int readyMask, int keptMask) implements CatchUpRules.Evidence {
        @Override
        public boolean isReady(ReplicaGroups groups, Contact member) {
            return toPredicate(readyMask).test(member);
        }

        @Override
        public boolean isKept(ReplicaGroups groups, Contact member) {
            return toPredicate(keptMask).test(member);
        }

        @Override
        public boolean hasCopiedAll() {
            return Integer.bitCount(reachedMask) == REPLICA_COUNT
                    && (readyMask != 0 || QuorumPolicy.isRead(GROUPS, toPredicate(keptMask)));
        }

        @Override
        public boolean isNetworkRestart() {
            return true;
        }
    }

    private static List<Replica> replaceReplica(List<Replica> state, int index, Replica replica) {
        List<Replica> next = new ArrayList<>(state);
        next.set(index, replica);
        return next;
    }

    private static int selectReplicas(List<Replica> state, Predicate<Replica> filter) {
        return IntStream.range(0, REPLICA_COUNT)
                .map(index -> filter.test(state.get(index)) ? 1 << index : 0)
                .sum();
    }

    private static Predicate<Contact> toPredicate(int mask) {
        return member -> (mask >>> member.getPosition() & 1) != 0;
    }
}
