package net.redwater.netdb.testbed.engine;

import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** One lock-free stack per shard for events from other shards. Its order is irrelevant, as a queue's order is total. */
final class Inboxes {
    /** Puts each stack's head on a cache line of its own, apart from the state that its shard keeps writing. */
    private static final int STRIDE = 32;

    private final AtomicReferenceArray<@Nullable Event> heads;
    private final int shardCount;

    Inboxes(int shardCount) {
        this.shardCount = shardCount;
        heads = new AtomicReferenceArray<>(getSlot(shardCount));
    }

    int getShardIndex(int processIndex) {
        return processIndex % shardCount;
    }

    void addEvent(int shardIndex, Event event) {
        int slot = getSlot(shardIndex);
        do {
            event.nextInInbox = heads.get(slot);
        } while (!heads.compareAndSet(slot, event.nextInInbox, event));
    }

    void drainInto(int shardIndex, EventQueue queue) {
        Event event = heads.getAndSet(getSlot(shardIndex), null);
        while (event != null) {
            Event next = event.nextInInbox;
            event.nextInInbox = null;
            queue.add(event);
            event = next;
        }
    }

    private static int getSlot(int shardIndex) {
        return (shardIndex + 1) * STRIDE;
    }
}
