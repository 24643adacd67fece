package net.redwater.netdb.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.crypto.MeteredCryptoSuite;
import net.redwater.netdb.core.crypto.SigningKeyPair;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import net.redwater.netdb.core.runtime.Clock;
import org.junit.jupiter.api.Test;

class ParallelCryptoSuiteTest {
    private static final byte[] MESSAGE = {1, 2, 3};

    private final CryptoSuite signer = new StandardCryptoSuite();
    private final SigningKeyPair keyPair = signer.deriveSigningKeyPair(new byte[CryptoSuite.KEY_BYTES]);
    private final byte[] signature = signer.sign(keyPair, MESSAGE);
    private final Queue<Runnable> loopTasks = new ArrayDeque<>();
    private final Queue<Runnable> workerTasks = new ArrayDeque<>();
    private final List<Boolean> verdicts = new ArrayList<>();
    private int loopVerificationCount;
    private long nowMillis;

    private final CryptoSuite suite = new ParallelCryptoSuite(
            new MeteredCryptoSuite(signer, operation -> loopVerificationCount++),
            new Clock() {
                @Override
                public long getWallTimeMillis() {
                    return nowMillis;
                }

                @Override
                public long getMonotonicMillis() {
                    return nowMillis;
                }
            },
            loopTasks::add,
            workerTasks::add);

    @Test
    void onlyAHighRateMovesVerificationsOffTheLoop() {
        raiseRate();
        prepareVerification(MESSAGE, MESSAGE);
        assertThat(verdicts).isEmpty();
        runTasks();
        assertThat(verdicts).containsExactly(true);
        assertThat(loopVerificationCount).isZero();

        nowMillis += 1000;
        prepareVerification(MESSAGE, MESSAGE);
        assertThat(verdicts).containsExactly(true, true);
        assertThat(loopVerificationCount).isEqualTo(1);
    }

    @Test
    void resultServesOnlyTheSameMessageInItsOwnContinuation() {
        byte[] forgedMessage = {1, 2, 4};
        raiseRate();
        prepareVerification(MESSAGE, forgedMessage);
        prepareVerification(forgedMessage, forgedMessage);
        prepareVerification(forgedMessage, MESSAGE);
        prepareVerification(MESSAGE, MESSAGE);
        runTasks();

        assertThat(verdicts).containsExactly(false, false, true, true);
        assertThat(suite.verify(keyPair.publicKey(), MESSAGE, signature)).isTrue();
        assertThat(loopVerificationCount).isEqualTo(4);
    }

    @Test
    void loopVerifiesWhileTheWorkersAreBehind() {
        raiseRate();
        for (int count = 0; count < ParallelCryptoSuite.MAX_PENDING_COUNT + 3; count++) {
            prepareVerification(MESSAGE, MESSAGE);
        }
        assertThat(verdicts).hasSize(3);

        runTasks();
        assertThat(verdicts).hasSize(ParallelCryptoSuite.MAX_PENDING_COUNT + 3).containsOnly(true);
    }

    private void raiseRate() {
        for (int count = 0; count < ParallelCryptoSuite.MAX_INLINE_COUNT; count++) {
            suite.prepareVerifications(crypto -> {}, () -> {});
        }
    }

    private void prepareVerification(byte[] preparedMessage, byte[] verifiedMessage) {
        suite.prepareVerifications(
                crypto -> crypto.verify(keyPair.publicKey(), preparedMessage, signature),
                () -> verdicts.add(suite.verify(keyPair.publicKey(), verifiedMessage, signature)));
    }

    private void runTasks() {
        while (!loopTasks.isEmpty() || !workerTasks.isEmpty()) {
            (loopTasks.isEmpty() ? workerTasks : loopTasks).remove().run();
        }
    }
}
