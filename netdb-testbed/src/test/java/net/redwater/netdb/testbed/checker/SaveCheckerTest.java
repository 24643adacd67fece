package net.redwater.netdb.testbed.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.testbed.report.FindingKind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** After the rotation, the closest are 8 to 15. The seniors are 16 to 23, and the first 4 of them the witnesses. */
class SaveCheckerTest {
    private static final int SAVE_SECOND = 600;

    private final SyntheticRun run = new SyntheticRun();

    SaveCheckerTest() {
        run.setSeniors(IntStream.range(16, 24).toArray());
    }

    @ParameterizedTest(name = "confirmed {0}, {1} closest, seniors {2} to {3}")
    @CsvSource({
        "true, 6, 17, 22, 0",
        "true, 5, 16, 23, 1",
        "true, 8, 16, 20, 1",
        "true, 8, 18, 23, 1",
        "false, 4, 19, 23, 0",
        "false, 5, 20, 23, 0",
        "false, 4, 20, 23, 1",
        "false, 3, 16, 23, 1",
        "false, 8, 21, 23, 1"
    })
    void requiresTheQuorumOfTheResult(
            boolean confirmed, int closestCount, int firstSeniorIndex, int lastSeniorIndex, int violationCount) {
        long version = run.addSave(SAVE_SECOND, confirmed);
        addAcknowledgments(
                SAVE_SECOND,
                version,
                IntStream.concat(
                        IntStream.range(8, 8 + closestCount),
                        IntStream.rangeClosed(firstSeniorIndex, lastSeniorIndex)));

        assertThat(run.countFindings(FindingKind.SAVE_QUORUM)).isEqualTo(violationCount);
    }

    @ParameterizedTest(name = "{0} s later, version higher by {1}")
    @CsvSource({"1, 0", "0, -1", "0, 1"})
    void countsNoLaterAcknowledgmentAndNoneOfAnotherVersion(int delaySeconds, int versionOffset) {
        long version = run.addSave(SAVE_SECOND, false);
        addAcknowledgments(SAVE_SECOND + delaySeconds, version + versionOffset, IntStream.range(8, 24));

        assertThat(run.countFindings(FindingKind.SAVE_QUORUM)).isOne();
    }

    @Test
    void requiresAQuorumInEveryEpochOfTheLifetime() {
        addAcknowledgments(10, run.addSave(10, false), IntStream.range(8, 24));

        assertThat(run.countFindings(FindingKind.SAVE_QUORUM)).isOne();
    }

    private void addAcknowledgments(int second, long version, IntStream floodfillIndexes) {
        floodfillIndexes.forEach(
                index -> run.getRecorderAt(second, index).recordAcknowledgment(new RoutingKey(8, 0), version));
    }
}
