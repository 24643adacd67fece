package net.redwater.netdb.router;

import java.time.Instant;
import net.redwater.netdb.core.record.Delegation;
import net.redwater.netdb.core.record.RecordBody;
import net.redwater.netdb.core.record.RecordHeader;

/**
 * The outcome of a lookup. No crash, pause or partition makes a result stale. It is {@code confirmed} if it also holds against
 * 2 lying replicas, and against Sybils that own the key's closest group.
 */
public sealed interface LookupResult permits LookupResult.Found, LookupResult.NotFound, Failure {
    /**
     * The newest version.
     *
     * @param body a {@code ServiceRecord} for an address, a {@code RouterRecord} for a key
     * @param signedRecord what a peer needs for {@link Client#verifyRecord}
     */
    record Found(boolean confirmed, long version, Instant expiresAt, RecordBody body, EncodedRecord signedRecord)
            implements LookupResult {
        /** Returns the owner's Ed25519 public key, 32 bytes, whose hash is the record's key. For a service that is its master key. */
        public byte[] getPublicKey() {
            return readHeader().publicKey();
        }

        /** Returns the Ed25519 public key that has signed this version: the owner's, or one that it has delegated to a host. */
        public byte[] getSigningKey() {
            RecordHeader header = readHeader();
            Delegation delegation = header.delegation();
            return delegation == null ? header.publicKey() : delegation.signingKey();
        }

        private RecordHeader readHeader() {
            return RecordHeader.decode(signedRecord.toByteArray());
        }
    }

    /** Nothing was published, or the newest version has expired or was withdrawn. */
    record NotFound(boolean confirmed) implements LookupResult {}
}
