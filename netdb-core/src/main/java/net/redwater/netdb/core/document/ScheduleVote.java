package net.redwater.netdb.core.document;

import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;

/** What a voter states about its {@link ChangeSchedule}: the checksums of all changes and of the due ones, and when it refuses calls. */
public record ScheduleVote(int checksum, int dueChecksum, RefusalInterval refusal) {
    /** The vote of a router that knows of no change. */
    public static final ScheduleVote NONE = new ScheduleVote(0, 0, RefusalInterval.NONE);

    static ScheduleVote read(ByteReader reader) {
        return new ScheduleVote(reader.readInt(), reader.readInt(), RefusalInterval.read(reader));
    }

    void write(ByteWriter writer) {
        refusal.write(writer.writeInt(checksum).writeInt(dueChecksum));
    }

    /** Returns whether two routers place and judge records alike for as long as a poll lasts. */
    boolean agreesWith(ScheduleVote other) {
        return checksum == other.checksum || dueChecksum == other.dueChecksum;
    }
}
