package net.redwater.netdb.core.floodfill;

import net.redwater.netdb.core.catchup.WriteToken;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;

/**
 * The payload of one page. Its attachment has the sized {@link Coverage} if that was requested, and then the versions. Those of retirements come last.
 *
 * @param cursor the sequence number up to which the log has been listed
 * @param retirementCursor the same for the retirements
 * @param retirementOffset the index in the attachment at which those begin
 * @param attached whether there is an attachment, so that a lost one is not taken for an empty one
 */
record ReconcileReply(
        WriteToken.Exchange tokens,
        long logId,
        long cursor,
        long retirementCursor,
        int retirementOffset,
        ReconcileQuery.Comparison comparison,
        boolean lastPage,
        boolean attached) {
    static ReconcileReply decode(byte[] payload) {
        ByteReader reader = new ByteReader(payload);
        ReconcileReply reply = new ReconcileReply(
                WriteToken.Exchange.read(reader),
                reader.readLong(),
                reader.readLong(),
                reader.readLong(),
                reader.readU16(),
                ReconcileQuery.Comparison.read(reader),
                reader.readBoolean(),
                reader.readBoolean());
        reader.requireEnd();
        return reply;
    }

    byte[] encode() {
        ByteWriter writer = new ByteWriter();
        tokens.write(writer);
        comparison.write(writer.writeLong(logId)
                .writeLong(cursor)
                .writeLong(retirementCursor)
                .writeU16(retirementOffset));
        return writer.writeBoolean(lastPage).writeBoolean(attached).toByteArray();
    }
}
