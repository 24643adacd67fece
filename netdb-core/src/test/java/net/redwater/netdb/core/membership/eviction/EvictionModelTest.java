package net.redwater.netdb.core.membership.eviction;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import net.redwater.netdb.core.membership.state.TableReachability;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An exhaustive search of the eviction of an honest, running member (R20). Voters convict, acquit and restart at any time, and the member's
 * counts take any time. It covers what the replication model assumes of every removal: that the member has stopped serving (R8).
 */
class EvictionModelTest {
    private static final int LEASE_TICKS = 2;
    private static final int NONE = -1;

    enum Rule {
        CONVICTION_WITHDRAWS_THE_VOUCH,
        NOTICE_PRECEDES_THE_WAIT,
        PREPARATION_WAITS_FOR_A_LEASE,
        ONLY_A_LATER_COUNT_REFUTES_A_NOTICE,
        RESTART_NEEDS_A_COUNT
    }

    private enum Stage {
        VOUCHING,
        CONVICTED,
        NOTIFIED,
        PREPARED
    }

    private enum Outcome {
        NEVER_EVICTED,
        SAFE,
        UNSAFE
    }

    /** {@code vouched} is whether it has agreed in the member's running count. */
    private record Voter(Stage stage, int noticeAge, boolean vouched) {
        static final Comparator<Voter> ORDER = Comparator.comparing(Voter::stage)
                .thenComparingInt(Voter::noticeAge)
                .thenComparing(Voter::vouched);
    }

    /** The ages in ticks of the member's first and latest notice, of its latest successful count, and of the running one. */
    private record Lease(int firstNoticeAge, int latestNoticeAge, int vouchAge, int countAge) {
        static final Lease RELEASED = new Lease(NONE, NONE, LEASE_TICKS, NONE);

        boolean mayServe() {
            return firstNoticeAge == NONE || EvictionRules.mayServe(0, -firstNoticeAge, -vouchAge, LEASE_TICKS);
        }

        Lease addNotice() {
            return new Lease(Math.max(0, firstNoticeAge), 0, vouchAge, countAge);
        }
    }

    /** Voters are interchangeable, so they are sorted. */
    private record State(List<Voter> voters, Lease lease) {
        State {
            voters = voters.stream().sorted(Voter.ORDER).toList();
        }

        State withVoter(int index, Voter voter, Lease nextLease) {
            List<Voter> next = new ArrayList<>(voters);
            next.set(index, voter);
            return new State(next, nextLease);
        }

        State endCount(Lease nextLease) {
            return new State(
                    voters.stream()
                            .map(voter -> new Voter(voter.stage(), voter.noticeAge(), false))
                            .toList(),
                    nextLease);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 7})
    void memberHasStoppedServingWhenItsEvictionIsConfirmed(int tableSize) {
        assertThat(searchStates(EnumSet.allOf(Rule.class), tableSize)).isEqualTo(Outcome.SAFE);
    }

    @ParameterizedTest
    @EnumSource
    void evictedMemberServesWithoutTheRule(Rule rule) {
        assertThat(searchStates(EnumSet.complementOf(EnumSet.of(rule)), 4)).isEqualTo(Outcome.UNSAFE);
    }

    private static Outcome searchStates(Set<Rule> rules, int tableSize) {
        State initial =
                new State(Collections.nCopies(tableSize - 1, new Voter(Stage.VOUCHING, NONE, false)), Lease.RELEASED);
        Queue<State> frontier = new ArrayDeque<>(List.of(initial));
        Set<State> visited = new HashSet<>(frontier);
        Outcome outcome = Outcome.NEVER_EVICTED;
        while (!frontier.isEmpty()) {
            State state = frontier.remove();
            long preparedCount = state.voters().stream()
                    .filter(voter -> voter.stage() == Stage.PREPARED)
                    .count();
            if (new TableReachability(tableSize, tableSize - (int) preparedCount).hasOverTwoThirds()) {
                if (state.lease().mayServe()) {
                    return Outcome.UNSAFE;
                }
                outcome = Outcome.SAFE;
            }
            List<State> successors = new ArrayList<>(List.of(advanceTime(state)));
            addMemberSteps(rules, state, successors);
            for (int index = 0; index < tableSize - 1; index++) {
                addVoterSteps(rules, state, index, successors);
            }
            successors.stream().filter(visited::add).forEach(frontier::add);
        }
        return outcome;
    }

