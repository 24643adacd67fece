package net.redwater.netdb.core.catchup;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import net.redwater.netdb.core.routing.KeyRegion;
import net.redwater.netdb.core.routing.ReplicaGroups;
import net.redwater.netdb.core.routing.ReplicaRange;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;

/**
 * For which keys, and in which of their groups, a replica is ready (R7). A peer that is catching up counts it by this.
 *
 * @param ranges the ranges in the tables that readers may be using
 * @param formerRanges ranges that this process has left without losing a record, so that its successors can still count it
 * @param keptRanges the former ranges of earlier processes, which are complete unless a restart was a rollback
 * @param unheardPositions the replicas for whose keys its answers are provisional
 */
public record Coverage(
        List<ReplicaRange> ranges,
        List<ReplicaRange> formerRanges,
        List<ReplicaRange> keptRanges,
        List<Exclusion> exclusions,
        List<Long> unheardPositions) {
    public static final Coverage NONE = new Coverage(List.of(), List.of(), List.of(), List.of(), List.of());

    /** A restart opens hundreds of gaps, which close together. Peers need to tell apart only the few that stay open. */
    private static final int MAX_RESTART_EXCLUSION_COUNT = 64;

    /** The index of a cause is its code. */
    private static final List<Gap.Cause> CAUSES =
            List.of(Gap.Cause.TABLE_CHANGE, Gap.Cause.RESTART, Gap.Cause.NO_RECORDS);

    /**
     * What peers need to know of a {@link Gap}.
     *
     * @param awaitedPositions the former replicas that have not been heard, of which a peer with a new disk does not know. A restart awaits none, because their successors do.
     */
    record Exclusion(KeyRegion region, int groupMask, int maxGroupSize, Gap.Cause cause, List<Long> awaitedPositions) {
        boolean isRestart() {
            return cause == Gap.Cause.RESTART;
        }

        /** Returns one exclusion of all keys in place of {@code exclusions}. */
        private static Exclusion merge(List<Exclusion> exclusions) {
            return new Exclusion(
                    KeyRegion.ALL,
                    ReplicaGroups.ALL_GROUPS,
                    ReplicaGroups.GROUP_SIZE,
                    mergeCauses(exclusions),
                    exclusions.stream()
                            .flatMap(exclusion -> exclusion.awaitedPositions.stream())
                            .distinct()
                            .toList());
        }

        private static Gap.Cause mergeCauses(List<Exclusion> exclusions) {
            if (exclusions.stream().anyMatch(exclusion -> exclusion.cause == Gap.Cause.NO_RECORDS)) {
                return Gap.Cause.NO_RECORDS;
            }
            return exclusions.stream().allMatch(Exclusion::isRestart) ? Gap.Cause.RESTART : Gap.Cause.TABLE_CHANGE;
        }

        private static Exclusion read(ByteReader reader) {
            return new Exclusion(
                    KeyRegion.read(reader),
                    reader.readU8(),
                    reader.readU8(),
                    CAUSES.get(reader.readBoundedU8("gap cause", CAUSES.size() - 1)),
                    reader.readList(reader::readLong));
        }

        private void write(ByteWriter writer) {
            region.write(writer);
            writer.writeU8(groupMask)
                    .writeU8(maxGroupSize)
                    .writeU8(CAUSES.indexOf(cause))
                    .writeList(awaitedPositions, writer::writeLong);
        }
    }

    public static Coverage decode(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        Coverage coverage = new Coverage(
                reader.readList(() -> ReplicaRange.read(reader)),
                reader.readList(() -> ReplicaRange.read(reader)),
                reader.readList(() -> ReplicaRange.read(reader)),
                reader.readList(() -> Exclusion.read(reader)),
                reader.getRemaining() == 0 ? List.of() : reader.readList(reader::readLong));
        reader.requireEnd();
        return coverage;
    }

    Coverage withUnheardPositions(Collection<Long> positions) {
        return new Coverage(ranges, formerRanges, keptRanges, exclusions, List.copyOf(positions));
    }

    /** Encodes what concerns {@code range}. To fit in {@code maxBytes}, it claims less readiness, or none. */
    public byte[] encode(ReplicaRange range, int maxBytes) {
        List<Exclusion> relevant = new ArrayList<>(exclusions);
        relevant.removeIf(exclusion -> !range.intersects(exclusion.region));
        List<Exclusion> restarts =
                relevant.stream().filter(Exclusion::isRestart).toList();
        if (restarts.size() > MAX_RESTART_EXCLUSION_COUNT) {
            relevant.removeIf(Exclusion::isRestart);
            relevant.add(Exclusion.merge(restarts));
        }
        byte[] bytes = encode(relevant);
        if (bytes.length > maxBytes) {
            bytes = encode(List.of(Exclusion.merge(relevant)));
        }
        return bytes.length > maxBytes ? NONE.encode(List.of()) : bytes;
    }

    /** Returns whether the replica at {@code position} knows that it has {@code region} in the current {@code groups}. */
    boolean knowsGroups(long position, KeyRegion region, ReplicaGroups groups) {
        return groups.isAnswerCounted(position, getGroupMask(ranges, region));
    }

    /**
     * Returns whether the replica at {@code position} counts toward a read of {@code region} in {@code groups}.
     *
     * @param areCurrent whether those are the current groups, which a former range says nothing about: the replica may have
     *     regained the region without knowing it yet
     * @param trustsKeptDisk whether to assume that its restarts were no rollbacks
     */
    public boolean isCounted(
            long position, KeyRegion region, ReplicaGroups groups, boolean areCurrent, boolean trustsKeptDisk) {
        int groupMask = getRangeMask(region, areCurrent, trustsKeptDisk);
        for (Exclusion exclusion : exclusions) {
            if (!(trustsKeptDisk && exclusion.isRestart())
                    && exclusion.region.intersects(region)
                    && groups.closest().size() <= exclusion.maxGroupSize) {
                groupMask &= ~exclusion.groupMask;
            }
        }
        return groups.isAnswerCounted(position, groupMask);
    }

    /** Returns whether the replica has been ready for {@code region} in a group, and knows of no loss of its disk since. */
    boolean hasKeptRecords(KeyRegion region) {
        return getRangeMask(region, false, true) != 0 && !hasExclusion(region, Gap.Cause.NO_RECORDS);
    }

    /** Returns whether {@link #hasKeptRecords} holds, and no downtime since can have made the replica miss a save. */
    boolean hasKeptRecordsWithoutDowntime(KeyRegion region) {
        return hasKeptRecords(region)
                && getRangeMask(region, false, false) != 0
                && !hasExclusion(region, Gap.Cause.RESTART);
    }

    private boolean hasExclusion(KeyRegion region, Gap.Cause cause) {
        return exclusions.stream()
                .anyMatch(exclusion -> exclusion.cause == cause && exclusion.region.intersects(region));
    }

    List<Long> getAwaitedPositions(KeyRegion region) {
        return exclusions.stream()
                .filter(exclusion -> exclusion.region.intersects(region))
                .flatMap(exclusion -> exclusion.awaitedPositions.stream())
                .toList();
    }

    /** Returns the groups in which one of {@code ranges} has all of {@code region}. */
    static int getGroupMask(List<ReplicaRange> ranges, KeyRegion region) {
        int groupMask = 0;
        for (ReplicaRange range : ranges) {
            groupMask |= range.getGroupMask(region);
        }
        return groupMask;
    }

    private int getRangeMask(KeyRegion region, boolean areCurrent, boolean trustsKeptDisk) {
        return getGroupMask(ranges, region)
                | (areCurrent ? 0 : getGroupMask(formerRanges, region))
                | (areCurrent || !trustsKeptDisk ? 0 : getGroupMask(keptRanges, region));
    }

    private byte[] encode(List<Exclusion> encodedExclusions) {
        ByteWriter writer = new ByteWriter();
        writer.writeList(ranges, range -> range.write(writer))
                .writeList(formerRanges, range -> range.write(writer))
                .writeList(keptRanges, range -> range.write(writer))
                .writeList(encodedExclusions, exclusion -> exclusion.write(writer));
        if (!unheardPositions.isEmpty()) {
            writer.writeList(unheardPositions, writer::writeLong);
        }
        return writer.toByteArray();
    }
}
