package net.redwater.netdb.router.monitoring;

import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import net.redwater.netdb.core.runtime.Clock;
import net.redwater.netdb.core.runtime.LookupFilter;
import net.redwater.netdb.core.runtime.Transport;
import net.redwater.netdb.core.wire.DatagramType;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.router.ListedFloodfill.ReplyState;

/**
 * A transport that observes which peers reply to the queries sent through it. It sends nothing of its own, and no protocol decision depends on
 * it, because a source address proves nothing. Used only on the router's loop.
 */
public final class ReplyMonitor implements Transport {
    static final long REPLY_TIMEOUT_MILLIS = 3000;
    static final long MAX_AGE_MILLIS = 600_000;
    static final int MAX_PEER_COUNT = 32_768;

    private static final long NONE = Long.MIN_VALUE;

    private static final class Peer {
        long lastQueryMillis;
        long firstUnansweredMillis = NONE;
        boolean replied;
    }

    private final Transport transport;
    private final Clock clock;

    /** In the order of their last query or reply. */
    private final Map<Endpoint, Peer> peers = new LinkedHashMap<>(16, 0.75f, true);

    private long lastReplyMillis = NONE;

    public ReplyMonitor(Transport transport, Clock clock) {
        this.transport = transport;
        this.clock = clock;
    }

    @Override
    public void send(Endpoint destination, byte[] datagram) {
        if (DatagramType.find(datagram) == DatagramType.QUERY) {
            recordQuery(destination);
        }
        transport.send(destination, datagram);
    }

    @Override
    public boolean isPermitted(Endpoint destination) {
        return transport.isPermitted(destination);
    }

    @Override
    public void setLookupFilter(LookupFilter filter) {
        transport.setLookupFilter(filter);
    }

    public void recordReceivedDatagram(Endpoint source, byte[] datagram) {
        DatagramType type = DatagramType.find(datagram);
        Peer peer = type == DatagramType.REPLY || type == DatagramType.BUSY ? peers.get(source) : null;
        if (peer != null) {
            peer.replied = true;
            peer.firstUnansweredMillis = NONE;
            lastReplyMillis = clock.getMonotonicMillis();
        }
    }

    boolean hasReplyWithin(long ageMillis) {
        return lastReplyMillis >= clock.getMonotonicMillis() - ageMillis;
    }

    /** Returns the peers whose state is known. */
    public Map<Endpoint, ReplyState> copyStates() {
        long nowMillis = clock.getMonotonicMillis();
        peers.values().removeIf(peer -> nowMillis - peer.lastQueryMillis > MAX_AGE_MILLIS);
        Map<Endpoint, ReplyState> states = new HashMap<>();
        peers.forEach((endpoint, peer) -> {
            if (peer.firstUnansweredMillis != NONE && nowMillis - peer.firstUnansweredMillis >= REPLY_TIMEOUT_MILLIS) {
                states.put(endpoint, ReplyState.SILENT);
            } else if (peer.replied) {
                states.put(endpoint, ReplyState.ANSWERING);
            }
        });
        return states;
    }

    private void recordQuery(Endpoint destination) {
        Peer peer = peers.computeIfAbsent(destination, key -> new Peer());
        peer.lastQueryMillis = clock.getMonotonicMillis();
        if (peer.firstUnansweredMillis == NONE) {
            peer.firstUnansweredMillis = peer.lastQueryMillis;
        }
        if (peers.size() > MAX_PEER_COUNT) {
            Iterator<Peer> iterator = peers.values().iterator();
            iterator.next();
            iterator.remove();
        }
    }
}
