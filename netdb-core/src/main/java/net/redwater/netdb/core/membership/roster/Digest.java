package net.redwater.netdb.core.membership.roster;

import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;

/** The first 128 bits of a SHA-256 hash. */
public record Digest(long high, long low) {
    public static final int BYTES = 16;

    public static Digest compute(CryptoSuite crypto, byte[]... parts) {
        return read(new ByteReader(crypto.hashUnmetered(parts)));
    }

    public static Digest read(ByteReader reader) {
        return new Digest(reader.readLong(), reader.readLong());
    }

    public ByteWriter write(ByteWriter writer) {
        return writer.writeLong(high).writeLong(low);
    }
}
