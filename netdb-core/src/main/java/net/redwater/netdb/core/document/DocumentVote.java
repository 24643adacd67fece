package net.redwater.netdb.core.document;

import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.Extensions;
import net.redwater.netdb.core.wire.MalformedMessageException;
import org.jspecify.annotations.Nullable;

/** The extension field of a poll's reply by which a router with operator keys states its document. */
public record DocumentVote(DocumentRank rank, ScheduleVote schedule) {
    /** A poll has a third as many bytes of padding, so that its reply may have this field (R13). */
    public static final int MAX_FIELD_BYTES = 33;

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
