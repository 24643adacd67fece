package net.redwater.netdb.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A host that is at its task limit. */
@Timeout(60)
class CallbackPoolTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private volatile boolean atTaskLimit;
    private final Semaphore refusedThreads = new Semaphore(0);
    private final Semaphore blocker = new Semaphore(0);
    private final CallbackPool pool = new CallbackPool(task -> new Thread(task) {
        @Override
        public synchronized void start() {
            if (atTaskLimit) {
                refusedThreads.release();
                throw new OutOfMemoryError("unable to create native thread");
            }
            super.start();
        }
    });

    @AfterEach
    void closePool() {
        blocker.release(CallbackPool.PERMANENT_THREAD_COUNT);
        pool.close();
    }

    @Test
    void callbacksAndTimeoutsNeedNoNewThread() {
        atTaskLimit = true;
        CompletableFuture<String> timeout = new CompletableFuture<>();
        var unused = pool.scheduleCallback(() -> timeout.complete("timed out"), Duration.ofMillis(1));

        assertThat(CompletableFuture.runAsync(() -> {}, pool)).succeedsWithin(TIMEOUT);
        assertThat(timeout).succeedsWithin(TIMEOUT);
    }

    @Test
    void blockedPoolGrowsOnceTheHostAllowsThreads() throws InterruptedException {
        atTaskLimit = true;
        for (int count = 0; count < CallbackPool.PERMANENT_THREAD_COUNT; count++) {
            pool.execute(blocker::acquireUninterruptibly);
        }
        CompletableFuture<Void> callback = CompletableFuture.runAsync(() -> {}, pool);
        refusedThreads.acquire();

        atTaskLimit = false;

        assertThat(callback).succeedsWithin(TIMEOUT);
    }
}
