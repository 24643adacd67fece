package net.redwater.netdb.core.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import net.redwater.netdb.core.membership.state.ClockComparison;
import net.redwater.netdb.core.runtime.ClockJump;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClockComparisonTest {
    private static final int PEER_COUNT = 24;
    private static final long MAX_SKEW_MILLIS = 60_000;
    private static final long HOUR_MILLIS = 3_600_000;

    @ParameterizedTest
    @ValueSource(longs = {-HOUR_MILLIS, -61_000, 61_000, HOUR_MILLIS})
    void fewerThanTwoThirdsOfThePeersCannotMoveACorrectClock(long lieMillis) {
        for (int liarCount = 0; 3 * liarCount < 2 * PEER_COUNT; liarCount++) {
            assertThat(compare(0, liarCount, lieMillis).findAdjustment(0).orElse(0))
                    .isZero();
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {-HOUR_MILLIS, -31_000, 31_000, HOUR_MILLIS})
    void oneThirdOfThePeersCannotKeepAClockWrong(long errorMillis) {
        for (int liarCount = 0; 3 * liarCount <= PEER_COUNT; liarCount++) {
            assertThat(compare(errorMillis, liarCount, 0).findAdjustment(0)).hasValue(-errorMillis);
        }
    }

    @Test
    void silentPeersLeaveTheDecisionToAMajorityOrToOverAThirdWithVerifiedClocks() {
        for (int agreeingCount = 0; agreeingCount <= PEER_COUNT; agreeingCount++) {
            for (int verifiedCount = 0; verifiedCount <= agreeingCount; verifiedCount++) {
                ClockComparison comparison = createComparison(
                        Collections.nCopies(agreeingCount, -HOUR_MILLIS),
                        Collections.nCopies(verifiedCount, -HOUR_MILLIS),
                        PEER_COUNT,
                        OptionalLong.empty(),
                        PEER_COUNT - agreeingCount);
                assertThat(comparison.confirmsAdjustment(HOUR_MILLIS))
                        .isEqualTo(2 * agreeingCount > PEER_COUNT || 3 * verifiedCount > PEER_COUNT);
                assertThat(comparison.confirmsAdjustment(2 * HOUR_MILLIS)).isFalse();
                assertThat(comparison.findAdjustment(0).isPresent())
                        .as("adoption of the median")
                        .isEqualTo(2 * agreeingCount > PEER_COUNT);
            }
        }
    }

    @Test
    void bareMajorityOfSteppedClocksConfirmsNoTime() {
        List<Long> rightOffsets = Collections.nCopies(15, 0L);
        List<Long> offsets = new ArrayList<>(Collections.nCopies(17, -HOUR_MILLIS));
        offsets.addAll(rightOffsets);

        assertThat(createComparison(offsets, rightOffsets, 32, OptionalLong.empty(), 0)
                        .findAdjustment(HOUR_MILLIS))
                .isEmpty();
    }

    @Test
    void floodfillCountsItselfOnlyForTheTimeOfItsOwnSystemClock() {
        List<Long> offsets = Collections.nCopies(4, HOUR_MILLIS);

        assertThat(createComparison(offsets, List.of(), 8, OptionalLong.of(0), 4)
                        .findAdjustment(0))
                .isEmpty();
        assertThat(createComparison(offsets, List.of(), 8, OptionalLong.of(HOUR_MILLIS), 4)
                        .findAdjustment(-HOUR_MILLIS))
                .hasValue(-HOUR_MILLIS);
    }

    @Test
    void fastHalfOfThePeersNeitherConfirmsNorSetsATime() {
        List<Long> lies = Collections.nCopies(16, -HOUR_MILLIS);
        List<Long> firstReplies = new ArrayList<>(lies);
        firstReplies.addAll(Collections.nCopies(8, 0L));
        ClockComparison comparison = createComparison(firstReplies, firstReplies, 32, OptionalLong.empty(), 0);

        assertThat(comparison.findAdjustment(0)).isEmpty();
        assertThat(comparison.findAdjustment(HOUR_MILLIS)).isEmpty();
        assertThat(comparison.isComplete()).isFalse();
    }

    @Test
    void scatteredPeersWithinTheSkewLeaveTheClockAlone() {
        ClockComparison comparison = createComparison(
                List.of(0L, 25_000L, 35_000L, 40_000L, 55_000L), List.of(), 5, OptionalLong.empty(), 0);
        assertThat(comparison.findAdjustment(0)).hasValue(0);
    }

    @Test
    void verifiedClocksWithinTheSkewVouchForTheTimeOfMostReplies() {
        List<Long> offsets = new ArrayList<>(Collections.nCopies(10, 0L));
        offsets.addAll(List.of(-50_000L, -50_000L));
        ClockComparison comparison = createComparison(offsets, offsets, 30, OptionalLong.empty(), 18);

        assertThat(comparison.confirmsAdjustment(0)).isTrue();
        assertThat(comparison.confirmsAdjustment(50_000)).isFalse();
        assertThat(comparison.confirmsAdjustment(-11_000)).isFalse();
    }

    @Test
    void peersThatDisputeBothTimesPreferTheCloserOne() {
        ClockComparison comparison = compare(75_000, 0, 0);

        assertThat(comparison.disputesAdjustment(-25_000)).isTrue();
        assertThat(comparison.prefersWallTimeTo(-25_000)).isFalse();
        assertThat(comparison.prefersWallTimeTo(25_000)).isTrue();
    }

    @Test
    void systemClockReplacesAMedianWithWhichItAgrees() {
        List<Long> offsets = List.of(0L, 4000L, 4000L, 4000L, 5000L, 52_000L, 53_000L, 54_000L, 54_000L);

        assertThat(createComparison(offsets, List.of(), 9, OptionalLong.empty(), 0)
                        .findAdjustment(0))
                .hasValue(0);
    }

    private static ClockComparison compare(long honestOffsetMillis, int liarCount, long liarOffsetMillis) {
        List<Long> offsets = new ArrayList<>(Collections.nCopies(PEER_COUNT - liarCount, honestOffsetMillis));
        offsets.addAll(Collections.nCopies(liarCount, liarOffsetMillis));
        return createComparison(offsets, offsets, PEER_COUNT, OptionalLong.empty(), 0);
    }

    private static ClockComparison createComparison(
            List<Long> offsets, List<Long> verifiedOffsets, int peerCount, OptionalLong ownOffset, int silentCount) {
        List<Long> remainingVerifiedOffsets = new ArrayList<>(verifiedOffsets);
        List<ClockComparison.Sample> samples = new ArrayList<>();
        for (Long offset : offsets) {
            samples.add(
                    new ClockComparison.Sample(offset, remainingVerifiedOffsets.remove(offset), ClockJump.NONE, false));
        }
        return new ClockComparison(samples, peerCount, ownOffset, silentCount, 0, MAX_SKEW_MILLIS);
    }
}
