package net.redwater.netdb.core.presence;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FloodfillPolicyTest {
    @ParameterizedTest
    @CsvSource({
        "AUTO, PUBLIC,     128, 120,  30, false, true,  qualifies",
        "AUTO, PUBLIC,     127, 120,   0, false, false, 127 KB/s",
        "AUTO, PUBLIC,     128, 119,   0, false, false, 119 min",
        "AUTO, PUBLIC,     128, 120, -31, false, false, -31000 ms",
        "AUTO, UNKNOWN,    128, 120,   0, false, false, could test reachability",
        "AUTO, PUBLIC,     128,   0,  99, true,  true,  qualifies",
        "AUTO, PUBLIC,      32,   0,   0, true,  false, 32 KB/s",
        "ON,   PUBLIC,      32,   0,  99, false, true,  on",
        "ON,   UNKNOWN,    128,   0,   0, false, true,  could not be tested",
        "ON,   FIREWALLED, 128, 120,   0, true,  false, firewalled",
        "OFF,  PUBLIC,     128, 120,   0, true,  false, off",
    })
    void decidesAndGivesTheReason(
            FloodfillMode mode,
            Reachability reachability,
            long bandwidthKbytesPerSecond,
            long uptimeMinutes,
            long clockOffsetSeconds,
            boolean optedIn,
            boolean expectedVolunteer,
            String expectedReason) {
        FloodfillPolicy policy = new FloodfillPolicy(mode, bandwidthKbytesPerSecond * 1000, 60_000);

        FloodfillPolicy.Decision decision = policy.makeDecision(new FloodfillPolicy.Observations(
                reachability, true, optedIn, uptimeMinutes * 60_000, clockOffsetSeconds * 1000));

        assertThat(decision.volunteer()).isEqualTo(expectedVolunteer);
        assertThat(decision.reason()).contains(expectedReason);
    }
}
