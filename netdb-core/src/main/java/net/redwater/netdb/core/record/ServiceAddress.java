package net.redwater.netdb.core.record;

import java.util.Locale;
import java.util.regex.Pattern;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.Checksums;
import org.bouncycastle.util.encoders.Base32;

/**
 * What a client needs to find and read a service's record: its key and the 128-bit secret that encrypts its body.
 * {@link #toString} returns the complete address, so an address must not be logged.
 */
public record ServiceAddress(RecordKey key, long secretHigh, long secretLow) implements LookupTarget {
    static final int TEXT_LENGTH = 88;

    /** Makes every address start with "rwsa", and pads it to whole base32 characters. */
    private static final byte[] FORMAT_PREFIX = {(byte) 0x8d, (byte) 0xa4, 0x00};

    private static final Pattern ALPHABET = Pattern.compile("[a-zA-Z2-7]*");

    /** Parses an address in any letter case, or throws {@link IllegalArgumentException}. */
    public static ServiceAddress parse(String text) {
        String characters = text.strip();
        if (characters.length() != TEXT_LENGTH) {
            throw new IllegalArgumentException(
                    "service address has " + characters.length() + " characters, expected " + TEXT_LENGTH);
        }
        if (!ALPHABET.matcher(characters).matches()) {
            throw new IllegalArgumentException("service address has a character other than a-z and 2-7");
        }
        ByteReader reader =
                new ByteReader(Base32.decode(characters.toUpperCase(Locale.ROOT))).skip(FORMAT_PREFIX.length);
        ServiceAddress address = new ServiceAddress(RecordKey.read(reader), reader.readLong(), reader.readLong());
        if (!address.toString().equalsIgnoreCase(characters)) {
            throw new IllegalArgumentException("service address fails its checksum: a character is mistyped");
        }
        return address;
    }

    @Override
    public RecordKey getKey() {
        return key;
    }

    @Override
    public RecordType getRecordType() {
        return RecordType.SERVICE;
    }

    byte[] getSecret() {
        return new ByteWriter(16).writeLong(secretHigh).writeLong(secretLow).toByteArray();
    }

    @Override
    public String toString() {
        ByteWriter writer = new ByteWriter()
                .writeBytes(FORMAT_PREFIX)
                .writeBytes(key.toByteArray())
                .writeBytes(getSecret());
        int checksum = Checksums.computeCrc32c(writer.toByteArray());
        return Base32.toBase32String(writer.writeInt(checksum).toByteArray()).toLowerCase(Locale.ROOT);
    }
}
