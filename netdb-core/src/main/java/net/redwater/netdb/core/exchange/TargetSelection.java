package net.redwater.netdb.core.exchange;

import java.util.List;

/** Pure functions on the rules of a request. A set of targets is a mask in which bit i is target i. */
final class TargetSelection {
    private TargetSelection() {}

    static boolean areRulesMet(List<Request.CompletionRule> rules, int replyMask) {
        for (Request.CompletionRule rule : rules) {
            if (countMissingReplies(rule, replyMask) > 0) {
                return false;
            }
        }
        return true;
    }

    static List<Request.CompletionRule> findUnmetRules(List<Request.CompletionRule> rules, int replyMask) {
        return rules.stream()
                .filter(rule -> countMissingReplies(rule, replyMask) > 0)
                .toList();
    }

    /**
     * Returns the targets of {@code candidateMask} that, with those of {@code expectedMask}, exceed every rule by {@code
     * surplusCount}, or come as close as possible. No cost among them exceeds {@code toleratedCost} needlessly, because the slowest
     * reply decides when the rules hold. Within that limit, targets that serve several rules are preferred.
     */
    static int selectTargets(
            List<Request.CompletionRule> rules,
            int surplusCount,
            int expectedMask,
            int candidateMask,
            double[] costs,
            double toleratedCost) {
        double maxCost = toleratedCost;
        for (Request.CompletionRule rule : rules) {
            int cheapestMask = selectCheapest(
                    rule.targetMask() & candidateMask, countMissingReplies(rule, expectedMask) + surplusCount, costs);
            for (int mask = cheapestMask; mask != 0; mask &= mask - 1) {
                maxCost = Math.max(maxCost, costs[Integer.numberOfTrailingZeros(mask)]);
            }
        }
        int eligibleMask = 0;
        for (int index = 0; index < costs.length; index++) {
            eligibleMask |= costs[index] <= maxCost ? candidateMask & (1 << index) : 0;
        }
        int selectedMask = 0;
        while (true) {
            int bestIndex = -1;
            int bestRuleCount = 0;
            for (int mask = eligibleMask & ~selectedMask; mask != 0; mask &= mask - 1) {
                int index = Integer.numberOfTrailingZeros(mask);
                int ruleCount = 0;
                for (Request.CompletionRule rule : rules) {
                    boolean isShort = countMissingReplies(rule, expectedMask | selectedMask) + surplusCount > 0;
                    ruleCount += isShort ? (rule.targetMask() >>> index) & 1 : 0;
                }
                if (ruleCount > bestRuleCount
                        || (ruleCount == bestRuleCount && ruleCount > 0 && costs[index] < costs[bestIndex])) {
                    bestIndex = index;
                    bestRuleCount = ruleCount;
                }
            }
            if (bestIndex < 0) {
                return selectedMask;
            }
            selectedMask |= 1 << bestIndex;
        }
    }

    /** Returns up to {@code count} targets of {@code candidateMask} with the lowest costs. Lower indexes win ties. */
    static int selectCheapest(int candidateMask, int count, double[] costs) {
        int selectedMask = 0;
        while (Integer.bitCount(selectedMask) < count && selectedMask != candidateMask) {
            int bestIndex = Integer.numberOfTrailingZeros(candidateMask & ~selectedMask);
            for (int mask = candidateMask & ~selectedMask; mask != 0; mask &= mask - 1) {
                int index = Integer.numberOfTrailingZeros(mask);
                bestIndex = costs[index] < costs[bestIndex] ? index : bestIndex;
            }
            selectedMask |= 1 << bestIndex;
        }
        return selectedMask;
    }

    private static int countMissingReplies(Request.CompletionRule rule, int replyMask) {
        return rule.replyCount() - Integer.bitCount(rule.targetMask() & replyMask);
    }
}
