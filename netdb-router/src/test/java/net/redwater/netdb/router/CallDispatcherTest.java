package net.redwater.netdb.router;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import net.redwater.netdb.core.client.ClientLimits;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class CallDispatcherTest {
    private final CallDispatcher dispatcher = new CallDispatcher(Runnable::run);

    @AfterEach
    void closeDispatcher() {
        dispatcher.close();
    }

    @Test
    void refusesCallsOverLimitAndFailsPendingOnesOnClose() {
        List<CompletableFuture<PublishResult>> pendingCalls = Stream.generate(
                        () -> dispatcher.submitPublish(callback -> {}))
                .limit(ClientLimits.DEFAULT.maxCallCount())
                .toList();

        assertThat(dispatcher.submitPublish(callback -> {}).join()).isInstanceOf(Failure.Busy.class);
        assertThat(dispatcher.submitQuery(() -> "status").join()).isEqualTo("status");
        PublishResult result = new Failure.Unavailable("from the loop");
        assertThat(dispatcher
                        .submitFirstPublish(callback -> callback.accept(result), PublicationObserver.NONE)
                        .join())
                .isEqualTo(result);

        dispatcher.close();
        assertThat(pendingCalls).allMatch(call -> call.join() instanceof Failure.Unavailable);
    }

    @Test
    void completesFutureOffTheThreadThatProducedTheResult() {
        List<Consumer<PublishResult>> callbacks = new ArrayList<>();
        CompletableFuture<Thread> callbackThread =
                dispatcher.submitPublish(callbacks::add).thenApply(result -> Thread.currentThread());

        callbacks.get(0).accept(new Failure.Unavailable("test"));

        assertThat(callbackThread.join()).isNotSameAs(Thread.currentThread());
    }

    @Test
    void failsFutureWhenOperationThrows() {
        RuntimeException error = new IllegalArgumentException("test");

        assertThatThrownBy(() -> dispatcher
                        .submitPublish(callback -> {
                            throw error;
                        })
                        .join())
                .hasCause(error);
    }

    @Test
    void timeoutCancelsOperation() {
        CallTimeout timeout = CallTimeout.parse("1ms");
        CompletableFuture<String> cancellation = new CompletableFuture<>();
        CompletableFuture<Failure> call =
                dispatcher.submitCancellable(callback -> () -> cancellation.complete("cancelled"), failure -> failure);

        assertThat(dispatcher
                        .applyTimeout(call, timeout, timeout::createLookupFailure)
                        .join())
                .isEqualTo(timeout.createLookupFailure());
        assertThat(cancellation.join()).isEqualTo("cancelled");
    }

    @Test
    void defaultTimeoutEndsACallThatTheLoopNeverEnds() {
        assertThat(CallTimeout.DEFAULT.getTimerDelay()).isLessThan(Duration.ofSeconds(10));

        assertThat(dispatcher.submitPublish(callback -> {}, CallTimeout.DEFAULT))
                .succeedsWithin(Duration.ofSeconds(40))
                .isEqualTo(CallTimeout.DEFAULT.createPublishFailure());
    }

    @Test
    void cancelsOperationOnlyIfTheCallerEndsItsFuture() {
        List<String> cancelled = new ArrayList<>();
        Function<String, CompletableFuture<Failure>> submit =
                name -> dispatcher.submitCancellable(callback -> () -> cancelled.add(name), failure -> failure);

        submit.apply("cancelled").cancel(false);
        submit.apply("timed out").completeExceptionally(new IllegalStateException());
        Futures.mapCancellably(submit.apply("mapped"), Failure::message).cancel(false);
        CompletableFuture<Failure> pending = submit.apply("closed");
        dispatcher.close();

        assertThat(pending.join()).isInstanceOf(Failure.Unavailable.class);
        assertThat(cancelled).containsExactly("cancelled", "timed out", "mapped");
    }

    @Test
    void blockedCallbacksDelayNoResultOrTimeout() {
        Semaphore blocker = new Semaphore(0);
        CallTimeout timeout = CallTimeout.parse("1ms");
        try {
            for (int count = 0; count < 100; count++) {
                dispatcher.runCallback(blocker::acquireUninterruptibly);
            }

            assertThat(dispatcher.submitQuery(() -> "result")).succeedsWithin(Duration.ofSeconds(20));
            assertThat(dispatcher.submitPublish(callback -> {}, timeout))
                    .succeedsWithin(Duration.ofSeconds(20))
                    .isEqualTo(timeout.createPublishFailure());
        } finally {
            blocker.release(100);
        }
    }

    @Test
    void cancelledCallsAreBoundedInTheLoopQueueAndNeverStart() {
        List<Runnable> loopQueue = new ArrayList<>();
        List<String> started = new ArrayList<>();
        CallDispatcher stalledDispatcher = new CallDispatcher(loopQueue::add);
        try {
            stalledDispatcher.submitPublish(callback -> started.add("publish")).cancel(false);
            for (int count = 0; count < 2 * ClientLimits.DEFAULT.maxCallCount(); count++) {
                stalledDispatcher
                        .<Failure>submitCancellable(
                                callback -> {
                                    started.add("lookup");
                                    return () -> {};
                                },
                                failure -> failure)
                        .cancel(false);
            }
            assertThat(loopQueue.size()).isEqualTo(ClientLimits.DEFAULT.maxCallCount());

            loopQueue.forEach(Runnable::run);
            assertThat(started).containsExactly("publish");

            loopQueue.clear();
            CompletableFuture<String> query = stalledDispatcher.submitQuery(() -> "result");
            loopQueue.forEach(Runnable::run);
            assertThat(query.join()).isEqualTo("result");
        } finally {
            stalledDispatcher.close();
        }
    }
}
