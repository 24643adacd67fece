package net.redwater.netdb.core.tunnel.link;

import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.wire.DatagramType;
import net.redwater.netdb.core.wire.Endpoint;

/** Opens a link to the next relay: sends a build request, repeats it once unless it is acknowledged, and waits for the reply. */
public final class OutboundHandshake {
    private final LinkTable table;
    private final Environment environment;
    private final BuildRequest request;
    private final HandshakeCodec codec;
    private final Listener listener;
    private final RoundTripEstimator roundTrip = new RoundTripEstimator(Link.INITIAL_ROUND_TRIP_MILLIS);
    private final long startMillis;
    private Cancellable timer;

    private boolean acknowledged;

    /** Receives the events of a handshake, and must end it with {@link #establishLink} or {@link #abort}. */
    public interface Listener {
        /** The peer has answered for the first time. */
        default void handleAcknowledgment() {}

        void handleReply(byte[] replyRecords);

        /** The peer or a later relay is full. */
        void handleRefusal();

        /** The peer has acknowledged no transmission in time. A reply may still arrive. */
        default void handleUnresponsivePeer() {}
    }

    /** Sends the request. */
    public OutboundHandshake(LinkTable table, Endpoint peer, byte[] linkSecret, byte[] records, Listener listener) {
        this.table = table;
        this.listener = listener;
        environment = table.environment;
        request = new BuildRequest(
                table.generateId(peer), environment.generateRandomBytes(BuildRequest.NONCE_BYTES), records);
        codec = new HandshakeCodec(environment.crypto(), request, linkSecret);
        startMillis = environment.clock().getMonotonicMillis();

        table.setReceiver(request.linkId(), this::handleDatagram);
        environment.transport().send(request.linkId().peer(), request.encode());
        timer = environment
                .scheduler()
                .schedule(
                        Link.INITIAL_ROUND_TRIP_MILLIS + table.loadControl.getTimeoutExtensionMillis(),
                        this::retransmitRequest);
    }

    public Link establishLink(byte[] replyRecords, Link.Listener linkListener) {
        Link link =
                new Link(table, request.linkId(), codec.createLinkCodec(replyRecords, true), roundTrip, linkListener);
        link.acceptBuildReply();
        return link;
    }

    public void abort() {
        timer.cancel();
        table.removeReceiver(request.linkId());
    }

    private void retransmitRequest() {
        if (table.acquireRetransmission()) {

            environment.transport().send(request.linkId().peer(), request.encode());
        }
        timer = environment.scheduler().schedule(2L * Link.INITIAL_ROUND_TRIP_MILLIS, listener::handleUnresponsivePeer);
    }

    private void handleDatagram(DatagramType type, byte[] datagram) {
        if (type != DatagramType.BUILD_ACK && type != DatagramType.BUILD_REPLY && type != DatagramType.BUILD_REFUSAL) {
            return;
        }
        byte[] records = codec.decodeAnswer(datagram);
        if (!acknowledged) {
            acknowledged = true;
            listener.handleAcknowledgment();
            timer.cancel();
            roundTrip.addSample(environment.clock().getMonotonicMillis() - startMillis);
        }
        if (type == DatagramType.BUILD_REPLY) {
            listener.handleReply(records);
        } else if (type == DatagramType.BUILD_REFUSAL) {
            listener.handleRefusal();
        }
    }
}
