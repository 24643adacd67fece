package net.redwater.netdb.core.membership;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import net.redwater.netdb.core.membership.state.TableReachability;

/**
 * An exhaustive search of the removal of one member of 4 under a query budget (R15). The member loses and regains contact at any time. The
 * budget is modeled as an unbounded delay: no probe, count or renewal ever has to happen. Voter 0 removes the member.
 *
 * <p>Time advances in ticks, and the limits keep the order of the real ones. Counts are exact, since {@code SampleProofTest} bounds the error
 * of a sample. A preparation follows its failed probe at once, which the member's second count after its return makes equivalent.
 */
final class RemovalModel {
    /** The rules that a search can leave out. */
    enum Rule {
        WAITING_IS_NO_SILENCE,
        /** Otherwise the member stops only once it has found the others silent. */
        PROOF_OF_A_THIRD_EXPIRES,
        PROOF_DATES_FROM_ITS_OLDEST_PROBE,
        RETURNED_MEMBER_NEEDS_A_THIRD_TO_VOUCH,
        RENEWAL_PREPARES_NOTHING,
        RENEWAL_DELAYS_THE_WITHDRAWAL,
        CONFIRMATION_BINDS_FOR_A_COUNT,
        COUNT_EXPIRES,
        REMOVAL_NEEDS_A_RECENT_FAILED_PROBE
    }

    /** {@code counterexample} is empty if no state violates an invariant. */
    record Result(int stateCount, List<String> counterexample, boolean canRemove, boolean canServeAfterPreparation) {}

    private static final int VOTER_COUNT = 3;
    private static final int TABLE_SIZE = VOTER_COUNT + 1;
    private static final int REMOVAL_DELAY = 3;
    private static final int MAX_PROOF_AGE = 2;
    private static final int COUNT_TIMEOUT = 1;
    private static final int MAX_EVIDENCE_AGE = 2;

    /** Ages stop here, above every limit. */
    private static final int MAX_AGE = 3;

    /** The age of something that has not happened. */
    private static final int NONE = -1;

    // The indexes of the ages in a state.
    private static final int OUTAGE = 0;
    private static final int RETURN = 1;
    private static final int PROOF = 2;
    private static final int ANSWERED_PROBE = 3;
    private static final int COUNT = 4;
    private static final int EVIDENCE = 5;

    /** One per voter: the age of the latest time at which its stored entry was due. */
    private static final int DUE = 6;

    private static final int AGE_COUNT = DUE + VOTER_COUNT;

    // The indexes of the other values. A mask has one bit per voter.
    private static final int OVERDUE_MASK = AGE_COUNT;
    private static final int CONFIRMED_MASK = AGE_COUNT + 1;
    private static final int STOPPED = AGE_COUNT + 2;
    private static final int REMOVED = AGE_COUNT + 3;

    private record Step(long previousKey, String action) {}

    private final Set<Rule> rules;
    private final Map<Long, Step> stepsByKey = new HashMap<>();
    private final Queue<int[]> frontier = new ArrayDeque<>();

    RemovalModel(Set<Rule> rules) {
        this.rules = rules;
    }

    Result search() {
        int[] initial = new int[REMOVED + 1];
        Arrays.fill(initial, 0, AGE_COUNT, NONE);
        initial[PROOF] = 0;
        initial[RETURN] = MAX_AGE;
        stepsByKey.put(encodeState(initial), new Step(NONE, "start"));
        frontier.add(initial);
        boolean canRemove = false;
        boolean canServeAfterPreparation = false;
        while (!frontier.isEmpty()) {
            int[] state = frontier.remove();
            if (state[REMOVED] == 0) {
                canServeAfterPreparation |= state[STOPPED] == 0 && state[DUE] != NONE;
                addMemberSteps(state);
                addVoterSteps(state);
            } else if (state[STOPPED] == 0 || state[RETURN] > MAX_EVIDENCE_AGE) {
                // A removed member acknowledges stores, or its polls have extended a read lease since its return (R8).
                return new Result(stepsByKey.size(), listActions(state), true, canServeAfterPreparation);
            } else {
                canRemove = true;
            }
        }
        return new Result(stepsByKey.size(), List.of(), canRemove, canServeAfterPreparation);
    }

