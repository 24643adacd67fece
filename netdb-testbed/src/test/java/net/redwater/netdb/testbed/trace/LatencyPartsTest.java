package net.redwater.netdb.testbed.trace;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class LatencyPartsTest {
    @Test
    void sumsAndEncodesPartsThatAppearAndReturnToZero() {
        SplittableRandom random = new SplittableRandom(1);
        long[] expectedMicros = new long[LatencyPart.ALL.size()];
        LatencyParts parts = LatencyParts.NONE;
        for (int step = 0; step < 2000; step++) {
            int index = random.nextInt(expectedMicros.length);
            long addedMicros = random.nextBoolean() ? -expectedMicros[index] : random.nextInt(-100, 100);
            expectedMicros[index] += addedMicros;

            parts = parts.addMicros(LatencyPart.ALL.get(index), addedMicros);

            assertThat(LatencyPart.ALL.stream().mapToLong(parts::getMicros).toArray())
                    .isEqualTo(expectedMicros);
            assertThat(parts.getTotalMicros())
                    .isEqualTo(Arrays.stream(expectedMicros).sum());
            Queue<Integer> values = new ArrayDeque<>();
            parts.write(values::add);
            assertThat(values).hasSize(parts.countValues());
            assertThat(LatencyParts.read(values::remove)).isEqualTo(parts);
        }
    }
}
