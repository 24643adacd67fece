package net.redwater.netdb.core.catchup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.QuorumPolicy;
import net.redwater.netdb.core.routing.ReplicaGroups;
import org.junit.jupiter.api.Test;

/**
 * All replicas of a key restart from backups that lack a save. Each gets the proof of its rollback at any time, catches up from any
 * subset of the others, and hears of their losses at any time. Once all proofs and notices have arrived, none may be ready.
 * One may be restored a second time (bug 930). No message of a process arrives after one of its successor.
 */
class LateProofModelTest {
    private static final ReplicaGroups GROUPS =
            ReplicationModel.Table.of("ABCD", "ABCD", "").groups();
    private static final int REPLICA_COUNT = GROUPS.closest().size();

    /** The restart age of every source at a catch-up. That of the same process never falls. */
    private static final long CATCH_UP_AGE_MILLIS = 1000;

    /** {@code mayAffectCatchUp} gets a source's restart ages at the catch-up and in its notice. */
    private record Rules(boolean revokes, boolean passesRevocationsOn, BiPredicate<Long, Long> mayAffectCatchUp) {
        static final Rules ALL = new Rules(true, true, CatchUpRules::mayLossAffectCatchUp);
    }

    private enum Phase {
        RESTARTED,
        READY,
        LOST,
        READY_AFTER_LOSS
    }

    /**
     * @param sourceMask the peers that were ready for the catch-up after the loss, and of whose loss no notice has arrived
     * @param noticeMask the peers whose notices are on their way
     * @param endedMask the peers whose processes have ended since that catch-up, before any notice
     * @param isRestoredAgain whether this is the replica's second process
     */
    private record Replica(Phase phase, int sourceMask, int noticeMask, int endedMask, boolean isRestoredAgain) {
        static final Replica INITIAL = new Replica(Phase.RESTARTED, 0, 0, 0, false);

        Replica enterPhase(Phase newPhase, int newSourceMask) {
            return new Replica(newPhase, newSourceMask, 0, 0, isRestoredAgain);
        }

        Replica withMasks(int newSourceMask, int newNoticeMask, int newEndedMask) {
            return new Replica(phase, newSourceMask, newNoticeMask, newEndedMask, isRestoredAgain);
        }

        boolean isReady() {
            return phase == Phase.READY || phase == Phase.READY_AFTER_LOSS;
        }

        boolean isProven() {
            return phase == Phase.LOST || phase == Phase.READY_AFTER_LOSS;
        }
    }

    @Test
    void noReplicaStaysReadyAfterAllProofs() {
        assertThat(findFinalStates(Rules.ALL, false))
                .containsExactly(Collections.nCopies(REPLICA_COUNT, Replica.INITIAL.enterPhase(Phase.LOST, 0)));
    }

    @Test
    void replicaStaysReadyIfAProofRevokesNothing() {
        assertThat(findFinalStates(new Rules(false, false, Rules.ALL.mayAffectCatchUp), false))
                .anyMatch(state -> state.stream().anyMatch(Replica::isReady));
    }

    @Test
    void replicaStaysReadyIfARevocationIsNotPassedOn() {
        assertThat(findFinalStates(new Rules(true, false, Rules.ALL.mayAffectCatchUp), false))
                .anyMatch(state -> state.stream().anyMatch(Replica::isReady));
    }

    /** A process that ends without a proof is an undetectable rollback, whatever disk the next one has. */
    @Test
    void onlyASourceThatEndedWithoutAProofKeepsReplicasReady() {
        assertThat(findFinalStates(Rules.ALL, true))
                .filteredOn(state -> state.stream().anyMatch(Replica::isReady))
                .allMatch(state -> state.stream().anyMatch(replica -> (replica.sourceMask & replica.endedMask) != 0))
                .isNotEmpty();
    }

    @Test
    void laterRestoreRevokesEveryCatchUpIfTheAgesAreIgnored() {
        assertThat(findFinalStates(new Rules(true, true, (catchUpAge, lossAge) -> true), true))
                .noneMatch(state -> state.stream().anyMatch(Replica::isReady));
    }

    @Test
    void replicaStaysReadyIfANoticeOfTheSameAgeIsIgnored() {
        assertThat(findFinalStates(new Rules(true, true, (catchUpAge, lossAge) -> lossAge > catchUpAge), false))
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
    private static List<List<Replica>> findFinalStates(Rules rules, boolean hasSecondRestore) {
        List<Replica> initial = Collections.nCopies(REPLICA_COUNT, Replica.INITIAL);
        Set<List<Replica>> visited = new HashSet<>(Set.of(initial));
        Queue<List<Replica>> queue = new ArrayDeque<>(visited);
        while (!queue.isEmpty()) {
            List<Replica> state = queue.remove();
            List<List<Replica>> successors = new ArrayList<>();
            for (int index = 0; index < REPLICA_COUNT; index++) {
                if (!state.get(index).isProven()) {
                    successors.add(loseDisk(state, index, rules.revokes));
                }
                addCatchUps(successors, state, index);
                addNotices(successors, state, index, rules);
            }
            // The replicas are symmetric.
            if (hasSecondRestore && state.get(0).isReady() && !state.get(0).isRestoredAgain) {
                successors.add(restoreFirstReplica(state));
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
                ? peer.withMasks(peer.sourceMask, peer.noticeMask | 1 << index, peer.endedMask)
                : peer);
        return replaceReplica(next, index, state.get(index).enterPhase(Phase.LOST, 0));
    }

    private static List<Replica> restoreFirstReplica(List<Replica> state) {
        List<Replica> next = new ArrayList<>(state);
        next.replaceAll(peer -> peer.phase == Phase.READY_AFTER_LOSS
                ? peer.withMasks(peer.sourceMask, peer.noticeMask, ~peer.noticeMask & 1)
                : peer);
        return replaceReplica(next, 0, new Replica(Phase.RESTARTED, 0, 0, 0, true));
    }

    private static void addNotices(List<List<Replica>> successors, List<Replica> state, int index, Rules rules) {
        Replica replica = state.get(index);
        for (int mask = replica.noticeMask; mask != 0; mask &= mask - 1) {
            int otherPeers = ~Integer.lowestOneBit(mask);
            // A higher age can only revoke more.
            long lossAgeMillis = (replica.endedMask & ~otherPeers) == 0 ? CATCH_UP_AGE_MILLIS : 0;
            boolean isAffected = rules.mayAffectCatchUp.test(CATCH_UP_AGE_MILLIS, lossAgeMillis);
            Replica notified = replica.withMasks(
                    replica.sourceMask & (isAffected ? otherPeers : -1),
                    replica.noticeMask & otherPeers,
                    replica.endedMask);
            successors.add(
                    !isAffected || CatchUpRules.outlastsLossOfSource(GROUPS, toPredicate(notified.sourceMask))
                            ? replaceReplica(state, index, notified)
                            : loseDisk(state, index, rules.passesRevocationsOn));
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
                                ? replica.enterPhase(Phase.READY_AFTER_LOSS, readyMask)
                                : replica.enterPhase(Phase.READY, 0)));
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
