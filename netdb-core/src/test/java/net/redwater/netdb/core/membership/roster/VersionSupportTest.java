package net.redwater.netdb.core.membership.roster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import net.redwater.netdb.core.wire.VersionRange;
import org.junit.jupiter.api.Test;

/** Enumerates every mix of three releases and of liars. The rule has no memory, so these states cover every upgrade and downgrade. */
class VersionSupportTest {
    private static final int MAX_FLOODFILL_COUNT = 33;
    private static final List<VersionRange> RELEASES =
            List.of(new VersionRange(1, 1), new VersionRange(1, 2), new VersionRange(2, 3));

    /** The rule is monotonic in each bound, so the lowest and the highest claim bound all others. */
    private static final List<VersionRange> FALSE_CLAIMS = List.of(new VersionRange(1, 1), new VersionRange(255, 255));

    private record State(List<VersionRange> honestRanges, int liarCount, VersionSupport support) {
        int getSize() {
            return honestRanges.size() + liarCount;
        }

        long countHonest(Predicate<VersionRange> filter) {
            return honestRanges.stream().filter(filter).count();
        }
    }

    @Test
    void quarterOfLiarsActivatesNoVersionThatHalfHaveNotReached() {
        assertThat(enumerateStates(4))
                .allMatch(state -> 2
                                * state.countHonest(
                                        range -> range.max() >= state.support().activeVersion())
                        >= state.getSize());
    }

    @Test
    void quarterOfLiarsBlocksNoVersionThatAllOthersHaveReached() {
        assertThat(enumerateStates(4))
                .allMatch(state -> state.countHonest(
                                range -> range.max() <= state.support().activeVersion())
                        > 0);
    }

    @Test
    void halfOfLiarsRequiresNoVersionThatNoOtherRequires() {
        assertThat(enumerateStates(2))
                .allMatch(state -> state.countHonest(
                                range -> range.min() >= state.support().requiredVersion())
                        > 0);
    }

    @Test
    void versionThatMostRequireIsRequired() {
        assertThat(enumerateStates(2))
                .allMatch(state -> 2
                                * state.countHonest(
                                        range -> range.min() > state.support().requiredVersion())
                        <= state.getSize());
    }

    /** Returns the states in which at most one floodfill in {@code liarDivisor} lies. */
    private static List<State> enumerateStates(int liarDivisor) {
        List<State> states = new ArrayList<>();
        for (int size = 3; size <= MAX_FLOODFILL_COUNT; size++) {
            for (int liarCount = 0; liarCount <= size / liarDivisor; liarCount++) {
                for (List<VersionRange> honestRanges : enumerateMixes(size - liarCount)) {
                    for (VersionRange claim : FALSE_CLAIMS) {
                        List<VersionRange> ranges = new ArrayList<>(honestRanges);
                        ranges.addAll(Collections.nCopies(liarCount, claim));
                        states.add(new State(honestRanges, liarCount, VersionSupport.compute(ranges)));
                    }
                }
            }
        }
        return states;
    }

    private static List<List<VersionRange>> enumerateMixes(int count) {
        List<List<VersionRange>> mixes = new ArrayList<>();
        for (int firstCount = 0; firstCount <= count; firstCount++) {
            for (int secondCount = 0; firstCount + secondCount <= count; secondCount++) {
                List<VersionRange> mix = new ArrayList<>(Collections.nCopies(firstCount, RELEASES.get(0)));
                mix.addAll(Collections.nCopies(secondCount, RELEASES.get(1)));
                mix.addAll(Collections.nCopies(count - mix.size(), RELEASES.get(2)));
                mixes.add(mix);
            }
        }
        return mixes;
    }
}
