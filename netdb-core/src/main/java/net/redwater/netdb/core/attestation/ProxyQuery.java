package net.redwater.netdb.core.attestation;

import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.RequestType;

/**
 * A client's query to a proxy. Attestations that cover {@code nonce} were signed after the client drew it (R10).
 *
 * @param knownStamp the stamp of a record that the client holds, so that the answer can omit it
 * @param pullPercent how likely the answer is to be pulled, since a client may ask more proxies than it needs
 */
public record ProxyQuery(RoutingKey routingKey, byte[] nonce, VersionStamp knownStamp, int pullPercent) {
    public static final int NONCE_BYTES = 16;

    public static ProxyQuery decode(byte[] payload) {
        ByteReader reader = RequestType.createReader(payload);
        ProxyQuery query = new ProxyQuery(
                RoutingKey.read(reader),
                reader.readBytes(NONCE_BYTES),
                VersionStamp.read(reader),
                reader.readBoundedU8("pull percent", 100));
        reader.requireEnd();
        return query;
    }

    /** Returns the number of lookups that this query counts as. A client cannot claim less than half of one. */
    double getWeight() {
        return Math.max(0.5, pullPercent / 100.0);
    }

    public byte[] encode() {
        ByteWriter writer = RequestType.PROXY.createWriter();
        routingKey.write(writer);
        knownStamp.write(writer.writeBytes(nonce));
        return writer.writeU8(pullPercent).toByteArray();
    }
}
