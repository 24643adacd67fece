package net.redwater.netdb.testbed.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SlotContentionTest {
    private static final long SECOND_MICROS = 1_000_000;

    @Test
    void admissionsThatFitTheirSlotsHaveNoDelay() {
        assertThat(new SlotContention(LongStream.generate(() -> 0).limit(32)).getMaxDelayMicros(0))
                .isZero();
        SlotContention steady = new SlotContention(LongStream.range(0, 3000).map(index -> index * SECOND_MICROS / 3));
        assertThat(steady.getMaxDelayMicros(900 * SECOND_MICROS)).isZero();
    }

    @Test
    void massJoinDelaysOnlyTheAdmissionsUntilItsEnd() {
        SlotContention contention =
                new SlotContention(LongStream.generate(() -> 0).limit(320));

        assertThat(contention.getMaxDelayMicros(0)).isEqualTo(180 * SECOND_MICROS);
        assertThat(contention.getMaxDelayMicros(-1)).isZero();
        assertThat(contention.getMaxDelayMicros(180 * SECOND_MICROS)).isZero();
    }
}
