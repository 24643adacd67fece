package net.redwater.netdb.core.floodfill;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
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

    /** The datagrams of one batch, which may take {@link #MAX_BANDWIDTH_FRACTION} of the bandwidth limit. */
    private static final double BATCH_BYTES = TARGET_COUNT * 128;

    private static final double MAX_BANDWIDTH_FRACTION = 0.02;
    private static final long MAX_BATCH_INTERVAL_MILLIS = 150;

    /** A full batch starts at once, which bounds the waiting acknowledgments by the rate of admitted queries. */
    private static final int MAX_BATCH_SIZE = 1024;

    private final Environment environment;
    private final Channel channel;
    private final MembershipView membership;
    private final Placement placement;
    private final ReplicaState state;
    private final DiskVerifier diskVerifier;
    private final DoubleSupplier bytesPerSecond;

    /** For each observer whose latest request has failed, the monotonic time from which it is asked again. */
    private final Map<Contact, Long> retryMillisByObserver = new HashMap<>();

    private @Nullable FloodfillTable table;
    private List<Contact> observers = List.of();
    private @Nullable Batch nextBatch;
    private @Nullable Batch latestBatch;
    private long nextBatchMillis = Long.MIN_VALUE;

    CounterAnnouncer(
            Environment environment,
            Channel channel,
            MembershipView membership,
            Placement placement,
            ReplicaState state,
            DiskVerifier diskVerifier,
            DoubleSupplier bytesPerSecond) {
        this.environment = environment;
        this.channel = channel;
        this.membership = membership;
        this.placement = placement;
        this.state = state;
        this.diskVerifier = diskVerifier;
        this.bytesPerSecond = bytesPerSecond;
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

    /** Runs {@code acknowledgment} once the counter after the durable record of {@code routingKey} has been announced. */
    void runAfterAnnouncement(RoutingKey routingKey, Runnable acknowledgment) {
        if (!state.isWriting()) {
            // A new counter would hide a rollback until the catch-up has ended. Only routers' records get here.
            acknowledgment.run();
        } else if (latestBatch != null && latestBatch.changeCount == state.getChangeCount()) {
            latestBatch.addAcknowledgment(routingKey, acknowledgment);
        } else {
            Batch batch = nextBatch == null ? scheduleBatch() : nextBatch;
            batch.addAcknowledgment(routingKey, acknowledgment);
            if (batch.acknowledgments.size() == MAX_BATCH_SIZE) {
                batch.startAnnouncement();
            }
        }
    }

    private Batch scheduleBatch() {
        Batch batch = new Batch();
        nextBatch = batch;
        long nowMillis = getNowMillis();
        batch.timer = environment
                .scheduler()
                .schedule(Math.max(nextBatchMillis, nowMillis) - nowMillis, batch::startAnnouncement);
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
        private long changeCount;
        private boolean released;

        void addAcknowledgment(RoutingKey routingKey, Runnable acknowledgment) {
            if (released) {
                acknowledgment.run();
            } else {
                acknowledgments.add(acknowledgment);
                routingKeys.add(routingKey);
            }
        }

        void startAnnouncement() {
            nextBatch = null;
            latestBatch = this;
            changeCount = state.getChangeCount();
            double intervalMillis = 1000 * BATCH_BYTES / (MAX_BANDWIDTH_FRACTION * bytesPerSecond.getAsDouble());
            nextBatchMillis = getNowMillis() + (long) Math.min(intervalMillis, MAX_BATCH_INTERVAL_MILLIS);
            timer.cancel();
            state.flushCounter(this::sendFirstRequests);
        }

        /** Prefers observers that answer, and then those that are not replicas, because replicas may be restored together. */
        private void sendFirstRequests() {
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
            acknowledgments.forEach(Runnable::run);
            acknowledgments.clear();
            routingKeys.clear();
        }
    }
}
