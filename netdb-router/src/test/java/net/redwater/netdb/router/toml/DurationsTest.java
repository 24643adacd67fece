package net.redwater.netdb.router.toml;

import static org.assertj.core.api.Assertions.assertThat;

import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DurationsTest {
    @ParameterizedTest
    @CsvSource({"0s, 0", "250ms, 250", "20s, 20000", "11m, 660000", "2h, 7200000", "365d, 31536000000"})
    void convertsEachUnit(String text, long millis) {
        assertThat(Durations.parseMillis(text)).isEqualTo(millis);
        assertThat(Durations.formatMillis(millis)).isEqualTo(text);
    }

    @Property(seed = "1")
    void roundTripsMilliseconds(@ForAll @LongRange(max = 999_999_999) long millis) {
        assertThat(Durations.parseMillis(Durations.formatMillis(millis))).isEqualTo(millis);
    }
}
