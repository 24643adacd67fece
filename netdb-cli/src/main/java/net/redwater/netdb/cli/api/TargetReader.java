package net.redwater.netdb.cli.api;

import java.io.IOException;
import java.io.LineNumberReader;
import java.io.Reader;
import java.util.function.UnaryOperator;
import net.redwater.netdb.core.record.LookupTarget;
import org.jspecify.annotations.Nullable;

/** Reads one lookup target per line, in constant memory. It skips blank lines, and comments from a {@code #} on. */
final class TargetReader {
    private static final int MAX_LINE_LENGTH = 1024;
    private static final char BYTE_ORDER_MARK = '\uFEFF';

    /** A line that is not blank. {@code number} counts all lines, from 1. */
    sealed interface Line {
        long number();

        record Valid(long number, LookupTarget target) implements Line {
            /** Omits the target, which is a secret. */
            @Override
            public String toString() {
                return "line " + number;
            }
        }

        /** {@code message} does not quote the line, which may hold a secret. */
        record Invalid(long number, String message) implements Line {}
    }

    /** It turns every kind of line break into a line feed. */
    private final LineNumberReader input;

    private final UnaryOperator<LookupTarget> authorizer;
    private long lineCount;

    TargetReader(Reader input, UnaryOperator<LookupTarget> authorizer) {
        this.input = new LineNumberReader(input);
        this.authorizer = authorizer;
    }

    /** Returns null at the end of the input. */
    @Nullable
    Line readLine() throws IOException {
        for (String text = readText(); text != null; text = readText()) {
            lineCount++;
            if (!text.isBlank() || text.length() > MAX_LINE_LENGTH) {
                return parseLine(text);
            }
        }
        return null;
    }

    private Line parseLine(String text) {
        if (text.length() > MAX_LINE_LENGTH) {
            return new Line.Invalid(
                    lineCount,
                    "the line has over " + MAX_LINE_LENGTH + " characters, expected one address or router key");
        }
        if (text.indexOf(0) >= 0) {
            return new Line.Invalid(lineCount, "the line has NUL characters, as in UTF-16; expected UTF-8");
        }
        try {
            return new Line.Valid(lineCount, authorizer.apply(LookupTarget.parse(text)));
        } catch (IllegalArgumentException exception) {
            return new Line.Invalid(lineCount, String.valueOf(exception.getMessage()));
        }
    }

    /** Returns the next line without its comment, cut one character beyond the limit. Concatenated files have a byte order mark each. */
    private @Nullable String readText() throws IOException {
        int character = input.read();
        if (character < 0) {
            return null;
        }
        StringBuilder text = new StringBuilder();
        boolean isComment = false;
        for (; character >= 0 && character != '\n'; character = input.read()) {
            isComment |= character == '#';
            if (!isComment && character != BYTE_ORDER_MARK && text.length() <= MAX_LINE_LENGTH) {
                text.append((char) character);
            }
        }
        return text.toString();
    }
}
