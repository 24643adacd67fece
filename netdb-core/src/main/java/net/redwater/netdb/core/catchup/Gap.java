package net.redwater.netdb.core.catchup;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.KeyRegion;
import net.redwater.netdb.core.routing.ReplicaGroups;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.MalformedMessageException;

/**
 * Keys for which this replica may lack a saved version (R7). All of them have the same groups.
 *
 * @param groupMask the groups in which the replica is not ready
 * @param maxGroupSize the size to which the groups shrank, if that opened the gap. In larger groups the replica is ready.
 * @param startMillis the monotonic time from which every save counts this replica's own acknowledgment or none. Only sessions
 *     that start later are evidence.
 * @param sources the groups that can be read, the current ones last; empty if the region has too many different groups
 * @param awaitedPositions further floodfills that may hold a version which no member of {@code sources} has
 * @param isRepairable whether the replica has copied a repair read (T11). That is not stored, since a restart opens another gap.
 */
record Gap(
        KeyRegion region,
        int groupMask,
        int maxGroupSize,
        Cause cause,
        long startMillis,
        List<ReplicaGroups> sources,
        Set<Long> awaitedPositions,
        boolean isRepairable) {
    static final int MAX_AWAITED_COUNT = 32;

    private static final int MAX_SOURCE_COUNT = 4;

    /** Set in the stored group mask for {@link Cause#NO_RECORDS}. */
    private static final int NO_RECORDS_FLAG = 0x80;

    enum Cause {
        /** The replica has had these keys before, in a former range or in another group. */
        TABLE_CHANGE,
        /** It may have been a rollback. The next start opens such gaps again, so they are not stored. */
        RESTART,
        /** The keys are new to the replica, or its disk was empty, damaged or proven to be old. */
        NO_RECORDS
    }

    /** {@code contacts} resolves the indexes of the members. The stored time is the gap's age, so downtime does not count. */
    static Gap read(ByteReader reader, List<Contact> contacts, long nowMillis) {
        KeyRegion region = KeyRegion.read(reader);
        int flags = reader.readU8();
        return new Gap(
                region,
                flags & ~NO_RECORDS_FLAG,
                reader.readU8(),
                (flags & NO_RECORDS_FLAG) == 0 ? Cause.TABLE_CHANGE : Cause.NO_RECORDS,
                nowMillis - reader.readLong(),
                reader.readList(() -> new ReplicaGroups(readGroup(reader, contacts), readGroup(reader, contacts))),
                new LinkedHashSet<>(reader.readList(reader::readLong)),
                false);
    }

    /** {@code suspendedMillis} is deducted from the age, because a shared clock step looks like a suspend. */
    void write(ByteWriter writer, List<Contact> contacts, long nowMillis, long suspendedMillis) {
        assert !isRestart();
        region.write(writer);
        long ageMillis = nowMillis - startMillis;
        writer.writeU8(groupMask | (cause == Cause.NO_RECORDS ? NO_RECORDS_FLAG : 0))
                .writeU8(maxGroupSize)
                .writeLong(ageMillis < 0 ? ageMillis : Math.max(0, ageMillis - suspendedMillis));
        writer.writeList(sources, groups -> {
            writer.writeList(groups.closest(), member -> writer.writeU16(contacts.indexOf(member)));
            writer.writeList(groups.senior(), member -> writer.writeU16(contacts.indexOf(member)));
        });
        writer.writeList(awaitedPositions, writer::writeLong);
    }

    Gap withCause(Cause newCause) {
        return new Gap(region, groupMask, maxGroupSize, newCause, startMillis, sources, awaitedPositions, isRepairable);
    }

    Gap withRepairable(boolean newRepairable) {
        return new Gap(region, groupMask, maxGroupSize, cause, startMillis, sources, awaitedPositions, newRepairable);
    }

    boolean isRestart() {
        return cause == Cause.RESTART;
    }

    /** Returns the part of this gap in {@code subregion}, whose current groups are {@code groups}. */
    Gap withCurrentGroups(KeyRegion subregion, ReplicaGroups groups) {
        assert (subregion.mask() & region.mask()) == region.mask() && region.intersects(subregion);
        List<ReplicaGroups> newSources = new ArrayList<>(sources);
        newSources.removeIf(source -> Set.copyOf(source.closest()).equals(Set.copyOf(groups.closest()))
                && Set.copyOf(source.senior()).equals(Set.copyOf(groups.senior())));
        newSources.add(groups);
        List<Long> droppedPositions =
                newSources.size() > MAX_SOURCE_COUNT ? getPositions(newSources.remove(1)) : List.of();
        return new Gap(
                        subregion,
                        groupMask,
                        maxGroupSize,
                        cause,
                        startMillis,
                        newSources,
                        awaitedPositions,
                        isRepairable)
                .withAwaitedPositions(droppedPositions);
    }

    Gap withAwaitedPositions(Collection<Long> positions) {
        Set<Long> merged = Stream.concat(awaitedPositions.stream(), positions.stream())
                .distinct()
                .limit(MAX_AWAITED_COUNT)
                .collect(Collectors.toCollection(LinkedHashSet::new));
        assert merged.containsAll(awaitedPositions);
        return new Gap(region, groupMask, maxGroupSize, cause, startMillis, sources, merged, isRepairable);
    }

    /** Returns a gap over {@code subregion} that no read can close, so that it lasts for the retention. */
    Gap withoutSources(KeyRegion subregion) {
        return new Gap(subregion, groupMask, maxGroupSize, cause, startMillis, List.of(), Set.of(), false);
    }

    Stream<Contact> getMembers() {
        return sources.stream().flatMap(groups -> groups.getMembers().stream());
    }

    /** Returns the members of all sources, and the awaited floodfills. */
    List<Long> getAllPositions() {
        return Stream.concat(getMembers().map(Contact::getPosition), awaitedPositions.stream())
                .distinct()
                .toList();
    }

    ReplicaGroups getCurrentGroups() {
        return sources.get(sources.size() - 1);
    }

    boolean isCurrentMember(long position) {
        return !sources.isEmpty() && getCurrentGroups().getGroupMask(position) != 0;
    }

    static List<Long> getPositions(ReplicaGroups groups) {
        return groups.getMembers().stream().map(Contact::getPosition).toList();
    }

    private static List<Contact> readGroup(ByteReader reader, List<Contact> contacts) {
        return reader.readList(() -> {
            int index = reader.readU16();
            if (index >= contacts.size()) {
                throw new MalformedMessageException(
                        "contact index is " + index + ", expected less than " + contacts.size());
            }
            return contacts.get(index);
        });
    }
}
