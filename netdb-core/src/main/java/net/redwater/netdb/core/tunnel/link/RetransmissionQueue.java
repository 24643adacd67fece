package net.redwater.netdb.core.tunnel.link;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import net.redwater.netdb.core.collection.IntrusiveList;
import net.redwater.netdb.core.runtime.DeadlineTimer;
import net.redwater.netdb.core.runtime.Span;
import net.redwater.netdb.core.runtime.Wait;
import net.redwater.netdb.core.wire.Endpoint;
import org.jspecify.annotations.Nullable;

/** The unacknowledged cells of one link. Each is retransmitted at most once (O1), on the evidence of RFC 9002, section 6. */
final class RetransmissionQueue {
    private static final int MAX_ENTRY_COUNT = ReceiveWindow.SIZE;

    private final LinkTable table;
    private final Endpoint peer;
    private final RoundTripEstimator roundTrip;
    private final Runnable lossListener;
    private final Runnable stallListener;
    private final DeadlineTimer timer;
    private final Deque<Entry> entries = new ArrayDeque<>(1);

    /** Whether a timeout has caused a retransmission, and the peer has sent nothing since. */
    private boolean probing;

    private boolean previousSampleAmbiguous;

    final class Entry extends IntrusiveList.Node<Entry> {
        private final int sequence;
        private final boolean acknowledgmentRequested;
        private final byte[] datagram;
        private final long sentMillis = table.getNowMillis();
        private final Span span = table.environment.tracer().openSpan();
        private boolean retransmitted;

        /** Whether it has been overdue or reported missing. It gets no further timeout, but a gap may still prove its loss. */
        private boolean suspected;

        private Entry(int sequence, boolean acknowledgmentRequested, byte[] datagram) {
            this.sequence = sequence;
            this.acknowledgmentRequested = acknowledgmentRequested;
            this.datagram = datagram;
        }

        void evict() {
            entries.remove(this);
            table.removeBufferedCell(this);
        }
    }

    /** {@code stallListener} runs after two timeouts in a row. */
    RetransmissionQueue(
            LinkTable table,
            Endpoint peer,
            RoundTripEstimator roundTrip,
            Runnable lossListener,
            Runnable stallListener) {
        this.table = table;
        this.peer = peer;
        this.roundTrip = roundTrip;
        this.lossListener = lossListener;
        this.stallListener = stallListener;
        timer = new DeadlineTimer(table.environment, this::handleTimeout);
    }

    /** Sends a cell. It has a timeout only if {@code acknowledgmentRequested}. */
    void sendCell(int sequence, boolean acknowledgmentRequested, byte[] datagram) {
        table.environment.transport().send(peer, datagram);
        if (entries.size() == MAX_ENTRY_COUNT) {
            entries.element().evict();
        }
        Entry entry = new Entry(sequence, acknowledgmentRequested, datagram);
        entries.add(entry);
        table.addBufferedCell(entry);
        if (acknowledgmentRequested && !timer.isSet()) {
            updateTimer();
        }
    }

    /**
     * A missing cell is lost if a later one has arrived. A cell without a timeout is also lost if it is older than a round
     * trip, and the peer has sent a {@code LINK_ACK}, which is {@code explicit}.
     */
    void handleAcknowledgment(Acknowledgment acknowledgment, boolean explicit) {
        long nowMillis = table.getNowMillis();
        boolean laterCellArrived = false;
        for (Iterator<Entry> iterator = entries.descendingIterator(); iterator.hasNext(); ) {
            Entry entry = iterator.next();
            long ageMillis = nowMillis - entry.sentMillis;
            if (entry.sequence == acknowledgment.sequence() && entry.acknowledgmentRequested) {
                addSample(ageMillis, entry.retransmitted);
            }
            boolean arrived = acknowledgment.coversSequence(entry.sequence);
            laterCellArrived |= arrived;
            if (arrived || entry.sequence < acknowledgment.sequence() - Acknowledgment.BITMAP_BITS) {
                iterator.remove();
                table.removeBufferedCell(entry);
            } else if (laterCellArrived
                    || (explicit && !entry.acknowledgmentRequested && ageMillis > roundTrip.getMeanMillis())) {
                retransmitCell(entry, laterCellArrived);
            }
        }
        probing = false;
        updateTimer();
    }

    void close() {
        entries.forEach(table::removeBufferedCell);
        entries.clear();
        timer.cancel();
    }

    /** A single {@code ambiguous} sample means a loss. Consecutive ones mean that the timeout is too short, so they count. */
    private void addSample(long sampleMillis, boolean ambiguous) {
        if (!ambiguous || previousSampleAmbiguous) {
            roundTrip.addSample(sampleMillis);
        }
        if (!ambiguous) {
            table.loadControl.recordRoundTrip(peer, sampleMillis);
        }
        previousSampleAmbiguous = ambiguous;
    }

    /** Retransmits one cell per timeout, so that a sudden delay does not repeat all cells in flight. */
    private void handleTimeout() {
        Entry entry = findOldestTimedEntry();
        boolean stalled = probing;
        probing = entry != null && retransmitCell(entry, false);
        if (probing) {
            timer.setDeadline(table.getNowMillis() + getTimeoutMillis());
        }
        if (stalled) {
            stallListener.run();
        }
    }

    private boolean retransmitCell(Entry entry, boolean lossProven) {
        boolean allowed = !entry.retransmitted && (lossProven || table.hasSlack()) && table.acquireRetransmission();
        entry.suspected = true;
        if (allowed) {
            entry.retransmitted = true;
            entry.span.resume(
                    Wait.CELL_REPAIR, () -> table.environment.transport().send(peer, entry.datagram));
            lossListener.run();
        }
        return allowed;
    }

    private void updateTimer() {
        Entry entry = findOldestTimedEntry();
        timer.setDeadline(entry == null ? DeadlineTimer.NEVER : entry.sentMillis + getTimeoutMillis());
    }

    private @Nullable Entry findOldestTimedEntry() {
        for (Entry entry : entries) {
            if (entry.acknowledgmentRequested && !entry.suspected) {
                return entry;
            }
        }
        return null;
    }

    /** The first sample, from the handshake, lacks the acknowledgment delay. */
    private long getTimeoutMillis() {
        return Math.max(roundTrip.getUpperBoundMillis(), table.loadControl.getTimeoutExtensionMillis())
                + Link.ACKNOWLEDGMENT_DELAY_MILLIS
                + table.environment.scheduler().estimateQueueingMillis(1)
                + (long) table.loadControl.getQueueDelayMillis();
    }
}
