package net.redwater.netdb.core.floodfill;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import net.redwater.netdb.core.catchup.DiskVerifier;
import net.redwater.netdb.core.catchup.Placement;
import net.redwater.netdb.core.catchup.ReplicaState;
import net.redwater.netdb.core.catchup.WriteToken;
import net.redwater.netdb.core.collection.BoundedMap;
import net.redwater.netdb.core.exchange.Channel;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.membership.MembershipView;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.routing.ReplicaRange;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.wire.ByteReader;
import org.jspecify.annotations.Nullable;

/**
 * Before each acknowledgment, sends other floodfills, the <b>observers</b>, a write counter that no backup without the record has (R7).
 * One announcement serves a batch of acknowledgments. The batch is released once an observer has stored the counter, or else once it has been
 * sent to further ones, because a save may depend only on its replicas.
 */
final class CounterAnnouncer {
    private static final int MAX_OBSERVER_COUNT = 16;
    private static final int TARGET_COUNT = 2;

    /** Must leave most of the timeout of a store's fan-out to the upload and the flood. */
    private static final long CONFIRMATION_TIMEOUT_MILLIS = 150;

    private static final int REQUEST_TIMEOUT_MILLIS = 1000;
    private static final long FAILED_OBSERVER_RETRY_MILLIS = 10_000;

    /** Each batch costs four datagrams and three commits, here and on its observers. journal/publish-cost.md compares intervals. */
    private static final long BATCH_INTERVAL_MILLIS = 250;

    /** How far batches may run ahead of that interval, so that stores at a low rate rarely wait. */
    private static final long BATCH_BURST_MILLIS = 3 * BATCH_INTERVAL_MILLIS;

    private static final int MAX_WAITING_COUNT = 4096;
    private static final int MAX_VERSION_COUNT = 4096;

    private final Environment environment;
    private final Channel channel;
    private final MembershipView membership;
    private final Placement placement;
    private final ReplicaState state;
    private final DiskVerifier diskVerifier;
    private final RecordStore store;

    /** For each observer whose latest request has failed, the monotonic time from which it is asked again. */
    private final Map<Contact, Long> retryMillisByObserver = new HashMap<>();

    /** The batches of the latest versions, so that a publisher's retry waits for no further write. */
    private final Map<StampedKey, Batch> batchesByVersion = new BoundedMap<>(MAX_VERSION_COUNT);

    private @Nullable FloodfillTable table;
    private List<Contact> observers = List.of();
    private @Nullable Batch nextBatch;
    private int waitingCount;
    private int unwrittenBatchCount;

    /** The monotonic time from which the next batch may start. */
    private long nextBatchMillis = Long.MIN_VALUE;

    CounterAnnouncer(
            Environment environment,
            Channel channel,
            MembershipView membership,
            Placement placement,
            ReplicaState state,
            DiskVerifier diskVerifier,
            RecordStore store) {
        this.environment = environment;
        this.channel = channel;
        this.membership = membership;
        this.placement = placement;
        this.state = state;
        this.diskVerifier = diskVerifier;
        this.store = store;
        store.addCommitListener(routingKey -> {
            // The counter of a batch is written after every record that becomes durable before it.
            if (unwrittenBatchCount == 0) {
                state.recordChange();
            }
        });
    }

    /** Asks every observer for the counter that it remembers. {@code callback} runs once, after all replies or a timeout. */
    void queryObservers(Runnable callback) {
        Set<Contact> pendingObservers = new HashSet<>(getObservers());
        if (pendingObservers.isEmpty()) {
            callback.run();
            return;
        }
        Cancellable timer = environment.scheduler().schedule(REQUEST_TIMEOUT_MILLIS, () -> {
            pendingObservers.clear();
            callback.run();
        });
        for (Contact observer : getObservers()) {
            sendCounter(observer, isConfirmed -> {
                if (pendingObservers.remove(observer) && pendingObservers.isEmpty()) {
                    timer.cancel();
                    callback.run();
                }
            });
        }
    }

    /**
     * Announces a counter that is written after the record of {@code version}, whose write must be deferred or have started. Both writes can share a
     * commit, so a slow disk does not delay the acknowledgment by a second one.
     */
    void announceRecord(StampedKey version) {
        if (state.isWriting()) {
            Batch batch = nextBatch == null ? scheduleBatch() : nextBatch;
            batch.routingKeys.add(version.routingKey());
            batchesByVersion.put(version, batch);
        } else {
            store.flushWrites();
        }
    }

    /** Runs {@code acknowledgment} once the durable record of {@code version} has been announced, or drops it if too many wait. */
    void runAfterAnnouncement(StampedKey version, Runnable acknowledgment) {
        if (!batchesByVersion.containsKey(version) && waitingCount < MAX_WAITING_COUNT) {
            announceRecord(version);
        }
        Batch batch = batchesByVersion.get(version);
        // Until the catch-up has ended, a new counter would hide a rollback. Only routers' records are acknowledged
        // then.
        if (!state.isWriting() || (batch != null && batch.released)) {
            acknowledgment.run();
        } else if (batch != null && waitingCount < MAX_WAITING_COUNT) {
            batch.acknowledgments.add(acknowledgment);
            waitingCount++;
        }
    }