    private void addMemberSteps(int[] state) {
        boolean connected = state[OUTAGE] == NONE;
        addStep(state, "tick", next -> {
            for (int index = 0; index < AGE_COUNT; index++) {
                next[index] = next[index] == NONE ? NONE : Math.min(MAX_AGE, next[index] + 1);
            }
            next[STOPPED] |= rules.contains(Rule.PROOF_OF_A_THIRD_EXPIRES) && next[PROOF] > MAX_PROOF_AGE ? 1 : 0;
        });
        addStep(state, connected ? "member loses contact" : "member returns", next -> {
            next[OUTAGE] = connected ? 0 : NONE;
            next[RETURN] = connected ? NONE : 0;
        });
        if (connected) {
            addStep(state, "a third answer the census", next -> next[ANSWERED_PROBE] = 0);
        } else {
            addStep(state, "member finds the others silent", next -> next[STOPPED] = 1);
        }
        if (state[ANSWERED_PROBE] != NONE) {
            addStep(state, "census completes", next -> {
                next[PROOF] = rules.contains(Rule.PROOF_DATES_FROM_ITS_OLDEST_PROBE) ? next[ANSWERED_PROBE] : 0;
                next[ANSWERED_PROBE] = NONE;
            });
        }
        int preparedCount = (int)
                Arrays.stream(state, DUE, AGE_COUNT).filter(age -> age != NONE).count();
        boolean vouched = !new TableReachability(TABLE_SIZE, preparedCount).isCutOff();
        if (connected
                && state[STOPPED] == 1
                && (vouched || !rules.contains(Rule.RETURNED_MEMBER_NEEDS_A_THIRD_TO_VOUCH))) {
            addStep(state, "member serves again", next -> {
                next[STOPPED] = 0;
                next[PROOF] = 0;
            });
        }
    }

    private void addVoterSteps(int[] state) {
        for (int voter = 0; voter < VOTER_COUNT; voter++) {
            addProbeSteps(state, voter);
            addAgreementSteps(state, voter);
        }
        if (state[DUE] == NONE) {
            return;
        }
        addStep(state, "voter 0 starts a count", next -> {
            next[COUNT] = 0;
            next[CONFIRMED_MASK] = 1;
        });
        if (new TableReachability(TABLE_SIZE, TABLE_SIZE - Integer.bitCount(state[CONFIRMED_MASK])).hasOverTwoThirds()
                && (state[COUNT] <= COUNT_TIMEOUT || !rules.contains(Rule.COUNT_EXPIRES))
                && (state[EVIDENCE] <= MAX_EVIDENCE_AGE || !rules.contains(Rule.REMOVAL_NEEDS_A_RECENT_FAILED_PROBE))) {
            addStep(state, "voter 0 removes the member", next -> next[REMOVED] = 1);
        }
    }

    private void addProbeSteps(int[] state, int voter) {
        Consumer<int[]> failure = next -> {
            next[OVERDUE_MASK] |= 1 << voter;
            next[EVIDENCE] = voter == 0 ? 0 : next[EVIDENCE];
        };
        if (state[OUTAGE] == NONE) {
            addStep(state, "voter " + voter + " gets a reply", next -> next[OVERDUE_MASK] &= ~(1 << voter));
        }
        if (state[OUTAGE] >= REMOVAL_DELAY || !rules.contains(Rule.WAITING_IS_NO_SILENCE)) {
            addStep(state, "a probe of voter " + voter + " fails", failure);
            addStep(
                    state,
                    "voter " + voter + " prepares after a failed probe",
                    failure.andThen(next -> next[DUE + voter] = 0));
        }
    }

    private void addAgreementSteps(int[] state, int voter) {
        int dueAge = state[DUE + voter];
        boolean renewable = (state[OVERDUE_MASK] & (1 << voter)) != 0
                && (dueAge != NONE || !rules.contains(Rule.RENEWAL_PREPARES_NOTHING));
        if (renewable) {
            addStep(state, "voter " + voter + " renews", next -> next[DUE + voter] = 0);
        }
        boolean confirms =
                dueAge == 0 || (renewable && dueAge != NONE && !rules.contains(Rule.RENEWAL_DELAYS_THE_WITHDRAWAL));
        if (state[COUNT] != NONE && confirms) {
            addStep(state, "voter " + voter + " confirms", next -> next[CONFIRMED_MASK] |= 1 << voter);
        }
        if (dueAge > (rules.contains(Rule.CONFIRMATION_BINDS_FOR_A_COUNT) ? COUNT_TIMEOUT : COUNT_TIMEOUT - 1)) {
            addStep(state, "voter " + voter + " withdraws", next -> next[DUE + voter] = NONE);
        }
    }

    private void addStep(int[] state, String action, Consumer<int[]> change) {
        int[] next = state.clone();
        change.accept(next);
        if (stepsByKey.putIfAbsent(encodeState(next), new Step(encodeState(state), action)) == null) {
            frontier.add(next);
        }
    }

    private List<String> listActions(int[] state) {
        List<String> actions = new ArrayList<>();
        for (Step step = stepsByKey.get(encodeState(state)); step != null; step = stepsByKey.get(step.previousKey())) {
            actions.add(0, step.action());
        }
        return actions;
    }

    private static long encodeState(int[] state) {
        long key = 0;
        for (int value : state) {
            key = 11 * key + value - NONE;
        }
        return key;
    }
}
