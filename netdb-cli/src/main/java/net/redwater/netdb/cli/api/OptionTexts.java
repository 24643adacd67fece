package net.redwater.netdb.cli.api;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Parses a record's options from command-line arguments. Errors name the argument as {@code label}. */
final class OptionTexts {
    private static final char REPLACEMENT_CHARACTER = '\uFFFD';

    private OptionTexts() {}

    /** The JVM replaces argument bytes that the locale cannot decode, which would change an option's name or value. */
    static void requireDecodedText(String label, String text) {
        if (text.indexOf(REPLACEMENT_CHARACTER) >= 0) {
            throw new IllegalArgumentException(label
                    + " has characters that this locale cannot decode; use a UTF-8 locale, such as LC_ALL=C.UTF-8");
        }
    }

    /** Parses texts of the form NAME=VALUE. */
    static Map<String, String> parseOptions(String label, List<String> texts) {
        Map<String, String> options = new LinkedHashMap<>();
        parseOptionalValues(label, texts)
                .forEach((name, value) -> options.put(
                        name,
                        value.orElseThrow(() ->
                                new IllegalArgumentException(label + " is \"" + name + "\", expected NAME=VALUE"))));
        return options;
    }

    /** Parses texts of the form NAME=VALUE or NAME. */
    static Map<String, Optional<String>> parseOptionalValues(String label, List<String> texts) {
        Map<String, Optional<String>> options = new LinkedHashMap<>();
        for (String text : texts) {
            requireDecodedText(label, text);
            String[] nameAndValue = text.split("=", 2);
            Optional<String> value = nameAndValue.length == 2 ? Optional.of(nameAndValue[1]) : Optional.empty();
            if (options.put(nameAndValue[0], value) != null) {
                throw new IllegalArgumentException(
                        label + " \"" + nameAndValue[0] + "\" is repeated, expected one value per name");
            }
        }
        return options;
    }
}
