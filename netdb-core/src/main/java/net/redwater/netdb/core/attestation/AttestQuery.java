package net.redwater.netdb.core.attestation;

import net.redwater.netdb.core.directory.LookupQuery;
import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.RequestType;

/**
 * A proxy's query to a replica. The record is attached only if it is newer than {@code knownStamp}.
 *
 * @param lookupCount the lookups of the key that the proxy has received since it last asked this replica
 */
public record AttestQuery(Challenge challenge, VersionStamp knownStamp, int lookupCount) {
    static final int MAX_LOOKUP_COUNT = 0xffff;

    public static AttestQuery decode(byte[] payload) {
        ByteReader reader = RequestType.createReader(payload);
        Challenge challenge = new Challenge(RoutingKey.read(reader), reader.readBytes(MerkleTree.NODE_BYTES));
        AttestQuery query = new AttestQuery(challenge, VersionStamp.read(reader), reader.readU16());
        reader.requireEnd();
        return query;
    }

    public byte[] encode() {
        ByteWriter writer = RequestType.ATTEST.createWriter();
        challenge.routingKey().write(writer);
        knownStamp.write(writer.writeBytes(challenge.merkleRoot()));
        return writer.writeU16(lookupCount).toByteArray();
    }

    /** Returns the lookup whose answer is to be signed. */
    public LookupQuery toLookupQuery() {
        return new LookupQuery(challenge.routingKey(), knownStamp);
    }
}
