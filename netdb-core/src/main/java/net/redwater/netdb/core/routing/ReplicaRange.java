package net.redwater.netdb.core.routing;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The routing keys for which one floodfill is in a replica group, described without the table.
 *
 * <p>Under XOR distance, the floodfills whose position first differs from ours in bit {@code i} are closer to a key
 * exactly when the key also differs from our position in bit {@code i}. Our rank is therefore the sum of these sibling
 * counts over the differing bits, and we are in the group when it is below the group size. A floodfill sends its range
 * to its peers, so reconciliation covers the right keys even when their tables differ.
 */
public final class ReplicaRange {
    public static final ReplicaRange EMPTY = new ReplicaRange(0, List.of());

    private static final int MAX_GROUP_COUNT = 2;

    private final long position;
    private final List<byte[]> siblingCountsByGroup;

    ReplicaRange(long position, List<byte[]> siblingCountsByGroup) {
        this.position = position;
        this.siblingCountsByGroup =
                siblingCountsByGroup.stream().map(ReplicaRange::trimZeros).toList();
    }

    public static ReplicaRange read(ByteReader reader) {
        long position = reader.readLong();
        List<byte[]> groups = new ArrayList<>();
        for (int count = reader.readBoundedU8("group count", MAX_GROUP_COUNT); count > 0; count--) {
            groups.add(reader.readBytes(reader.readBoundedU8("depth", Long.SIZE)));
        }
        return new ReplicaRange(position, groups);
    }

    public void write(ByteWriter writer) {
        writer.writeLong(position).writeU8(siblingCountsByGroup.size());
        siblingCountsByGroup.forEach(counts -> writer.writeU8(counts.length).writeBytes(counts));
    }

    public boolean isEmpty() {
        return siblingCountsByGroup.isEmpty();
    }

    /** Returns a lower bound of the size of the table that gave this range. Sibling counts are capped, so it is exact up to 9. */
    public int getMinTableSize() {
        if (isEmpty()) {
            return 0;
        }
        byte[] siblingCounts = siblingCountsByGroup.get(0);
        return 1
                + IntStream.range(0, siblingCounts.length)
                        .map(depth -> siblingCounts[depth] & 0xff)
                        .sum();
    }

    public boolean contains(RoutingKey routingKey) {
        return containsAny(routingKey.position(), -1L);
    }

    public boolean intersects(KeyRegion region) {
        return containsAny(region.bits(), region.mask());
    }

    /** Returns the {@link ReplicaGroups#getGroupMask groups} that have this floodfill for every key of {@code region}. */
    public int getGroupMask(KeyRegion region) {
        return getGroupMask((region.bits() ^ position) | ~region.mask());
    }

    /** Returns whether the range has a key that equals {@code bits} wherever {@code mask} is set. */
    boolean containsAny(long bits, long mask) {
        return getGroupMask((bits ^ position) & mask) != 0;
    }

    /** Returns true only if this range includes all of {@code other}, group by group; it may return false although it does. */
    public boolean covers(ReplicaRange other) {
        int groupCount = other.siblingCountsByGroup.size();
        return groupCount == 0
                || (position == other.position
                        && siblingCountsByGroup.size() >= groupCount
                        && IntStream.range(0, groupCount)
                                .allMatch(index -> isAtMost(
                                        siblingCountsByGroup.get(index), other.siblingCountsByGroup.get(index))));
    }

    /** Returns a range that covers this one and {@code other}, which belongs to the same floodfill. */
    public ReplicaRange merge(ReplicaRange other) {
        if (siblingCountsByGroup.size() < other.siblingCountsByGroup.size()) {
            return other.merge(this);
        }
        List<byte[]> groups = new ArrayList<>(siblingCountsByGroup);
        for (int index = 0; index < other.siblingCountsByGroup.size(); index++) {
            byte[] otherCounts = other.siblingCountsByGroup.get(index);
            byte[] counts = Arrays.copyOf(groups.get(index), otherCounts.length);
            for (int depth = 0; depth < counts.length; depth++) {
                counts[depth] = (byte) Math.min(counts[depth], otherCounts[depth]);
            }
            groups.set(index, counts);
        }
        return new ReplicaRange(position, groups);
    }

    @Override
    public boolean equals(@Nullable Object object) {
        return object instanceof ReplicaRange other && covers(other) && other.covers(this);
    }

    @Override
    public int hashCode() {
        return siblingCountsByGroup.stream().mapToInt(Arrays::hashCode).sum();
    }

    private int getGroupMask(long distance) {
        int groupMask = 0;
        for (int index = 0; index < siblingCountsByGroup.size(); index++) {
            byte[] siblingCounts = siblingCountsByGroup.get(index);
            int rank = 0;
            for (int depth = 0; depth < siblingCounts.length; depth++) {
                rank += distance << depth < 0 ? siblingCounts[depth] & 0xff : 0;
            }
            groupMask |= rank < ReplicaGroups.GROUP_SIZE ? 1 << index : 0;
        }
        return groupMask;
    }

    private static boolean isAtMost(byte[] counts, byte[] bounds) {
        return counts.length <= bounds.length
                && IntStream.range(0, counts.length).allMatch(depth -> counts[depth] <= bounds[depth]);
    }

    private static byte[] trimZeros(byte[] counts) {
        int length = counts.length;
        while (length > 0 && counts[length - 1] == 0) {
            length--;
        }
        return Arrays.copyOf(counts, length);
    }
}
