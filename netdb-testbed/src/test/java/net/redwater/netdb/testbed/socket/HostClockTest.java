package net.redwater.netdb.testbed.socket;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HostClockTest {
    private final HostClock clock = new HostClock();

    @Test
    void coarseTimersRoundUpUnlessAlreadyDue() {
        assertThat(clock.computeTimerDelayMillis(3000, 11_000)).isEqualTo(8);
        clock.setTimerResolutionMillis(10);
        assertThat(clock.computeTimerDelayMillis(3000, 11_000)).isEqualTo(17);
        assertThat(clock.computeTimerDelayMillis(3000, 3000)).isZero();
    }

    @Test
    void compensatedLinkDelaysKeepTheirMean() {
        clock.setTimerResolutionMillis(10);
        long errorSumMicros = 0;
        for (long delayMicros = 20_050; delayMicros < 40_000; delayMicros += 100) {
            errorSumMicros += clock.computeTimerDelayMillis(0, delayMicros - clock.getMeanTimerErrorMicros()) * 1000
                    - delayMicros;
        }
        assertThat(errorSumMicros).isZero();
    }
}
