package net.redwater.netdb.testbed.attack;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import net.redwater.netdb.testbed.hostile.MisbehaviorMode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Sybils next to one key neither hide nor shadow it. {@code -Dnetdb.sybilMatrix.full=true} runs all 128 cases instead of
 * a share of them.
 */
class SybilMatrixTest {
    private static final double MAX_AGED_P99_MILLIS = 3000;

    /** Runs with and without Sybils draw different tunnels, which alone moves the p99 by several percent. */
    private static final double MAX_FRESH_P99_RATIO = 1.15;

    /** At the scenario's own rate, the sampling error of that ratio is 7%; see journal/sybil-defenses.md. */
    private static final int RATIO_LOOKUPS_PER_SECOND = 200;

    /** One cell of the matrix. Each has its own seed, and so its own network. */
    record Attack(int count, MisbehaviorMode mode, SybilAge age, boolean nextEpoch) {
        long getSeed() {
            return count * 100L + List.of(MisbehaviorMode.values()).indexOf(mode) * 2L + (nextEpoch ? 1 : 0);
        }

        AttackScenario createScenario() {
            AttackScenario scenario = AttackScenario.create(getSeed());
            return nextEpoch
                    ? scenario.withSybilsForNextEpoch(count, mode, age)
                    : scenario.withSybils(count, mode, age);
        }
    }

    static List<Attack> listAttacks() {
        if (!Boolean.getBoolean("netdb.sybilMatrix.full")) {
            return List.of(
                    new Attack(60, MisbehaviorMode.MIXED, SybilAge.FRESH, false),
                    new Attack(8, MisbehaviorMode.FORGE, SybilAge.FRESH, false),
                    new Attack(8, MisbehaviorMode.DROP, SybilAge.AGED, false),
                    new Attack(8, MisbehaviorMode.STALE, SybilAge.AGED, true),
                    new Attack(60, MisbehaviorMode.MIXED, SybilAge.AGED, false));
        }
        List<Attack> attacks = new ArrayList<>();
        for (int count : List.of(3, 5, 8, 60)) {
            for (MisbehaviorMode mode : MisbehaviorMode.getCommonModes()) {
                for (SybilAge age : List.of(SybilAge.FRESH, SybilAge.AGED)) {
                    attacks.add(new Attack(count, mode, age, false));
                    attacks.add(new Attack(count, mode, age, true));
                }
            }
        }
        return attacks;
    }

    /** The documented limit. It also shows that the matrix exposes every router, late ones included, to the Sybils. */
    @Test
    void eightSybilsAsOldAsTheSeniorsFailEveryLookup() {
        AttackResult result = AttackScenario.create(1)
                .withSybils(8, MisbehaviorMode.NOT_FOUND, SybilAge.SENIOR)
                .simulate();

        assertThat(result.failedCount()).isPositive().isEqualTo(result.lookupCount());
    }

    @ParameterizedTest
    @MethodSource("listAttacks")
    void everyLookupReturnsTheNewestVersion(Attack attack) {
        AttackResult result = attack.createScenario().simulate();

        assertThat(result.lookupCount()).isGreaterThan(3000);
        assertThat(result.publishCount()).isGreaterThan(5);
        assertThat(result)
                .returns(0L, AttackResult::violationCount)
                .returns(0L, AttackResult::failedCount)
                .returns(0L, AttackResult::staleCount);
        if (attack.age() != SybilAge.FRESH) {
            assertThat(result.p99Millis()).isLessThan(MAX_AGED_P99_MILLIS);
        } else {
            assertP99Ratio(attack);
        }
    }

    private static void assertP99Ratio(Attack attack) {
        AttackScenario scenario = attack.createScenario().withLookupsPerSecond(RATIO_LOOKUPS_PER_SECOND);
        assertThat(scenario.simulate().p99Millis())
                .as("p99 beside fresh Sybils")
                .isLessThan(MAX_FRESH_P99_RATIO
                        * scenario.withoutSybils().simulate().p99Millis());
    }
}
