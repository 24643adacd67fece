package net.redwater.netdb.testbed.checker;

import static net.redwater.netdb.testbed.checker.SyntheticRun.toMicros;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RemovalEstimatorTest {
    /** Of 12 floodfills, 8 opt out at 100 s, and 2 others pause for 20 s, so that only 2 serve. A removal takes at most 120 s. */
    @ParameterizedTest
    @CsvSource({"10, 220", "150, 295", "400, 220"})
    void tableWithFewerThanThreeServingMembersOnlyRestartsTheWaitForAnOptOut(int pauseSecond, int expectedSecond) {
        FaultInterval optOut =
                new FaultInterval(FaultInterval.Kind.OPTED_OUT, toMicros(100), toMicros(1000), "opted out");
        FaultInterval pause = new FaultInterval(
                FaultInterval.Kind.PAUSED, toMicros(pauseSecond), toMicros(pauseSecond + 20), "paused");
        List<RouterTimeline> floodfills = IntStream.range(0, 12)
                .mapToObj(index -> new RouterTimeline(
                        index,
                        index,
                        Period.at(0),
                        Period.at(0),
                        index < 8 ? List.of(optOut) : index < 10 ? List.of(pause) : List.of()))
                .toList();

        Removals removals =
                new RemovalEstimator(floodfills, new AdmissionDelay(0, 0)).estimateRemovals(floodfills.get(0));

        assertThat(removals.certain()).extracting(Period::fromMicros).containsExactly(toMicros(expectedSecond));
    }

    /** Some of 13 founders, and 2 volunteers, are cut off from 100 s to 300 s. */
    @ParameterizedTest
    @CsvSource({"4, 150, false", "2, 150, true", "4, 230, true"})
    void silentVolunteersBlockAPendingRemovalOnlyIfTheyCompleteAThird(
            int silentFounderCount, int admissionSecond, boolean isRemovalCertain) {
        FaultInterval cutOff = new FaultInterval(FaultInterval.Kind.CUT_OFF, toMicros(100), toMicros(300), "cut off");
        List<RouterTimeline> floodfills = IntStream.range(0, 15)
                .mapToObj(index -> new RouterTimeline(
                        index,
                        index,
                        Period.at(0),
                        Period.at(index < 13 ? 0 : toMicros(admissionSecond)),
                        index < silentFounderCount || index >= 13 ? List.of(cutOff) : List.of()))
                .toList();

        Removals removals =
                new RemovalEstimator(floodfills, new AdmissionDelay(0, 0)).estimateRemovals(floodfills.get(0));

        assertThat(removals.certain()).hasSize(isRemovalCertain ? 1 : 0);
    }
}
