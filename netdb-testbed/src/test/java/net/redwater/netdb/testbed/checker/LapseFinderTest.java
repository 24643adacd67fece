package net.redwater.netdb.testbed.checker;

import static org.assertj.core.api.Assertions.assertThat;

import net.redwater.netdb.testbed.history.KeyId;
import net.redwater.netdb.testbed.history.Operation;
import net.redwater.netdb.testbed.history.Outcome;
import org.junit.jupiter.api.Test;

class LapseFinderTest {
    private static final long LIFETIME_SECONDS = 100;

    private final LapseFinder finder = new LapseFinder();

    @Test
    void findsNoLapseIfARetryIsSavedBeforeTheExpiryOrTheServiceRetires() {
        addPublish(0, 1, Outcome.SAVED);
        addPublish(90, 95, Outcome.BUSY);
        addPublish(96, 99, Outcome.SAVED);
        addPublish(300, 301, Outcome.SAVED);
        assertThat(finder.getLapseTimesMicros()).isEmpty();
    }

    @Test
    void findsALateSaveAndAFinalFailure() {
        addPublish(0, 1, Outcome.SAVED);
        addPublish(95, 101, Outcome.SAVED);
        addPublish(180, 190, Outcome.UNAVAILABLE);
        addPublish(191, 200, Outcome.BUSY);
        assertThat(finder.getLapseTimesMicros()).containsExactly(100_000_000L, 195_000_000L);
    }

    @Test
    void findsAFinalFailureThatSignedNoVersion() {
        addPublish(0, 1, Outcome.SAVED);
        addPublish(90, 99, Outcome.UNAVAILABLE, 0);
        assertThat(finder.getLapseTimesMicros()).containsExactly(100_000_000L);
    }

    private void addPublish(long startSecond, long endSecond, Outcome outcome) {
        addPublish(startSecond, endSecond, outcome, startSecond + 1);
    }

    private void addPublish(long startSecond, long endSecond, Outcome outcome, long version) {
        long startMicros = startSecond * 1_000_000;
        long expiresAtMillis = outcome.isFailure() ? 0 : (startSecond + LIFETIME_SECONDS) * 1000;
        finder.addPublish(new Operation(
                0,
                KeyId.ofService(0),
                startMicros,
                startMicros,
                endSecond * 1_000_000,
                outcome,
                version,
                expiresAtMillis,
                0,
                0,
                ""));
    }
}
