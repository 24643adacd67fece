package net.redwater.netdb.router.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.SelectStrategy;
import org.junit.jupiter.api.Test;

/** Models a loop in virtual time, on whose sockets datagrams arrive at a fixed interval. */
class WakeUpModeratorTest {
    private static final long DATAGRAM_NANOS = 20_000;
    private static final long SECOND_NANOS = 1_000_000_000;

    private long nowNanos;
    private long nextArrivalNanos;
    private int wakeUpCount;
    private long maxDelayNanos;
    private final SelectStrategy moderator = new WakeUpModerator(() -> nowNanos, this::sleepNanos);

    @Test
    void busyLoopWakesOncePerMillisecond() throws Exception {
        runLoop(100_000);

        assertThat(wakeUpCount).isBetween(999, 1001);
        assertThat(maxDelayNanos).isLessThanOrEqualTo(1_000_000);
    }

    @Test
    void loopThatBecomesQuietIsNoLongerDelayed() throws Exception {
        runLoop(100_000);
        runLoop(1_700_000);

        assertThat(maxDelayNanos).isZero();
    }

    @Test
    void pendingTasksPreventSleep() throws Exception {
        runLoop(100_000);
        long startNanos = nowNanos;

        assertThat(moderator.calculateStrategy(() -> 0, true)).isZero();
        assertThat(nowNanos).isEqualTo(startNanos);
    }

    /** Runs for two seconds, and keeps the statistics of the second. */
    private void runLoop(long intervalNanos) throws Exception {
        for (int second = 0; second < 2; second++) {
            wakeUpCount = 0;
            maxDelayNanos = 0;
            for (long endNanos = nowNanos + SECOND_NANOS; nowNanos < endNanos; ) {
                int readyCount = moderator.calculateStrategy(
                        () -> (int) Math.floorDiv(nowNanos - nextArrivalNanos, intervalNanos) + 1, false);
                if (readyCount == SelectStrategy.SELECT) {
                    sleepNanos(Math.max(0, nextArrivalNanos - nowNanos));
                    readyCount = 1;
                }
                for (; readyCount > 0; readyCount--) {
                    maxDelayNanos = Math.max(maxDelayNanos, nowNanos - nextArrivalNanos);
                    nextArrivalNanos += intervalNanos;
                    nowNanos += DATAGRAM_NANOS;
                }
            }
        }
    }

    private void sleepNanos(long durationNanos) {
        nowNanos += durationNanos;
        wakeUpCount++;
    }
}
