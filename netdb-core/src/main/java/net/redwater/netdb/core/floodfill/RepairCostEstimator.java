package net.redwater.netdb.core.floodfill;

import java.util.List;
import java.util.Objects;
import java.util.function.DoubleSupplier;
import net.redwater.netdb.core.directory.DirectoryReply;
import net.redwater.netdb.core.directory.LookupQuery;
import net.redwater.netdb.core.exchange.Channel;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.overload.LeakyBucket;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Environment;
import org.jspecify.annotations.Nullable;

/**
 * Estimates how many copies of a record a replica will have to send if it stores the record without flooding it. An honest
 * sender serves every replica, and then that is none. One that serves only this replica makes all others fetch the record
 * by reconciliation, and could delay every other repair beyond 60 s (promise 3). So while such stores could fill half of
 * the uplink, or have been missing, this replica asks random peers whether they hold random ones of them.
 */
final class RepairCostEstimator {
    private static final double UNCHECKED_UPLINK_FRACTION = 0.5;
    private static final long UNCHECKED_BURST_MILLIS = 2000;

    /** The burst of {@link #freeStoreMillis}. Its rate bounds what a sender can store before a sample shows that peers lack it. */
    private static final long FREE_BURST_MILLIS = 500;

    /** Below this, the repairs of free stores take less than the uplink, also with 15 peers. */
    private static final double MAX_FREE_MISSING_FRACTION = 0.05;

    /** One store of each such interval is checked an interval later, when the sender has had time to serve the others. */
    private static final int SAMPLE_INTERVAL_MILLIS = 500;

    private static final int TIMEOUT_MILLIS = 1500;
    private static final double GAIN = 1.0 / 4;

    private final Environment environment;
    private final Channel channel;
    private final DoubleSupplier uplinkBytesPerSecond;

    /** The uplink's time that the peers' fetches would take if none of them had been served. */
    private final LeakyBucket worstCaseMillis;

    /** The uplink's time for one copy of each store that was not charged. */
    private final LeakyBucket freeStoreMillis;

    private double missingFraction;
    private @Nullable Sample sample;
    private long intervalBytes;

    private record Sample(LookupQuery query, Contact peer) {}

    RepairCostEstimator(Environment environment, Channel channel, DoubleSupplier uplinkBytesPerSecond) {
        this.environment = environment;
        this.channel = channel;
        this.uplinkBytesPerSecond = uplinkBytesPerSecond;
        worstCaseMillis =
                new LeakyBucket(UNCHECKED_UPLINK_FRACTION, environment.clock().getMonotonicMillis());
        freeStoreMillis = new LeakyBucket(1, environment.clock().getMonotonicMillis());
    }

    /** Returns whether the next store is expected to need no repair. Refusing such a store would cause one. */
    boolean isStoreFree() {

        return missingFraction < MAX_FREE_MISSING_FRACTION
                && freeStoreMillis.getLevel(environment.clock().getMonotonicMillis()) < FREE_BURST_MILLIS;
    }

    /** Records a store that is not flooded to {@code peers}, and returns the copies to charge for it: at least 1, unless it is free. */
    int estimateCopyCount(RoutingKey routingKey, SignedRecord record, List<Contact> peers) {
        boolean free = isStoreFree();
        double copyMillis = 1000.0 * record.getBytes().length / uplinkBytesPerSecond.getAsDouble();
        double transferMillis = Math.min(UNCHECKED_BURST_MILLIS, copyMillis * peers.size());
        long nowMillis = environment.clock().getMonotonicMillis();
        boolean light = worstCaseMillis.addWithinCapacity(transferMillis, UNCHECKED_BURST_MILLIS, nowMillis);
        if (!peers.isEmpty() && (!light || missingFraction >= MAX_FREE_MISSING_FRACTION)) {
            offerSample(routingKey, record, peers);
        }
        if (free) {
            freeStoreMillis.addAmount(copyMillis, nowMillis);
            return 0;
        }
        return (int) Math.max(1, Math.round(missingFraction * peers.size()));
    }

    private void offerSample(RoutingKey routingKey, SignedRecord record, List<Contact> peers) {
        int recordBytes = record.getBytes().length;
        if (sample == null) {
            environment.scheduler().schedule(SAMPLE_INTERVAL_MILLIS, this::closeInterval);
        }
        // Every byte of the interval is equally likely to be sampled, so a sender gains nothing by timing or sizes.
        intervalBytes += recordBytes;
        if (environment.random().nextLong(intervalBytes) < recordBytes) {
            sample = new Sample(
                    new LookupQuery(routingKey, record.getStamp()),
                    peers.get(environment.random().nextInt(peers.size())));
        }
    }

    private void closeInterval() {
        Sample closed = Objects.requireNonNull(sample);
        sample = null;
        intervalBytes = 0;
        Request request = new Request(
                Request.Target.createAll(List.of(closed.peer()), closed.query().encode()),
                List.of(),
                0,
                null,
                false,
                TIMEOUT_MILLIS);
        environment
                .scheduler()
                .schedule(
                        SAMPLE_INTERVAL_MILLIS,
                        () -> channel.send(request, response -> {
                            for (Response.Reply reply : response.replies()) {
                                if (DirectoryReply.decode(reply.payload()) instanceof DirectoryReply.Answer answer) {
                                    boolean missing =
                                            closed.query().knownStamp().isNewerThan(answer.stamp());
                                    missingFraction += GAIN * ((missing ? 1 : 0) - missingFraction);
                                }
                            }
                        }));
    }
}
