package net.redwater.netdb.core.membership;

import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;

/** The first 128 bits of a SHA-256 hash. */
record Digest(long high, long low) {
    static final int BYTES = 16;

    static Digest compute(CryptoSuite crypto, byte[]... parts) {
        return read(new ByteReader(crypto.hash(parts)));
    }

    static Digest read(ByteReader reader) {
        return new Digest(reader.readLong(), reader.readLong());
    }

    ByteWriter write(ByteWriter writer) {
        return writer.writeLong(high).writeLong(low);
    }
}
