package net.redwater.netdb.core.floodfill;

import java.util.ArrayList;
import java.util.List;
import net.redwater.netdb.core.directory.DirectoryReply;
import net.redwater.netdb.core.directory.StoreQuery;
import net.redwater.netdb.core.exchange.Channel;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.overload.Flow;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.runtime.Scheduler;
import net.redwater.netdb.core.wire.RequestType;

/**
 * Offers a newly published record to the other replicas. Only its stamp is sent unasked, so each replica receives the
 * body once. Replicas that miss every attempt get the record by reconciliation.
 */
final class Flooder {
    private static final int MAX_ACTIVE_FLOOD_COUNT = 1024;
    private static final int MAX_ATTEMPT_COUNT = 4;
    private static final int TIMEOUT_MILLIS = 1500;
    private static final int RETRY_DELAY_MILLIS = 500;

    private final Scheduler scheduler;
    private final Channel channel;
    private final Placement placement;
    private final RecordStore store;
    private int activeFloodCount;

    Flooder(Scheduler scheduler, Channel channel, Placement placement, RecordStore store) {
        this.scheduler = scheduler;
        this.channel = channel;
        this.placement = placement;
        this.store = store;
    }

    /** Floods {@code record} with the proof of work of {@code query}, at the expense of the store's {@code flow}. */
    void floodRecord(StoreQuery query, SignedRecord record, Flow flow) {
        if (activeFloodCount < MAX_ACTIVE_FLOOD_COUNT) {
            activeFloodCount++;
            List<Contact> peers = placement.getWritePeers(query.routingKey());
            flow.chargeUploads(record.getBytes().length, peers.size());
            sendAttempt(new StoreQuery(query.routingKey(), record.getStamp(), query.workNonce()), record, peers, 0);
        }
    }

    private void sendAttempt(StoreQuery query, SignedRecord record, List<Contact> peers, int attemptIndex) {
        if (peers.isEmpty()
                || attemptIndex == MAX_ATTEMPT_COUNT
                || store.getStamp(query.routingKey()).isNewerThan(record.getStamp())) {
            activeFloodCount--;
            return;
        }
        byte[] payload = query.encode(RequestType.FLOOD);
        List<Request.Target> targets = Request.Target.createAll(peers, payload);
        channel.send(new Request(targets, List.of(), 0, record.getBytes(), true, TIMEOUT_MILLIS), response -> {
            List<Contact> remainingPeers = new ArrayList<>(peers);
            for (Response.Reply reply : response.replies()) {
                DirectoryReply outcome = DirectoryReply.decode(reply.payload());
                if (outcome instanceof DirectoryReply.Stored || outcome instanceof DirectoryReply.Rejected) {
                    remainingPeers.remove(reply.floodfill());
                }
            }
            scheduler.schedule(RETRY_DELAY_MILLIS, () -> sendAttempt(query, record, remainingPeers, attemptIndex + 1));
        });
    }
}
