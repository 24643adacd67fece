package net.redwater.netdb.core.membership.probe;

import java.util.function.IntPredicate;
import java.util.function.Predicate;
import net.redwater.netdb.core.membership.state.TableReachability;

/** Decides whether a random sample of a table proves a quorum of R15. A sample of the whole table is an exact count. */
public final class SampleProof {
    /** The probability that a sample of a given size proves a quorum which the table misses by one member. */
    public static final double MAX_ERROR_PROBABILITY = 1e-9;

    private static final int MIN_STIRLING_ARGUMENT = 16;

    private static final double STIRLING_CONSTANT = StrictMath.log(2 * Math.PI) / 2;

    private SampleProof() {}

    /**
     * Returns whether {@code agreementCount} of {@code sampleSize} members, drawn without replacement from {@code populationSize}, prove
     * that {@code quorumSize} of the population agree.
     */
    public static boolean provesQuorum(int populationSize, int quorumSize, int sampleSize, int agreementCount) {
        assert agreementCount <= sampleSize && sampleSize <= populationSize;
        if (agreementCount >= quorumSize) {
            return true;
        }
        int agreeingCount = quorumSize - 1;
        if ((long) agreementCount * populationSize <= (long) sampleSize * agreeingCount) {
            return false;
        }
        // The first draws alone may agree. This bound spares most calls the logarithms, and its margin covers rounding.
        double minShare = (double) (agreeingCount - agreementCount + 1) / populationSize;
        if (Math.pow(minShare, agreementCount) > 2 * MAX_ERROR_PROBABILITY) {
            return false;
        }
        // The upper tail of the hypergeometric distribution, if the population has one agreement too few.
        int opposingCount = populationSize - agreeingCount;
        double probability = StrictMath.exp(computeLogBinomial(agreeingCount, agreementCount)
                + computeLogBinomial(opposingCount, sampleSize - agreementCount)
                - computeLogBinomial(populationSize, sampleSize));
        double tail = 0;
        for (int count = agreementCount;
                count <= Math.min(sampleSize, agreeingCount) && tail <= MAX_ERROR_PROBABILITY;
                count++) {
            tail += probability;
            probability *= (double) (agreeingCount - count)
                    * (sampleSize - count)
                    / (count + 1)
                    / (opposingCount - sampleSize + count + 1);
        }
        return tail <= MAX_ERROR_PROBABILITY;
    }

    /** Returns the fewest agreements among {@code sampleSize} that {@link #provesQuorum prove the quorum}, or {@code sampleSize + 1}. */
    static int findMinAgreementCount(int populationSize, int quorumSize, int sampleSize) {
        return findFirst(sampleSize, count -> provesQuorum(populationSize, quorumSize, sampleSize, count));
    }

    /** Like the other overload, in constant time if {@code lowerBound} is its result for a sample of one less. */
    static int findMinAgreementCount(int populationSize, int quorumSize, int sampleSize, int lowerBound) {
        int count = lowerBound;
        while (count <= sampleSize && !provesQuorum(populationSize, quorumSize, sampleSize, count)) {
            count++;
        }
        return count;
    }

    /** Returns the smallest sample that proves the quorum if all of it agrees, or {@code populationSize + 1}. */
    static int findMinSampleSize(int populationSize, int quorumSize) {
        return findFirst(populationSize, size -> provesQuorum(populationSize, quorumSize, size, size));
    }

    /** Returns the fewest of {@code memberCount} members that satisfy {@code isQuorum} if the rest are silent, or {@code memberCount + 1}. */
    public static int findQuorumSize(int memberCount, Predicate<TableReachability> isQuorum) {
        return findFirst(memberCount, count -> isQuorum.test(new TableReachability(memberCount, memberCount - count)));
    }

    /** Returns the first value from 0 to {@code maxValue} that satisfies the monotonic {@code condition}, or {@code maxValue + 1}. */
    private static int findFirst(int maxValue, IntPredicate condition) {
        int low = 0;
        int high = maxValue + 1;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (condition.test(middle)) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    private static double computeLogBinomial(int total, int chosen) {
        return computeLogFactorial(total) - computeLogFactorial(chosen) - computeLogFactorial(total - chosen);
    }

    /** Stirling's series is off by less than a millionth from 16 on. */
    private static double computeLogFactorial(int value) {
        if (value >= MIN_STIRLING_ARGUMENT) {
            return (value + 0.5) * StrictMath.log(value) - value + STIRLING_CONSTANT + 1 / (12.0 * value);
        }
        double product = 1;
        for (int factor = 2; factor <= value; factor++) {
            product *= factor;
        }
        return StrictMath.log(product);
    }
}
