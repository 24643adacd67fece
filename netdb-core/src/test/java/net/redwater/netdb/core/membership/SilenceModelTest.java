package net.redwater.netdb.core.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import net.redwater.netdb.core.membership.roster.SlotSchedule;
import net.redwater.netdb.core.membership.state.RemovalSchedule;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * An exhaustive search of one floodfill's probes of a member that loses and regains contact at any time, while the budget delays each probe
 * for any time (R8). It covers what {@link RemovalModel} assumes: that no poll of the member has extended its read lease during the silence
 * for which its removal is prepared. The gossiped removal time may be false, so it is left out.
 */
class SilenceModelTest {
    private static final long TICK_MILLIS = SlotSchedule.SLOT_MILLIS;
    private static final long NONE = -1;

    enum Rule {
        SILENCE_HAS_A_MINIMUM_DURATION,
        LONG_GAP_STARTS_A_NEW_SILENCE,
        SUSPICION_GROWS_WITH_THE_TABLE,
        SUSPICION_ALLOWS_FOR_A_LARGER_TABLE
    }

    /** The ages, in milliseconds, of the member's latest outage and lease, and of the first and the latest failed probe. */
    private record State(long outageAge, long leaseAge, long firstFailureAge, long lastFailureAge) {}

    private enum Outcome {
        NEVER_PREPARED,
        SAFE,
        UNSAFE
    }

    @ParameterizedTest
    @CsvSource({"100, 100", "101, 51", "2500, 1250", "2500, 2500", "10000, 7500"})
    void noLeaseIsExtendedDuringASilenceThatPreparesARemoval(int proberTableSize, int memberTableSize) {
        assertThat(searchStates(EnumSet.allOf(Rule.class), proberTableSize, memberTableSize))
                .isEqualTo(Outcome.SAFE);
    }

    @ParameterizedTest
    @EnumSource
    void preparationIsUnsafeWithoutTheRule(Rule rule) {
        assertThat(searchStates(EnumSet.complementOf(EnumSet.of(rule)), 2500, 1250))
                .isEqualTo(Outcome.UNSAFE);
    }

    private static Outcome searchStates(Set<Rule> rules, int proberTableSize, int memberTableSize) {
        long suspicionMillis = !rules.contains(Rule.SUSPICION_GROWS_WITH_THE_TABLE)
                ? SlotSchedule.REMOVAL_DELAY_MILLIS
                : rules.contains(Rule.SUSPICION_ALLOWS_FOR_A_LARGER_TABLE)
                        ? RemovalSchedule.getSuspicionMillis(memberTableSize)
                        : RemovalSchedule.getMaxProbeGapMillis(memberTableSize);
        long maxAge = RemovalSchedule.getSuspicionMillis(proberTableSize) + 2 * TICK_MILLIS;
        long minSilence = RemovalSchedule.MIN_SILENCE_MILLIS;
        Queue<State> frontier = new ArrayDeque<>(List.of(new State(maxAge, 0, NONE, NONE)));
        Set<State> visited = new HashSet<>(frontier);
        Outcome outcome = Outcome.NEVER_PREPARED;
        while (!frontier.isEmpty()) {
            State state = frontier.remove();
            long requiredSilence = rules.contains(Rule.SILENCE_HAS_A_MINIMUM_DURATION) ? minSilence : 0;
            if (state.lastFailureAge() == 0 && state.firstFailureAge() >= requiredSilence) {
                if (state.leaseAge() < minSilence) {
                    return Outcome.UNSAFE;
                }
                outcome = Outcome.SAFE;
            }
            State aged = new State(
                    advanceAge(state.outageAge(), maxAge),
                    advanceAge(state.leaseAge(), minSilence),
                    advanceAge(state.firstFailureAge(), minSilence),
                    advanceAge(state.lastFailureAge(), maxAge));
            boolean continued = aged.lastFailureAge() != NONE
                    && (!rules.contains(Rule.LONG_GAP_STARTS_A_NEW_SILENCE)
                            || RemovalSchedule.continuesSilence(aged.lastFailureAge(), proberTableSize));
            long polledLeaseAge = aged.outageAge() >= suspicionMillis ? 0 : aged.leaseAge();
            for (State next : List.of(
                    aged,
                    // The member polls, answers a probe, has an outage, or fails a probe in one.
                    new State(aged.outageAge(), polledLeaseAge, aged.firstFailureAge(), aged.lastFailureAge()),
                    new State(aged.outageAge(), aged.leaseAge(), NONE, NONE),
                    new State(0, aged.leaseAge(), aged.firstFailureAge(), aged.lastFailureAge()),
                    new State(0, aged.leaseAge(), continued ? aged.firstFailureAge() : 0, 0))) {
                if (visited.add(next)) {
                    frontier.add(next);
                }
            }
        }
        return outcome;
    }

    private static long advanceAge(long age, long maxAge) {
        return age == NONE ? NONE : Math.min(maxAge, age + TICK_MILLIS);
    }
}
