package net.redwater.netdb.core.tunnel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicBoolean;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import net.redwater.netdb.core.testing.InMemoryNetwork;
import net.redwater.netdb.core.testing.VirtualScheduler;
import org.junit.jupiter.api.Test;

class CellLossDetectorTest {
    private static final long TIMEOUT_MILLIS = 1_000;

    private final InMemoryNetwork network = new InMemoryNetwork(1, new StandardCryptoSuite());
    private final VirtualScheduler scheduler = network.getScheduler();
    private final AtomicBoolean lossReported = new AtomicBoolean();
    private final CellLossDetector detector = new CellLossDetector(
            network.addHost().getEnvironment(), () -> TIMEOUT_MILLIS, () -> lossReported.set(true));

    @Test
    void secondLossIsReportedOneTimeoutAfterItsGap() {
        detector.recordCell(2);
        scheduler.advanceTime(100);
        detector.recordCell(4);

        scheduler.advanceTime(TIMEOUT_MILLIS - 1);
        assertThat(lossReported).isFalse();
        scheduler.advanceTime(1);
        assertThat(lossReported).isTrue();
    }

    @Test
    void retransmittedCellsAreNoLoss() {
        for (int sequence = 2; sequence < 2_000; sequence += 2) {
            detector.recordCell(sequence);
            scheduler.advanceTime(1);
            detector.recordCell(sequence - 1);
        }
        scheduler.advanceTime(TIMEOUT_MILLIS);

        assertThat(lossReported).isFalse();
    }

    @Test
    void oneLossInTwentyCellsIsTolerated() {
        for (int sequence = 1; sequence < 200; sequence++) {
            if (sequence % 20 != 0) {
                detector.recordCell(sequence);
            }
            scheduler.advanceTime(TIMEOUT_MILLIS);
        }

        assertThat(lossReported).isFalse();
    }

    @Test
    void gapsBeyondTheLimitCountBeforeTheirTimeout() {
        for (int sequence = 2; sequence < 1_000; sequence += 2) {
            detector.recordCell(sequence);
        }

        assertThat(lossReported).isTrue();
    }
}
