package net.redwater.netdb.router.config;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.stream.Stream;

/** Decodes input that has one element per line. */
public final class TextLines {
    private TextLines() {}

    /** Returns the lines of UTF-8 text without a byte order mark, or throws an {@link IllegalArgumentException} that names {@code sourceName}. */
    public static Stream<String> split(String sourceName, byte[] bytes) {
        String text;
        try {
            text = StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(ByteBuffer.wrap(bytes))
                    .toString();
        } catch (CharacterCodingException exception) {
            throw new IllegalArgumentException(sourceName + " has another encoding, expected UTF-8", exception);
        }
        if (text.indexOf('\0') >= 0) {
            throw new IllegalArgumentException(sourceName + " has zero bytes, as in UTF-16; expected UTF-8");
        }
        return text.lines().map(line -> line.startsWith("\uFEFF") ? line.substring(1) : line);
    }
}
