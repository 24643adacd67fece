package net.redwater.netdb.router.config;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import net.redwater.netdb.core.record.Identity;
import net.redwater.netdb.core.wire.Checksums;
import net.redwater.netdb.router.toml.ConfigurationException;

/**
 * The key file format: one line, {@code netdb-KIND-key:VERSION:KEY:CRC32C}. Version 1 has a seed, 2 a delegated key, and 3 either with the flag of a private service.
 * The checksum keeps a damaged backup from
 * silently becoming another identity. Error messages never repeat the seed.
 */
enum SeedFile {
    ROUTER,
    SERVICE,
    OPERATOR;

    private static final String SEED_VERSION = "1";
    private static final String DELEGATED_VERSION = "2";
    private static final String PRIVATE_VERSION = "3";
    private static final Pattern SYNTAX =
            Pattern.compile("\uFEFF?[\\s\\h]*netdb-(router|service|operator)-key:([0-9]{1,4}):([^\\s\\h]*)[\\s\\h]*");
    private static final Pattern PAYLOAD_SYNTAX =
            Pattern.compile("((?:\\p{XDigit}{64}|\\p{XDigit}{368})(?:01)?):\\p{XDigit}{8}");

    /** Writes a new random seed to {@code file}, which must not exist, and returns it. */
    byte[] createSeed(Path file) throws IOException {
        byte[] seed = PrivateFiles.generateSecret(Identity.SEED_BYTES);
        writeKey(file, seed);
        return seed;
    }

    void writeKey(Path file, byte[] key) throws IOException {
        PrivateFiles.createFile(
                file, "netdb-" + getKind() + "-key:" + getVersion(key) + ":" + formatPayload(key) + "\n");
    }

    byte[] readSeed(Path file) throws IOException {
        return parseSeed(file.toString(), KeyFileText.readText(file));
    }

    byte[] parseSeed(String sourceName, String text) {
        Matcher line = SYNTAX.matcher(text);
        if (!line.matches()) {
            throw new ConfigurationException(sourceName + ": not " + describeKind(getKind())
                    + " key: expected one line that starts with netdb-" + getKind() + "-key");
        }
        if (!line.group(1).equals(getKind())) {
            throw new ConfigurationException(sourceName + ": expected " + describeKind(getKind()) + " key, got "
                    + describeKind(line.group(1)) + " key");
        }
        List<String> versions =
                this == SERVICE ? List.of(SEED_VERSION, DELEGATED_VERSION, PRIVATE_VERSION) : List.of(SEED_VERSION);
        if (!versions.contains(line.group(2))) {
            throw new ConfigurationException(sourceName + ": key format version is " + line.group(2)
                    + ", but this release supports version " + String.join(" or ", versions));
        }
        Matcher payload = PAYLOAD_SYNTAX.matcher(line.group(3));
        if (payload.matches()) {
            byte[] seed = HexFormat.of().parseHex(payload.group(1));
            if (formatPayload(seed).equalsIgnoreCase(payload.group())
                    && getVersion(seed).equals(line.group(2))) {
                return seed;
            }
        }
        throw new ConfigurationException(sourceName + ": the key is damaged: it fails its checksum");
    }

    private static String getVersion(byte[] key) {
        if (key.length % 2 == 1) {
            return PRIVATE_VERSION;
        }
        return key.length == Identity.SEED_BYTES ? SEED_VERSION : DELEGATED_VERSION;
    }

    private static String describeKind(String kind) {
        return (kind.equals(OPERATOR.getKind()) ? "an " : "a ") + kind;
    }

    private String getKind() {
        return name().toLowerCase(Locale.ROOT);
    }

    private static String formatPayload(byte[] seed) {
        return HexFormat.of().formatHex(seed) + ":" + HexFormat.of().toHexDigits(Checksums.computeCrc32c(seed));
    }
}
