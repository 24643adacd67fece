package net.redwater.netdb.core.floodfill;

import net.redwater.netdb.core.catchup.WriteToken;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.RequestType;

/** Shows a floodfill one of its own tokens, which is authentic whoever sends it. The reply is empty. */
record ProofQuery(WriteToken token) {
    static ProofQuery decode(byte[] payload) {
        ByteReader reader = RequestType.createReader(payload);
        ProofQuery query = new ProofQuery(WriteToken.read(reader));
        reader.requireEnd();
        return query;
    }

    byte[] encode() {
        ByteWriter writer = RequestType.PROOF.createWriter();
        token.write(writer);
        return writer.toByteArray();
    }
}
