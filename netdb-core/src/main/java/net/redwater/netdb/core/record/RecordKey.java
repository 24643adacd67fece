package net.redwater.netdb.core.record;

import java.util.HexFormat;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;

/** The SHA-256 of a record's type and public key. As a {@link LookupTarget} it names a router. */
public record RecordKey(long word0, long word1, long word2, long word3) implements LookupTarget {
    public static final int BYTES = 32;
    static final int TEXT_LENGTH = 2 * BYTES;

    public static RecordKey derive(CryptoSuite crypto, RecordType type, byte[] publicKey) {
        return read(new ByteReader(crypto.hash(new byte[] {(byte) type.getCode()}, publicKey)));
    }

    public static RecordKey read(ByteReader reader) {
        return new RecordKey(reader.readLong(), reader.readLong(), reader.readLong(), reader.readLong());
    }

    /** Parses 64 hexadecimal digits, or throws {@link IllegalArgumentException}. */
    public static RecordKey parse(String text) {
        String digits = text.strip();
        if (digits.length() != TEXT_LENGTH) {
            throw new IllegalArgumentException(
                    "router key has " + digits.length() + " characters, expected " + TEXT_LENGTH);
        }
        if (!digits.chars().allMatch(HexFormat::isHexDigit)) {
            throw new IllegalArgumentException("router key has a character other than 0-9 and a-f");
        }
        return read(new ByteReader(HexFormat.of().parseHex(digits)));
    }

    public void write(ByteWriter writer) {
        writer.writeLong(word0).writeLong(word1).writeLong(word2).writeLong(word3);
    }

    public byte[] toByteArray() {
        ByteWriter writer = new ByteWriter(BYTES);
        write(writer);
        return writer.toByteArray();
    }

    /** Returns the first 64 bits, which are a router's position in the key space. */
    public long getPosition() {
        return word0;
    }

    @Override
    public RecordKey getKey() {
        return this;
    }

    @Override
    public RecordType getRecordType() {
        return RecordType.ROUTER;
    }

    @Override
    public String toString() {
        return HexFormat.of().formatHex(toByteArray());
    }
}
