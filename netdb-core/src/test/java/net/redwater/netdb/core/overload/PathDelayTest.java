package net.redwater.netdb.core.overload;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PathDelayTest {
    private final PathDelay delay = new PathDelay();

    @Test
    void risesToTheShortestOfSeveralSlowRoundTripsAndFallsWithOneReply() {
        for (long index = 0; index < 4; index++) {
            assertThat(delay.getMillis(4000)).isZero();
            delay.recordReply(100 * index, 3000 + 200 * index);
        }
        assertThat(delay.getMillis(4000)).isEqualTo(3000);

        delay.recordReply(4000, 4100);

        assertThat(delay.getMillis(4100)).isZero();
    }

    @Test
    void slowPeersOfARequestWithOnePromptReplyDoNotRaiseIt() {
        delay.recordReply(0, 100);

        for (long index = 0; index < 31; index++) {
            delay.recordReply(0, 2500 + 100 * index);
        }

        assertThat(delay.getMillis(6000)).isZero();
    }

    @Test
    void repliesThatHaveWaitedOutAPauseDoNotRaiseIt() {
        for (long index = 0; index < 32; index++) {
            delay.recordReply(index, 15_000 + index);
        }

        assertThat(delay.getMillis(15_100)).isZero();
    }

    @Test
    void isForgottenWithoutReplies() {
        for (long index = 0; index < 4; index++) {
            delay.recordReply(1000 * index, 1000 * index + 3000);
        }

        assertThat(delay.getMillis(50_000)).isEqualTo(3000);
        assertThat(delay.getMillis(51_000)).isZero();
    }
}
