package net.redwater.netdb.core.membership.maintenance;

import java.util.ArrayList;
import java.util.List;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.membership.roster.Member;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;

/**
 * What a floodfill has recently verified. To the receiver it is only a list of things to check (R14).
 *
 * @param memberIds the entries whose announcements the floodfill has admitted
 * @param slotClockMillis the time of the clock by which the floodfill has dated {@code departures}
 * @param auditReports the positions of the members that fail its audits
 */
public record Gossip(
        List<Long> memberIds, List<DepartureReport> departures, long slotClockMillis, List<Long> auditReports) {
    /** This many IDs and reports together just fit in an attachment. */
    static final int MAX_ITEM_COUNT = 245;

    static final int MAX_AUDIT_REPORT_COUNT = 32;

    static final Gossip EMPTY = new Gossip(List.of(), List.of(), 0);

    /** The member at {@code position} is silent, and should be removed at the wall time {@code removalMillis}. It is {@code corroborated} if others find it silent too. */
    public record DepartureReport(long position, long removalMillis, boolean corroborated) {}

    public Gossip(List<Long> memberIds, List<DepartureReport> departures, long slotClockMillis) {
        this(memberIds, departures, slotClockMillis, List.of());
    }

    public static Gossip decode(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        List<Long> memberIds = new ArrayList<>();
        for (int count = reader.readBoundedU8("member ID count", MAX_ITEM_COUNT); count > 0; count--) {
            memberIds.add(reader.readLong());
        }
        List<DepartureReport> departures = new ArrayList<>();
        for (int count = reader.readBoundedU8("departure count", MAX_ITEM_COUNT); count > 0; count--) {
            departures.add(new DepartureReport(reader.readLong(), Member.readTime(reader), reader.readBoolean()));
        }
        long slotClockMillis = Member.readTime(reader);
        List<Long> auditReports = new ArrayList<>();
        while (reader.getRemaining() > 0 && auditReports.size() < MAX_AUDIT_REPORT_COUNT) {
            auditReports.add(reader.readLong());
        }
        reader.requireEnd();
        return new Gossip(memberIds, departures, slotClockMillis, auditReports);
    }

    /** The first two lists must have at most {@link #MAX_ITEM_COUNT} items. The first audit reports fill the rest of an attachment. */
    public byte[] encode() {
        ByteWriter writer = new ByteWriter().writeU8(memberIds.size());
        memberIds.forEach(writer::writeLong);
        writer.writeU8(departures.size());
        departures.forEach(report -> writer.writeLong(report.position())
                .writeLong(report.removalMillis())
                .writeBoolean(report.corroborated()));
        writer.writeLong(slotClockMillis);
        auditReports.stream()
                .limit(Math.min(MAX_AUDIT_REPORT_COUNT, (Request.MAX_BLOB_BYTES - writer.getLength()) / Long.BYTES))
                .forEach(writer::writeLong);
        return writer.toByteArray();
    }

    /** Returns a sum that does not depend on the order of the items, so peers that know the same skip the exchange. */
    long computeChecksum() {
        long checksum = 0;
        for (long memberId : memberIds) {
            checksum += memberId;
        }
        for (DepartureReport report : departures) {
            checksum += report.position() + report.removalMillis() + (report.corroborated() ? 1 : 0);
        }
        for (long position : auditReports) {
            checksum += position;
        }
        return checksum;
    }
}
