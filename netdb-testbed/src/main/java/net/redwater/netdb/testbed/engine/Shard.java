package net.redwater.netdb.testbed.engine;

/** A group of logical processes with one queue and one clock. One thread at a time runs it. */
final class Shard {
    private final EventQueue queue = new EventQueue();
    private final int index;
    private final Inboxes inboxes;
    private long nowMicros;
    private long firstSentTimeMicros = Long.MAX_VALUE;
    private long eventCount;

    Shard(int index, Inboxes inboxes, long nowMicros) {
        this.index = index;
        this.inboxes = inboxes;
        this.nowMicros = nowMicros;
    }

    int getIndex() {
        return index;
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

    void sendEvent(int processIndex, Event event) {
        int shardIndex = inboxes.getShardIndex(processIndex);
        if (shardIndex == index) {
            queue.add(event);
            return;
        }
        firstSentTimeMicros = Math.min(firstSentTimeMicros, event.timeMicros);
        inboxes.addEvent(shardIndex, event);
    }

    /** Runs all events before {@code endMicros} and sets the clock to it. */
    void runWindow(long endMicros) {
        firstSentTimeMicros = Long.MAX_VALUE;
        inboxes.drainInto(index, queue);
        while (queue.getFirstTimeMicros() < endMicros) {
            Event event = queue.removeFirst();
            nowMicros = event.timeMicros;
            eventCount++;
            event.run();
        }
        nowMicros = endMicros;
    }
}
