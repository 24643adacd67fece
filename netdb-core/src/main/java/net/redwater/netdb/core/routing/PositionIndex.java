package net.redwater.netdb.core.routing;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import net.redwater.netdb.core.collection.SortedIndex;
import org.jspecify.annotations.Nullable;

/** Contacts sorted by unsigned position, and searched as the binary trie that this order implies. */
final class PositionIndex {
    static final PositionIndex EMPTY =
            new PositionIndex(SortedIndex.createEmpty(PositionIndex::getKey, floodfill -> 0));

    /** Ranking a subtree of this size is faster than descending it. */
    private static final int MAX_SORTED_COUNT = 12;

    private final SortedIndex<Floodfill> floodfills;

    private PositionIndex(SortedIndex<Floodfill> floodfills) {
        this.floodfills = floodfills;
    }

    static long getKey(Floodfill floodfill) {
        return SortedIndex.toUnsignedKey(floodfill.getPosition());
    }

    PositionIndex applyChanges(Collection<Floodfill> removed, Collection<Floodfill> added) {
        return new PositionIndex(floodfills.applyChanges(removed, added));
    }

    SortedIndex<Floodfill> getFloodfills() {
        return floodfills;
    }

    @Nullable
    Floodfill find(long position) {
        return floodfills.find(SortedIndex.toUnsignedKey(position));
    }

    /** Returns up to {@code count} contacts by increasing XOR distance from {@code target}. */
    List<Contact> findClosest(long target, int count) {
        List<Contact> closest = new ArrayList<>(Math.min(count, floodfills.size()));
        // The closest are in the smallest subtree around the target that has enough members. Evenly spread ones fill
        // the first guess.
        int depth = Integer.SIZE - 1 - Integer.numberOfLeadingZeros(1 + floodfills.size() / Math.max(1, count) / 2);
        for (; ; depth--) {
            long lowBits = -1L >>> depth;
            int start = findLowerBound(target & ~lowBits);
            int end = findUpperBound(target | lowBits);
            if (end - start >= count || depth == 0) {
                collectClosest(target, start, end, count, closest);
                return closest;
            }
        }
    }

    /**
     * Returns, for each bit from the most significant, how many positions first differ from the listed {@code position} in that
     * bit, up to {@code maxCount}. Those are closer than {@code position} to exactly the keys that differ there too.
     */
    byte[] countSiblings(long position, int maxCount) {
        byte[] counts = new byte[Long.SIZE];
        int subtreeSize = floodfills.size();
        for (int depth = 0; depth < Long.SIZE && subtreeSize > 1; depth++) {
            long lowBits = Long.MAX_VALUE >>> depth;
            int ownHalfSize = findUpperBound(position | lowBits) - findLowerBound(position & ~lowBits);
            counts[depth] = (byte) Math.min(maxCount, subtreeSize - ownHalfSize);
            subtreeSize = ownHalfSize;
        }
        return counts;
    }

    /** Returns a bit outside {@code region}'s mask on which its keys' 8 closest depend, or 0 if they all have the same. */
    long findUndecidedBit(KeyRegion region) {
        int start = 0;
        int end = floodfills.size();
        int count = ReplicaGroups.GROUP_SIZE;
        while (count > 0 && end - start > count) {
            long splitBit = Long.highestOneBit(getPosition(start) ^ getPosition(end - 1));
            if ((region.mask() & splitBit) == 0) {
                return splitBit;
            }
            int split = findLowerBound(getPosition(end - 1) & -splitBit);
            boolean isLowerCloser = (region.bits() & splitBit) == 0;
            int closerCount = isLowerCloser ? split - start : end - split;
            if (isLowerCloser == (closerCount >= count)) {
                end = split;
            } else {
                start = split;
            }
            count -= closerCount >= count ? 0 : closerCount;
        }
        return 0;
    }

    /** Adds to {@code members} each contact that is among the 8 closest to some key of {@code range}. */
    void collectGroupMembers(ReplicaRange range, Set<Contact> members) {
        if (!range.isEmpty()) {
            collectGroupMembers(range, 0, 0, 0, floodfills.size(), ReplicaGroups.GROUP_SIZE, members);
        }
    }

    /** Follows {@link #collectClosest} for all keys of {@code range} that equal {@code bits} under {@code mask}. */
    private void collectGroupMembers(
            ReplicaRange range, long bits, long mask, int start, int end, int count, Set<Contact> members) {
        if (count <= 0 || !range.containsAny(bits, mask)) {
            return;
        }
        if (end - start <= count) {
            floodfills.subList(start, end).forEach(floodfill -> members.add(floodfill.contact()));
            return;
        }
        long splitBit = Long.highestOneBit(getPosition(start) ^ getPosition(end - 1));
        int split = findLowerBound(getPosition(end - 1) & -splitBit);
        long splitMask = mask | splitBit;
        collectGroupMembers(range, bits, splitMask, start, split, count, members);
        collectGroupMembers(range, bits, splitMask, split, end, count - (split - start), members);
        collectGroupMembers(range, bits | splitBit, splitMask, split, end, count, members);
        collectGroupMembers(range, bits | splitBit, splitMask, start, split, count - (end - split), members);
    }

    private void collectClosest(long target, int start, int end, int count, List<Contact> closest) {
        if (closest.size() == count) {
            return;
        }
        if (end - start <= MAX_SORTED_COUNT) {
            long[] distances = new long[end - start];
            Arrays.setAll(distances, offset -> floodfills.getKey(start + offset) ^ target);
            int[] offsets = new int[distances.length];
            for (int offset = 0; offset < distances.length; offset++) {
                int rank = 0;
                for (long distance : distances) {
                    rank += distance < distances[offset] ? 1 : 0;
                }
                offsets[rank] = offset;
            }
            for (int rank = 0; rank < offsets.length && closest.size() < count; rank++) {
                closest.add(floodfills.get(start + offsets[rank]).contact());
            }
            return;
        }
        long splitBit = Long.highestOneBit(getPosition(start) ^ getPosition(end - 1));
        int split = findLowerBound(getPosition(end - 1) & -splitBit);
        if ((target & splitBit) == 0) {
            collectClosest(target, start, split, count, closest);
            collectClosest(target, split, end, count, closest);
        } else {
            collectClosest(target, split, end, count, closest);
            collectClosest(target, start, split, count, closest);
        }
    }

    private long getPosition(int index) {
        return SortedIndex.toUnsignedKey(floodfills.getKey(index));
    }

    private int findLowerBound(long position) {
        return floodfills.countKeysBelow(SortedIndex.toUnsignedKey(position));
    }

    private int findUpperBound(long position) {
        return floodfills.countKeysUpTo(SortedIndex.toUnsignedKey(position));
    }
}
