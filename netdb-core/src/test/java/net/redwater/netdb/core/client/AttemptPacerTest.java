package net.redwater.netdb.core.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import net.redwater.netdb.core.testing.InMemoryNetwork;
import org.junit.jupiter.api.Test;

class AttemptPacerTest {
    private final InMemoryNetwork network = new InMemoryNetwork(1, new StandardCryptoSuite());
    private final AttemptPacer pacer = new AttemptPacer(network.addHost().getEnvironment());

    @Test
    void limitsAttemptsOnlyForFiveSecondsAfterARefusal() {
        assertThat(countAdmittedAttempts(1000)).isEqualTo(1000);

        pacer.recordRefusal();

        assertThat(countAdmittedAttempts(5000)).isBetween(20, 22);
        assertThat(countAdmittedAttempts(1000)).isEqualTo(1000);
    }

    @Test
    void refusalsOfOneRoundTripLeaveRoomForTheRecentOperations() {
        for (int index = 0; index < 300; index++) {
            pacer.recordOperationStart();
        }
        for (int index = 0; index < 300; index++) {
            pacer.recordRefusal();
        }

        assertThat(countAdmittedAttempts(1000)).isBetween(300, 302);
    }

    @Test
    void repeatedRefusalsLowerTheRateAndAdmissionsRaiseIt() {
        for (int index = 0; index < 10; index++) {
            pacer.recordRefusal();
            countAdmittedAttempts(500);
        }
        assertThat(countAdmittedAttempts(2000)).isEqualTo(3);

        for (int index = 0; index < 20; index++) {
            pacer.recordAdmission();
        }
        assertThat(countAdmittedAttempts(2000)).isBetween(39, 41);
    }

    @Test
    void runsWaitersAtTheRateInOrderOfTheirDeadlines() {
        pacer.recordOverload();
        countAdmittedAttempts(10);
        List<Long> servedDeadlines = new ArrayList<>();
        for (long deadlineMillis : List.of(3L, 1L, 2L)) {
            pacer.awaitToken(deadlineMillis, () -> {
                assertThat(pacer.acquireToken()).isTrue();
                servedDeadlines.add(deadlineMillis);
            });
        }
        pacer.awaitToken(0, () -> servedDeadlines.add(0L)).cancel();

        network.getScheduler().advanceTime(600);

        assertThat(servedDeadlines).containsExactly(1L, 2L);
    }

    /** Offers one attempt per millisecond. */
    private int countAdmittedAttempts(int durationMillis) {
        int admittedCount = 0;
        for (int index = 0; index < durationMillis; index++) {
            admittedCount += pacer.acquireToken() ? 1 : 0;
            network.getScheduler().advanceTime(1);
        }
        return admittedCount;
    }
}
