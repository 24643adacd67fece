package net.redwater.netdb.core.document;

import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.RequestType;
import org.jspecify.annotations.Nullable;

/**
 * Asks for a document, or offers one as the upload. The reply is the receiver's rank after any upload is durable.
 *
 * @param index the document to attach, by its index in the chain, or {@link #NO_INDEX}
 * @param offeredRank that of the sender's chain if the request has an upload, and else null
 */
public record DocumentRequest(int index, @Nullable DocumentRank offeredRank) {
    static final int NO_INDEX = 255;

    public static DocumentRequest decode(byte[] payload) {
        ByteReader reader = RequestType.createReader(payload);
        DocumentRequest request =
                new DocumentRequest(reader.readU8(), reader.getRemaining() == 0 ? null : DocumentRank.read(reader));
        reader.requireEnd();
        return request;
    }

    public byte[] encode() {
        ByteWriter writer = RequestType.DOCUMENT.createWriter().writeU8(index);
        return (offeredRank == null ? writer : offeredRank.write(writer)).toByteArray();
    }
}
