package net.redwater.netdb.router;

import java.util.Arrays;
import java.util.Base64;
import net.redwater.netdb.core.record.SignedRecord;

/**
 * A record as its owner has signed it, which one peer can pass to another for {@link Client#verifyRecord}. A service's body is still
 * encrypted, so the receiver needs the address too. Immutable.
 */
public final class EncodedRecord {
    private final byte[] bytes;

    private EncodedRecord(byte[] bytes) {
        this.bytes = bytes;
    }

    /**
     * Copies {@code bytes}, without verifying them.
     *
     * @throws IllegalArgumentException if they are too many for a record
     */
    public static EncodedRecord of(byte[] bytes) {
        if (bytes.length > SignedRecord.MAX_BYTES) {
            throw new IllegalArgumentException(
                    "signed record has " + bytes.length + " bytes, expected at most " + SignedRecord.MAX_BYTES);
        }
        return new EncodedRecord(bytes.clone());
    }

    /**
     * Reverses {@link #toBase64}, ignoring white space.
     *
     * @throws IllegalArgumentException if {@code text} is not base64, or too long
     */
    public static EncodedRecord parse(String text) {
        byte[] bytes;
        try {
            bytes = Base64.getDecoder().decode(text.replaceAll("\\s", ""));
        } catch (IllegalArgumentException exception) {
            throw new IllegalArgumentException(
                    "signed record is not base64; expected the signed_record field of a lookup's result", exception);
        }
        return of(bytes);
    }

    public byte[] toByteArray() {
        return bytes.clone();
    }

    public String toBase64() {
        return Base64.getEncoder().encodeToString(bytes);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof EncodedRecord record && Arrays.equals(bytes, record.bytes);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bytes);
    }

    /** Omits the bytes, which identify the owner. */
    @Override
    public String toString() {
        return "EncodedRecord[" + bytes.length + " bytes]";
    }
}
