package net.redwater.netdb.router.config;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import net.redwater.netdb.core.document.AddressRange;
import net.redwater.netdb.core.document.Denylist;
import net.redwater.netdb.core.document.NetworkDocument;
import net.redwater.netdb.core.document.SignedDocument;
import net.redwater.netdb.core.record.OperatorKey;
import net.redwater.netdb.core.record.ParameterChange;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.core.wire.Extensions;
import net.redwater.netdb.core.wire.MalformedMessageException;
import net.redwater.netdb.router.toml.ConfigurationException;
import net.redwater.netdb.router.toml.Durations;
import net.redwater.netdb.router.toml.TomlFile;
import net.redwater.netdb.router.toml.TomlSection;
import net.redwater.netdb.router.toml.TomlValue;

/** The text form of a network document, which signers can read and edit. Signatures cover its values, not its comments or layout. */
public final class DocumentFile {
    private static final int FORMAT_VERSION = 1;
    private static final Pattern RANGE_SYNTAX = Pattern.compile("\\[?([^/\\]]+)]?(?:/([0-9]{1,3}))?");
    private static final Pattern POSITION_SYNTAX = Pattern.compile("(\\p{XDigit}{16})(?:\\p{XDigit}{48})?");

    private DocumentFile() {}

    public static SignedDocument read(Path file) throws IOException {
        return TomlFile.read(file, DocumentFile::mapDocument);
    }

    /** Like {@link #read}, for text in memory; {@code sourceName} starts each error message. */
    public static SignedDocument parse(String sourceName, String text) {
        return TomlFile.parse(sourceName, text, DocumentFile::mapDocument);
    }

    /** Writes a new file; an existing one is never overwritten. */
    public static void write(Path file, SignedDocument document) throws IOException {
        PrivateFiles.createPublicFile(file, formatDocument(document));
    }

    /** Atomically appends {@code signature} to a file that {@link #read} accepts, and keeps its comments. It replaces an earlier one of its key. */
    public static void appendSignature(Path file, SignedDocument.Signature signature) throws IOException {
        String text = Files.readString(file);
        String addition = "\n" + formatSignature(signature);
        String extended = text + (text.contains("\r\n") ? addition.replace("\n", "\r\n") : addition);
        parse(file.toString(), extended);
        PrivateFiles.replacePublicFile(file, extended);
    }

    /** Parses a router key or its first 16 digits, or throws {@link IllegalArgumentException}. */
    public static long parsePosition(String text) {
        Matcher matcher = POSITION_SYNTAX.matcher(text.strip());
        if (!matcher.matches()) {
            throw new IllegalArgumentException(
                    "expected a router key of 64 hexadecimal digits, or its first 16, got \"" + text + "\"");
        }
        return HexFormat.fromHexDigitsToLong(matcher.group(1));
    }

    /** Parses an address with an optional prefix length, or throws {@link IllegalArgumentException}. */
    public static AddressRange parseRange(String text) {
        Matcher matcher = RANGE_SYNTAX.matcher(text.strip());
        InetAddress address = matcher.matches() ? NetUtil.createInetAddressFromIpAddressString(matcher.group(1)) : null;
        if (address == null) {
            throw new IllegalArgumentException(
                    "expected an address range such as \"192.0.2.0/24\" or \"2001:db8::/48\", got \"" + text + "\"");
        }
        return new AddressRange(
                Endpoint.of(new InetSocketAddress(address, 0)),
                matcher.group(2) == null
                        ? address.getAddress().length * Byte.SIZE
                        : Integer.parseInt(matcher.group(2)));
    }

    public static String formatDocument(SignedDocument document) {
        NetworkDocument content = document.content();
        HexFormat hex = HexFormat.of();
        return """
                # A netdb network document. It replaces all earlier ones. Changing a value invalidates the signatures.
                format_version = %s
                network_id = "%s"
                version = %s
                # Names the operator keys that must sign this document.
                authority = "%s"

                # The protocol version that every router must speak, or 0.
                protocol_version = %s
                %s
                # The floodfills that a new router asks first, beside those of its network file.
                seeds = %s

                # These may not be floodfills: router keys or their first 16 digits, and address ranges.
                denied_routers = %s
                denied_addresses = %s
                """.formatted(
                                FORMAT_VERSION,
                                hex.toHexDigits(content.networkId()),
                                content.version(),
                                hex.toHexDigits(content.authority()),
                                content.protocolVersion(),
                                content.extensions().isEmpty() ? "" : "extensions = \"" + content.extensions() + "\"\n",
                                NetworkFile.formatList(content.seeds().stream().map(ContactText::format)),
                                NetworkFile.formatList(
                                        content.denylist().positions().stream().map(hex::toHexDigits)),
                                NetworkFile.formatList(content.denylist().ranges().stream()))
                + NetworkFile.formatOperators(content.operators(), "The keys that sign the next document.")
                + content.changes().stream().map(DocumentFile::formatChange).collect(Collectors.joining())
                + NetworkFile.formatRecovery(content.recovery())
                + document.signatures().stream()
                        .map(signature -> "\n" + formatSignature(signature))
                        .collect(Collectors.joining());
    }

