package net.redwater.netdb.core.floodfill;

import java.util.List;
import net.redwater.netdb.core.catchup.Placement;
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
    private final RepairCostEstimator repairCosts;
    private int activeFloodCount;

    Flooder(Channel channel, Placement placement, RepairCostEstimator repairCosts) {
        this.channel = channel;
        this.placement = placement;
        this.repairCosts = repairCosts;
    }

    /** Returns whether this replica will send no copy of the record of {@code query}, neither in a flood nor in a repair. */
    boolean isFree(StoreQuery query) {
        return !query.requestsFlood() && repairCosts.isStoreFree();
    }

    /** Floods {@code record} if {@code query} asks for that, with its proof of work, at the expense of {@code flow}. */
    void floodRecord(StoreQuery query, SignedRecord record, Flow flow) {
        byte[] bytes = record.getBytes();
        List<Contact> peers = placement.getWritePeers(query.routingKey());
        if (!query.requestsFlood() || activeFloodCount == MAX_ACTIVE_FLOOD_COUNT) {
            flow.chargeUploads(bytes.length, repairCosts.estimateCopyCount(query.routingKey(), record, peers));
            return;
        }
        activeFloodCount++;
        flow.chargeUploads(bytes.length, peers.size());
        byte[] payload = new StoreQuery(
                        query.routingKey(), record.getStamp(), query.workNonce(), StoreQuery.Delivery.UPLOAD_ONLY)
                .encode(RequestType.FLOOD);
        channel.send(
                new Request(Request.Target.createAll(peers, payload), List.of(), 0, bytes, true, TIMEOUT_MILLIS),
                response -> activeFloodCount--);
    }
}
