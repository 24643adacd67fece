package net.redwater.netdb.core.membership;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import net.redwater.netdb.core.membership.state.TableReachability;
import net.redwater.netdb.core.membership.state.VoterCutoffs;

/**
 * An exhaustive search of R15 across promotions, which decides by {@link VoterCutoffs} and {@link TableReachability}. A table of three
 * age classes splits into two sides at any time. The far side may stop and restart at any time, and either side's clock may be behind.
 * It must not serve once the near side has removed it.
 *
 * <p>Time passes in steps. Class {@code c} votes from step {@code c * INTERVAL_STEPS} on, and its cutoff is {@code c}.
 */
final class PromotionModel {
    /** The rules that a search can leave out. */
    enum Rule {
        FORMER_VOTERS_COUNT_TOO,
        CUTOFFS_ARE_STORED,
        SETTLEMENT_AWAITS_SLOW_CLOCKS,
        SETTLEMENT_NEEDS_TWO_THIRDS,
        /** Without it, the far side serves while it has a third, or half, of all members. */
        SERVICE_COUNTS_VOTERS,
        /** Without it, the near side removes with two thirds, or a majority, of all members. */
        REMOVAL_COUNTS_VOTERS
    }

    record Result(Optional<String> counterexample, int stateCount, boolean removesMostMembers) {}

    private enum Phase {
        CONNECTED,
        SPLIT,
        REMOVED,
        REMOVED_AFTER_LOSS
    }

    /** {@code ageSteps} is the running time since the latest cutoff was added. */
    private record Side(VoterCutoffs cutoffs, int ageSteps) {}

    private record State(int step, Phase phase, Side near, Side far) {}

    private static final int CLASS_COUNT = 3;
    private static final int MAX_CLASS_SIZE = 3;
    private static final int SETTLEMENT_STEPS = 4;
    private static final int INTERVAL_STEPS = 2 * SETTLEMENT_STEPS;
    private static final int LAST_STEP = CLASS_COUNT * INTERVAL_STEPS;
    private static final List<Boolean> CHOICES = List.of(false, true);

    private final Set<Rule> rules;
    private final int[] nearCounts = new int[CLASS_COUNT];
    private final int[] farCounts = new int[CLASS_COUNT];
    private int stateCount;
    private boolean removesMostMembers;

    PromotionModel(Set<Rule> rules) {
        this.rules = rules;
    }

    Result search() {
        int base = MAX_CLASS_SIZE + 1;
        for (int code = 0; code < Math.pow(base, 2 * CLASS_COUNT); code++) {
            for (int index = 0, digits = code; index < CLASS_COUNT; index++, digits /= base * base) {
                // Each class is larger than the earlier ones, and its members stand for groups of 3.
                nearCounts[index] = 3 * (digits % base << index);
                farCounts[index] = 3 * (digits / base % base << index);
            }
            for (int nearLag = -1; nearLag <= 1 && nearCounts[0] + farCounts[0] > 0; nearLag++) {
                Optional<String> counterexample = searchTable(Math.max(0, nearLag), Math.max(0, -nearLag));
                if (counterexample.isPresent()) {
                    return new Result(counterexample, stateCount, removesMostMembers);
                }
            }
        }
        return new Result(Optional.empty(), stateCount, removesMostMembers);
    }

    private Optional<String> searchTable(int nearLag, int farLag) {
        Side initial = new Side(new VoterCutoffs(List.of(0L)), SETTLEMENT_STEPS);
        Set<State> visited = new HashSet<>();
        Queue<State> queue = new ArrayDeque<>(List.of(new State(0, Phase.CONNECTED, initial, initial)));
        while (!queue.isEmpty()) {
            State state = queue.remove();
            if (state.step > LAST_STEP || !visited.add(state)) {
                continue;
            }
            stateCount++;
            if (servesAfterRemoval(state)) {
                return Optional.of("near %s, far %s, clock lags %d and %d: %s"
                        .formatted(Arrays.toString(nearCounts), Arrays.toString(farCounts), nearLag, farLag, state));
            }
            addChanges(state, queue);
            for (boolean farRuns : CHOICES) {
                if (farRuns || state.phase != Phase.CONNECTED) {
                    queue.add(advanceTime(state, nearLag, farLag, farRuns));
                }
            }
        }
        return Optional.empty();
    }

