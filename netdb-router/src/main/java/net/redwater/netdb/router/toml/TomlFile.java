package net.redwater.netdb.router.toml;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Function;
import org.tomlj.Toml;
import org.tomlj.TomlParseError;
import org.tomlj.TomlParseResult;

/**
 * Reads a TOML document through a mapping function. The keys that the function asks for are the schema: any other
 * key is refused afterwards, so a misspelled setting never silently keeps its default.
 */
public final class TomlFile {
    private static final String BYTE_ORDER_MARK = "\uFEFF";

    private TomlFile() {}

    /**
     * Reads a UTF-8 file, with or without a byte order mark.
     *
     * @throws ConfigurationException for invalid syntax, a bad value, or a missing or unknown key
     */
    public static <T> T read(Path file, Function<TomlSection, T> mapper) throws IOException {
        try {
            return parse(file.toString(), Files.readString(file), mapper);
        } catch (CharacterCodingException exception) {
            throw new ConfigurationException(
                    file + ": not valid UTF-8; save the file with the UTF-8 encoding", exception);
        }
    }

    /** Like {@link #read}, for text in memory; {@code sourceName} starts each error message. */
    public static <T> T parse(String sourceName, String text, Function<TomlSection, T> mapper) {
        Location location = new Location(sourceName, 0, "");
        TomlParseResult document;
        try {
            document = Toml.parse(text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text);
        } catch (RuntimeException | AssertionError exception) {
            // The library's error recovery fails on some invalid inline tables and table headers.
            throw new ConfigurationException(sourceName + ": invalid TOML; check the brackets and braces", exception);
        }
        if (document.hasErrors()) {
            TomlParseError error = document.errors().get(0);
            throw location.withLine(error.position().line()).createError("invalid TOML: " + error.getMessage());
        }
        TomlSection root = new TomlSection(document, location);
        T result = mapper.apply(root);
        root.rejectUnknownKeys();
        return result;
    }

    /** Returns {@code text} as a TOML string literal. */
    static String quoteString(String text) {
        return "\"" + Toml.tomlEscape(text) + "\"";
    }
}
