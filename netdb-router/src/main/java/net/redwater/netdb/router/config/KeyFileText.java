package net.redwater.netdb.router.config;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import net.redwater.netdb.router.toml.ConfigurationException;

/** Decodes the files that hold keys. Keys are ASCII, so a comment beside one may be in any encoding that extends it. */
final class KeyFileText {
    private KeyFileText() {}

    /** Returns the text of {@code file} without byte order marks. */
    static String readText(Path file) throws IOException {
        String text = new String(Files.readAllBytes(file), StandardCharsets.UTF_8);
        if (text.indexOf('\0') >= 0) {
            throw new ConfigurationException(
                    file + ": contains zero bytes, so it is UTF-16 or damaged; expected the UTF-8 encoding");
        }
        return text.replace("\uFEFF", "");
    }
}
