package net.redwater.netdb.core.floodfill;

import java.util.List;
import net.redwater.netdb.core.directory.StoreQuery;
import net.redwater.netdb.core.exchange.Channel;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.overload.Flow;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.wire.RequestType;

/**
 * Sends a newly published record to the other replicas, in one fan-out. A replica that misses its retransmissions is down
 * or overloaded, so further attempts would only add load; it gets the record from the publisher or by reconciliation.
 */
final class Flooder {
    private static final int MAX_ACTIVE_FLOOD_COUNT = 1024;
    private static final int TIMEOUT_MILLIS = 1500;

    private final Channel channel;
    private final Placement placement;
    private int activeFloodCount;

    Flooder(Channel channel, Placement placement) {
        this.channel = channel;
        this.placement = placement;
    }

    /**
     * Floods {@code record} if {@code query} asks for that, with its proof of work, at the expense of {@code flow}.
     *
     * @param congested whether bytes are scarce. A record inside the query halves the datagrams, but is wasted on each
     *     replica that has it already or refuses it.
     */
    void floodRecord(StoreQuery query, SignedRecord record, Flow flow, boolean congested) {
        byte[] bytes = record.getBytes();
        List<Contact> peers = placement.getWritePeers(query.routingKey());
        if (!query.requestsFlood() || activeFloodCount == MAX_ACTIVE_FLOOD_COUNT) {
            // The publisher may have left out the other replicas, which would then fetch the record from this one.
            flow.chargeUploads(bytes.length, peers.size());
            return;
        }
        activeFloodCount++;
        // After AWAIT_FLOOD, an earlier flood has probably reached most replicas.
        boolean inline = !congested
                && query.delivery() == StoreQuery.Delivery.UPLOAD_AND_FLOOD
                && bytes.length <= StoreQuery.MAX_INLINE_RECORD_BYTES;
        StoreQuery offer = new StoreQuery(query.routingKey(), record.getStamp(), query.workNonce())
                .withDelivery(StoreQuery.Delivery.UPLOAD_ONLY);
        byte[] payload = (inline ? offer.withInlineRecord(bytes) : offer).encode(RequestType.FLOOD);
        if (inline) {
            peers.forEach(peer -> flow.chargeDatagram(payload.length));
        } else {
            flow.chargeUploads(bytes.length, peers.size());
        }
        channel.send(
                new Request(
                        Request.Target.createAll(peers, payload),
                        List.of(),
                        0,
                        inline ? null : bytes,
                        !inline,
                        TIMEOUT_MILLIS),
                response -> activeFloodCount--);
    }
}