    private static void addMemberSteps(Set<Rule> rules, State state, List<State> successors) {
        Lease lease = state.lease();
        successors.add(state.endCount(
                rules.contains(Rule.RESTART_NEEDS_A_COUNT)
                        ? new Lease(LEASE_TICKS, LEASE_TICKS, LEASE_TICKS, NONE)
                        : Lease.RELEASED));
        if (lease.firstNoticeAge() == NONE) {
            return;
        }
        successors.add(state.endCount(new Lease(lease.firstNoticeAge(), lease.latestNoticeAge(), lease.vouchAge(), 0)));
        long refusingCount =
                state.voters().stream().filter(voter -> !voter.vouched()).count();
        if (!new TableReachability(state.voters().size() + 1, (int) refusingCount).isCutOff()) {
            boolean refuted = !rules.contains(Rule.ONLY_A_LATER_COUNT_REFUTES_A_NOTICE)
                    || EvictionRules.isNoticeRefuted(-lease.countAge(), -lease.latestNoticeAge());
            successors.add(state.endCount(
                    refuted
                            ? new Lease(NONE, NONE, lease.countAge(), NONE)
                            : new Lease(lease.firstNoticeAge(), lease.latestNoticeAge(), lease.countAge(), NONE)));
        }
    }

    private static void addVoterSteps(Set<Rule> rules, State state, int index, List<State> successors) {
        Voter voter = state.voters().get(index);
        Lease lease = state.lease();
        // An acquittal, a restart, or the withdrawal of a preparation.
        successors.add(state.withVoter(index, new Voter(Stage.VOUCHING, NONE, voter.vouched()), lease));
        boolean vouches = voter.stage() == Stage.VOUCHING
                || (voter.stage() != Stage.PREPARED && !rules.contains(Rule.CONVICTION_WITHDRAWS_THE_VOUCH));
        if (vouches && lease.countAge() != NONE) {
            successors.add(state.withVoter(index, new Voter(voter.stage(), voter.noticeAge(), true), lease));
        }
        // A repeated or a false notice.
        successors.add(new State(state.voters(), lease.addNotice()));
        switch (voter.stage()) {
            case VOUCHING ->
                successors.add(state.withVoter(index, new Voter(Stage.CONVICTED, NONE, voter.vouched()), lease));
            case CONVICTED ->
                successors.add(state.withVoter(
                        index,
                        new Voter(Stage.NOTIFIED, 0, voter.vouched()),
                        rules.contains(Rule.NOTICE_PRECEDES_THE_WAIT) ? lease.addNotice() : lease));
            case NOTIFIED -> {
                if (!rules.contains(Rule.PREPARATION_WAITS_FOR_A_LEASE)
                        || EvictionRules.isNoticeComplete(voter.noticeAge(), LEASE_TICKS)) {
                    successors.add(state.withVoter(index, new Voter(Stage.PREPARED, NONE, voter.vouched()), lease));
                }
            }
            case PREPARED -> {}
        }
    }

    private static State advanceTime(State state) {
        Lease lease = state.lease();
        return new State(
                state.voters().stream()
                        .map(voter -> new Voter(voter.stage(), advanceAge(voter.noticeAge()), voter.vouched()))
                        .toList(),
                new Lease(
                        advanceAge(lease.firstNoticeAge()),
                        advanceAge(lease.latestNoticeAge()),
                        advanceAge(lease.vouchAge()),
                        advanceAge(lease.countAge())));
    }

    private static int advanceAge(int age) {
        return age == NONE ? NONE : Math.min(LEASE_TICKS, age + 1);
    }
}
