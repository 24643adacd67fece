package net.redwater.netdb.core.floodfill;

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
 * @param isRestart whether only a restart opened the gap, which may have been a rollback. The next start opens such gaps
 *     again, so they are not stored.
 * @param startMillis the monotonic time from which every save counts this replica's own acknowledgment or none. Only sessions
 *     that start later are evidence.
 * @param sources the groups that can be read, the current ones last; empty if the region has too many different groups
 * @param awaitedPositions further floodfills that may hold a version which no member of {@code sources} has
 */
record Gap(
        KeyRegion region,
        int groupMask,
        int maxGroupSize,
        boolean isRestart,
        long startMillis,
        List<ReplicaGroups> sources,
        Set<Long> awaitedPositions) {
    static final int MAX_AWAITED_COUNT = 32;

    private static final int MAX_SOURCE_COUNT = 4;

    /** {@code contacts} resolves the indexes of the members. The stored time is the gap's age if that is negative, and else 0. */
    static Gap read(ByteReader reader, List<Contact> contacts, long nowMillis) {
        return new Gap(
                KeyRegion.read(reader),
                reader.readU8(),
                reader.readU8(),
                false,
                nowMillis - reader.readLong(),
                reader.readList(() -> new ReplicaGroups(readGroup(reader, contacts), readGroup(reader, contacts))),
                new LinkedHashSet<>(reader.readList(reader::readLong)));
    }

    void write(ByteWriter writer, List<Contact> contacts, long nowMillis) {
        assert !isRestart;
        region.write(writer);
        writer.writeU8(groupMask).writeU8(maxGroupSize).writeLong(Math.min(0, nowMillis - startMillis));
        writer.writeList(sources, groups -> {
            writer.writeList(groups.closest(), member -> writer.writeU16(contacts.indexOf(member)));
            writer.writeList(groups.senior(), member -> writer.writeU16(contacts.indexOf(member)));
        });
        writer.writeList(awaitedPositions, writer::writeLong);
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
        return new Gap(subregion, groupMask, maxGroupSize, isRestart, startMillis, newSources, awaitedPositions)
                .withAwaitedPositions(droppedPositions);
    }

    Gap withAwaitedPositions(Collection<Long> positions) {
        Set<Long> merged = Stream.concat(awaitedPositions.stream(), positions.stream())
                .distinct()
                .limit(MAX_AWAITED_COUNT)
                .collect(Collectors.toCollection(LinkedHashSet::new));
        assert merged.containsAll(awaitedPositions);
        return new Gap(region, groupMask, maxGroupSize, isRestart, startMillis, sources, merged);
    }

    /** Returns a gap over {@code subregion} that no read can close, so that it lasts for the retention. */
    Gap withoutSources(KeyRegion subregion) {
        return new Gap(subregion, groupMask, maxGroupSize, isRestart, startMillis, List.of(), Set.of());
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
