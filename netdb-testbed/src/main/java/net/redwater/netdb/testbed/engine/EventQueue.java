package net.redwater.netdb.testbed.engine;

import java.util.Arrays;

/**
 * A 4-ary min-heap of events. The times are copied into a parallel array, so that a comparison reads one cache line of
 * siblings instead of dereferencing each event as {@link java.util.PriorityQueue} would.
 */
final class EventQueue {
    private static final int ARITY = 4;
    private static final int INITIAL_CAPACITY = 256;

    private long[] times = new long[INITIAL_CAPACITY];
    private Event[] events = new Event[INITIAL_CAPACITY];
    private int size;

    /** Returns the time of the first event, or {@link Long#MAX_VALUE} if the queue is empty. */
    long getFirstTimeMicros() {
        return size == 0 ? Long.MAX_VALUE : times[0];
    }

    void add(Event event) {
        if (size == events.length) {
            times = Arrays.copyOf(times, size * 2);
            events = Arrays.copyOf(events, size * 2);
        }
        siftUp(size++, event.timeMicros, event);
    }

    /** Removes the first event. The queue must not be empty. */
    Event removeFirst() {
        Event first = events[0];
        size--;
        int index = 0;
        // The last element usually belongs near the leaves, so the gap moves all the way down before it is compared.
        for (int firstChild = 1; firstChild < size; firstChild = index * ARITY + 1) {
            int minChild = findMinSibling(firstChild);
            setEntry(index, times[minChild], events[minChild]);
            index = minChild;
        }
        siftUp(index, times[size], events[size]);
        events[size] = null;
        return first;
    }

    private int findMinSibling(int firstIndex) {
        int minIndex = firstIndex;
        int endIndex = Math.min(firstIndex + ARITY, size);
        for (int index = firstIndex + 1; index < endIndex; index++) {
            if (precedesEntry(times[index], events[index], minIndex)) {
                minIndex = index;
            }
        }
        return minIndex;
    }

    private void siftUp(int startIndex, long timeMicros, Event event) {
        int index = startIndex;
        while (index > 0) {
            int parent = (index - 1) / ARITY;
            if (!precedesEntry(timeMicros, event, parent)) {
                break;
            }
            setEntry(index, times[parent], events[parent]);
            index = parent;
        }
        setEntry(index, timeMicros, event);
    }

    private boolean precedesEntry(long timeMicros, Event event, int index) {
        return timeMicros != times[index] ? timeMicros < times[index] : event.tieBreaker < events[index].tieBreaker;
    }

    private void setEntry(int index, long timeMicros, Event event) {
        times[index] = timeMicros;
        events[index] = event;
    }
}
