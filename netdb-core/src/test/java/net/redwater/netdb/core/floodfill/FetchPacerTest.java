package net.redwater.netdb.core.floodfill;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import net.redwater.netdb.core.overload.Admission;
import net.redwater.netdb.core.overload.Priority;
import net.redwater.netdb.core.testing.InMemoryNetwork;
import org.junit.jupiter.api.Test;

class FetchPacerTest {
    private final InMemoryNetwork network = new InMemoryNetwork(1, new StandardCryptoSuite());
    private double pressure;
    private final FetchPacer pacer = new FetchPacer(network.addHost().getEnvironment(), new Admission() {
        @Override
        public boolean mayStart(Priority priority) {
            return true;
        }

        @Override
        public double getPressure() {
            return pressure;
        }
    });
    private int fetchCount;

    @Test
    void delaysNoFetchWithoutAQueue() {
        startSessions(20);

        assertThat(fetchCount).isEqualTo(20);
    }

    @Test
    void spacesFetchesUnderPressureAndStarvesNone() {
        pressure = 1;
        startSessions(20);

        network.getScheduler().advanceTime(3000);
        assertThat(fetchCount).isBetween(7, 11);
        network.getScheduler().advanceTime(7000);
        assertThat(fetchCount).isEqualTo(20);
    }

    @Test
    void spacesSessionsOnlyAfterTheStartup() {
        pressure = 1;
        assertThat(Stream.generate(pacer::tryStartSession).limit(2)).containsExactly(true, true);

        network.getScheduler().advanceTime(120_000);

        assertThat(Stream.generate(pacer::tryStartSession).limit(2)).containsExactly(true, false);
    }

    private void startSessions(int sessionCount) {
        for (int index = 0; index < sessionCount; index++) {
            startFetch();
        }
    }

    private void startFetch() {
        if (pacer.tryStartFetch()) {
            fetchCount++;
        } else {
            pacer.scheduleRetry(this::startFetch);
        }
    }
}
