package net.redwater.netdb.core.overload;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.LookupFilter;
import net.redwater.netdb.core.runtime.Span;
import net.redwater.netdb.core.runtime.Wait;
import net.redwater.netdb.core.wire.Endpoint;

/**
 * Schedules work that starts with a key agreement, which costs some 20 times more than receiving its datagram.
 *
 * <p>If such work always ran on arrival, an overload would fill the socket's buffer, and the kernel would drop probes,
 * pulls and cells along with the queries. So the work yields to the host regularly, which drains the socket, and the
 * excess collects here, where it can be refused. Sources are hashed to queues that are served in turn; floodfills' upkeep has
 * queues of its own. An idle router runs each task on arrival, and sets one timer per {@link #INLINE_TASK_COUNT}.
 */
final class HandshakeQueue {
    static final int INLINE_TASK_COUNT = 64;

    /** Divided among the queues that are not empty. It is about 40 ms of work. */
    static final int CAPACITY = 1024;

    private final Environment environment;
    private final boolean portsIgnored;
    private final LookupThrottle throttle;
    private final Map<Integer, Queue<Runnable>> queuesByIndex = new HashMap<>();
    private final Queue<Integer> activeIndexes = new ArrayDeque<>(0);
    private int inlineTaskCount;
    private boolean yielding;

    HandshakeQueue(Environment environment, boolean portsIgnored) {
        this.environment = environment;
        this.portsIgnored = portsIgnored;
        throttle = new LookupThrottle(environment, portsIgnored);
    }

    /** Returns whether the caller may run one task now. Otherwise it must use {@link #enqueueTask}. */
    boolean acquireInlineSlot() {
        if (yielding) {
            return false;
        }
        if (++inlineTaskCount == INLINE_TASK_COUNT) {
            inlineTaskCount = 0;
            yieldToHost();
        }
        return true;
    }

    /** Returns false if the source's queue is full. */
    boolean enqueueTask(Endpoint source, Priority priority, boolean floodfillUpkeep, Runnable task) {
        int bucketIndex = LookupFilter.getBucketIndex(source, portsIgnored);
        int index = bucketIndex + (floodfillUpkeep ? LookupFilter.BUCKET_COUNT : 0);
        Queue<Runnable> queue = queuesByIndex.computeIfAbsent(index, unused -> new ArrayDeque<>());
        if (queue.isEmpty()) {
            activeIndexes.add(index);
        }
        // Less urgent work leaves the end of the queue to upkeep.
        int capacity = (priority == Priority.UPKEEP ? CAPACITY : CAPACITY * 3 / 4) / activeIndexes.size();
        Span span = environment.tracer().openSpan();
        boolean accepted = queue.size() < capacity && queue.add(() -> span.resume(Wait.TASK_QUEUE, task));
        if (priority != Priority.UPKEEP) {
            throttle.recordArrival(bucketIndex, accepted);
        }
        return accepted;
    }

    private void yieldToHost() {
        yielding = true;
        long yieldedAtMillis = getNowMillis();
        environment.scheduler().schedule(0, () -> runTasks(getNowMillis() - yieldedAtMillis));
    }

    /** Runs for as long as the host's other work did, so that neither starves the other. */
    private void runTasks(long hostMillis) {
        long deadlineMillis = getNowMillis() + Math.max(1, hostMillis);
        try {
            while (!activeIndexes.isEmpty() && getNowMillis() < deadlineMillis) {
                removeNextTask().run();
            }
        } finally {
            yielding = false;
            if (!activeIndexes.isEmpty()) {
                yieldToHost();
            }
        }
    }

    private Runnable removeNextTask() {
        Integer index = activeIndexes.remove();
        Queue<Runnable> queue = Objects.requireNonNull(queuesByIndex.get(index));
        Runnable task = queue.remove();
        if (queue.isEmpty()) {
            queuesByIndex.remove(index);
        } else {
            activeIndexes.add(index);
        }
        return task;
    }

    private long getNowMillis() {
        return environment.clock().getMonotonicMillis();
    }
}
