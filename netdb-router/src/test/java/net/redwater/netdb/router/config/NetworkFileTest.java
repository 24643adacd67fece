package net.redwater.netdb.router.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.EpochSchedule;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.routing.NetworkRecovery;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.router.toml.ConfigurationException;
import net.redwater.netdb.router.toml.TomlFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NetworkFileTest {
    private static final NetworkDefinition NETWORK = createNetwork(1, "192.0.2.1");
    private static final String TEXT = NetworkFile.formatDefinition(NETWORK);

    private static NetworkDefinition createNetwork(long seed, String host) {
        SplittableRandom random = new SplittableRandom(seed);
        List<Floodfill> founders = new ArrayList<>();
        for (int port = 1; port <= 3; port++) {
            byte[] keyBytes = new byte[64];
            random.nextBytes(keyBytes);
            ByteReader keys = new ByteReader(keyBytes);
            Contact contact =
                    new Contact(RecordKey.read(keys), keys.readRemainingBytes(), EndpointText.parse(host + ":" + port));
            founders.add(new Floodfill(contact, random.nextLong(1L << 42)));
        }
        return new NetworkDefinition(
                NetworkParameters.createDefault(random.nextLong()),
                EpochSchedule.DEFAULT,
                founders,
                List.of(founders.get(2).contact()));
    }

    private static NetworkDefinition parseNetwork(String text) {
        return TomlFile.parse("network.toml", text, NetworkFileMapper::mapDefinition);
    }

    @Property(seed = "1", tries = 50)
    void roundTripsBothIpVersions(@ForAll long seed, @ForAll boolean ipv4) {
        NetworkDefinition network = createNetwork(seed, ipv4 ? "192.0.2.1" : "[2001:db8::1]");

        assertThat(parseNetwork(NetworkFile.formatDefinition(network))).isEqualTo(network);
    }

    @Property(seed = "2", tries = 1000)
    void damagedFileIsRefusedOrStillValid(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        int index = random.nextInt(TEXT.length());
        String damagedText = new StringBuilder(TEXT)
                .replace(index, index + random.nextInt(4), Character.toString(random.nextInt(256)))
                .toString();
        try {
            assertThat(parseNetwork(damagedText).founders()).hasSize(3);
        } catch (ConfigurationException exception) {
            assertThat(exception).hasMessageStartingWith("network.toml");
        }
    }

    @Test
    void recoveryRoundTripsAndNeedsTwoDistinctSurvivors() {
        RecordKey first = NETWORK.founders().get(0).contact().routerKey();
        RecordKey second = NETWORK.founders().get(1).contact().routerKey();
        String template = TEXT + "[recovery]\ntime = \"1970-01-01T00:00:07Z\"\nsurvivors = [\"%s\", \"%s\"]\n";

        NetworkDefinition network = parseNetwork(template.formatted(first, second));

        assertThat(network.recovery()).isEqualTo(new NetworkRecovery(7000, Set.of(first, second)));
        assertThat(parseNetwork(NetworkFile.formatDefinition(network))).isEqualTo(network);
        assertThatThrownBy(() -> parseNetwork(template.formatted(first, first)))
                .hasMessageContaining("recovery.survivors: expected at least 2 distinct router keys, got 1");
    }

    @Test
    void usesFoundersWhenThereAreNoSeeds() {
        assertThat(parseNetwork(TEXT.replaceAll("seeds = \\[[^]]*]", "")).seeds())
                .isEqualTo(NETWORK.founders().stream().map(Floodfill::contact).toList());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            format_version = 1     | format_version = 2     | format_version: is 2
            network_id = "         | network_id = "0        | network_id: expected 16 hexadecimal digits
            rotation_period = "1d" | rotation_period = "1h" | rotation_period: expected at least 68m
            rotation_spread = "1d" | rotation_spread = "2d" | rotation_spread: expected a duration from 0s to 1d
            192.0.2.1:2            | 192.0.2.1:1            | founder.contact: address 192.0.2.1:1 is listed twice
            192.0.2.1:2            | [2001:db8::1]:2        | does not have the first founder's IP version
            opt_in_time = "        | opt_in_time = "x       | founder.opt_in_time: expected a time
            """)
    void refusesInconsistentFile(String original, String replacement, String expectedMessage) {
        assertThatThrownBy(() -> parseNetwork(TEXT.replace(original, replacement)))
                .hasMessageStartingWith("network.toml, line ")
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void writesNoInvalidFileAndOverwritesNone(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("network.toml");
        NetworkDefinition tooSmall = new NetworkDefinition(
                NETWORK.parameters(),
                NETWORK.epochSchedule(),
                NETWORK.founders().subList(0, 2),
                List.of());

        assertThatThrownBy(() -> NetworkFile.write(file, tooSmall)).hasMessageContaining("at least 3");
        NetworkFile.write(file, NETWORK);
        assertThatThrownBy(() -> NetworkFile.write(file, NETWORK)).isInstanceOf(FileAlreadyExistsException.class);
        assertThat(NetworkFile.read(file)).isEqualTo(NETWORK);
    }

    @Test
    void refusesAdvertisedAddressOfNarrowerScopeThanFounders() {
        Endpoint lanEndpoint = EndpointText.parse("192.168.0.2:7650");
        RouterConfig.Builder builder = RouterConfig.builder().udpListen(lanEndpoint);

        assertThat(builder.build().resolveUdpListen(NETWORK)).isEqualTo(lanEndpoint);
        assertThatThrownBy(() -> builder.udpAdvertise(lanEndpoint).build().resolveUdpListen(NETWORK))
                .hasMessageContainingAll("udp_advertise is 192.168.0.2:7650", "PRIVATE");
    }

    @Test
    void foundersDetermineIpVersionOfSocket() {
        NetworkDefinition ipv6Network = createNetwork(1, "[2001:db8::1]");
        RouterConfig ipv4Config = RouterConfig.builder()
                .udpListen(EndpointText.parse("192.0.2.9:1"))
                .build();

        assertThat(RouterConfig.builder().build().resolveUdpListen(ipv6Network))
                .isEqualTo(EndpointText.parse("[::]:7650"));
        assertThatThrownBy(() -> ipv4Config.resolveUdpListen(ipv6Network))
                .hasMessage("udp_listen is 192.0.2.9:1, but the network uses IPv6");
    }
}
