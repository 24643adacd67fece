package net.redwater.netdb.core.exchange;

import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.MalformedMessageException;

/** Unsigned 32-bit LEB128 integers. Most lengths and masks of a lookup take one or two bytes in this form. */
final class Varints {
    static final int MAX_BYTES = 5;

    private static final int GROUP_BITS = 7;
    private static final int CONTINUATION_BIT = 1 << GROUP_BITS;
    private static final int GROUP_MASK = CONTINUATION_BIT - 1;

    private Varints() {}

    static void writeInt(ByteWriter writer, int value) {
        int remainingBits = value;
        while (remainingBits >>> GROUP_BITS != 0) {
            writer.writeU8((remainingBits & GROUP_MASK) | CONTINUATION_BIT);
            remainingBits >>>= GROUP_BITS;
        }
        writer.writeU8(remainingBits);
    }

    static int readInt(ByteReader reader) {
        int value = 0;
        for (int index = 0; index < MAX_BYTES; index++) {
            int group = reader.readU8();
            value |= (group & GROUP_MASK) << (index * GROUP_BITS);
            if (group < CONTINUATION_BIT) {
                return value;
            }
        }
        throw new MalformedMessageException("varint is longer than " + MAX_BYTES + " bytes");
    }

    static void writeCiphertext(ByteWriter writer, byte[] ciphertext) {
        writeInt(writer, ciphertext.length);
        writer.writeBytes(ciphertext);
    }

    /** Reads a length and a ciphertext whose plaintext has at most {@code maxPlaintextBytes}. */
    static byte[] readCiphertext(ByteReader reader, int maxPlaintextBytes) {
        int length = readInt(reader);
        int maxLength = maxPlaintextBytes + CryptoSuite.TAG_BYTES;
        if (length < CryptoSuite.TAG_BYTES || length > maxLength) {
            throw new MalformedMessageException(
                    "ciphertext length is " + length + ", expected " + CryptoSuite.TAG_BYTES + " to " + maxLength);
        }
        return reader.readBytes(length);
    }
}
