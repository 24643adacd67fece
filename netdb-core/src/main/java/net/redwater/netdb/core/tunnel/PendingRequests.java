package net.redwater.netdb.core.tunnel;

import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import net.redwater.netdb.core.collection.BoundedMap;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.exchange.SealedRequest;
import net.redwater.netdb.core.overload.LeakyBucket;
import net.redwater.netdb.core.runtime.Clock;
import net.redwater.netdb.core.runtime.DeadlineTimer;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.tunnel.onion.Frame;
import net.redwater.netdb.core.tunnel.onion.FrameType;
import org.jspecify.annotations.Nullable;

/**
 * The requests and probes on one tunnel that await their answers. One is lost if its deadline has passed and a later one
 * has been answered (RFC 9002, section 6.1), so that a queue, which delays all of them, causes no loss.
 */
final class PendingRequests {
    private static final int MAX_COUNT = 4096;

    /** One loss in this many requests is tolerated. Links that do not retransmit lose 1 in 30 at a loss rate of 0.5%. */
    private static final int REQUESTS_PER_LOSS = 6;

    private final Clock clock;
    private final Runnable lossListener;
    private final DeadlineTimer timer;
    private final Map<Integer, Entry> entriesByMessageId = new BoundedMap<>(MAX_COUNT);

    /** The latest lost entry. The answer that has proved its loss also reveals the gap to a link, which may still repair it. */
    private @Nullable Entry lostEntry;

    /** Its time is the index of a request. */
    private final LeakyBucket recentLosses = new LeakyBucket(1.0 / REQUESTS_PER_LOSS, 0);

    private long entryCount;
    private long lastLostIndex;
    private long highestAnsweredIndex = -1;

    /** {@code request} is null for a probe. */
    final class Entry {
        final List<Frame> frames;
        final @Nullable SealedRequest request;
        final long sentMillis = clock.getMonotonicMillis();
        private final long index = entryCount++;
        private long deadlineMillis;

        /** Null once the request is cancelled. The entry remains, because its answer is still evidence about the tunnel. */
        @Nullable
        Consumer<Response> callback;

        private Entry(List<Frame> frames, @Nullable SealedRequest request, long timeoutMillis) {
            this.frames = frames;
            this.request = request;
            deadlineMillis = sentMillis + timeoutMillis;
        }
    }

    /** {@code lossListener} runs when more requests are lost than links explain, as if a relay discards some cells. */
    PendingRequests(Environment environment, Runnable lossListener) {
        this.lossListener = lossListener;
        clock = environment.clock();
        timer = new DeadlineTimer(environment, this::removeLostEntries);
    }

    /** The message ID of {@code frames} must be the low bits of the sequence number of their first cell. */
    Entry addEntry(List<Frame> frames, @Nullable SealedRequest request, long timeoutMillis) {
        Entry entry = new Entry(frames, request, timeoutMillis);
        entriesByMessageId.put(frames.get(0).messageId(), entry);
        return entry;
    }

    /** Returns the entry that {@code frame} answers. A refusal names any of its cells. */
    @Nullable
    Entry findEntry(Frame frame) {
        int cellCount = frame.type() == FrameType.REFUSAL ? Frame.MAX_FRAGMENT_COUNT : 1;
        for (int fragmentIndex = 0; fragmentIndex < cellCount; fragmentIndex++) {
            Entry entry = entriesByMessageId.get((frame.messageId() - fragmentIndex) & Frame.MAX_MESSAGE_ID);
            if (entry != null && fragmentIndex < entry.frames.size()) {
                return entry;
            }
        }
        return lostEntry != null && lostEntry.frames.get(0).messageId() == frame.messageId() ? lostEntry : null;
    }

    /** Records a fragment of the answer to {@code entry}, whose remainder is due within {@code timeoutMillis}. */
    void recordFragment(Entry entry, long timeoutMillis) {
        entry.deadlineMillis = clock.getMonotonicMillis() + timeoutMillis;
        highestAnsweredIndex = Math.max(highestAnsweredIndex, entry.index);
        removeLostEntries();
    }

    void completeEntry(Entry entry) {
        entriesByMessageId.remove(entry.frames.get(0).messageId());
        if (entry.equals(lostEntry)) {
            lostEntry = null;
        }
        recordFragment(entry, 0);
    }

    int getCount() {
        return entriesByMessageId.size();
    }

    void close() {
        entriesByMessageId.clear();
        timer.cancel();
    }

    private void removeLostEntries() {
        long earliestMillis = DeadlineTimer.NEVER;
        long nowMillis = clock.getMonotonicMillis();
        boolean tolerated = true;
        for (Iterator<Entry> iterator = entriesByMessageId.values().iterator(); iterator.hasNext(); ) {
            Entry entry = iterator.next();
            if (entry.index > highestAnsweredIndex) {
                break;
            } else if (entry.deadlineMillis > nowMillis) {
                earliestMillis = Math.min(earliestMillis, entry.deadlineMillis);
            } else {
                iterator.remove();
                lostEntry = entry;
                // A busy tunnel carries many requests per timeout, and may lose its share of them in a burst.
                double toleratedCount =
                        1 + (double) Math.max(0, highestAnsweredIndex - entry.index - 1) / REQUESTS_PER_LOSS;
                lastLostIndex = Math.max(lastLostIndex, entry.index);
                tolerated &= recentLosses.addWithinCapacity(1, toleratedCount, lastLostIndex);
            }
        }
        timer.setDeadline(earliestMillis);
        if (!tolerated) {
            lossListener.run();
        }
    }
}
