package net.redwater.netdb.cli.router;

import java.io.IOException;
import java.nio.file.Files;
import java.util.Optional;
import java.util.function.Function;
import net.redwater.netdb.core.presence.FloodfillMode;
import net.redwater.netdb.core.presence.Reachability;
import net.redwater.netdb.core.quota.QuotaSettings;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.router.config.DataDirectory;
import net.redwater.netdb.router.config.EndpointText;
import net.redwater.netdb.router.config.NetworkFile;
import net.redwater.netdb.router.config.RouterConfig;
import net.redwater.netdb.router.config.SettingTexts;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** Mixin with the settings of a new router. They are the initial values of its {@code router.toml}. */
final class RouterSettingsOptions {
    @Option(
            names = "--udp-listen",
            paramLabel = "IP:PORT",
            description = "The UDP socket's address. Default: all addresses, port 7650.")
    private @Nullable Endpoint udpListen;

    @Option(
            names = "--udp-advertise",
            paramLabel = "IP:PORT",
            description = "The address that other routers send to, if it is not --udp-listen.")
    private @Nullable Endpoint udpAdvertise;

    @Option(
            names = "--udp-advertise-ipv6",
            paramLabel = "[IP]:PORT",
            description = "In an IPv4 network, an open IPv6 address at which to serve routers that have only IPv6.")
    private @Nullable Endpoint udpAdvertiseIpv6;

    @Option(
            names = "--public",
            description =
                    "Declare the UDP port open instead of testing it. The first router to join a small network has no peer for the test.")
    private boolean declaredPublic;

    @Option(
            names = "--api-listen",
            paramLabel = "IP:PORT",
            description = "The HTTP API's address. Default: 127.0.0.1:7651.")
    private @Nullable Endpoint apiListen;

    @Option(
            names = "--floodfill",
            paramLabel = "auto|on|off",
            description = "Whether to volunteer as a floodfill. Default: auto.")
    private @Nullable FloodfillMode floodfill;

    @Option(
            names = "--bandwidth",
            paramLabel = "RATE",
            converter = BandwidthConverter.class,
            description = "The limit on all that the router sends, such as '128 KB/s'. Default: 2048 KB/s.")
    private @Nullable Integer bandwidth;

    @Option(
            names = "--monthly-quota",
            paramLabel = "BYTES",
            converter = QuotaConverter.class,
            description =
                    "The traffic in a month after which the router stops serving others, such as '500 GB'. Default: none.")
    private @Nullable Long quotaBytes;

    /**
     * Creates the files that {@code directory} lacks, so that the same command can be repeated. An option or network
     * that contradicts an existing file is refused; it is neither ignored nor written over the operator's edits.
     * Other seeds and later documents contradict nothing, and replace the stored ones.
     */
    void initializeDirectory(DataDirectory directory, NetworkFileOptions networkOptions)
            throws IOException, InterruptedException {
        NetworkDefinition network = networkOptions.isPresent() ? networkOptions.resolveNetwork(directory) : null;
        directory.initialize(buildConfig());
        RouterConfig config = directory.readConfig();
        requireMatch(directory, "--udp-listen", udpListen, config.udpListen());
        requireMatch(
                directory,
                "--udp-advertise",
                udpAdvertise,
                config.udpAdvertise().orElse(config.udpListen()));
        requireMatch(
                directory,
                "reachability (--public)",
                declaredPublic ? Reachability.PUBLIC : null,
                config.reachability());
        requireMatch(directory, "--api-listen", apiListen, config.apiListen());
        requireMatch(directory, "--floodfill", floodfill, config.floodfill());
        requireMatch(directory, "--bandwidth", bandwidth, config.bandwidthKbytesPerSecond());
        requireMatch(
                directory,
                "--udp-advertise-ipv6",
                udpAdvertiseIpv6,
                config.udpAdvertiseIpv6().map(Object.class::cast).orElse("none"));
        requireMatch(
                directory,
                "--monthly-quota",
                quotaBytes == null ? null : SettingTexts.formatQuota(quotaBytes),
                config.quota()
                        .map(quota -> SettingTexts.formatQuota(quota.limitBytes()))
                        .orElse("none"));
        if (network != null
                && (Files.notExists(directory.getNetworkFile())
                        || !directory.readNetwork().equals(network))) {
            NetworkFile.replace(directory.getNetworkFile(), network);
        }
    }

    private RouterConfig buildConfig() {
        RouterConfig.Builder builder = RouterConfig.builder();
        Optional.ofNullable(udpListen).ifPresent(builder::udpListen);
        Optional.ofNullable(udpAdvertise)
                .map(Endpoint::toString)
                .map(EndpointText::parseDestination)
                .ifPresent(builder::udpAdvertise);
        Optional.ofNullable(apiListen).ifPresent(builder::apiListen);
        Optional.ofNullable(floodfill).ifPresent(builder::floodfill);
        Optional.ofNullable(bandwidth).ifPresent(builder::bandwidthKbytesPerSecond);
        Optional.ofNullable(udpAdvertiseIpv6)
                .map(Endpoint::toString)
                .map(EndpointText::parseIpv6Destination)
                .ifPresent(builder::udpAdvertiseIpv6);
        Optional.ofNullable(quotaBytes).ifPresent(limitBytes -> builder.quota(new QuotaSettings(limitBytes, 1)));
        if (declaredPublic) {
            builder.reachability(Reachability.PUBLIC);
        }
        return builder.build();
    }

    private static void requireMatch(
            DataDirectory directory, String option, @Nullable Object requested, Object configured) {
        if (requested != null && !requested.equals(configured)) {
            throw new IllegalArgumentException(option + " is " + requested + ", but " + directory.getConfigFile()
                    + " already has " + configured + "; edit that file to change it");
        }
    }

    /** Without the translation, picocli would add Java class names to the parser's message. */
    private static <T> T parseOption(Function<String, T> parser, String text) {
        try {
            return parser.apply(text);
        } catch (IllegalArgumentException exception) {
            throw new TypeConversionException(exception.getMessage());
        }
    }

    static final class BandwidthConverter implements ITypeConverter<Integer> {
        @Override
        public Integer convert(String text) {
            return parseOption(SettingTexts::parseBandwidth, text);
        }
    }

    static final class QuotaConverter implements ITypeConverter<Long> {
        @Override
        public Long convert(String text) {
            return parseOption(SettingTexts::parseQuota, text);
        }
    }
}
