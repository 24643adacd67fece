package net.redwater.netdb.core.tunnel.link;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import net.redwater.netdb.core.collection.IntrusiveList;
import net.redwater.netdb.core.overload.LoadControl;
import net.redwater.netdb.core.overload.Priority;
import net.redwater.netdb.core.runtime.Counter;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Span;
import net.redwater.netdb.core.runtime.Wait;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.DatagramType;
import net.redwater.netdb.core.wire.Endpoint;

/** One router's links, including those in their handshake, and the limits that they share. Their owners bound their number. */
public final class LinkTable {
    private static final int MAX_BUFFERED_CELLS = 4096;

    /** Consecutive datagrams tend to be lost together. */
    private static final long DUPLICATE_DELAY_MILLIS = 10;

    final Environment environment;

    final LossEstimator loss = new LossEstimator();
    final LoadControl loadControl;
    private final Counter retransmissionCounter;
    private final Counter duplicateCounter;
    private final Map<LinkId, Receiver> receivers = new HashMap<>();
    private final IntrusiveList<RetransmissionQueue.Entry> bufferedCells = new IntrusiveList<>();

    /** The state machine that currently owns a link. */
    @FunctionalInterface
    interface Receiver {
        void handleDatagram(DatagramType type, byte[] datagram);
    }

    public LinkTable(Environment environment, LoadControl loadControl) {
        this.environment = environment;
        this.loadControl = loadControl;
        retransmissionCounter =
                environment.metrics().getCounter("tunnel_retransmissions", "Cells retransmitted on tunnel links.");
        duplicateCounter =
                environment.metrics().getCounter("tunnel_duplicates", "Cells of slow tunnels that were sent twice.");
    }

    /** Passes {@code datagram} to its link, and returns false if there is no such link. */
    public boolean dispatchDatagram(Endpoint source, DatagramType type, byte[] datagram) {
        Receiver receiver = receivers.get(LinkId.read(source, new ByteReader(datagram)));
        if (receiver != null) {
            receiver.handleDatagram(type, datagram);
        }
        return receiver != null;
    }

    LinkId generateId(Endpoint peer) {
        LinkId id;
        do {
            id = new LinkId(peer, environment.random().nextInt());
        } while (receivers.containsKey(id));
        return id;
    }

    void setReceiver(LinkId id, Receiver receiver) {
        receivers.put(id, receiver);
    }

    void removeReceiver(LinkId id) {
        receivers.remove(id);
    }

    /** Without slack a link repairs only the losses that a gap proves, because a late cell is then more likely queued (O1). */
    boolean hasSlack() {
        return loadControl.mayStart(Priority.OPTIONAL);
    }

    void scheduleDuplicate(Endpoint peer, byte[] datagram) {
        Span span = environment.tracer().openSpan();
        environment
                .scheduler()
                .schedule(
                        DUPLICATE_DELAY_MILLIS,
                        () -> span.resume(
                                Wait.CELL_REPAIR, () -> environment.transport().send(peer, datagram)));
        duplicateCounter.increment();
    }

    /** Pays for one acknowledgment, duplicate or notice. */
    boolean acquireOptionalDatagram() {
        return loadControl.getRedundancyBudget().tryAcquireFromSlack(1);
    }

    boolean acquireRetransmission() {
        boolean acquired = loadControl.getRedundancyBudget().tryAcquire(1);
        if (acquired) {
            retransmissionCounter.increment();
        }
        return acquired;
    }

    /** Counts {@code entry} against the router's limit, and evicts the oldest entry if that is exceeded. */
    void addBufferedCell(RetransmissionQueue.Entry entry) {
        bufferedCells.addLast(entry);
        if (bufferedCells.size() > MAX_BUFFERED_CELLS) {
            Objects.requireNonNull(bufferedCells.pollFirst()).evict();
        }
    }

    void removeBufferedCell(RetransmissionQueue.Entry entry) {
        bufferedCells.remove(entry);
    }

    long getNowMillis() {
        return environment.clock().getMonotonicMillis();
    }
}
