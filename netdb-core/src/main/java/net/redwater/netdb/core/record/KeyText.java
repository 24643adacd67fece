package net.redwater.netdb.core.record;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.Locale;
import java.util.OptionalInt;
import java.util.regex.Pattern;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.Checksums;
import org.bouncycastle.util.encoders.Base32;

/** The text forms of addresses and client keys: the base32 of a prefix, the payload and the CRC-32C of both. */
enum KeyText {
    SERVICE_ADDRESS("service address", "8da400", ServiceAddress.TEXT_LENGTH),
    CLIENT_KEY("client key", "8d852000", 64),
    CLIENT_PUBLIC_KEY("client public key", "8d84f000", 64),
    OPERATOR_KEY("operator key", "8d9cf000", 64);

    private static final Pattern ALPHABET = Pattern.compile("[a-zA-Z2-7]*");

    private final String description;

    /** Makes the texts start with "rwsa", "rwcs", "rwcp" and "rwop", and pads them to whole base32 characters. */
    private final String prefixHex;

    private final int length;

    KeyText(String description, String prefixHex, int length) {
        this.description = description;
        this.prefixHex = prefixHex;
        this.length = length;
    }

    String format(byte[] payload) {
        ByteWriter writer =
                new ByteWriter().writeBytes(HexFormat.of().parseHex(prefixHex)).writeBytes(payload);
        int checksum = Checksums.computeCrc32c(writer.toByteArray());
        return Base32.toBase32String(writer.writeInt(checksum).toByteArray()).toLowerCase(Locale.ROOT);
    }

    /** Returns the payload of {@code text} in any letter case, or throws an {@link IllegalArgumentException} that omits it. */
    byte[] parse(String text) {
        String characters = text.strip();
        // Such a character can be invisible, and is no part of a secret.
        OptionalInt nonAscii =
                characters.codePoints().filter(codePoint -> codePoint > '~').findFirst();
        if (nonAscii.isPresent()) {
            throw new IllegalArgumentException(
                    description + " has a character other than a-z and 2-7: U+%04X".formatted(nonAscii.getAsInt()));
        }
        if (characters.length() != length) {
            throw new IllegalArgumentException(
                    description + " has " + characters.length() + " characters, expected " + length);
        }
        if (!ALPHABET.matcher(characters).matches()) {
            throw new IllegalArgumentException(description + " has a character other than a-z and 2-7");
        }
        byte[] bytes = Base32.decode(characters.toUpperCase(Locale.ROOT));
        byte[] payload = Arrays.copyOfRange(bytes, prefixHex.length() / 2, bytes.length - Integer.BYTES);
        String expected = format(payload);
        if (!expected.equalsIgnoreCase(characters)) {
            throw new IllegalArgumentException(
                    description + " fails its checksum: a character is mistyped, or it does not start with "
                            + expected.substring(0, 4));
        }
        return payload;
    }
}