    private void addChanges(State state, Queue<State> queue) {
        if (state.phase == Phase.CONNECTED) {
            queue.add(new State(state.step, Phase.SPLIT, state.near, state.far));
        } else if (state.phase == Phase.SPLIT) {
            boolean countsVoters = rules.contains(Rule.REMOVAL_COUNTS_VOTERS);
            // The near side's later cutoffs do not matter, so they are left out of the state.
            Side none = new Side(new VoterCutoffs(List.of(0L)), 0);
            if (holds(state.near, farCounts, countsVoters, TableReachability::hasOverTwoThirds)) {
                removesMostMembers |= !holds(state.near, farCounts, false, counts -> !counts.isCutOff());
                queue.add(new State(state.step, Phase.REMOVED, none, state.far));
            } else if (holds(state.near, farCounts, countsVoters, TableReachability::reachesMajority)) {
                queue.add(new State(state.step, Phase.REMOVED_AFTER_LOSS, none, state.far));
            }
        }
    }

    private State advanceTime(State state, int nearLag, int farLag, boolean farRuns) {
        int step = state.step + 1;
        boolean connected = state.phase == Phase.CONNECTED;
        Side far;
        if (farRuns) {
            far = advanceSide(state.far, step - farLag, connected, nearCounts);
        } else if (rules.contains(Rule.CUTOFFS_ARE_STORED)) {
            far = new Side(state.far.cutoffs, 0);
        } else {
            long cutoff = getScheduledCutoff(step - farLag);
            far = new Side(new VoterCutoffs(List.of(Math.max(0, cutoff - 1))).addCutoff(cutoff), 0);
        }
        Side near = connected || state.phase == Phase.SPLIT
                ? advanceSide(state.near, step - nearLag, connected, farCounts)
                : state.near;
        return new State(step, state.phase, near, far);
    }

    private Side advanceSide(Side side, int clockStep, boolean connected, int[] otherCounts) {
        VoterCutoffs cutoffs = side.cutoffs.addCutoff(getScheduledCutoff(clockStep));
        int ageSteps = cutoffs.equals(side.cutoffs) ? Math.min(SETTLEMENT_STEPS, side.ageSteps + 1) : 0;
        if (!rules.contains(Rule.FORMER_VOTERS_COUNT_TOO)) {
            return new Side(new VoterCutoffs(List.of(cutoffs.getLatestMillis())), ageSteps);
        }
        boolean reachesTwoThirds =
                connected || holds(new Side(cutoffs, 0), otherCounts, true, TableReachability::hasOverTwoThirds);
        return new Side(
                cutoffs.settleCutoffs(
                        ageSteps == SETTLEMENT_STEPS || !rules.contains(Rule.SETTLEMENT_AWAITS_SLOW_CLOCKS),
                        reachesTwoThirds || !rules.contains(Rule.SETTLEMENT_NEEDS_TWO_THIRDS)),
                ageSteps);
    }

    private static long getScheduledCutoff(int clockStep) {
        return Math.min(CLASS_COUNT - 1, clockStep / INTERVAL_STEPS);
    }

    /** After a loss the far side's majority lease has expired, so it needs half. */
    private boolean servesAfterRemoval(State state) {
        boolean countsVoters = rules.contains(Rule.SERVICE_COUNTS_VOTERS);
        return switch (state.phase) {
            case CONNECTED, SPLIT -> false;
            case REMOVED -> holds(state.far, nearCounts, countsVoters, counts -> !counts.isCutOff());
            case REMOVED_AFTER_LOSS -> holds(state.far, nearCounts, countsVoters, TableReachability::reachesHalf);
        };
    }

    private boolean holds(Side side, int[] silentCounts, boolean countsVoters, Predicate<TableReachability> threshold) {
        for (long cutoff : side.cutoffs.timesMillis()) {
            int memberCount = 0;
            int silentCount = 0;
            for (int index = 0; index < CLASS_COUNT && (index <= cutoff || !countsVoters); index++) {
                memberCount += nearCounts[index] + farCounts[index];
                silentCount += silentCounts[index];
            }
            if (!threshold.test(new TableReachability(memberCount, silentCount))) {
                return false;
            }
        }
        return true;
    }
}
