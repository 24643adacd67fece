package net.redwater.netdb.core.hosting;

import static org.assertj.core.api.Assertions.assertThat;

import net.redwater.netdb.core.hosting.KeyRepair.Loss;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RepairWindowTest {
    private static final double LIFETIME_MILLIS = 660_000;
    private static final int SEAT_COUNT = 16;
    private static final int TOLERATED_SEAT_COUNT = 4;

    @ParameterizedTest
    @EnumSource(names = {"MARGIN", "READ"})
    void windowOfASmallLossJustHidesTheHostsPoll(Loss loss) {
        assertThat(KeyRepair.computeWindowMillis(loss, 0.001, LIFETIME_MILLIS)).isEqualTo(30_000);
        assertThat(KeyRepair.computeWindowMillis(loss, 0.05, LIFETIME_MILLIS)).isBetween(30_000.0, 35_000.0);
    }

    @Test
    void noSmallerLossCausesAHigherRateOfPublishesThanThatOfAQuarter() {
        for (int percent = 1; percent < 25; percent++) {
            assertThat(computeRepairRate(percent / 100.0))
                    .as("repairs per service and millisecond after a loss of %d%%", percent)
                    .isLessThan(computeRepairRate(0.25));
        }
    }

    /** The seats of a key are lost independently. */
    private static double computeRepairRate(double lostFraction) {
        double probability = Math.pow(1 - lostFraction, SEAT_COUNT);
        double repairedFraction = 1;
        for (int lostCount = 0; lostCount <= TOLERATED_SEAT_COUNT; lostCount++) {
            repairedFraction -= probability;
            probability *= lostFraction / (1 - lostFraction) * (SEAT_COUNT - lostCount) / (lostCount + 1);
        }
        return repairedFraction / KeyRepair.computeWindowMillis(Loss.MARGIN, lostFraction, LIFETIME_MILLIS);
    }
}
