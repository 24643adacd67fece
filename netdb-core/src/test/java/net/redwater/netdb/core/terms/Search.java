package net.redwater.netdb.core.terms;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Explores the states of a {@link TermModel}, breadth first or at random. */
final class Search {
    /**
     * @param counterexample the steps to {@code violation}, or none
     * @param maxSaveCount the most calls that one history has saved
     */
    record Result(@Nullable Violation violation, List<String> counterexample, long stateCount, int maxSaveCount) {
        @Override
        public String toString() {
            return stateCount + " states, " + maxSaveCount + " saves"
                    + (violation == null ? "" : ", " + violation + ": " + String.join("; ", counterexample));
        }
    }

    /** The index of each step in its state's list. A counterexample is replayed from it. */
    private record Path(@Nullable Path parent, int stepIndex) {}

    private record Node(ModelState state, @Nullable Path path) {}

    private static final int RANDOM_STEP_COUNT = 600;

    private final TermModel model;
    private final SafetyCheck safetyCheck;
    private final ProgressCheck progressCheck;
    private int maxSaveCount;

    Search(Scenario scenario, Set<Rule> rules) {
        model = new TermModel(scenario, rules);
        safetyCheck = new SafetyCheck(model);
        progressCheck = new ProgressCheck(model);
    }

    Result searchAllStates() {
        Scenario scenario = model.scenario;
        long[] symmetryClasses = IntStream.range(0, scenario.getReplicaCount())
                .mapToLong(scenario::computeSymmetryClass)
                .toArray();
        Fingerprints visited = new Fingerprints();
        Queue<Node> queue = new ArrayDeque<>(List.of(new Node(model.initialState, null)));
        while (!queue.isEmpty()) {
            Node node = queue.remove();
            List<Step> steps = listAllSteps(node.state());
            for (int index = 0; index < steps.size(); index++) {
                ModelState next = steps.get(index).applyTo(node.state());
                if (visited.add(next.computeFingerprint(scenario, symmetryClasses))) {
                    Path path = new Path(node.path(), index);
                    Violation violation = findViolation(next, true);
                    if (violation != null) {
                        return new Result(violation, describePath(path), visited.getSize(), maxSaveCount);
                    }
                    queue.add(new Node(next, path));
                }
            }
        }
        return new Result(null, List.of(), visited.getSize(), maxSaveCount);
    }

    /** Runs one history for each seed from 1 to {@code seedCount}. */
    Result searchRandomHistories(int seedCount) {
        long stateCount = 0;
        for (int seed = 1; seed <= seedCount; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            List<Step> history = new ArrayList<>();
            ModelState state = model.initialState;
            int remainingLossCount = 0;
            for (int index = 0; index < RANDOM_STEP_COUNT; index++) {
                // Disks are lost in bursts, or catch-up would always come first and no key would need a repair.
                remainingLossCount = random.nextInt(200) == 0 ? 1 + random.nextInt(12) : remainingLossCount - 1;
                List<Step> steps = remainingLossCount > 0 ? model.listDiskLossSteps(state) : drawSteps(state, random);
                if (steps.isEmpty()) {
                    continue;
                }
                Step step = steps.get(random.nextInt(steps.size()));
                history.add(step);
                state = step.applyTo(state);
                stateCount++;
                Violation violation = findViolation(state, random.nextInt(8) == 0);
                if (violation != null) {
                    List<String> descriptions = new ArrayList<>(List.of("seed " + seed));
                    history.forEach(
                            taken -> descriptions.add(taken.description().get()));
                    return new Result(violation, descriptions, stateCount, maxSaveCount);
                }
            }
        }
        return new Result(null, List.of(), stateCount, maxSaveCount);
    }

    /** Draws a kind of step. A quorum takes about 10 replies, so those are the most frequent. */
    private List<Step> drawSteps(ModelState state, SplittableRandom random) {
        int percentile = random.nextInt(100);
        if (percentile < 76) {
            List<Step> replies = model.listReplySteps(state);
            return replies.isEmpty() && percentile < 20 ? model.listFailureSteps(state) : replies;
        } else if (percentile < 80) {
            return model.listCallSteps(state);
        } else if (percentile < 81) {
            return model.listFailureSteps(state);
        } else if (percentile < 82) {
            return model.listShownRecordSteps(state);
        } else if (percentile < 84) {
            return model.listReplaySteps(state);
        } else if (percentile < 87) {
            return model.listEnvironmentSteps(state);
        }
        int unreachableMask = random.nextInt();
        unreachableMask &= random.nextInt();
        int reachableMask = ~unreachableMask;
        return model.listCatchUpSteps(state, mask -> new int[] {mask & reachableMask});
    }

    private @Nullable Violation findViolation(ModelState state, boolean checksProgress) {
        maxSaveCount = Math.max(maxSaveCount, Long.bitCount(state.savedCalls) - 1);
        Violation violation = safetyCheck.findViolation(state);
        // Liars and removed replicas together exceed the faults under which a publish must succeed.
        boolean mustProgress = checksProgress && state.isIdle() && !model.scenario.has(Scenario.Feature.LIAR_IN_REPAIR);
        return violation == null && mustProgress ? progressCheck.findViolation(state) : violation;
    }

    private List<Step> listAllSteps(ModelState state) {
        if (model.scenario.has(Scenario.Feature.JOINT_LOSS) && state.lossCount == 1) {
            return model.listDiskLossSteps(state);
        }
        List<Step> steps = model.listCallSteps(state);
        steps.addAll(model.listReplySteps(state));
        steps.addAll(model.listFailureSteps(state));
        steps.addAll(model.listShownRecordSteps(state));
        steps.addAll(model.listReplaySteps(state));
        steps.addAll(model.listDiskLossSteps(state));
        steps.addAll(model.listCatchUpSteps(state, Search::listSubsets));
        steps.addAll(model.listEnvironmentSteps(state));
        return steps;
    }

    private static int[] listSubsets(int mask) {
        int[] subsets = new int[1 << Integer.bitCount(mask)];
        for (int index = 1; index < subsets.length; index++) {
            subsets[index] = (subsets[index - 1] - mask) & mask;
        }
        return subsets;
    }

    private List<String> describePath(Path lastPath) {
        List<Integer> indexes = new ArrayList<>();
        for (Path path = lastPath; path != null; path = path.parent()) {
            indexes.add(path.stepIndex());
        }
        Collections.reverse(indexes);
        List<String> descriptions = new ArrayList<>();
        ModelState state = model.initialState;
        for (int index : indexes) {
            Step step = listAllSteps(state).get(index);
            descriptions.add(step.description().get());
            state = step.applyTo(state);
        }
        return descriptions;
    }
}
