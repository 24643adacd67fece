package net.redwater.netdb.core.membership.roster;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * An immutable invertible Bloom filter of a roster's entries. Two sketches reveal the positions at which their rosters
 * differ, if these are at most about 50, whatever the rosters' size and history.
 *
 * <p>Each entry is XORed into one cell of each partition. Entries can be crafted to cancel each other, so the result is
 * only a hint, to be checked against a roster's digest.
 */
public final class RosterSketch {
    private static final int PARTITION_COUNT = 4;
    private static final int CELLS_PER_PARTITION = 21;

    /** At 12 bytes each, this many just fit in a query. */
    private static final int CELL_COUNT = PARTITION_COUNT * CELLS_PER_PARTITION;

    private static final int FINGERPRINT_MASK = 0xffff;

    static final RosterSketch EMPTY = new RosterSketch();

    private final long[] positions = new long[CELL_COUNT];

    /** An entry's tag is a 16-bit checksum, which shows that it is alone in a cell, and a 16-bit fingerprint of its ID. */
    private final int[] tags = new int[CELL_COUNT];

    private RosterSketch() {}

    /** Returns the sketch of this one's roster without {@code removed}, and with {@code added}. */
    RosterSketch toggleMembers(CryptoSuite crypto, List<Member> removed, List<Member> added) {
        RosterSketch sketch = computeDifference(EMPTY);
        Stream.concat(removed.stream(), added.stream())
                .forEach(member ->
                        sketch.toggleEntry(Entry.of(crypto, member.getPosition(), (int) member.computeId(crypto))));
        return sketch;
    }

    public static RosterSketch read(ByteReader reader) {
        RosterSketch sketch = new RosterSketch();
        for (int index = 0; index < CELL_COUNT; index++) {
            sketch.positions[index] = reader.readLong();
            sketch.tags[index] = reader.readInt();
        }
        return sketch;
    }

    public ByteWriter write(ByteWriter writer) {
        for (int index = 0; index < CELL_COUNT; index++) {
            writer.writeLong(positions[index]).writeInt(tags[index]);
        }
        return writer;
    }

    /**
     * Returns the delta from this sketch's roster to {@code target}, or null if it differs in too many entries from that and from each of
     * {@code versions}. The delta can have changes without effect.
     */
    public @Nullable RosterDelta findDelta(CryptoSuite crypto, Roster target, List<Roster> versions) {
        RosterDelta delta = findDelta(crypto, target);
        for (int index = 0; delta == null && index < versions.size(); index++) {
            RosterDelta first = findDelta(crypto, versions.get(index));
            if (first != null) {
                RosterDelta second = RosterDelta.compute(versions.get(index), target);
                delta = RosterDelta.of(Stream.concat(first.changes().stream(), second.changes().stream())
                        .toList());
            }
        }
        return delta;
    }

    /** Returns the delta from this sketch's roster to {@code target}, or null if they differ in too many entries. */
    public @Nullable RosterDelta findDelta(CryptoSuite crypto, Roster target) {
        RosterSketch difference = computeDifference(target.getSketch());
        // A difference that leaves no cell empty is nearly always too large, and finding that out takes a hash per
        // cell.
        return IntStream.range(0, CELL_COUNT).anyMatch(difference::isCellEmpty)
                ? difference.extractDelta(crypto, target)
                : null;
    }

    private RosterSketch computeDifference(RosterSketch other) {
        RosterSketch difference = new RosterSketch();
        Arrays.setAll(difference.positions, index -> positions[index] ^ other.positions[index]);
        Arrays.setAll(difference.tags, index -> tags[index] ^ other.tags[index]);
        return difference;
    }

    /** Empties this difference of two sketches by removing entries that are alone in a cell, which can isolate others. */
    private @Nullable RosterDelta extractDelta(CryptoSuite crypto, Roster target) {
        List<RosterDelta.Change> changes = new ArrayList<>();
        Queue<Integer> uncheckedIndexes = new ArrayDeque<>();
        IntStream.range(0, CELL_COUNT).forEach(uncheckedIndexes::add);
        // Each genuine entry empties a cell for good, but a crafted sketch could cycle.
        while (!uncheckedIndexes.isEmpty() && changes.size() < CELL_COUNT) {
            int index = uncheckedIndexes.remove();
            Entry entry = isCellEmpty(index) ? null : Entry.of(crypto, positions[index], tags[index]);
            if (entry != null && entry.tag() == tags[index]) {
                toggleEntry(entry);
                IntStream.range(0, PARTITION_COUNT).map(entry::getCellIndex).forEach(uncheckedIndexes::add);
                changes.add(new RosterDelta.Change(entry.position(), target.findMember(entry.position())));
            }
        }
        return IntStream.range(0, CELL_COUNT).allMatch(this::isCellEmpty) ? RosterDelta.of(changes) : null;
    }

    private boolean isCellEmpty(int index) {
        return positions[index] == 0 && tags[index] == 0;
    }

    private void toggleEntry(Entry entry) {
        for (int partitionIndex = 0; partitionIndex < PARTITION_COUNT; partitionIndex++) {
            int index = entry.getCellIndex(partitionIndex);
            positions[index] ^= entry.position();
            tags[index] ^= entry.tag();
        }
    }

    private record Entry(long position, int tag, long cellSelector) {
        /** Only the low 16 bits of {@code fingerprintSource} count. */
        static Entry of(CryptoSuite crypto, long position, int fingerprintSource) {
            int fingerprint = fingerprintSource & FINGERPRINT_MASK;
            Digest digest = Digest.compute(
                    crypto,
                    new ByteWriter().writeLong(position).writeU16(fingerprint).toByteArray());
            return new Entry(position, ((int) digest.low() << Short.SIZE) | fingerprint, digest.high());
        }

        int getCellIndex(int partitionIndex) {
            int selector = Short.toUnsignedInt((short) (cellSelector >>> (Short.SIZE * partitionIndex)));
            return partitionIndex * CELLS_PER_PARTITION + selector % CELLS_PER_PARTITION;
        }
    }
}
