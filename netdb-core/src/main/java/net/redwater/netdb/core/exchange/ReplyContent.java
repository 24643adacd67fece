package net.redwater.netdb.core.exchange;

import java.util.List;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.Envelope;
import net.redwater.netdb.core.wire.Extensions;

/**
 * The plaintext of a reply. A plain reply is its payload alone. Any other is an {@link Envelope} of a status byte and the payload, and
 * its sealed form says so.
 */
record ReplyContent(Status status, byte[] payload, Extensions extensions) {
    /** The ordinal is the wire code. */
    enum Status {
        SERVED,
        UNSUPPORTED
    }

    private static final List<Status> STATUS_VALUES = List.of(Status.values());

    static ReplyContent createUnsupported(Extensions extensions) {
        return new ReplyContent(Status.UNSUPPORTED, new byte[0], extensions);
    }

    /** Parses a reply that is not plain, or throws {@link MalformedMessageException}. An unknown status counts as UNSUPPORTED. */
    static ReplyContent decode(byte[] bytes) {
        Envelope envelope = Envelope.decode(bytes);
        ByteReader reader = new ByteReader(envelope.message());
        Status status = STATUS_VALUES.get(Math.min(reader.readU8(), STATUS_VALUES.size() - 1));
        return new ReplyContent(status, reader.readRemainingBytes(), envelope.extensions());
    }

    boolean isPlain() {
        return status == Status.SERVED && extensions.isEmpty();
    }

    byte[] encode() {
        if (isPlain()) {
            return payload;
        }
        ByteWriter writer = new ByteWriter(1 + payload.length).writeU8(STATUS_VALUES.indexOf(status));
        return new Envelope(writer.writeBytes(payload).toByteArray(), extensions).encode();
    }
}
