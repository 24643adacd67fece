package net.redwater.netdb.core.routing;

import java.util.Arrays;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.RouterIdentity;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.Endpoint;
import org.jspecify.annotations.Nullable;

/** What it takes to send a router an encrypted message. Compared by value. */
public record Contact(RecordKey routerKey, byte[] encryptionKey, Endpoint endpoint) {
    public static Contact of(RouterIdentity identity, Endpoint endpoint) {
        return new Contact(identity.key(), identity.encryptionKeyPair().getPublicKey(), endpoint);
    }

    public static Contact read(ByteReader reader) {
        return new Contact(RecordKey.read(reader), reader.readBytes(CryptoSuite.KEY_BYTES), Endpoint.read(reader));
    }

    public void write(ByteWriter writer) {
        routerKey.write(writer);
        endpoint.write(writer.writeBytes(encryptionKey));
    }

    public int getByteCount() {
        return RecordKey.BYTES + CryptoSuite.KEY_BYTES + endpoint.getByteCount();
    }

    public long getPosition() {
        return routerKey.getPosition();
    }

    @Override
    public boolean equals(@Nullable Object object) {
        return object instanceof Contact other
                && routerKey.equals(other.routerKey)
                && endpoint.equals(other.endpoint)
                && Arrays.equals(encryptionKey, other.encryptionKey);
    }

    @Override
    public int hashCode() {
        return routerKey.hashCode();
    }

    @Override
    public String toString() {
        return routerKey + "@" + endpoint;
    }
}
