package net.redwater.netdb.core.wire;

/**
 * A datagram, request or reply with its extensions. The first byte of a message is a type below 128. Its high bit says that the fields
 * and their {@code u8} length follow the message, so a message without fields costs nothing, and its offsets never change.
 */
public record Envelope(byte[] message, Extensions extensions) {
    /** The bit of the first byte that is set if fields follow the message. */
    public static final int EXTENDED_FLAG = 0x80;

    /** Separates the fields from the message, or throws {@link MalformedMessageException}. */
    public static Envelope decode(byte[] bytes) {
        if (bytes.length == 0 || (bytes[0] & EXTENDED_FLAG) == 0) {
            return new Envelope(bytes, Extensions.NONE);
        }
        int extensionBytes = Byte.toUnsignedInt(bytes[bytes.length - 1]);
        int messageBytes = bytes.length - 1 - extensionBytes;
        if (messageBytes < 1) {
            throw new MalformedMessageException(
                    "extensions have " + extensionBytes + " bytes, expected fewer than " + (bytes.length - 1));
        }
        ByteReader reader = new ByteReader(bytes);
        byte[] message = reader.readBytes(messageBytes);
        message[0] = (byte) (message[0] & ~EXTENDED_FLAG);
        return new Envelope(message, Extensions.read(reader, extensionBytes, Extensions.MAX_BYTES));
    }

    public byte[] encode() {
        if (extensions.isEmpty()) {
            return message;
        }
        ByteWriter writer = new ByteWriter(message.length + extensions.getByteCount() + 1).writeBytes(message);
        byte[] bytes =
                extensions.write(writer).writeU8(extensions.getByteCount()).toByteArray();
        bytes[0] = (byte) (bytes[0] | EXTENDED_FLAG);
        return bytes;
    }
}
