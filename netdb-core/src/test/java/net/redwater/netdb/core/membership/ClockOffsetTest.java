package net.redwater.netdb.core.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.time.Duration;
import java.util.List;
import net.redwater.netdb.core.membership.state.ClockOffsetEstimator;
import org.junit.jupiter.api.Test;

class ClockOffsetTest {
    private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();

    private final MembershipCluster cluster = MembershipCluster.start(10, 2);
    private final MembershipRouter plainRouter = cluster.getRouter(10);

    @Test
    void wrongLocalClockShowsInStatus() {
        plainRouter.getHost().setClockOffsetMillis(-HOUR_MILLIS);

        cluster.advanceTime(60_000);

        assertThat(getOffsetMillis()).isCloseTo(-HOUR_MILLIS, within(200L));
    }

    @Test
    void peersWithWrongClocksMoveNeitherTheOffsetNorAnActivation() {
        cluster.getRouter(0).getHost().setClockOffsetMillis(HOUR_MILLIS);
        cluster.getRouter(1).getHost().setClockOffsetMillis(24 * HOUR_MILLIS);
        cluster.getRouter(2).getHost().setClockOffsetMillis(-HOUR_MILLIS);
        MembershipRouter candidate = cluster.getRouter(11).optIn();

        cluster.advanceTime(candidate.getMembership().getStatus().probationLeftMillis() - 1);

        assertThat(plainRouter.findEntry(candidate)).isNull();
        cluster.advanceTime(1);
        assertThat(plainRouter.findEntry(candidate)).isNotNull();
        assertThat(getOffsetMillis()).isCloseTo(0, within(200L));
    }

    private long getOffsetMillis() {
        return plainRouter.getMembership().getStatus().clockOffsetMillis().orElseThrow();
    }

    @Test
    void evenSplitOfTheSamplesSelectsTheLaterClocks() {
        ClockOffsetEstimator estimator = new ClockOffsetEstimator();

        List.of(0L, 0L, 0L, 50_000L, 50_000L, 50_000L).forEach(estimator::addPollSample);

        assertThat(estimator.getMedianMillis()).hasValue(0);
    }
}
