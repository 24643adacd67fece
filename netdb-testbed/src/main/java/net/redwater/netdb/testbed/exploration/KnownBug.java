package net.redwater.netdb.testbed.exploration;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import net.redwater.netdb.testbed.report.Findings;
import net.redwater.netdb.testbed.report.Violation;

/** An open bug of docs/known-issues.md that random scenarios meet. journal/unpinned-tests.md has the measured rates. */
@SuppressWarnings("ImmutableEnumChecker")
public enum KnownBug {
    RESTORE_DROPS_MEMBERS("257", FaultPattern.ERASED_FOUNDERS, 0.024, BugTriggers::followsRestoreThatDropsMembers),
    SAVE_BEFORE_PROOF("460", FaultPattern.ROLLBACK, 0.003, BugTriggers::followsSaveBeforeProof),
    LISTING_BY_ONE_SIDE("461", FaultPattern.GROWTH_DURING_PARTITION, 0.006, BugTriggers::followsListingByOneSide),
    RETURN_AFTER_REMOVAL("463", FaultPattern.REMOVED_REPLICAS, 0.0033, BugTriggers::followsReturnAfterRemoval),
    ERASED_FOUNDERS("510", FaultPattern.ERASED_FOUNDERS, 0.002, BugTriggers::overlapsErasureOfFounders),
    SHARED_BACKWARD_STEP("520", FaultPattern.MAJORITY_CLOCK_STEP, 0.01, BugTriggers::followsSharedBackwardStep);

    /** The probability that a bug whose rate is unchanged exceeds its limit. */
    private static final double FALSE_ALARM_PROBABILITY = 0.005;

    private final String number;
    private final FaultPattern pattern;
    private final double baseRate;
    private final Predicate<BugTriggers> trigger;

    /** {@code baseRate} is the measured fraction of the seeds of {@code pattern} that fail because of the bug. */
    KnownBug(String number, FaultPattern pattern, double baseRate, Predicate<BugTriggers> trigger) {
        this.number = number;
        this.pattern = pattern;
        this.baseRate = baseRate;
        this.trigger = trigger;
    }

    /** Returns the bug whose trigger and effect every violation in {@code findings} has. */
    static Optional<KnownBug> recognizeFindings(FaultPattern pattern, ObservedRun run, Findings findings) {
        List<Violation> violations = findings.getRetainedViolations();
        return violations.isEmpty() || violations.size() != findings.getViolationCount()
                ? Optional.empty()
                : recognizeViolations(pattern, run, violations);
    }

    static Optional<KnownBug> recognizeViolations(FaultPattern pattern, ObservedRun run, List<Violation> violations) {
        return Stream.of(values())
                .filter(bug -> bug.pattern == pattern
                        && violations.stream().allMatch(violation -> bug.trigger.test(new BugTriggers(run, violation))))
                .findFirst();
    }

    public String getNumber() {
        return number;
    }

    /** Returns how many of {@code seeds} may fail because of this bug: a quantile of the binomial distribution. */
    public int computeMaxFailureCount(long[] seeds) {
        long seedCount = Arrays.stream(seeds)
                .filter(seed -> FaultPattern.fromSeed(seed) == pattern)
                .count();
        double logProbability = seedCount * Math.log1p(-baseRate);
        double tailProbability = 1 - Math.exp(logProbability);
        int failureCount = 0;
        while (tailProbability > FALSE_ALARM_PROBABILITY) {
            failureCount++;
            logProbability += Math.log((seedCount - failureCount + 1.0) / failureCount * baseRate / (1 - baseRate));
            tailProbability -= Math.exp(logProbability);
        }
        return failureCount;
    }
}
