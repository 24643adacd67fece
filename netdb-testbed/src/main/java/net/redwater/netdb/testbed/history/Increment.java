package net.redwater.netdb.testbed.history;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;

/**
 * What one router has recorded since its previous increment, so that its history can outlive its process.
 *
 * @param first whether this is the first increment of a process
 * @param openState replaces that of the previous increment of the same process
 */
record Increment(
        int routerIndex,
        boolean first,
        List<Operation> lookups,
        List<Operation> publishes,
        byte[] replicaEntries,
        byte[] removalEntries,
        byte[] trafficEntries,
        OpenState openState) {

    private static final List<Leak.Kind> LEAK_KINDS = List.of(Leak.Kind.values());

    /** The part of a history that is not append-only: pending operations, and leaks with their counts so far. */
    record OpenState(List<Operation> lookups, List<Operation> publishes, List<Leak> leaks) {
        static final OpenState EMPTY = new OpenState(List.of(), List.of(), List.of());
    }

    static Increment decode(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        Increment increment = new Increment(
                reader.readInt(),
                reader.readBoolean(),
                OperationLog.decode(readSection(reader)),
                OperationLog.decode(readSection(reader)),
                readSection(reader),
                readSection(reader),
                readSection(reader),
                new OpenState(
                        OperationLog.decode(readSection(reader)),
                        OperationLog.decode(readSection(reader)),
                        readLeaks(reader)));
        reader.requireEnd();
        return increment;
    }

    byte[] encode() {
        ByteWriter writer = new ByteWriter().writeU32(routerIndex).writeBoolean(first);
        for (byte[] section : List.of(
                OperationLog.encode(lookups),
                OperationLog.encode(publishes),
                replicaEntries,
                removalEntries,
                trafficEntries,
                OperationLog.encode(openState.lookups()),
                OperationLog.encode(openState.publishes()))) {
            writer.writeU32(section.length).writeBytes(section);
        }
        writer.writeU8(openState.leaks().size());
        for (Leak leak : openState.leaks()) {
            writer.writeU8(LEAK_KINDS.indexOf(leak.kind()))
                    .writeLong(leak.count())
                    .writeLong(leak.firstTimeMicros())
                    .writeSizedBytes(leak.detail().getBytes(StandardCharsets.UTF_8));
        }
        return writer.toByteArray();
    }

    static byte[] readSection(ByteReader reader) {
        return reader.readBytes((int) Math.min(reader.readU32(), Integer.MAX_VALUE));
    }

    private static List<Leak> readLeaks(ByteReader reader) {
        List<Leak> leaks = new ArrayList<>();
        for (int remainingCount = reader.readU8(); remainingCount > 0; remainingCount--) {
            leaks.add(new Leak(
                    LEAK_KINDS.get(reader.readBoundedU8("leak kind", LEAK_KINDS.size() - 1)),
                    reader.readLong(),
                    reader.readLong(),
                    new String(reader.readSizedBytes(), StandardCharsets.UTF_8)));
        }
        return leaks;
    }
}
