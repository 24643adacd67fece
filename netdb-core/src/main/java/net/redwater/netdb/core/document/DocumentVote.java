package net.redwater.netdb.core.document;

import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.Extensions;
import net.redwater.netdb.core.wire.MalformedMessageException;
import org.jspecify.annotations.Nullable;

/** The extension field of a poll's reply by which a router with operator keys states its document. */
public record DocumentVote(DocumentRank rank, ScheduleVote schedule) {
    /** The field takes up to 31 bytes, and a reply may have three times the size of its request (R13). */
    public static final int POLL_PADDING_BYTES = 11;

    /** Returns null if {@code extensions} have no such field, or a malformed one. */
    public static @Nullable DocumentVote find(Extensions extensions) {
        byte[] field = extensions.findField(Extensions.DOCUMENT_TAG);
        try {
            return field == null ? null : decode(field);
        } catch (MalformedMessageException exception) {
            return null;
        }
    }

    public static DocumentVote decode(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        DocumentVote vote = new DocumentVote(
                DocumentRank.read(reader), reader.getRemaining() == 0 ? ScheduleVote.NONE : ScheduleVote.read(reader));
        reader.requireEnd();
        return vote;
    }

    public byte[] encode() {
        ByteWriter writer = rank.write(new ByteWriter());
        if (!schedule.equals(ScheduleVote.NONE)) {
            schedule.write(writer);
        }
        return writer.toByteArray();
    }
}
