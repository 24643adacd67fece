package net.redwater.netdb.core.floodfill;

import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.directory.DirectoryReply;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.wire.ByteWriter;

/**
 * Serves listings and records to other floodfills, also while this one is catching up (R7). Clients are refused,
 * so that they cannot enumerate the directory.
 */
final class ReconciliationHandler {
    /** The payloads of successful replies. They differ so that a lost attachment is not taken for an empty one. */
    static final byte[] NOTHING_ATTACHED = {};

    static final byte[] ATTACHED = {0};

    private final CryptoSuite crypto;
    private final Placement placement;
    private final RecordStore store;

    ReconciliationHandler(CryptoSuite crypto, Placement placement, RecordStore store) {
        this.crypto = crypto;
        this.placement = placement;
        this.store = store;
    }

    void handleReconcile(IncomingRequest request) {
        ReconcileQuery query = ReconcileQuery.decode(request.getPayload());
        replyToFloodfill(request, query.requesterPosition(), attachment -> {
            List<StampedKey> versions =
                    store.listVersions(query.range(), query.wallTimeMillis()).toList();
            Predicate<StampedKey> isDigested = version -> query.peerRange().contains(version.routingKey());
            BucketDigests digests = BucketDigests.compute(
                    crypto, query.salt(), versions.stream().filter(isDigested));
            versions.stream()
                    .filter(version -> version.routingKey().compareTo(query.cursor()) > 0)
                    .filter(version ->
                            !isDigested.test(version) || digests.differsAt(version.routingKey(), query.digests()))
                    .sorted(Comparator.comparing(StampedKey::routingKey))
                    .limit(ReconcileQuery.PAGE_SIZE)
                    .forEach(version -> version.write(attachment));
        });
    }

    void handleFetch(IncomingRequest request) {
        FetchQuery query = FetchQuery.decode(request.getPayload());
        replyToFloodfill(request, query.requesterPosition(), attachment -> {
            for (RoutingKey routingKey : query.routingKeys()) {
                SignedRecord record = store.findRecord(routingKey);
                byte[] bytes = record == null ? new byte[0] : record.getBytes();
                if (attachment.getLength() + Short.BYTES + bytes.length > Request.MAX_BLOB_BYTES) {
                    return;
                }
                attachment.writeSizedBytes(bytes);
            }
        });
    }

    private void replyToFloodfill(
            IncomingRequest request, long requesterPosition, Consumer<ByteWriter> attachmentEncoder) {
        if (!placement.isFloodfill(requesterPosition, request.getSource())) {
            request.refuse(new DirectoryReply.NotReady().encode());
            return;
        }
        ByteWriter attachment = new ByteWriter();
        attachmentEncoder.accept(attachment);
        if (attachment.getLength() == 0) {
            request.reply(NOTHING_ATTACHED, null);
        } else {
            request.reply(ATTACHED, attachment.toByteArray());
        }
    }
}
