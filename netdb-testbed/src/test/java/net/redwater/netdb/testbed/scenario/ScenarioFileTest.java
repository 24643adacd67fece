package net.redwater.netdb.testbed.scenario;

import static net.redwater.netdb.testbed.scenario.TestScenarios.createScenario;
import static net.redwater.netdb.testbed.scenario.TestScenarios.formatScenario;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.StringLength;
import net.redwater.netdb.router.toml.ConfigurationException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScenarioFileTest {
    @Test
    void parsesEveryBundledScenario() throws IOException {
        try (Stream<Path> files = Files.list(Path.of("../scenarios"))) {
            assertThat(files.filter(file -> file.toString().endsWith(".toml")))
                    .isNotEmpty()
                    .allSatisfy(file ->
                            assertThat(ScenarioFile.read(file).durationMillis()).isPositive());
        }
    }

    @Test
    void appliesDefaults() {
        Scenario scenario = createScenario("", "at='3s', kind='crash', role='any', percent=2.5");

        assertThat(scenario.network().probationMillis()).isEqualTo(86_400_000);
        assertThat(scenario.network().linkRttMillis()).isEqualTo(Range.NONE);
        assertThat(scenario.network().knownFloodfillPercent()).isEqualTo(100);
        assertThat(scenario.load().getServiceLifetimeMillis()).isEqualTo(660_000);
        assertThat(scenario.events())
                .containsExactly(new ScenarioEvent.Crash(
                        new Interval(3000, Interval.NEVER),
                        new Selection(Role.ANY, 0, 2.5, 0),
                        DiskState.KEPT,
                        ScenarioEvent.Crash.BACKUP_AT_WARMUP));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            loss_percnt = 1 | loss_percnt
            loss_percent = 101 | 101
            loss_percent = nan | NaN
            link_rtt_ms = [200, 20] | link_rtt_ms
            link_rtt_ms = [20] | [min, max]
            clock_skew = 5 | unit
            rotation_spread = '25h' | rotation_spread
            uplink_kbytes_per_second = { client = [1, 2] } | client
            """)
    void refusesBadNetworkKeyWithItsLine(String line, String expectedText) {
        assertThatThrownBy(() -> createScenario(line))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContainingAll("test.toml", "9", expectedText);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            at='1s', kind='explode' | explode
            at='121s', kind='rotate' | 121s
            at='1s', kind='rotate', duration='1s' | duration
            at='1s', kind='pause', role='any', count=1, disk='old' | disk
            at='1s', kind='pause', role='any', count=1, percent=1 | exactly one
            at='1s', kind='pause', role='any', count=1, closest_to=1001 | 1001
            at='1s', kind='sybil', mode='drop', count=4, targets=[1, 1] | distinct
            at='1s', kind='sybil', mode='drop', count=1, targets=[1, 2] | count
            at='1s', kind='sybil', mode='drop', count=1, targets=[1], age='9d' | aged = true
            at='1s', kind='retire' | exactly one
            """)
    void refusesBadEvent(String event, String expectedText) {
        assertThatThrownBy(() -> createScenario("", event))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContaining(expectedText);
    }

    @Property(seed = "1", tries = 50)
    void readsBackTheValuesOfAnEvent(
            @ForAll @IntRange(max = 120_000) int atMillis, @ForAll @IntRange(min = 1, max = 1000) int rank) {
        ScenarioEvent event = createScenario(
                        "",
                        "at='%dms', duration='1m', kind='flash_crowd', target=%d, percent=7".formatted(atMillis, rank))
                .events()
                .get(0);

        assertThat(event).isEqualTo(new ScenarioEvent.FlashCrowd(new Interval(atMillis, atMillis + 60_000L), rank, 7));
        assertThat(event.getKind()).isEqualTo("flash_crowd");
    }

    @Property(seed = "2", tries = 300)
    void corruptedTextThrowsOnlyConfigurationException(
            @ForAll int offset, @ForAll @StringLength(max = 3) String insertion) {
        StringBuilder text =
                new StringBuilder(formatScenario("link_rtt_ms = [1, 2]", "at='1s', kind='retire', targets=[2]"));
        text.insert(Math.floorMod(offset, text.length()), insertion);
        try {
            NetworkSettings network =
                    ScenarioFile.parse("test.toml", text.toString()).network();
            assertThat(network.floodfillCount()).isBetween(3, network.routerCount());
        } catch (ConfigurationException exception) {
            assertThat(exception).hasMessageContaining("test.toml");
        }
    }
}
