package net.redwater.netdb.router;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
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
                .limit(CallDispatcher.MAX_PENDING_CALL_COUNT)
                .toList();

        assertThat(dispatcher.submitPublish(callback -> {}).join()).isInstanceOf(Failure.Busy.class);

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
}
