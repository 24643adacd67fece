package net.redwater.netdb.core.membership.probe;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import net.redwater.netdb.core.membership.state.TableReachability;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SampleProofTest {
    private static final BigInteger SAMPLES_PER_ERROR = BigInteger.TEN.pow(9);

    @ParameterizedTest
    @CsvSource({
        "2500, 834, 34",
        "2500, 834, 400",
        "2250, 1667, 100",
        "1750, 1667, 600",
        "199, 134, 44",
        "100, 67, 60",
        "100, 34, 32"
    })
    void thresholdIsTheLowestWhoseExactErrorIsAtMostOneInABillion(int populationSize, int quorumSize, int sampleSize) {
        int threshold = SampleProof.findMinAgreementCount(populationSize, quorumSize, sampleSize);

        BigInteger allowedCount = computeBinomial(populationSize, sampleSize).divide(SAMPLES_PER_ERROR);
        assertThat(countPassingSamples(populationSize, quorumSize - 1, sampleSize, threshold))
                .isLessThanOrEqualTo(allowedCount);
        assertThat(countPassingSamples(populationSize, quorumSize - 1, sampleSize, threshold - 1))
                .isGreaterThan(allowedCount);
    }

    @Test
    void tablesOfUpTo32AreCountedExactly() {
        for (int size = 1; size <= 32; size++) {
            for (int quorumSize = 1; quorumSize <= size + 1; quorumSize++) {
                for (int sampleSize = 0; sampleSize <= size; sampleSize++) {
                    assertThat(SampleProof.findMinAgreementCount(size, quorumSize, sampleSize))
                            .isEqualTo(Math.min(quorumSize, sampleSize + 1));
                }
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"3, 3", "4, 3", "12, 9", "2500, 1667"})
    void quorumSizeFollowsThePredicate(int memberCount, int expectedSize) {
        assertThat(SampleProof.findQuorumSize(memberCount, TableReachability::hasOverTwoThirds))
                .isEqualTo(expectedSize);
    }

    private static BigInteger countPassingSamples(
            int populationSize, int agreeingCount, int sampleSize, int threshold) {
        BigInteger sampleCount = BigInteger.ZERO;
        for (int count = threshold; count <= sampleSize; count++) {
            sampleCount = sampleCount.add(computeBinomial(agreeingCount, count)
                    .multiply(computeBinomial(populationSize - agreeingCount, sampleSize - count)));
        }
        return sampleCount;
    }

    private static BigInteger computeBinomial(int total, int chosen) {
        BigInteger result = BigInteger.ONE;
        for (int index = 0; index < chosen; index++) {
            result = result.multiply(BigInteger.valueOf(total - index)).divide(BigInteger.valueOf(index + 1));
        }
        return result;
    }
}