    private Batch scheduleBatch() {
        Batch batch = new Batch();
        nextBatch = batch;
        unwrittenBatchCount++;
        long nowMillis = getNowMillis();
        environment.scheduler().schedule(Math.max(nextBatchMillis, nowMillis) - nowMillis, batch::startAnnouncement);
        return batch;
    }

    /** Returns the farthest peers. Neighbors have much the same ones, so each orders them by the lowest bits of their distance. */
    private List<Contact> getObservers() {
        if (!membership.getTable().equals(table)) {
            table = membership.getTable();
            observers = placement.findPeers(placement.getRange(table)).stream()
                    .sorted(Comparator.comparing(
                            peer -> peer.getPosition() ^ ~placement.getPosition(), Long::compareUnsigned))
                    .limit(MAX_OBSERVER_COUNT)
                    .sorted(Comparator.comparingLong(
                            peer -> Long.reverse(peer.getPosition() ^ placement.getPosition())))
                    .toList();
            retryMillisByObserver.keySet().retainAll(observers);
        }
        return observers;
    }

    /** {@code callback} learns whether {@code observer} has stored the current counter. */
    private void sendCounter(Contact observer, Consumer<Boolean> callback) {
        byte[] payload = new CounterQuery(placement.getPosition(), diskVerifier.createOwnToken()).encode();
        channel.send(Request.createSingle(observer, payload, REQUEST_TIMEOUT_MILLIS), response -> {
            boolean isConfirmed = false;
            for (Response.Reply reply : response.replies()) {
                if (reply.payload().length == WriteToken.BYTES) {
                    isConfirmed = true;
                    diskVerifier.handleOwnToken(
                            observer.getPosition(), WriteToken.read(new ByteReader(reply.payload())));
                }
            }
            if (isConfirmed) {
                retryMillisByObserver.remove(observer);
            } else if (observers.contains(observer)) {
                retryMillisByObserver.put(observer, getNowMillis() + FAILED_OBSERVER_RETRY_MILLIS);
            }
            callback.accept(isConfirmed);
        });
    }

    private long getNowMillis() {
        return environment.clock().getMonotonicMillis();
    }

    private final class Batch {
        private final List<Runnable> acknowledgments = new ArrayList<>();
        private final List<RoutingKey> routingKeys = new ArrayList<>();

        /** The observers that have not been asked, best first. */
        private final List<Contact> candidates = new ArrayList<>();

        private Cancellable timer = Cancellable.NONE;
        private boolean released;

        void startAnnouncement() {
            nextBatch = null;
            nextBatchMillis = Math.max(nextBatchMillis, getNowMillis() - BATCH_BURST_MILLIS) + BATCH_INTERVAL_MILLIS;
            store.flushWrites();
            state.raiseCounter(this::sendFirstRequests);
        }

        /** Prefers observers that answer, and then those that are not replicas, because replicas may be restored together. */
        private void sendFirstRequests() {
            unwrittenBatchCount--;
            Map<Contact, Long> sharedKeyCounts = new HashMap<>();
            for (Contact observer : getObservers()) {
                ReplicaRange range = membership.getTable().getRange(observer.getPosition());
                sharedKeyCounts.put(
                        observer, routingKeys.stream().filter(range::contains).count());
            }
            candidates.addAll(observers);
            candidates.sort(Comparator.<Contact, Boolean>comparing(retryMillisByObserver::containsKey)
                    .thenComparing(observer -> sharedKeyCounts.getOrDefault(observer, 0L)));
            sendRequests();
            for (Contact observer : candidates) {
                if (retryMillisByObserver.getOrDefault(observer, Long.MAX_VALUE) <= getNowMillis()) {
                    retryMillisByObserver.put(observer, getNowMillis() + FAILED_OBSERVER_RETRY_MILLIS);
                    sendCounter(observer, isConfirmed -> {});
                }
            }
            timer = environment.scheduler().schedule(CONFIRMATION_TIMEOUT_MILLIS, () -> {
                sendRequests();
                releaseAcknowledgments();
            });
        }

        private void sendRequests() {
            List<Contact> targets = candidates.subList(0, Math.min(TARGET_COUNT, candidates.size()));
            for (Contact observer : targets) {
                sendCounter(observer, isConfirmed -> {
                    if (isConfirmed) {
                        releaseAcknowledgments();
                    }
                });
            }
            targets.clear();
        }

        private void releaseAcknowledgments() {
            released = true;
            timer.cancel();
            waitingCount -= acknowledgments.size();
            acknowledgments.forEach(Runnable::run);
            acknowledgments.clear();
            routingKeys.clear();
        }
    }
}
