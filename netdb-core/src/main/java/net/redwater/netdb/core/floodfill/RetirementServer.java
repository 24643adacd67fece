package net.redwater.netdb.core.floodfill;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import net.redwater.netdb.core.catchup.Placement;
import net.redwater.netdb.core.directory.DirectoryReply;
import net.redwater.netdb.core.directory.StoreQuery;
import net.redwater.netdb.core.exchange.Channel;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.membership.MembershipView;
import net.redwater.netdb.core.overload.Admission;
import net.redwater.netdb.core.overload.Priority;
import net.redwater.netdb.core.record.InvalidRecordException;
import net.redwater.netdb.core.record.RejectionReason;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.TermRules;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.QuorumPolicy;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.core.wire.RequestType;

/**
 * Keeps retirements in force without their owners: it copies them from the {@link RecordStore}, and
 * passes each retirement on to its replicas of the current and the next epoch.
 */
final class RetirementServer {
    private static final long TICK_MILLIS = 1000;

    /** Each retirement is visited once in this many ticks, as far as the limits per tick allow. */
    private static final int TICKS_PER_ROUND = 10;

    private static final int MAX_VISITS_PER_TICK = 256;
    private static final int MAX_OFFERS_PER_TICK = 2;
    private static final int TIMEOUT_MILLIS = 1500;

    private final Environment environment;
    private final MembershipView membership;
    private final Channel channel;
    private final Admission admission;
    private final Placement placement;
    private final RecordStore store;
    private final RetirementStore retirements;

    /** The wall time until which the stored records that expire have been copied. */
    private long copiedUntilMillis = Long.MIN_VALUE;

    private int tickCount;
    private boolean ticking;

    RetirementServer(
            Environment environment,
            MembershipView membership,
            Channel channel,
            Admission admission,
            Placement placement,
            RecordStore store,
            RetirementStore retirements) {
        this.environment = environment;
        this.membership = membership;
        this.channel = channel;
        this.admission = admission;
        this.placement = placement;
        this.store = store;
        this.retirements = retirements;
        retirements.setEntryListener(this::scheduleTick);
        store.addCommitListener(routingKey -> handleRecord(Objects.requireNonNull(store.findRecord(routingKey))));
        store.getRecords().values().forEach(this::handleRecord);
        store.getClaims().forEach(this::handleRecord);
        scheduleTick();
    }

    void handleOffer(IncomingRequest request) {
        StoreQuery query = StoreQuery.decode(request.getPayload());

        if (!placement.isSentByFloodfill(request) || !placement.isWriteReplica(query.routingKey())) {
            request.refuse(new DirectoryReply.Rejected(RejectionReason.WRONG_KEY).encode());
        } else if (retirements.holdsDurably(new StampedKey(query.routingKey(), query.stamp()))) {
            request.reply(new DirectoryReply.Stored(false).encode(), null);
        } else if (query.delivery() != StoreQuery.Delivery.UPLOAD_ONLY) {
            request.reply(new DirectoryReply.NotReady().encode(), null);
        } else if (request.requestAdmission(query.stamp().headerHashPrefix())) {
            request.requestUpload(upload -> handleUpload(request, query.routingKey(), upload));
        }
    }

    private void handleUpload(IncomingRequest request, RoutingKey routingKey, byte[] upload) {
        try {
            retirements.putRetirement(retirements.validateRetirement(routingKey, upload), durable -> {
                if (durable) {
                    request.reply(new DirectoryReply.Stored(false).encode(), null);
                } else {
                    request.refuse(new DirectoryReply.Busy(0).encode());
                }
            });
        } catch (InvalidRecordException exception) {
            request.refuse(new DirectoryReply.Rejected(exception.getReason()).encode());
        }
    }

    /** The first header of a generation is copied at once, so that it reaches the next epoch in time. Its renewals are not. */
    private void handleRecord(SignedRecord record) {
        if (!RetirementStore.isRetirement(record)) {
            return;
        }
        RetirementStore.Entry entry = retirements.findEntry(RetirementStore.getEntryKey(record));
        if (entry == null
                || TermRules.raisesGeneration(
                        record.getHeader().rank(), entry.record.getHeader().rank())
                || record.getHeader().expiresAtMillis() <= copiedUntilMillis) {
            retirements.putRetirement(record, Storage.WriteCallback.NONE);
        }
    }

