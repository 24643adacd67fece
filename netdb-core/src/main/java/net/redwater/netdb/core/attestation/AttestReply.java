package net.redwater.netdb.core.attestation;

import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;

/** A replica's reply to an {@link AttestQuery}. It asks the proxy not to query it for this key within {@code intervalMillis}. */
record AttestReply(Attestation attestation, int intervalMillis) {
    static final int BYTES = Attestation.BYTES + Short.BYTES;

    /** Parses {@code payload}, or throws {@link MalformedMessageException}, as it does for every refusal. */
    static AttestReply decode(byte[] payload) {
        ByteReader reader = new ByteReader(payload);
        AttestReply reply = new AttestReply(Attestation.read(reader), BatchWindow.read(reader));
        reader.requireEnd();
        return reply;
    }

    byte[] encode() {
        ByteWriter writer = new ByteWriter(BYTES);
        attestation.write(writer);
        return writer.writeU16(intervalMillis).toByteArray();
    }
}