    private static String formatChange(ParameterChange change) {
        return """

                # Every later document must keep this table, once its time is near.
                [[change]]
                effective_at = "%s"
                probation = "%s"
                service_lifetime = "%s"
                router_lifetime = "%s"
                rotation_period = "%s"
                rotation_spread = "%s"
                """.formatted(
                        Instant.ofEpochMilli(change.effectiveAtMillis()),
                        Durations.formatMillis(change.probationMillis()),
                        Durations.formatMillis(change.serviceLifetimeMillis()),
                        Durations.formatMillis(change.routerLifetimeMillis()),
                        Durations.formatMillis(change.rotationPeriodMillis()),
                        Durations.formatMillis(change.rotationSpreadMillis()));
    }

    private static String formatSignature(SignedDocument.Signature signature) {
        return "[[signature]]\nkey = \"" + signature.key() + "\"\nvalue = \"" + signature.hex() + "\"\n";
    }

    private static SignedDocument mapDocument(TomlSection root) {
        if (root.find("version").isEmpty() && root.find("founder").isPresent()) {
            throw root.createError(
                    "founder", "this is a network file, expected a document from: netdb document create");
        }
        root.getInt("format_version", FORMAT_VERSION, FORMAT_VERSION, FORMAT_VERSION);
        List<TomlValue> seeds = root.getList("seeds");
        List<ParameterChange> changes = new ArrayList<>();
        for (TomlSection section : root.getSections("change")) {
            changes.add(createOrLocate(section, "effective_at", () -> mapChange(section)));
        }
        NetworkDocument content = createOrLocate(
                root,
                "change",
                () -> new NetworkDocument(
                        root.get("network_id").parse(NetworkFileMapper::parseNetworkId),
                        root.get("version").asInt(1, Integer.MAX_VALUE),
                        root.get("authority").parse(NetworkFileMapper::parseNetworkId),
                        NetworkFileMapper.mapOperators(root.get("operators").asSection()),
                        changes,
                        root.getInt("protocol_version", 0, NetworkDocument.MAX_PROTOCOL_VERSION, 0),
                        NetworkFileMapper.mapContacts(seeds, endpoint -> true),
                        new Denylist(
                                parseList(root, "denied_routers", DocumentFile::parsePosition),
                                parseList(root, "denied_addresses", DocumentFile::parseRange)),
                        root.find("recovery")
                                .map(value -> NetworkFileMapper.mapRecovery(value.asSection()))
                                .orElse(null),
                        root.find("extensions")
                                .map(value -> value.parse(DocumentFile::parseExtensions))
                                .orElse(Extensions.NONE)));
        return new SignedDocument(
                content,
                root.getSections("signature").stream()
                        .map(section -> {
                            OperatorKey key = section.get("key").parse(OperatorKey::new);
                            return section.get("value").parse(text -> new SignedDocument.Signature(key, text));
                        })
                        .toList());
    }

    private static ParameterChange mapChange(TomlSection section) {
        long minMillis = ParameterChange.MIN_DURATION_MILLIS;
        long maxMillis = ParameterChange.MAX_DURATION_MILLIS;
        long periodMillis = section.get("rotation_period").asDurationMillis(minMillis, maxMillis);
        return new ParameterChange(
                section.get("effective_at").asInstant().toEpochMilli(),
                section.get("probation").asDurationMillis(0, maxMillis),
                section.get("service_lifetime").asDurationMillis(minMillis, maxMillis),
                section.get("router_lifetime").asDurationMillis(minMillis, maxMillis),
                periodMillis,
                section.get("rotation_spread").asDurationMillis(0, periodMillis));
    }

    private static <T> List<T> parseList(TomlSection section, String key, Function<String, T> parser) {
        List<TomlValue> values = section.getList(key);
        // Each element takes at least 8 bytes.
        if (values.size() > SignedDocument.MAX_BYTES / Long.BYTES) {
            throw section.createError(
                    key,
                    "has " + values.size() + " elements, which exceed the " + SignedDocument.MAX_BYTES
                            + " bytes of a document");
        }
        return values.stream().map(value -> value.parse(parser)).toList();
    }

    private static Extensions parseExtensions(String text) {
        try {
            return Extensions.readRemaining(new ByteReader(HexFormat.of().parseHex(text)));
        } catch (MalformedMessageException exception) {
            throw new IllegalArgumentException(exception.getMessage(), exception);
        }
    }

    /** Gives the error of a constructor, which spans several values, the location of {@code key}. */
    private static <T> T createOrLocate(TomlSection section, String key, Supplier<T> factory) {
        try {
            return factory.get();
        } catch (ConfigurationException exception) {
            throw exception;
        } catch (IllegalArgumentException exception) {
            throw section.createError(key, String.valueOf(exception.getMessage()));
        }
    }
}
