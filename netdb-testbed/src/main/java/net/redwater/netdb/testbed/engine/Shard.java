package net.redwater.netdb.testbed.engine;

import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** A group of logical processes with one queue and one clock. One thread at a time runs it. */
final class Shard {
    private final EventQueue queue = new EventQueue();

    /** A lock-free stack of events from other shards. Its order is irrelevant, as the queue's order is total. */
    private final AtomicReference<@Nullable Event> inbox = new AtomicReference<>();

    private long nowMicros;
    private long firstSentTimeMicros = Long.MAX_VALUE;
    private long eventCount;

    Shard(long nowMicros) {
        this.nowMicros = nowMicros;
    }

    long getNowMicros() {
        return nowMicros;
    }

    long getEventCount() {
        return eventCount;
    }

    /** Returns the earliest time of an event that this shard holds or has sent since its last window began. */
    long getNextEventTimeMicros() {
        return Math.min(queue.getFirstTimeMicros(), firstSentTimeMicros);
    }

    void sendEvent(Shard destination, Event event) {
        if (destination == this) {
            queue.add(event);
            return;
        }
        firstSentTimeMicros = Math.min(firstSentTimeMicros, event.timeMicros);
        do {
            event.nextInInbox = destination.inbox.get();
        } while (!destination.inbox.compareAndSet(event.nextInInbox, event));
    }

    /** Runs all events before {@code endMicros} and sets the clock to it. */
    void runWindow(long endMicros) {
        firstSentTimeMicros = Long.MAX_VALUE;
        drainInbox();
        while (queue.getFirstTimeMicros() < endMicros) {
            Event event = queue.removeFirst();
            nowMicros = event.timeMicros;
            eventCount++;
            event.run();
        }
        nowMicros = endMicros;
    }

    private void drainInbox() {
        Event event = inbox.getAndSet(null);
        while (event != null) {
            Event next = event.nextInInbox;
            event.nextInInbox = null;
            queue.add(event);
            event = next;
        }
    }
}
