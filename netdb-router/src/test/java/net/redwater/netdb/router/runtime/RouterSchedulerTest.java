package net.redwater.netdb.router.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import net.redwater.netdb.core.runtime.Cancellable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class RouterSchedulerTest {
    private final List<String> events = new ArrayList<>();
    private final EventLoops loops = new EventLoops(1, error -> events.add(error.getMessage()));
    private final RouterScheduler scheduler = loops.getLoop(0).createScheduler();

    @AfterEach
    void closeLoops() {
        loops.close();
    }

    @Test
    void runsTimersWithEqualDelaysInOrderAndNeverEarly() {
        runOnLoopAndAwaitTimers(() -> {
            long deadlineMillis = SystemClock.INSTANCE.getMonotonicMillis() + 5;
            scheduleEvent(0, "immediate");
            scheduleEvent(5, "first");
            scheduler.schedule(
                    5,
                    () -> events.add(SystemClock.INSTANCE.getMonotonicMillis() < deadlineMillis ? "early" : "second"));
            scheduleEvent(Long.MAX_VALUE, "never");
            events.add("returned");
        });

        assertThat(events).containsExactly("returned", "immediate", "first", "second");
    }

    @Test
    void skipsTimersCancelledBeforeOrDuringTheirBucket() {
        runOnLoopAndAwaitTimers(() -> {
            Cancellable cancelledAtOnce = scheduleEvent(5, "cancelled at once");
            cancelledAtOnce.cancel();
            List<Cancellable> timers = new ArrayList<>();
            timers.add(scheduler.schedule(5, () -> timers.forEach(Cancellable::cancel)));
            timers.add(scheduleEvent(5, "cancelled by its predecessor"));
            scheduleEvent(5, "kept");
            cancelledAtOnce.cancel();
        });

        assertThat(events).containsExactly("kept");
    }

    @Test
    void runsNoTimerOrTaskAfterClose() {
        runOnLoopAndAwaitTimers(() -> {
            scheduleEvent(1, "timer");
            scheduler.execute(() -> events.add("task"));
            scheduler.close();
        });

        assertThat(events).isEmpty();
    }

    @Test
    void reportsExceptionAndRunsRemainingTimers() {
        runOnLoopAndAwaitTimers(() -> {
            scheduler.schedule(1, () -> {
                throw new IllegalStateException("error");
            });
            scheduleEvent(1, "next");
        });

        assertThat(events).containsExactly("error", "next");
    }

    @Test
    void callDelayIncludesTheWaitOfTheCurrentTask() throws InterruptedException {
        CompletableFuture<Void> blockingTaskEnd = new CompletableFuture<>();
        scheduler.execute(blockingTaskEnd::join);
        CompletableFuture<Long> delayMillis =
                CompletableFuture.supplyAsync(scheduler::estimateCallDelayMillis, scheduler);

        Thread.sleep(50);
        blockingTaskEnd.complete(null);

        assertThat(delayMillis.join()).isGreaterThanOrEqualTo(50);
    }

    @Test
    void refusesTimerFromAnotherThread() {
        assertThatThrownBy(() -> scheduleEvent(1, "timer")).isInstanceOf(IllegalStateException.class);
    }

    private Cancellable scheduleEvent(long delayMillis, String event) {
        return scheduler.schedule(delayMillis, () -> events.add(event));
    }

    /** Waits for another router's timer on the same loop, which is due after all short timers of {@code task}. */
    private void runOnLoopAndAwaitTimers(Runnable task) {
        CompletableFuture<Void> lastTimer = new CompletableFuture<>();
        scheduler.execute(() -> {
            task.run();
            loops.getLoop(0).createScheduler().schedule(10, () -> lastTimer.complete(null));
        });
        lastTimer.join();
    }
}
