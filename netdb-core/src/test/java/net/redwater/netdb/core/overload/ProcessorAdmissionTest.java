package net.redwater.netdb.core.overload;

import static org.assertj.core.api.Assertions.assertThat;

import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import net.redwater.netdb.core.testing.InMemoryNetwork;
import org.junit.jupiter.api.Test;

class ProcessorAdmissionTest {
    private final InMemoryNetwork network = new InMemoryNetwork(1, new StandardCryptoSuite());
    private final ProcessorAdmission admission =
            new ProcessorAdmission(network.addHost().getEnvironment());

    @Test
    void repeatedShortStallsShedNothing() {
        for (int index = 0; index < 10; index++) {
            assertThat(countAdmitted(500, 100)).isEqualTo(100);
            assertThat(countAdmitted(0, 1)).isOne();
        }
    }

    @Test
    void standingQueueShedsInProportionToItsDelay() {
        countAdmitted(35, 200);

        assertThat(countAdmitted(35, 1000)).isBetween(450, 550);
        assertThat(countAdmitted(60, 1000)).isZero();
        assertThat(countAdmitted(10, 1000)).isEqualTo(1000);
    }

    /** Offers one request per millisecond. */
    private int countAdmitted(long lagMillis, int requestCount) {
        network.getScheduler().setLagMillis(lagMillis);
        int admittedCount = 0;
        for (int index = 0; index < requestCount; index++) {
            admittedCount += admission.admitWork(SheddableWork.FAN_OUT) ? 1 : 0;
            network.getScheduler().advanceTime(1);
        }
        return admittedCount;
    }
}
