package net.redwater.netdb.testbed.rotation;

import static org.assertj.core.api.Assertions.assertThat;

import net.redwater.netdb.core.routing.EpochSchedule;
import org.junit.jupiter.api.Test;

class RotationLoadTest {
    private static final EpochSchedule NO_SPREAD = new EpochSchedule.Periodic(StoreCounts.DAY_MILLIS, 0);

    @Test
    void overlapDoublesStoresButAvoidsThePeakOfRepublishingAtMidnight() {
        StoreCounts overlap = new StoreCounts(StoreCounts.Strategy.OVERLAP, NO_SPREAD);
        StoreCounts naive = new StoreCounts(StoreCounts.Strategy.REPUBLISH_AT_MIDNIGHT, NO_SPREAD);

        assertThat(overlap.getPeakRatio()).isEqualTo(2);
        assertThat(overlap.getPeakStoresPerSecond()).isLessThan(naive.getPeakStoresPerSecond() / 10);
        assertThat(overlap.getBusiestFloodfillStoresPerSecond())
                .isLessThan(naive.getBusiestFloodfillStoresPerSecond() / 10);
    }

    @Test
    void defaultSpreadAddsLessThanFivePercentToStores() {
        assertThat(new StoreCounts(StoreCounts.Strategy.OVERLAP, EpochSchedule.DEFAULT).getPeakRatio())
                .isStrictlyBetween(1.0, 1.05);
    }
}
