package net.redwater.netdb.router;

import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import net.redwater.netdb.core.hosting.HostedServices;
import net.redwater.netdb.core.hosting.Publisher;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.runtime.Scheduler;

/**
 * The core publisher of each service, used only on the loop. A service has at most one owner that republishes it, since
 * two would keep superseding each other's records. A publisher stays here while it has calls, so that none of them supersedes a later one.
 */
final class PublisherTable {
    static final int MAX_SERVICE_COUNT = HostedServices.MAX_SERVICE_COUNT;

    /** After a single publish the tunnels are kept this long, in case another follows. */
    private static final long IDLE_TIMEOUT_MILLIS = 30_000;

    /** The rest of the heap is for calls in progress, the memory of versions and the collector. */
    private static final int HEAP_SHARE_PERCENT = 50;

    /** What a service takes of the heap, and of a list of all services; see journal/large-hosts.md. */
    private static final int HEAP_BYTES_PER_SERVICE = 9000;

    private static final int HEAP_BYTES_PER_RECORD_BYTE = 6;
    private static final int HEAP_BYTES_PER_OPTION = 200;
    private static final int HEAP_BYTES_PER_CLIENT = 300;

    private final long maxHeapBytes;
    private final Map<RecordKey, Long> reservedBytesByKey = new HashMap<>();
    private long reservedBytes;

    private final Function<ServiceIdentity, Publisher> publisherFactory;
    private final Scheduler scheduler;
    private final Map<RecordKey, Publisher> ownedPublishers = new HashMap<>();
    private final Map<RecordKey, IdlePublisher> idlePublishers = new HashMap<>();

    /** The publishers of ended publications, until their last call ends. They do not count toward the limit. */
    private final Map<RecordKey, IdlePublisher> closingPublishers = new HashMap<>();

    private record IdlePublisher(byte[] seed, Publisher publisher, Cancellable idleTimer) {}

    PublisherTable(Function<ServiceIdentity, Publisher> publisherFactory, Scheduler scheduler, long maxHeapBytes) {
        this.maxHeapBytes = maxHeapBytes;
        this.publisherFactory = publisherFactory;
        this.scheduler = scheduler;
    }

    /** Returns how many services count toward the limit. */
    int countServices() {
        return ownedPublishers.size() + idlePublishers.size();
    }

    /** Describes the services that this router hosts but must not publish. It names none, because the health is public. */
    Optional<String> findProblem() {
        long blockedCount = ownedPublishers.values().stream()
                .filter(Publisher::isBlockedByRestriction)
                .count();
        return blockedCount == 0
                ? Optional.empty()
                : Optional.of(
                        "Services that are not published because their lists of authorized clients are missing or outdated: "
                                + blockedCount
                                + ". Give them the current list, or widen their readers with --widen-readers.");
    }

    /** Describes the hosted services that clients cannot find because their publishes fail. */
    Optional<String> findLapseProblem() {
        long lapsedCount =
                ownedPublishers.values().stream().filter(Publisher::hasLapsed).count();
        return lapsedCount == 0
                ? Optional.empty()
                : Optional.of("Services whose records or entry points have lapsed because their publishes fail: "
                        + lapsedCount
                        + ". The router keeps retrying; netdb service list shows the cause for registered ones.");
    }

    /** Returns why {@code service} cannot be acquired now, if it cannot. */
    Optional<Failure> findConflict(ServiceIdentity service) {
        RecordKey key = service.address().key();
        if (ownedPublishers.containsKey(key)) {
            return Optional.of(new Failure.Rejected(
                    "this router already republishes the service; update or end that publication or registration"));
        }
        if (ownedPublishers.size() >= MAX_SERVICE_COUNT) {
            return Optional.of(new Failure.Rejected("this router republishes " + MAX_SERVICE_COUNT
                    + " services, which is its limit; end one, or use another router"));
        }
        if (!idlePublishers.containsKey(key) && countServices() >= MAX_SERVICE_COUNT) {
            return Optional.of(new Failure.Busy(
                    Duration.ofMillis(IDLE_TIMEOUT_MILLIS),
                    "this router has published " + MAX_SERVICE_COUNT + " services recently, which is its limit"));
        }
        return Optional.empty();
    }

