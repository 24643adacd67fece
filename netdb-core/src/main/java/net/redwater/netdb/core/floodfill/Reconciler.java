package net.redwater.netdb.core.floodfill;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import net.redwater.netdb.core.exchange.Channel;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.membership.MembershipView;
import net.redwater.netdb.core.record.InvalidRecordException;
import net.redwater.netdb.core.record.RejectionReason;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.ReplicaRange;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.MalformedMessageException;

/** Pulls from one peer every record in a range that is newer than this floodfill's own. */
final class Reconciler {
    private static final int TIMEOUT_MILLIS = 1500;

    /** Ends a session with a peer that lists or serves without end. */
    private static final long MAX_SESSION_MILLIS = 120_000;

    /** How a session ended. */
    enum Outcome {
        /** This floodfill durably holds everything that the peer held when the session began. */
        COMPLETE,
        /** As {@code COMPLETE}, except for new keys for which the record store had no room, and records with invalid times. */
        PARTIAL,
        /** The peer was silent, or sent invalid data. */
        FAILED,
        /** The peer refused, or the local disk did. The peer may hold newer versions. */
        REFUSED
    }

    private final Environment environment;
    private final Channel channel;
    private final MembershipView membership;
    private final RecordAdmission admission;
    private final RecordStore store;
    private final long position;

    Reconciler(
            Environment environment,
            Channel channel,
            MembershipView membership,
            RecordAdmission admission,
            RecordStore store,
            long position) {
        this.environment = environment;
        this.channel = channel;
        this.membership = membership;
        this.admission = admission;
        this.store = store;
        this.position = position;
    }

    void reconcileRange(Contact peer, ReplicaRange range, Consumer<Outcome> callback) {
        reconcileRange(peer, range, routingKey -> {}, callback);
    }

    /** {@code skipListener} receives each key that makes the outcome {@code PARTIAL}. */
    void reconcileRange(
            Contact peer, ReplicaRange range, Consumer<RoutingKey> skipListener, Consumer<Outcome> callback) {
        new Session(peer, range, skipListener, callback).sendNextRequest();
    }

    /** Alternates between listing a page and fetching that page's newer records. */
    private final class Session {
        private final Contact peer;
        private final ReplicaRange range;
        private final ReplicaRange peerRange;
        private final Consumer<RoutingKey> skipListener;
        private final Consumer<Outcome> callback;
        private final long deadlineMillis = environment.clock().getMonotonicMillis() + MAX_SESSION_MILLIS;
        private final List<StampedKey> listedVersions = new ArrayList<>();
        private RoutingKey cursor = RoutingKey.MIN;
        private boolean lastPageListed;
        private int pendingWriteCount;
        private boolean writeFailed;
        private boolean keysSkipped;

        Session(Contact peer, ReplicaRange range, Consumer<RoutingKey> skipListener, Consumer<Outcome> callback) {
            this.peer = peer;
            this.range = range;
            this.skipListener = skipListener;
            this.callback = callback;
            peerRange = membership.getTable().getRange(peer.getPosition());
        }

        void sendNextRequest() {
            listedVersions.removeIf(version -> !version.stamp().isNewerThan(store.getStamp(version.routingKey())));
            listedVersions.removeIf(version -> skipIfNoRoom(version.routingKey()));
            if (writeFailed || environment.clock().getMonotonicMillis() > deadlineMillis) {
                callback.accept(Outcome.REFUSED);
            } else if (!listedVersions.isEmpty()) {
                List<RoutingKey> routingKeys = listedVersions.stream()
                        .limit(FetchQuery.MAX_KEY_COUNT)
                        .map(StampedKey::routingKey)
                        .toList();
                sendRequest(new FetchQuery(position, routingKeys).encode(), this::handleRecords);
            } else if (lastPageListed) {
                callback.accept(keysSkipped ? Outcome.PARTIAL : Outcome.COMPLETE);
            } else {
                long wallTimeMillis = environment.clock().getWallTimeMillis();
                long salt = environment.random().nextLong();
                BucketDigests digests = BucketDigests.compute(
                        environment.crypto(),
                        salt,
                        store.listVersions(range, wallTimeMillis)
                                .filter(version -> peerRange.contains(version.routingKey())));
                sendRequest(
                        new ReconcileQuery(position, range, peerRange, wallTimeMillis, salt, digests, cursor).encode(),
                        this::handlePage);
            }
        }

