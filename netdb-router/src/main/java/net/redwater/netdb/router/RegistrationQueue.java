package net.redwater.netdb.router;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import net.redwater.netdb.core.record.ServiceAddress;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.runtime.Scheduler;

/** Keeps each service's calls of {@link ServiceRegistry#register} in order while one waits for its validation. Used only on the loop. */
final class RegistrationQueue {
    /** One call. Either {@link #execute} or {@link #abort} runs, once. */
    interface Request {
        /** Starts the lookup that the validation needs, if any. */
        Optional<Cancellable> startLookup(Runnable callback);

        void execute();

        void abort();
    }

    private final Scheduler scheduler;

    /** No queue is empty. The dispatcher bounds the calls. */
    private final Map<ServiceAddress, Deque<Entry>> queues = new HashMap<>();

    RegistrationQueue(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Executes {@code request} after the earlier ones and its lookup, or after {@code maxWaitMillis} without the missing lookups. */
    void submitRequest(ServiceAddress address, Request request, long maxWaitMillis) {
        Deque<Entry> queue = queues.computeIfAbsent(address, unused -> new ArrayDeque<>());
        Entry entry = new Entry(request);
        entry.timer = scheduler.schedule(maxWaitMillis, () -> executeThrough(address, queue, entry));
        queue.add(entry);
        if (queue.size() == 1) {
            advanceQueue(address, queue);
        }
    }

    void abortRequests(ServiceAddress address) {
        Deque<Entry> queue = queues.remove(address);
        if (queue != null) {
            queue.forEach(entry -> entry.stopWaiting().abort());
        }
    }

    private void executeThrough(ServiceAddress address, Deque<Entry> queue, Entry lastEntry) {
        if (lastEntry.waiting) {
            while (lastEntry.waiting) {
                queue.remove().stopWaiting().execute();
            }
            advanceQueue(address, queue);
        }
    }

    private void advanceQueue(ServiceAddress address, Deque<Entry> queue) {
        while (!queue.isEmpty()) {
            Entry entry = queue.element();
            Optional<Cancellable> lookup =
                    entry.request.startLookup(() -> scheduler.schedule(0, () -> executeThrough(address, queue, entry)));
            if (lookup.isPresent()) {
                entry.lookup = lookup.get();
                return;
            }
            queue.remove().stopWaiting().execute();
        }
        queues.remove(address);
    }

    private static final class Entry {
        final Request request;
        Cancellable timer = Cancellable.NONE;
        Cancellable lookup = Cancellable.NONE;
        boolean waiting = true;

        Entry(Request request) {
            this.request = request;
        }

        Request stopWaiting() {
            waiting = false;
            timer.cancel();
            lookup.cancel();
            return request;
        }
    }
}