    /** Refuses a record that the heap cannot hold beside those of the other services. One that does not grow always fits. */
    Optional<Failure> findHeapShortage(ServiceIdentity service, ServiceRecord record) {
        long addedBytes = estimateHeapBytes(record)
                - reservedBytesByKey.getOrDefault(service.address().key(), 0L);
        return reservedBytes + addedBytes <= maxHeapBytes / 100 * HEAP_SHARE_PERCENT
                ? Optional.empty()
                : Optional.of(
                        new Failure.Rejected(
                                "the records of this router's services fill " + HEAP_SHARE_PERCENT
                                        + "% of its heap of " + (maxHeapBytes >> 20)
                                        + " MiB, which is their limit; raise the heap, as with NETDB_JAVA_OPTS=-Xmx768m, or end a service"));
    }

    /** Counts {@code record}, which has no {@link #findHeapShortage shortage}, for an owned service until its publisher is closed. */
    void reserveHeap(ServiceIdentity service, ServiceRecord record) {
        releaseHeap(service.address().key());
        long byteCount = estimateHeapBytes(record);
        reservedBytesByKey.put(service.address().key(), byteCount);
        reservedBytes += byteCount;
    }

    private void releaseHeap(RecordKey key) {
        reservedBytes -= Objects.requireNonNullElse(reservedBytesByKey.remove(key), 0L);
    }

    private static long estimateHeapBytes(ServiceRecord record) {
        int clientCount = record.authorizedClients() == null
                ? 0
                : record.authorizedClients().size();
        return HEAP_BYTES_PER_SERVICE
                + (long) HEAP_BYTES_PER_RECORD_BYTE * record.getSignedSize()
                + (long) HEAP_BYTES_PER_OPTION * record.options().size()
                + (long) HEAP_BYTES_PER_CLIENT * clientCount;
    }

    /** Runs {@code retry} when the conflict {@code busy} may have ended. */
    Cancellable scheduleRetry(Failure.Busy busy, Runnable retry) {
        return scheduler.schedule(busy.retryAfter().toMillis(), retry);
    }

    /** Makes the caller the owner of a service without a {@link #findConflict conflict}. */
    Publisher acquirePublisher(ServiceIdentity service) {
        RecordKey key = service.address().key();
        IdlePublisher previous = (idlePublishers.containsKey(key) ? idlePublishers : closingPublishers).remove(key);
        // A service's master key and its delegated keys share its address.
        Publisher publisher = previous != null && Arrays.equals(previous.seed(), service.seed())
                ? previous.publisher()
                : publisherFactory.apply(service);
        if (previous != null) {
            previous.idleTimer().cancel();
            if (!previous.publisher().equals(publisher)) {
                previous.publisher().handOverTo(publisher);
            }
        }
        ownedPublishers.put(key, publisher);
        return publisher;
    }

    /** Ends the ownership of a publisher that does not republish, and keeps it for reuse. */
    void releasePublisher(ServiceIdentity service) {
        RecordKey key = service.address().key();
        Publisher publisher = Objects.requireNonNull(ownedPublishers.remove(key));
        Cancellable idleTimer = scheduler.schedule(IDLE_TIMEOUT_MILLIS, () -> {
            idlePublishers.remove(key);
            releaseHeap(key);
            publisher.close();
        });
        idlePublishers.put(key, new IdlePublisher(service.seed(), publisher, idleTimer));
    }

    /** Ends the ownership of a publisher and its republishing. A withdrawal continues. */
    void closePublisher(ServiceIdentity service) {
        RecordKey key = service.address().key();
        Publisher publisher = Objects.requireNonNull(ownedPublishers.remove(key));
        Cancellable idleTimer = publisher.runWhenIdle(() -> {
            closingPublishers.remove(key);
            publisher.close();
        });
        closingPublishers.put(key, new IdlePublisher(service.seed(), publisher, idleTimer));
        releaseHeap(key);
        publisher.stopHosting();
    }
}
