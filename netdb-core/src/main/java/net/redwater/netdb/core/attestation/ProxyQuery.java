package net.redwater.netdb.core.attestation;

import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.RequestType;

/** A client's query to a proxy. Attestations that cover {@code nonce} were signed after the client drew it (R10). */
public record ProxyQuery(RoutingKey routingKey, byte[] nonce) {
    public static final int NONCE_BYTES = 16;

    public static ProxyQuery decode(byte[] payload) {
        ByteReader reader = RequestType.createReader(payload);
        ProxyQuery query = new ProxyQuery(RoutingKey.read(reader), reader.readBytes(NONCE_BYTES));
        reader.requireEnd();
        return query;
    }

    public byte[] encode() {
        ByteWriter writer = RequestType.PROXY.createWriter();
        routingKey.write(writer);
        return writer.writeBytes(nonce).toByteArray();
    }
}
