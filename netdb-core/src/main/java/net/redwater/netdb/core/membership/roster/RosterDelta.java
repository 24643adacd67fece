package net.redwater.netdb.core.membership.roster;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import org.jspecify.annotations.Nullable;

/** The difference between two rosters: at most one change per position, by unsigned position. */
public record RosterDelta(List<Change> changes) {
    static final RosterDelta EMPTY = new RosterDelta(List.of());

    /** Sets the entry at {@code position} to {@code member}, or removes it if {@code member} is null. */
    public record Change(long position, @Nullable Member member) {
        public static Change createListing(Member member) {
            return new Change(member.getPosition(), member);
        }

        public static Change createRemoval(long position) {
            return new Change(position, null);
        }
    }

    /** Sorts {@code changes}. Of several changes at one position, the last wins. */
    public static RosterDelta of(Collection<Change> changes) {
        Map<Long, Change> byPosition = new TreeMap<>(Long::compareUnsigned);
        changes.forEach(change -> byPosition.put(change.position(), change));
        return new RosterDelta(List.copyOf(byPosition.values()));
    }

    public static RosterDelta compute(Roster source, Roster target) {
        List<Change> changes = new ArrayList<>();
        source.getMembers()
                .forEachDifference(
                        target.getMembers(),
                        (previous, next) -> changes.add(
                                next == null
                                        ? Change.createRemoval(
                                                Objects.requireNonNull(previous).getPosition())
                                        : Change.createListing(next)));
        return new RosterDelta(changes);
    }

    public static RosterDelta decode(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        List<Change> changes = new ArrayList<>();
        while (reader.getRemaining() > 0) {
            Change change = reader.readBoolean()
                    ? Change.createListing(Member.read(reader))
                    : Change.createRemoval(reader.readLong());
            if (!changes.isEmpty()) {
                Roster.requireIncreasing(changes.get(changes.size() - 1).position(), change.position());
            }
            changes.add(change);
        }
        return new RosterDelta(changes);
    }

    public byte[] encode() {
        ByteWriter writer = new ByteWriter();
        for (Change change : changes) {
            if (change.member() == null) {
                writer.writeBoolean(false).writeLong(change.position());
            } else {
                change.member().write(writer.writeBoolean(true));
            }
        }
        return writer.toByteArray();
    }

    public RosterDelta intersectWith(RosterDelta other) {
        return new RosterDelta(
                changes.stream().filter(Set.copyOf(other.changes)::contains).toList());
    }

    public boolean isAppliedIn(Roster roster) {
        return changes.stream()
                .allMatch(change -> Objects.equals(change.member(), roster.findMember(change.position())));
    }

    public boolean affectsPosition(long position) {
        return changes.stream().anyMatch(change -> change.position() == position);
    }
}
