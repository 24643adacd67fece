package net.redwater.netdb.router.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Optional;
import net.redwater.netdb.core.presence.FloodfillMode;
import net.redwater.netdb.core.presence.Reachability;
import net.redwater.netdb.core.quota.QuotaSettings;
import net.redwater.netdb.router.toml.TomlFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RouterConfigFileTest {
    private static RouterConfig parseConfig(String text) {
        return TomlFile.parse("router.toml", text, RouterConfigFile::mapConfig);
    }

    @Test
    void emptyFileGivesDefaultsWithApiOnLoopback() {
        assertThat(parseConfig("")).isEqualTo(RouterConfig.builder().build());
        assertThat(parseConfig("").apiListen().toSocketAddress().getAddress().isLoopbackAddress())
                .isTrue();
    }

    @Test
    void roundTripsEverySetting() {
        RouterConfig config = new RouterConfig(
                EndpointText.parse("[::]:1"),
                Optional.of(EndpointText.parse("[2001:db8::1]:2")),
                Reachability.FIREWALLED,
                EndpointText.parse("127.0.0.2:3"),
                FloodfillMode.OFF,
                64,
                5,
                12,
                List.of("netdb", "router.example"),
                Optional.of(EndpointText.parse("[2001:db8::2]:4")),
                Optional.of(new QuotaSettings(1L << 40, 31)));

        assertThat(parseConfig(RouterConfigFile.formatConfig(config))).isEqualTo(config);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            flodfill = "on"                 | flodfill: unknown key (valid keys: floodfill,
            floodfill = "maybe"             | floodfill: expected one of "auto", "on", "off", got "maybe"
            udp_listen = "a.invalid:7650"   | udp_listen: expected an IP address and port
            udp_listen = "::1:7650"         | udp_listen: expected an IP address and port
            udp_listen = "1.2.3.4:65536"    | udp_listen: port is 65536
            udp_advertise = "0.0.0.0:7650"  | udp_advertise: expected the address of one host
            udp_advertise_ipv6 = "1.2.3.4:1" | udp_advertise_ipv6: expected an IPv6 address
            monthly_quota = 500             | monthly_quota: expected an amount of bytes with its unit
            monthly_quota = "1,5 TB"        | monthly_quota: expected an amount of bytes with its unit
            monthly_quota = "100 Gbit"      | monthly_quota: expected an amount of bytes with its unit
            monthly_quota = "0 GB"          | monthly_quota: expected 1 MB to 1000 TB
            quota_reset_day = 32            | quota_reset_day: expected an integer from 1 to 31
            first_hop_count = 17            | first_hop_count: expected an integer from 2 to 16
            bandwidth_kbytes_per_second = 0 | bandwidth_kbytes_per_second: expected 16 to
            """)
    void refusesBadSettingWithNameAndLine(String line, String expectedMessage) {
        assertThatThrownBy(() -> parseConfig("# comment\r\n" + line))
                .hasMessageStartingWith("router.toml, line 2: " + expectedMessage);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            500 GB           | 500000000000
            500gb            | 500000000000
            1,500 G          | 1500000000000
            1.5 TiB          | 1649267441664
            20 GB/month      | 20000000000
            0.1 TB per month | 100000000000
            """)
    void readsQuotaAsProvidersStateIt(String text, long expectedBytes) {
        assertThat(parseConfig("monthly_quota = \"" + text + "\"").quota())
                .contains(new QuotaSettings(expectedBytes, 1));
    }
}
