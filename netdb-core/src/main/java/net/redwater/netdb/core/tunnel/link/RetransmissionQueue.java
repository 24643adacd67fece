package net.redwater.netdb.core.tunnel.link;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.wire.Endpoint;

/** Sends the cells of one link, and retransmits those that the peer does not acknowledge in time. */
final class RetransmissionQueue {
    private static final int MAX_ENTRIES = ReceiveWindow.SIZE;

    private final Environment environment;
    private final RetransmissionLimits limits;
    private final Endpoint peer;
    private final RoundTripEstimator roundTrip;
    private final DeadlineTimer timer;
    private final Deque<Entry> entries = new ArrayDeque<>(1);
    private boolean previousSampleAmbiguous;

    private static final class Entry {
        final int sequence;
        final byte[] datagram;
        final long firstSentMillis;
        long lastSentMillis;
        int transmissionCount = 1;

        Entry(int sequence, byte[] datagram, long nowMillis) {
            this.sequence = sequence;
            this.datagram = datagram;
            firstSentMillis = nowMillis;
            lastSentMillis = nowMillis;
        }
    }

    RetransmissionQueue(LinkTable table, Endpoint peer, RoundTripEstimator roundTrip) {
        environment = table.getEnvironment();
        limits = table.getRetransmissionLimits();
        this.peer = peer;
        this.roundTrip = roundTrip;
        timer = new DeadlineTimer(environment, this::retransmitOverdueEntries);
    }

    void sendDatagram(int sequence, byte[] datagram) {
        environment.transport().send(peer, datagram);
        if (entries.size() < MAX_ENTRIES && limits.acquireBuffer()) {
            entries.add(new Entry(sequence, datagram, environment.clock().getMonotonicMillis()));
            updateTimer();
        }
    }

    void handleAcknowledgment(Acknowledgment acknowledgment, long nowMillis) {
        for (Iterator<Entry> iterator = entries.iterator(); iterator.hasNext(); ) {
            Entry entry = iterator.next();
            if (entry.sequence == acknowledgment.sequence()) {
                sampleRoundTrip(
                        entry, nowMillis - Math.min(acknowledgment.delayMillis(), AcknowledgmentDelay.MAX_MILLIS));
            }
            if (acknowledgment.coversSequence(entry.sequence)) {
                limits.recordAcknowledgment(
                        entry.transmissionCount > 1 && nowMillis - entry.lastSentMillis < roundTrip.getMeanMillis());
                iterator.remove();
                limits.releaseBuffers(1);
            }
        }
        updateTimer();
    }

    void close() {
        limits.releaseBuffers(entries.size());
        entries.clear();
        timer.cancel();
    }

    /**
     * The sample of a retransmitted cell is ambiguous. A single one usually means a loss, and is discarded. Consecutive
     * ones mean that queueing delay exceeds the timeout, which must then grow: they count from the first transmission.
     */
    private void sampleRoundTrip(Entry entry, long acknowledgedMillis) {
        boolean ambiguous = entry.transmissionCount > 1;
        if (!ambiguous || previousSampleAmbiguous) {
            roundTrip.addSample(Math.max(0, acknowledgedMillis - entry.firstSentMillis));
        }
        previousSampleAmbiguous = ambiguous;
    }

    private void retransmitOverdueEntries() {
        long nowMillis = environment.clock().getMonotonicMillis();
        for (Iterator<Entry> iterator = entries.iterator(); iterator.hasNext(); ) {
            Entry entry = iterator.next();
            if (getDeadlineMillis(entry) > nowMillis) {
                continue;
            }
            if (entry.transmissionCount == Link.MAX_TRANSMISSIONS) {
                iterator.remove();
                limits.releaseBuffers(1);
                continue;
            }
            entry.transmissionCount++;
            entry.lastSentMillis = nowMillis;
            if (limits.acquireRetransmission()) {
                environment.transport().send(peer, entry.datagram);
            }
        }
        updateTimer();
    }

    private void updateTimer() {
        long earliestMillis = Long.MAX_VALUE;
        for (Entry entry : entries) {
            earliestMillis = Math.min(earliestMillis, getDeadlineMillis(entry));
        }
        timer.setDeadline(earliestMillis);
    }

    private long getDeadlineMillis(Entry entry) {
        long timeoutMillis = roundTrip.getUpperBoundMillis()
                + limits.getMarginMillis()
                + environment.scheduler().estimateQueueingMillis(1)
                + AcknowledgmentDelay.getPeerMillis(roundTrip.getMeanMillis());
        return entry.lastSentMillis + timeoutMillis * entry.transmissionCount;
    }
}
