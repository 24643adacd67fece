package net.redwater.netdb.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashSet;
import java.util.Set;
import net.redwater.netdb.core.runtime.SeededRandom;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FailureRateExtensionTest {
    private static final long INITIAL_SALT = SeededRandom.readSalt();
    private static final Set<Long> DRAWS = new HashSet<>();

    private final long draw = SeededRandom.create(1).nextLong();
    private int setupCount;

    @BeforeEach
    void countSetup() {
        setupCount++;
    }

    @AfterAll
    static void checkRuns() {
        assertThat(DRAWS).hasSize(4);
        assertThat(SeededRandom.readSalt()).isEqualTo(INITIAL_SALT);
    }

    @Test
    @FailureRate(runCount = 4, maxFailureCount = 2, failure = "late answer")
    void eachRunHasANewInstanceAndSalt() {
        assertThat(setupCount).isOne();
        DRAWS.add(draw);
        assertThat(DRAWS.size()).as("late answer").isGreaterThan(2);
    }

    @Test
    void failuresAboveTheLimitFailTheTest() {
        assertThatThrownBy(() -> FailureRateExtension.limitFailures(
                        runIndex -> assertThat(runIndex).as("late answer").isZero(), readAnnotation()))
                .hasMessageContaining("3 of 4 runs failed");
    }

    @Test
    void oneOtherFailureFailsTheTest() {
        assertThatThrownBy(() -> FailureRateExtension.limitFailures(
                        runIndex -> assertThat(runIndex).as("stale answer").isZero(), readAnnotation()))
                .hasMessageContaining("stale answer");
    }

    private static FailureRate readAnnotation() throws NoSuchMethodException {
        return FailureRateExtensionTest.class
                .getDeclaredMethod("eachRunHasANewInstanceAndSalt")
                .getAnnotation(FailureRate.class);
    }
}
