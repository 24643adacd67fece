package net.redwater.netdb.core.overload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.runtime.Clock;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Metrics;
import net.redwater.netdb.core.runtime.Scheduler;
import org.junit.jupiter.api.Test;

/** Models a host whose loop alternates between its socket and its timers, and whose clock advances with each task. */
class HandshakeQueueTest implements Clock {
    private static final int TASK_MICROS = 40;

    private final Queue<Runnable> timers = new ArrayDeque<>();
    private final Scheduler scheduler = (delayMillis, task) -> {
        timers.add(task);
        return Cancellable.NONE;
    };
    private final HandshakeQueue queue =
            new HandshakeQueue(new Environment(this, scheduler, null, null, null, null, new Metrics()));
    private long nowMicros;
    private long maxWaitMicros;

    @Test
    void idleRouterRunsEveryTaskOnArrival() {
        int timerCount = 0;
        for (int index = 0; index < 10 * HandshakeQueue.INLINE_TASK_COUNT; index++) {
            assertThat(queue.acquireInlineSlot()).isTrue();
            timerCount += timers.size();
            runTimer();
        }
        assertThat(timerCount).isEqualTo(10);
    }

    @Test
    void tenfoldOverloadKeepsTheWaitShortAndServesFloodfills() {
        int offeredCount = 0;
        int acceptedCount = 0;
        while (nowMicros < 2_000_000) {
            long turnStartMicros = nowMicros++;
            for (; offeredCount <= 10 * turnStartMicros / TASK_MICROS; offeredCount++) {
                acceptedCount += submitTask(offeredCount, false) ? 1 : 0;
            }
            if (turnStartMicros % 10_000 < 1000) {
                assertThat(submitTask(0, true)).as("probe accepted").isTrue();
            }
            runTimer();
            assertThat(nowMicros - turnStartMicros)
                    .as("time without reading the socket")
                    .isLessThan(10_000);
        }

        assertThat((double) acceptedCount / offeredCount).isBetween(0.095, 0.105);
        assertThat(maxWaitMicros).isLessThan(50_000);
    }

    @Test
    void sourceWithAFullQueueDoesNotBlockAnother() {
        while (submitTask(1, false)) {
            assertThat(timers.size()).isLessThan(2);
        }
        assertThat(submitTask(2, false)).isTrue();
    }

    @Override
    public long getWallTimeMillis() {
        return getMonotonicMillis();
    }

    @Override
    public long getMonotonicMillis() {
        return nowMicros / 1000;
    }

    private boolean submitTask(long sourceId, boolean fromFloodfill) {
        long arrivalMicros = nowMicros;
        Runnable task = () -> {
            maxWaitMicros = Math.max(maxWaitMicros, nowMicros - arrivalMicros);
            nowMicros += TASK_MICROS;
        };
        if (queue.acquireInlineSlot()) {
            task.run();
            return true;
        }
        return queue.enqueueTask(sourceId, fromFloodfill, task);
    }

    private void runTimer() {
        if (!timers.isEmpty()) {
            timers.remove().run();
        }
    }
}
