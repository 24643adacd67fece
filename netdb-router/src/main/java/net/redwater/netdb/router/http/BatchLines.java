package net.redwater.netdb.router.http;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.Iterator;
import java.util.function.ObjIntConsumer;

/** Decodes the input of a batch, which has one element per line. */
public final class BatchLines {
    private BatchLines() {}

    /**
     * Passes each line that is not blank to {@code consumer}, with its number and without a byte order mark.
     *
     * @throws IllegalArgumentException with the line's number, if it is not UTF-8, is longer than a single request or {@code consumer} throws one
     */
    public static void forEachLine(byte[] bytes, ObjIntConsumer<String> consumer) {
        // Latin-1 has one character per byte, so a line's length is known before it is decoded.
        Iterator<String> rawLines =
                new String(bytes, StandardCharsets.ISO_8859_1).lines().iterator();
        for (int number = 1; rawLines.hasNext(); number++) {
            try {
                String text = decodeLine(rawLines.next());
                if (!text.isBlank()) {
                    consumer.accept(text, number);
                }
            } catch (IllegalArgumentException exception) {
                throw new IllegalArgumentException("line " + number + ": " + exception.getMessage(), exception);
            }
        }
    }

    private static String decodeLine(String rawLine) {
        if (rawLine.isEmpty()) {
            return rawLine;
        }
        if (rawLine.indexOf('\0') >= 0) {
            throw new IllegalArgumentException("it has zero bytes, as in UTF-16; expected UTF-8");
        }
        // A JSON tree takes up to 30 times the bytes of its text.
        if (rawLine.length() > RequestAggregator.MAX_BODY_BYTES) {
            throw new IllegalArgumentException("it has " + rawLine.length()
                    + " bytes, expected one service per line in at most " + RequestAggregator.MAX_BODY_BYTES);
        }
        try {
            String text = StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(ByteBuffer.wrap(rawLine.getBytes(StandardCharsets.ISO_8859_1)))
                    .toString();
            return text.startsWith("\uFEFF") ? text.substring(1) : text;
        } catch (CharacterCodingException exception) {
            throw new IllegalArgumentException("it has another encoding, expected UTF-8", exception);
        }
    }
}
