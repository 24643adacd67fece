package net.redwater.netdb.router;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.crypto.ForwardingCryptoSuite;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import net.redwater.netdb.core.runtime.Clock;

/**
 * The cryptography of a router's loop. While records arrive at a high rate, it verifies their signatures on other threads, because they
 * would take half of the loop's time (journal/gateway.md). A result serves only the continuation that has asked for it, so identities
 * share nothing (R12).
 */
final class ParallelCryptoSuite extends ForwardingCryptoSuite {
    /** Below this many per {@link #RATE_WINDOW_MILLIS}, waking a thread costs about as much as it saves. */
    static final int MAX_INLINE_COUNT = 20;

    private static final long RATE_WINDOW_MILLIS = 20;

    /** About a millisecond of work. */
    private static final int MAX_BATCH_SIZE = 16;

    /** If the workers fall this far behind, the loop verifies too, so that its lag shows the overload (O2). */
    static final int MAX_PENDING_COUNT = 512;

    private static final ThreadLocal<CryptoSuite> WORKER_SUITES = ThreadLocal.withInitial(StandardCryptoSuite::new);

    private final Clock clock;
    private final Executor loop;
    private final Executor workers;

    // Used only on the loop.
    private List<Job> batch = new ArrayList<>();
    private List<ValidSignature> preparedSignatures = List.of();
    private int pendingCount;
    private long windowIndex;
    private int windowJobCount;
    private int previousWindowJobCount;

    ParallelCryptoSuite(CryptoSuite loopSuite, Clock clock, Executor loop, Executor workers) {
        super(loopSuite);
        this.clock = clock;
        this.loop = loop;
        this.workers = workers;
    }

    @Override
    public boolean verify(byte[] publicKey, byte[] message, byte[] signature) {
        for (ValidSignature prepared : preparedSignatures) {
            if (prepared.matches(publicKey, message, signature)) {
                return true;
            }
        }
        return super.verify(publicKey, message, signature);
    }

    @Override
    public void prepareVerifications(Consumer<CryptoSuite> verifier, Runnable continuation) {
        if (recordJobAndGetRate() <= MAX_INLINE_COUNT || pendingCount == MAX_PENDING_COUNT) {
            continuation.run();
            return;
        }
        pendingCount++;
        batch.add(new Job(verifier, continuation, new ArrayList<>(1)));
        if (batch.size() == MAX_BATCH_SIZE) {
            submitBatch();
        } else if (batch.size() == 1) {
            // It runs after the datagrams that have already arrived.
            loop.execute(this::submitBatch);
        }
    }

    /** Returns the number of jobs in this window or the previous one, whichever is larger. */
    private int recordJobAndGetRate() {
        long index = clock.getMonotonicMillis() / RATE_WINDOW_MILLIS;
        if (index != windowIndex) {
            previousWindowJobCount = index == windowIndex + 1 ? windowJobCount : 0;
            windowJobCount = 0;
            windowIndex = index;
        }
        return Math.max(++windowJobCount, previousWindowJobCount);
    }

    private void submitBatch() {
        if (batch.isEmpty()) {
            return;
        }
        List<Job> jobs = batch;
        batch = new ArrayList<>();
        workers.execute(() -> {
            try {
                jobs.forEach(Job::runVerifier);
            } finally {
                // One task each, so that an exception of one continuation loses no other.
                jobs.forEach(job -> loop.execute(() -> runContinuation(job)));
            }
        });
    }

    private void runContinuation(Job job) {
        pendingCount--;
        preparedSignatures = job.validSignatures();
        try {
            job.continuation().run();
        } finally {
            preparedSignatures = List.of();
        }
    }

    private record ValidSignature(byte[] publicKey, byte[] message, byte[] signature) {
        boolean matches(byte[] otherPublicKey, byte[] otherMessage, byte[] otherSignature) {
            return Arrays.equals(signature, otherSignature)
                    && Arrays.equals(publicKey, otherPublicKey)
                    && Arrays.equals(message, otherMessage);
        }
    }

    private record Job(Consumer<CryptoSuite> verifier, Runnable continuation, List<ValidSignature> validSignatures) {
        void runVerifier() {
            verifier.accept(new ForwardingCryptoSuite(WORKER_SUITES.get()) {
                @Override
                public boolean verify(byte[] publicKey, byte[] message, byte[] signature) {
                    boolean isValid = super.verify(publicKey, message, signature);
                    if (isValid) {
                        validSignatures.add(new ValidSignature(publicKey.clone(), message.clone(), signature.clone()));
                    }
                    return isValid;
                }
            });
        }
    }
}
