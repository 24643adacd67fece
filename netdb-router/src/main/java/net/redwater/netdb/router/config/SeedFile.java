package net.redwater.netdb.router.config;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import net.redwater.netdb.core.record.Identity;
import net.redwater.netdb.core.wire.Checksums;
import net.redwater.netdb.router.toml.ConfigurationException;

/**
 * The key file format: one line, {@code netdb-KIND-key:VERSION:SEED:CRC32C}. The checksum keeps a damaged backup from
 * silently becoming another identity. Error messages never repeat the seed.
 */
enum SeedFile {
    ROUTER,
    SERVICE;

    private static final String VERSION = "1";
    private static final Pattern SYNTAX =
            Pattern.compile("\uFEFF?\\s*netdb-(router|service)-key:([0-9]{1,4}):(\\S*)\\s*");
    private static final Pattern PAYLOAD_SYNTAX = Pattern.compile("(\\p{XDigit}{64}):\\p{XDigit}{8}");

    /** Writes a new random seed to {@code file}, which must not exist, and returns it. */
    byte[] createSeed(Path file) throws IOException {
        byte[] seed = PrivateFiles.generateSecret(Identity.SEED_BYTES);
        PrivateFiles.createFile(file, "netdb-" + getKind() + "-key:" + VERSION + ":" + formatPayload(seed) + "\n");
        return seed;
    }

    byte[] readSeed(Path file) throws IOException {
        return parseSeed(file.toString(), new String(Files.readAllBytes(file), StandardCharsets.UTF_8));
    }

    byte[] parseSeed(String sourceName, String text) {
        Matcher line = SYNTAX.matcher(text);
        if (!line.matches()) {
            throw new ConfigurationException(sourceName + ": not a " + getKind()
                    + " key: expected one line that starts with netdb-" + getKind() + "-key");
        }
        if (!line.group(1).equals(getKind())) {
            throw new ConfigurationException(
                    sourceName + ": expected a " + getKind() + " key, got a " + line.group(1) + " key");
        }
        if (!line.group(2).equals(VERSION)) {
            throw new ConfigurationException(sourceName + ": key format version is " + line.group(2)
                    + ", but this release supports version " + VERSION);
        }
        Matcher payload = PAYLOAD_SYNTAX.matcher(line.group(3));
        if (payload.matches()) {
            byte[] seed = HexFormat.of().parseHex(payload.group(1));
            if (formatPayload(seed).equalsIgnoreCase(payload.group())) {
                return seed;
            }
        }
        throw new ConfigurationException(sourceName + ": the key is damaged: it fails its checksum");
    }

    private String getKind() {
        return name().toLowerCase(Locale.ROOT);
    }

    private static String formatPayload(byte[] seed) {
        return HexFormat.of().formatHex(seed) + ":" + HexFormat.of().toHexDigits(Checksums.computeCrc32c(seed));
    }
}