    /** A service's last record becomes its retirement, so that its next host continues from that version and those readers. */
    private void copyExpiringRecords() {
        long fromMillis = copiedUntilMillis;
        copiedUntilMillis = environment.clock().getWallTimeMillis() + TICKS_PER_ROUND * TICK_MILLIS;
        for (SignedRecord record : store.getRecords().values()) {
            long expiryMillis = record.getHeader().expiresAtMillis();
            if (RetirementStore.isRetirement(record)
                    && fromMillis < expiryMillis
                    && expiryMillis <= copiedUntilMillis) {
                retirements.putRetirement(record, Storage.WriteCallback.NONE);
            }
        }
    }

    private void scheduleTick() {
        if (!ticking && retirements.getCount() > 0) {
            ticking = true;
            environment.scheduler().schedule(TICK_MILLIS, this::handleTick);
        }
    }

    private void handleTick() {
        ticking = false;
        scheduleTick();
        if (tickCount++ % TICKS_PER_ROUND == 0) {
            copyExpiringRecords();
        }
        boolean mayOffer = membership.isWritable() && admission.mayStart(Priority.RETRY);
        int visitCount =
                Math.min(MAX_VISITS_PER_TICK, (retirements.getCount() + TICKS_PER_ROUND - 1) / TICKS_PER_ROUND);
        int offerCount = 0;
        for (int index = 0; index < visitCount && offerCount < MAX_OFFERS_PER_TICK; index++) {
            RetirementStore.Entry entry = retirements.takeNextEntry();
            if (mayOffer && isHandedOver(entry)) {
                retirements.deleteEntry(entry);
            } else if (mayOffer) {
                offerCount += offerRetirement(entry);
            }
        }
    }

    /** Returns whether this floodfill is no replica under any routing key, and the replicas' confirmations make a save under each. */
    private boolean isHandedOver(RetirementStore.Entry entry) {
        return entry.replicasByRoutingKey.entrySet().stream()
                .allMatch(replicas -> !placement.isWriteReplica(replicas.getKey())
                        && QuorumPolicy.isSave(
                                membership.getTable().getReplicas(replicas.getKey()),
                                replicas.getValue()::hasConfirmed));
    }

    /** Returns the number of offers sent. Most replicas have the retirement, so an offer carries it only after they have said otherwise. */
    private int offerRetirement(RetirementStore.Entry entry) {
        int offerCount = 0;
        for (RoutingKey routingKey : entry.replicasByRoutingKey.keySet()) {
            RetirementReplicas replicas = Objects.requireNonNull(entry.replicasByRoutingKey.get(routingKey));
            List<Contact> peers = replicas.takeDuePeers(
                    placement.getWritePeers(routingKey),
                    environment.clock().getMonotonicMillis(),
                    environment.random());
            if (!peers.isEmpty()) {
                offerCount++;
                sendOffer(routingKey, entry.record, peers, false, response -> {
                    List<Contact> lackingPeers = recordReplies(replicas, response);
                    if (!lackingPeers.isEmpty()) {
                        sendOffer(routingKey, entry.record, lackingPeers, true, next -> recordReplies(replicas, next));
                    }
                });
            }
        }
        return offerCount;
    }

    private void sendOffer(
            RoutingKey routingKey,
            SignedRecord record,
            List<Contact> peers,
            boolean uploads,
            Consumer<Response> callback) {
        StoreQuery.Delivery delivery = uploads ? StoreQuery.Delivery.UPLOAD_ONLY : StoreQuery.Delivery.AWAIT_FLOOD;
        byte[] payload = new StoreQuery(routingKey, record.getStamp(), 0, delivery).encode(RequestType.RETIREMENT);
        channel.send(
                new Request(
                        Request.Target.createAll(peers, payload),
                        List.of(),
                        0,
                        uploads ? record.getBytes() : null,
                        uploads,
                        TIMEOUT_MILLIS,
                        Priority.RETRY),
                callback);
    }

    /** Returns the peers that lack the retirement. */
    private static List<Contact> recordReplies(RetirementReplicas replicas, Response response) {
        List<Contact> lackingPeers = new ArrayList<>();
        for (Response.Reply reply : response.replies()) {
            DirectoryReply decoded = DirectoryReply.decode(reply.payload());
            if (decoded instanceof DirectoryReply.Stored) {
                replicas.recordConfirmation(reply.floodfill());
            } else if (decoded instanceof DirectoryReply.NotReady) {
                lackingPeers.add(reply.floodfill());
            }
        }
        return lackingPeers;
    }
}
