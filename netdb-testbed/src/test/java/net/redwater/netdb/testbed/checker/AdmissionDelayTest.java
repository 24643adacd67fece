package net.redwater.netdb.testbed.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class AdmissionDelayTest {
    @Test
    void allowsForStartupOneSlotAndTheClockDifference() {
        assertThat(new AdmissionDelay(100_000_000, 2_000_000).boundAdmission(0, List.of()))
                .isEqualTo(new Period(98_000_000, 117_000_000));
    }

    @Test
    void restartsOnlyAfterAnInterruptionBeforeTheAdmission() {
        List<Period> interruptions = List.of(new Period(130_000_000, 140_000_000), new Period(20_000_000, 40_000_000));
        assertThat(new AdmissionDelay(0, 0).boundAdmission(0, interruptions))
                .isEqualTo(new Period(75_000_000, 125_000_000));
    }
}
