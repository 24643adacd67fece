package net.redwater.netdb.core.overload;

import static org.assertj.core.api.Assertions.assertThat;

import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import net.redwater.netdb.core.testing.InMemoryNetwork;
import org.junit.jupiter.api.Test;

class RecentLagTest {
    private final InMemoryNetwork network = new InMemoryNetwork(1, new StandardCryptoSuite());
    private final RecentLag recentLag = new RecentLag(network.addHost().getEnvironment());

    @Test
    void ignoresOccasionalStalls() {
        for (int index = 0; index < 10; index++) {
            network.getScheduler().advanceTime(3000);
            assertThat(sampleLag(500, 5)).isFalse();
        }
    }

    @Test
    void reportsASmallLastingLagUntilFiveSecondsAfterItsEnd() {
        assertThat(sampleLag(4, 1000)).isTrue();
        assertThat(sampleLag(0, 5000)).isTrue();
        assertThat(sampleLag(0, 500)).isFalse();
    }

    /** Takes one sample per millisecond, and returns the last result. */
    private boolean sampleLag(long lagMillis, int durationMillis) {
        network.getScheduler().setLagMillis(lagMillis);
        boolean busy = false;
        for (int index = 0; index < durationMillis; index++) {
            network.getScheduler().advanceTime(1);
            busy = recentLag.wasThreadBusy();
        }
        return busy;
    }
}
