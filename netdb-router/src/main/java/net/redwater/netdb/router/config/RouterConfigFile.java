package net.redwater.netdb.router.config;

import java.util.Locale;
import java.util.Optional;
import java.util.stream.Collectors;
import net.redwater.netdb.core.presence.Reachability;
import net.redwater.netdb.core.quota.QuotaSettings;
import net.redwater.netdb.core.tunnel.TunnelManager;
import net.redwater.netdb.router.toml.TomlSection;

/** Reads and writes {@code router.toml}. */
final class RouterConfigFile {
    private enum ReachabilitySetting {
        AUTO,
        PUBLIC,
        FIREWALLED
    }

    private RouterConfigFile() {}

    static RouterConfig mapConfig(TomlSection root) {
        RouterConfig.Builder builder = RouterConfig.builder();
        root.find("floodfill")
                .ifPresent(value -> builder.floodfill(value.parseScalar(SettingTexts::parseFloodfillMode)));
        root.find("bandwidth_kbytes_per_second")
                .map(value -> value.parseScalar(SettingTexts::parseBandwidth))
                .ifPresent(builder::bandwidthKbytesPerSecond);
        root.find("max_record_count")
                .map(value -> value.asInt(RouterConfig.MIN_RECORD_COUNT, Integer.MAX_VALUE))
                .ifPresent(builder::maxRecordCount);
        root.find("first_hop_count")
                .map(value -> value.asInt(TunnelManager.MIN_FIRST_HOP_COUNT, TunnelManager.MAX_FIRST_HOP_COUNT))
                .ifPresent(builder::firstHopCount);
        root.find("udp_listen").ifPresent(value -> builder.udpListen(value.parse(EndpointText::parse)));
        root.find("udp_advertise")
                .ifPresent(value -> builder.udpAdvertise(value.parse(EndpointText::parseDestination)));
        root.find("udp_advertise_ipv6")
                .ifPresent(value -> builder.udpAdvertiseIpv6(value.parse(EndpointText::parseIpv6Destination)));
        Optional<Long> quotaBytes =
                root.find("monthly_quota").map(value -> value.parseScalar(SettingTexts::parseQuota));
        int resetDay = root.getInt("quota_reset_day", 1, QuotaSettings.MAX_RESET_DAY, 1);
        quotaBytes.ifPresent(limitBytes -> builder.quota(new QuotaSettings(limitBytes, resetDay)));
        root.find("api_listen").ifPresent(value -> builder.apiListen(value.parse(EndpointText::parse)));
        builder.apiHosts(root.getList("api_hosts").stream()
                .map(value -> value.parse(RouterConfig::parseHostName))
                .toList());
        builder.reachability(
                switch (root.getEnum("reachability", ReachabilitySetting.AUTO)) {
                    case AUTO -> Reachability.UNKNOWN;
                    case PUBLIC -> Reachability.PUBLIC;
                    case FIREWALLED -> Reachability.FIREWALLED;
                });
        return builder.build();
    }

    static String formatConfig(RouterConfig config) {
        return """
                # Settings of one netdb router. Every key is optional. Restart the router to apply a change.

                # Whether to serve as a directory server: "auto", "on" or "off". "auto" volunteers while this
                # router is reachable, has enough bandwidth and uptime, and its clock is right.
                floodfill = "%s"

                # The limit on everything that this router sends, in units of 1,000 bytes per second.
                bandwidth_kbytes_per_second = %s

                # How many records to hold as a floodfill. The heap limits their bytes too.
                max_record_count = %s

                # How many relays carry this router's tunnels and see its address, 2 to 16. Each carries about 1,000
                # lookups a second. Raise it only on a gateway: each is another chance for an attacker to trace you.
                %s

                # The UDP socket. 0.0.0.0 and [::] both mean every address of the network's IP version.
                udp_listen = "%s"

                # The address that other routers send to, if it is not udp_listen, as with a forwarded port.
                %s

                # Whether unsolicited datagrams arrive: "auto" (tested), "public" or "firewalled".
                reachability = "%s"

                # The HTTP API, metrics and console. They are not encrypted, so keep them on loopback.
                api_listen = "%s"

                # Host names other than localhost under which they are reached, such as a container's name.
                api_hosts = [%s]

                # In an IPv4 network, an open IPv6 address of this host. It lets routers that have only IPv6 use the network.
                %s

                # After this much traffic in a month, sent and received, the router stops serving others until the
                # next period. Its own calls keep working. A period begins on quota_reset_day, at 00:00 UTC.
                %s
                """.formatted(
                        formatEnum(config.floodfill()),
                        config.bandwidthKbytesPerSecond(),
                        config.maxRecordCount(),
                        // Earlier releases refuse the key.
                        (config.firstHopCount() == TunnelManager.MIN_FIRST_HOP_COUNT ? "# " : "") + "first_hop_count = "
                                + config.firstHopCount(),
                        config.udpListen(),
                        config.udpAdvertise()
                                .map(endpoint -> "udp_advertise = \"" + endpoint + "\"")
                                .orElse("# udp_advertise = \"192.0.2.1:7650\""),
                        formatEnum(
                                config.reachability() == Reachability.UNKNOWN
                                        ? ReachabilitySetting.AUTO
                                        : config.reachability()),
                        config.apiListen(),
                        config.apiHosts().stream().map(name -> '"' + name + '"').collect(Collectors.joining(", ")),
                        config.udpAdvertiseIpv6()
                                .map(endpoint -> "udp_advertise_ipv6 = \"" + endpoint + "\"")
                                .orElse("# udp_advertise_ipv6 = \"[2001:db8::1]:7650\""),
                        config.quota()
                                .map(quota -> "monthly_quota = \"" + SettingTexts.formatQuota(quota.limitBytes())
                                        + "\"\nquota_reset_day = " + quota.resetDay())
                                .orElse("# monthly_quota = \"500 GB\"\n# quota_reset_day = 1"));
    }

    private static String formatEnum(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}
