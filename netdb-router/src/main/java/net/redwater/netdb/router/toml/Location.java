package net.redwater.netdb.router.toml;

/**
 * Where a value was read from.
 *
 * @param line the line number from 1, or 0 for the root table and absent tables
 * @param keyPath the dotted key, empty for the root table
 */
record Location(String sourceName, int line, String keyPath) {
    Location resolveKey(String key, int keyLine) {
        return new Location(sourceName, keyLine, keyPath.isEmpty() ? key : keyPath + "." + key);
    }

    Location withLine(int otherLine) {
        return new Location(sourceName, otherLine, keyPath);
    }

    ConfigurationException createError(String problem) {
        String message = sourceName
                + (line > 0 ? ", line " + line : "")
                + (keyPath.isEmpty() ? "" : ": " + keyPath)
                + ": " + problem;
        // Keys and values may hold escaped control characters, which must not reach a terminal or log.
        return new ConfigurationException(message.replaceAll("\\p{Cc}", "?"));
    }
}
