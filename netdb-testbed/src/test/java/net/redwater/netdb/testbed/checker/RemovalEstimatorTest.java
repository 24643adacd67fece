package net.redwater.netdb.testbed.checker;

import static net.redwater.netdb.testbed.checker.SyntheticRun.toMicros;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import net.redwater.netdb.testbed.history.RemovalLog;
import org.junit.jupiter.api.Test;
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

        assertFirstRemovalIsCertain(floodfills, isRemovalCertain);
    }

    /** 4 of 13 founders are cut off from 200 s. 2 volunteers that may be admitted at {@code admissionSecond} make 6 of 15. */
    @ParameterizedTest
    @CsvSource({"250, 130, true", "250, 131, false"})
    void volunteersThatAreSilentForTwoMinutesBeforeTheirAdmissionBlockNoRemoval(
            int admissionSecond, int silenceSecond, boolean isRemovalCertain) {
        List<RouterTimeline> floodfills = new ArrayList<>();
        addFloodfills(floodfills, 4, Period.at(0), createCutOff(200));
        addFloodfills(floodfills, 9, Period.at(0));
        addFloodfills(floodfills, 2, createAdmission(admissionSecond, 600), createCutOff(silenceSecond));

        assertFirstRemovalIsCertain(floodfills, isRemovalCertain);
    }

    /** A pause of 5 founders delays all removals until 275 s, so only the missed listing excludes the volunteers of 190 s. */
    @ParameterizedTest
    @CsvSource({"70, true", "71, false"})
    void volunteersThatHaveMissedTheirListingCountInNoLaterOutage(int silenceSecond, boolean isRemovalCertain) {
        FaultInterval pause = new FaultInterval(FaultInterval.Kind.PAUSED, toMicros(100), toMicros(150), "paused");
        List<RouterTimeline> floodfills = new ArrayList<>();
        addFloodfills(floodfills, 4, Period.at(0), createCutOff(200));
        addFloodfills(floodfills, 5, Period.at(0), pause);
        addFloodfills(floodfills, 4, Period.at(0));
        addFloodfills(floodfills, 2, createAdmission(190, 600), createCutOff(silenceSecond));

        assertFirstRemovalIsCertain(floodfills, isRemovalCertain);
    }

    @Test
    void volunteersThatAnswerBetweenTwoFaultsMayBeListed() {
        FaultInterval pause = new FaultInterval(FaultInterval.Kind.PAUSED, toMicros(100), toMicros(180), "paused");
        List<RouterTimeline> floodfills = new ArrayList<>();
        addFloodfills(floodfills, 4, Period.at(0), createCutOff(200));
        addFloodfills(floodfills, 9, Period.at(0));
        addFloodfills(floodfills, 2, createAdmission(250, 600), pause, createCutOff(183));

        assertFirstRemovalIsCertain(floodfills, false);
    }

    /** Of 13 founders, 2 are cut off from 100 s and removed by 220 s, and 2 from 200 s. Only with all 4 are 2 volunteers a third. */
    @ParameterizedTest
    @CsvSource({"219, false", "220, true"})
    void membersThatAreRemovedBeforeAnAdmissionCompleteNoThird(int admissionSecond, boolean isRemovalCertain) {
        List<RouterTimeline> floodfills = new ArrayList<>();
        addFloodfills(floodfills, 2, Period.at(0), createCutOff(200));
        addFloodfills(floodfills, 2, Period.at(0), createCutOff(100));
        addFloodfills(floodfills, 9, Period.at(0));
        addFloodfills(floodfills, 2, createAdmission(admissionSecond, 600), createCutOff(200));

        assertFirstRemovalIsCertain(floodfills, isRemovalCertain);
    }

    /** 4 of 13 founders and a volunteer of 250 s are 5 silent members of 14, but under a third with 2 more that answer. */
    @ParameterizedTest
    @CsvSource({"2, 250, true", "2, 251, false", "1, 250, false"})
    void answeringVolunteersCountAgainstAThirdOnceTheyAreCertainlyAdmitted(
            int answeringCount, int latestAdmissionSecond, boolean isRemovalCertain) {
        List<RouterTimeline> floodfills = new ArrayList<>();
        addFloodfills(floodfills, 4, Period.at(0), createCutOff(200));
        addFloodfills(floodfills, 9, Period.at(0));
        addFloodfills(floodfills, 1, createAdmission(250, 600), createCutOff(200));
        addFloodfills(floodfills, answeringCount, createAdmission(230, latestAdmissionSecond));

        assertFirstRemovalIsCertain(floodfills, isRemovalCertain);
    }

    /**
     * Floodfill 0 is cut off from 100 s, and floodfill 1 pauses from 110 s without removing it. Floodfill 2 removes it at
     * {@code lastSecond}, or never if that is 0, and the others at 175 s.
     */
    @ParameterizedTest
    @CsvSource({
        "200, 180, 175, 220",
        "200, 260, 175, 290",
        "200, 900, 175, 700",
        "200, 0, 175, 700",
        "100, 260, 160, 220"
    })
    void recordedRemovalsCountWithinTheBoundsOfTheTableSize(
            int tableSize, int lastSecond, int expectedPossibleSecond, int expectedCertainSecond) {
        List<RouterTimeline> floodfills = new ArrayList<>();
        addFloodfills(
                floodfills,
                1,
                Period.at(0),
                new FaultInterval(FaultInterval.Kind.CUT_OFF, toMicros(100), toMicros(1000), "cut off"));
        addFloodfills(
                floodfills,
                1,
                Period.at(0),
                new FaultInterval(FaultInterval.Kind.PAUSED, toMicros(110), toMicros(1000), "paused"));
        addFloodfills(floodfills, tableSize - 2, Period.at(0));
        RemovalLog log = new RemovalLog();
        floodfills.forEach(floodfill -> log.addRemovals(floodfill.index(), toMicros(0)));
        IntStream.range(3, tableSize).forEach(index -> log.addRemovals(index, toMicros(175), 0));
        if (lastSecond > 0) {
            log.addRemovals(2, toMicros(lastSecond), 0);
        }

        Removals removals =
                new RemovalEstimator(floodfills, new AdmissionDelay(0, 0), log).estimateRemovals(floodfills.get(0));

        assertThat(removals.possible())
                .extracting(Period::fromMicros)
                .containsExactly(toMicros(expectedPossibleSecond));
        assertThat(removals.certain()).extracting(Period::fromMicros).containsExactly(toMicros(expectedCertainSecond));
    }

    @Test
    void memberThatNobodyRemovesIsNotListedAfterTheLatestRemovalTime() {
        List<RouterTimeline> floodfills = new ArrayList<>();
        addFloodfills(
                floodfills,
                1,
                Period.at(0),
                new FaultInterval(FaultInterval.Kind.PAUSED, toMicros(100), toMicros(1000), "paused"));
        addFloodfills(floodfills, 199, Period.at(0));
        RemovalLog log = new RemovalLog();
        floodfills.forEach(floodfill -> log.addRemovals(floodfill.index(), toMicros(0)));

        RouterTimeline paused = floodfills
                .get(0)
                .withRemovals(new RemovalEstimator(floodfills, new AdmissionDelay(0, 0), log)
                        .estimateRemovals(floodfills.get(0)));

        assertThat(paused.isListedAt(toMicros(699))).isTrue();
        assertThat(paused.isListedAt(toMicros(700))).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"HOSTILE, 300, true", "HOSTILE, 150, false", "HOSTILE, 900, false", "IMPAIRED, 300, false"})
    void onlyARecentlyHostileFloodfillIsExpectedToBeEvicted(
            FaultInterval.Kind kind, int removalSecond, boolean expected) {
        List<RouterTimeline> floodfills = new ArrayList<>();
        addFloodfills(floodfills, 1, Period.at(0), new FaultInterval(kind, toMicros(100), toMicros(500), "fault"));
        addFloodfills(floodfills, 19, Period.at(0));
        RemovalLog log = new RemovalLog();
        floodfills.forEach(floodfill -> log.addRemovals(floodfill.index(), toMicros(removalSecond), 0));

        RouterTimeline faulty = floodfills
                .get(0)
                .withRemovals(new RemovalEstimator(floodfills, new AdmissionDelay(0, 0), log)
                        .estimateRemovals(floodfills.get(0)));

        assertThat(faulty.isListedAt(toMicros(removalSecond - 1))).isTrue();
        assertThat(faulty.isListedAt(toMicros(removalSecond))).isNotEqualTo(expected);
        assertThat(faulty.mayBeListedAt(toMicros(removalSecond + 30))).isNotEqualTo(expected);
    }

    /** 20 newcomers and some of 16 founders are cut off from 200 s. */
    @ParameterizedTest
    @CsvSource({"7, true", "8, false"})
    void silentMajorityMayBeRemovedOnlyIfItLacksHalfOfTheVoters(int silentFounderCount, boolean isRemovalPossible) {
        List<RouterTimeline> floodfills = new ArrayList<>();
        addFloodfills(floodfills, silentFounderCount, Period.at(0), createCutOff(200));
        addFloodfills(floodfills, 16 - silentFounderCount, Period.at(0));
        addFloodfills(floodfills, 20, createAdmission(80, 90), createCutOff(200));

        Removals removals =
                new RemovalEstimator(floodfills, new AdmissionDelay(0, 0)).estimateRemovals(floodfills.get(35));

        assertThat(removals.possible()).hasSize(isRemovalPossible ? 1 : 0);
    }

    /** Returns a fault that lasts until 500 s. */
    private static FaultInterval createCutOff(int startSecond) {
        return new FaultInterval(FaultInterval.Kind.CUT_OFF, toMicros(startSecond), toMicros(500), "cut off");
    }

    private static Period createAdmission(int earliestSecond, int latestSecond) {
        return new Period(toMicros(earliestSecond), toMicros(latestSecond));
    }

    private static void addFloodfills(
            List<RouterTimeline> floodfills, int count, Period admission, FaultInterval... faults) {
        IntStream.range(floodfills.size(), floodfills.size() + count)
                .forEach(index ->
                        floodfills.add(new RouterTimeline(index, index, Period.at(0), admission, List.of(faults))));
    }

    private static void assertFirstRemovalIsCertain(List<RouterTimeline> floodfills, boolean expected) {
        Removals removals =
                new RemovalEstimator(floodfills, new AdmissionDelay(0, 0)).estimateRemovals(floodfills.get(0));

        assertThat(removals.certain()).hasSize(expected ? 1 : 0);
    }
}
