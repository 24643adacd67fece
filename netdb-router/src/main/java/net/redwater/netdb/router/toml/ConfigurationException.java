package net.redwater.netdb.router.toml;

/** A file that users edit has invalid contents. The message names the file and, where known, the line and key. */
public final class ConfigurationException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    public ConfigurationException(String message) {
        super(message);
    }

    public ConfigurationException(String message, Throwable cause) {
        super(message, cause);
    }
}