        private boolean skipIfNoRoom(RoutingKey routingKey) {
            boolean skipped = store.getOccupancy() >= StorePricing.MAX_RECONCILED_OCCUPANCY
                    && store.findRecord(routingKey) == null;
            if (skipped) {
                skipKey(routingKey);
            }
            return skipped;
        }

        private void skipKey(RoutingKey routingKey) {
            keysSkipped = true;
            skipListener.accept(routingKey);
        }

        private void sendRequest(byte[] payload, Consumer<ByteReader> attachmentHandler) {
            channel.send(Request.createSingle(peer, payload, TIMEOUT_MILLIS), response -> {
                Response.Reply reply =
                        response.replies().isEmpty() ? null : response.replies().get(0);
                if (reply == null) {
                    callback.accept(response.refusals().isEmpty() ? Outcome.FAILED : Outcome.REFUSED);
                } else if (Arrays.equals(reply.payload(), ReconciliationHandler.NOTHING_ATTACHED)) {
                    attachmentHandler.accept(new ByteReader(new byte[0]));
                } else if (Arrays.equals(reply.payload(), ReconciliationHandler.ATTACHED)
                        && reply.attachment() != null) {
                    attachmentHandler.accept(new ByteReader(reply.attachment()));
                } else {
                    callback.accept(Outcome.REFUSED);
                }
            });
        }

        private void handlePage(ByteReader page) {
            if (page.getRemaining() % StampedKey.BYTES != 0) {
                callback.accept(Outcome.FAILED);
                return;
            }
            while (page.getRemaining() > 0) {
                StampedKey version = StampedKey.read(page);
                if (version.routingKey().compareTo(cursor) <= 0 || !range.contains(version.routingKey())) {
                    callback.accept(Outcome.FAILED);
                    return;
                }
                cursor = version.routingKey();
                // Concurrent sessions list the same records; in random order they rarely fetch the same ones.
                listedVersions.add(environment.random().nextInt(listedVersions.size() + 1), version);
            }
            lastPageListed = listedVersions.size() < ReconcileQuery.PAGE_SIZE;
            sendNextRequest();
        }

        private void handleRecords(ByteReader attachment) {
            Map<RoutingKey, SignedRecord> records = new LinkedHashMap<>();
            try {
                do {
                    readRecord(listedVersions.remove(0), attachment.readSizedBytes(), records);
                } while (attachment.getRemaining() > 0 && !listedVersions.isEmpty());
            } catch (MalformedMessageException | InvalidRecordException exception) {
                callback.accept(Outcome.FAILED);
                return;
            }
            // Concurrent sessions may have taken the room since these records were requested.
            records.keySet().removeIf(this::skipIfNoRoom);
            pendingWriteCount = records.size() + 1;
            records.forEach((routingKey, record) -> store.putRecord(routingKey, record, this::handleWrite));
            handleWrite(true);
        }

        private void readRecord(StampedKey version, byte[] bytes, Map<RoutingKey, SignedRecord> records)
                throws InvalidRecordException {
            try {
                records.put(
                        version.routingKey(), admission.admitReplicated(version.routingKey(), version.stamp(), bytes));
            } catch (InvalidRecordException exception) {
                RejectionReason reason = exception.getReason();
                if (reason == RejectionReason.FUTURE_DATED || reason == RejectionReason.LIFETIME_TOO_LONG) {
                    // An honest peer may have admitted it with another clock or an earlier network file.
                    skipKey(version.routingKey());
                } else if (reason != RejectionReason.EXPIRED && bytes.length > 0) {
                    // An expired or absent record is no fault: its retention may have ended since the listing.
                    throw exception;
                }
            }
        }

        private void handleWrite(boolean durable) {
            writeFailed |= !durable;
            if (--pendingWriteCount == 0) {
                sendNextRequest();
            }
        }
    }
}
