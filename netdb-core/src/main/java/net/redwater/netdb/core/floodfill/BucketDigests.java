package net.redwater.netdb.core.floodfill;

import java.util.Arrays;
import java.util.SplittableRandom;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;

/** Summarizes a set of record versions in a few buckets, so that two replicas list only the buckets that differ. */
final class BucketDigests {
    private static final int BUCKET_COUNT = 16;

    private final long[] digests = new long[BUCKET_COUNT];

    static BucketDigests read(ByteReader reader) {
        BucketDigests result = new BucketDigests();
        Arrays.setAll(result.digests, index -> reader.readLong());
        return result;
    }

    /**
     * The routing key and the stamp end in hash bits already, so they are only mixed with {@code salt}. That is fresh for each
     * reconciliation, so a publisher cannot prepare records whose digests cancel.
     */
    void addVersion(long salt, RoutingKey routingKey, long headerHashPrefix) {
        long seed = salt ^ routingKey.suffix() ^ headerHashPrefix;
        digests[getBucketIndex(routingKey)] += new SplittableRandom(seed).nextLong();
    }

    void write(ByteWriter writer) {
        Arrays.stream(digests).forEach(writer::writeLong);
    }

    /** Returns a mask in which bit i is set if bucket i differs from that of {@code other}. */
    int findDifferences(BucketDigests other) {
        int bucketMask = 0;
        for (int index = 0; index < BUCKET_COUNT; index++) {
            bucketMask |= digests[index] == other.digests[index] ? 0 : 1 << index;
        }
        return bucketMask;
    }

    static boolean isInBuckets(RoutingKey routingKey, int bucketMask) {
        return (bucketMask >>> getBucketIndex(routingKey) & 1) != 0;
    }

    private static int getBucketIndex(RoutingKey routingKey) {
        return Math.floorMod(routingKey.suffix(), BUCKET_COUNT);
    }
}
