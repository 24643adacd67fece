package net.redwater.netdb.router.config;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import net.redwater.netdb.core.membership.state.SharedSettings;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.routing.EpochSchedule;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.routing.NetworkRecovery;
import net.redwater.netdb.core.routing.Operators;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.router.toml.Durations;
import net.redwater.netdb.router.toml.TomlFile;
import org.jspecify.annotations.Nullable;

/** Reads and writes the file that defines a network. All of its routers use the same file, and it holds no secret. */
public final class NetworkFile {
    static final int FORMAT_VERSION = 1;
    private static final int FINGERPRINT_BYTES = 16;

    private NetworkFile() {}

    /** Like {@link #read}, for text in memory; {@code sourceName} starts each error message. */
    public static NetworkDefinition parse(String sourceName, String text) {
        return TomlFile.parse(sourceName, text, NetworkFileMapper::mapDefinition);
    }

    /** Reads a file, and verifies its documents. */
    public static NetworkDefinition read(Path file) throws IOException {
        return TomlFile.read(file, NetworkFileMapper::mapDefinition);
    }

    /**
     * Writes a new file; an existing one is never overwritten.
     *
     * @throws IllegalArgumentException if {@link #read} would refuse {@code network}
     */
    public static void write(Path file, NetworkDefinition network) throws IOException {
        PrivateFiles.createPublicFile(file, formatValidDefinition(file, network));
    }

    /** Like {@link #write}, but atomically replaces any existing file. */
    public static void replace(Path file, NetworkDefinition network) throws IOException {
        PrivateFiles.replacePublicFile(file, formatValidDefinition(file, network));
    }

    /**
     * Returns 32 hexadecimal digits that identify the network: a hash of its ID, its initial parameters, its founders and its first
     * operator keys. Seeds, documents and a recovery do not change it.
     */
    public static String computeFingerprint(NetworkDefinition network) {
        ByteWriter writer = new ByteWriter()
                .writeLong(network.parameters().networkId())
                .writeBytes(SharedSettings.of(network).encode());
        writer.writeList(
                network.founders(), founder -> founder.contact().write(writer.writeLong(founder.optInTimeMillis())));
        if (network.operators() != null) {
            network.operators().write(writer);
        }
        return HexFormat.of().formatHex(new StandardCryptoSuite().hash(writer.toByteArray()), 0, FINGERPRINT_BYTES);
    }

    private static String formatValidDefinition(Path file, NetworkDefinition network) {
        String text = formatDefinition(network);
        TomlFile.parse(file.toString(), text, NetworkFileMapper::mapDefinition);
        return text;
    }

    /** Returns the text of a network file. */
    public static String formatDefinition(NetworkDefinition network) {
        if (!(network.epochSchedule() instanceof EpochSchedule.Periodic rotation)) {
            throw new IllegalArgumentException("a network file needs a periodic epoch schedule");
        }
        NetworkParameters parameters = network.parameters();
        return """
                # A netdb network. Every router needs the same values, except for seeds.
                format_version = %s

                # Bound into every signature and handshake, so that networks cannot mix.
                network_id = "%s"

                # How long a new floodfill waits before it holds records.
                probation = "%s"

                # How long records live. They are republished shortly before they expire.
                service_lifetime = "%s"
                router_lifetime = "%s"

                # The largest tolerated difference between two routers' clocks.
                max_clock_skew = "%s"

                # How often routing keys change, and over how long the changes are spread.
                rotation_period = "%s"
                rotation_spread = "%s"

                # Limits a tunnel's relays and floodfill candidates per IPv4 /16 or IPv6 /32.
                # Turn it off only where all routers share a prefix, as on loopback or a LAN.
                address_prefix_rules = %s

                # The floodfills that a new router asks first. If there are none, it asks the founders.
                # In an IPv4 network, routers that have only IPv6 join through the seeds with an IPv6 address.
                seeds = [
                %s]

                # The first floodfills, which need no probation.%s""".formatted(
                FORMAT_VERSION,
                HexFormat.of().toHexDigits(parameters.networkId()),
                Durations.formatMillis(parameters.probationMillis()),
                Durations.formatMillis(parameters.serviceLifetimeMillis()),
                Durations.formatMillis(parameters.routerLifetimeMillis()),
                Durations.formatMillis(parameters.maxClockSkewMillis()),
                Durations.formatMillis(rotation.periodMillis()),
                Durations.formatMillis(rotation.spreadMillis()),
                parameters.addressPrefixRules(),
                network.seeds().stream()
                        .map(seed -> "  \"" + ContactText.format(seed) + "\",\n")
                        .collect(Collectors.joining()),
                network.founders().stream().map(NetworkFile::formatFounder).collect(Collectors.joining())
                        + formatRecovery(network.recovery())
                        + formatOperators(network.operators(), "The keys that sign the first network document.")
                        + formatDocuments(network.documents()));
    }

    static String formatOperators(@Nullable Operators operators, String comment) {
        return operators == null
                ? ""
                : "\n# " + comment + "\n[operators]\nthreshold = " + operators.threshold() + "\nkeys = "
                        + formatList(operators.keys().stream()) + "\n";
    }

    /** Returns a TOML array of strings, which must need no escapes, with one element per line. */
    static String formatList(Stream<?> elements) {
        String lines = elements.map(element -> "  \"" + element + "\",\n").collect(Collectors.joining());
        return lines.isEmpty() ? "[]" : "[\n" + lines + "]";
    }

    private static String formatDocuments(List<String> documents) {
        return documents.stream()
                .map(text ->
                        "\n# A signed network document, which overrides the values above. See: netdb document inspect\n[[document]]\nbase64 = \""
                                + text + "\"\n")
                .collect(Collectors.joining());
    }

    static String formatRecovery(@Nullable NetworkRecovery recovery) {
        return recovery == null
                ? ""
                : """

                # Of the floodfills that were established by this time, only the survivors stay in the table.
                [recovery]
                time = "%s"
                survivors = [%s]
                """.formatted(
                                Instant.ofEpochMilli(recovery.timeMillis()),
                                recovery.survivorKeys().stream()
                                        .map(key -> "\"" + key + "\"")
                                        .sorted()
                                        .collect(Collectors.joining(", ")));
    }

    private static String formatFounder(Floodfill founder) {
        return """

                [[founder]]
                contact = "%s"
                opt_in_time = "%s"
                """.formatted(ContactText.format(founder.contact()), Instant.ofEpochMilli(founder.optInTimeMillis()));
    }
}
