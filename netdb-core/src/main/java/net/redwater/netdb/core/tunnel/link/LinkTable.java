package net.redwater.netdb.core.tunnel.link;

import java.util.HashMap;
import java.util.Map;
import net.redwater.netdb.core.overload.RecentLag;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.DatagramType;
import net.redwater.netdb.core.wire.Endpoint;

/** One router's links, including those in their handshake. Their owners bound their number. */
public final class LinkTable {
    private final Environment environment;
    private final RetransmissionLimits retransmissionLimits;
    private final RecentLag recentLag;
    private final Map<LinkId, Receiver> receivers = new HashMap<>();

    /** The state machine that currently owns a link. */
    @FunctionalInterface
    interface Receiver {
        void handleDatagram(DatagramType type, byte[] datagram);
    }

    public LinkTable(Environment environment, RecentLag recentLag) {
        this.environment = environment;
        this.recentLag = recentLag;
        retransmissionLimits = new RetransmissionLimits(environment.metrics());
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

    /** Acknowledgments are a fifth of all datagrams, so a busy router leaves the repair of losses to the origins. */
    boolean shouldSendUnreliably() {
        return recentLag.wasThreadBusy();
    }

    Environment getEnvironment() {
        return environment;
    }

    RetransmissionLimits getRetransmissionLimits() {
        return retransmissionLimits;
    }
}
