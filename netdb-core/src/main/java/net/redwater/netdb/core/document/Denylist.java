package net.redwater.netdb.core.document;

import java.util.Collections;
import java.util.List;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;

/**
 * The routers that may not be floodfills.
 *
 * @param positions the first 8 bytes of their router keys, which no two floodfills share
 */
public record Denylist(List<Long> positions, List<AddressRange> ranges) {
    public static final Denylist EMPTY = new Denylist(List.of(), List.of());

    private static final int MAX_SHARE_DIVISOR = 20;

    public Denylist {
        positions = positions.stream().distinct().sorted().toList();
        ranges = ranges.stream().distinct().toList();
    }

    static Denylist read(ByteReader reader) {
        return new Denylist(reader.readList(reader::readLong), reader.readList(() -> AddressRange.read(reader)));
    }

    /** Returns how many members of {@code table} a denylist may match: 5%. One that matches more removes none. */
    public static int getMaxMemberCount(FloodfillTable table) {
        return table.size() / MAX_SHARE_DIVISOR;
    }

    void write(ByteWriter writer) {
        writer.writeList(positions, writer::writeLong).writeList(ranges, range -> range.write(writer));
    }

    public boolean matches(Contact contact) {
        return Collections.binarySearch(positions, contact.getPosition()) >= 0
                || (!ranges.isEmpty() && ranges.stream().anyMatch(range -> range.contains(contact.endpoint())));
    }

    public long countMembers(FloodfillTable table) {
        return table.getFloodfills().stream()
                .filter(member -> matches(member.contact()))
                .count();
    }
}
