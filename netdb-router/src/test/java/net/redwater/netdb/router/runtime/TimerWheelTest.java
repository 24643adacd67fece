package net.redwater.netdb.router.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TimerWheelTest {
    private static final class NumberedEntry extends TimerWheel.Entry<NumberedEntry> {
        final int number;

        NumberedEntry(long deadlineMillis, int number) {
            super(deadlineMillis);
            this.number = number;
        }
    }

    /** The steps range from a busy loop's to those of a process that pauses for many pages. */
    @ParameterizedTest
    @ValueSource(ints = {2, 40, 1500, 20_000})
    void agreesWithASortedSetUnderRandomOperations(int maxStepMillis) {
        SplittableRandom random = new SplittableRandom(maxStepMillis);
        long nowMillis = 1000;
        TimerWheel<NumberedEntry> wheel = new TimerWheel<>(nowMillis);
        NavigableSet<NumberedEntry> expected =
                new TreeSet<>(Comparator.<NumberedEntry>comparingLong(entry -> entry.deadlineMillis)
                        .thenComparingInt(entry -> entry.number));
        List<NumberedEntry> allEntries = new ArrayList<>();
        for (int number = 0; number < 20_000; number++) {
            nowMillis += random.nextInt(maxStepMillis);
            NumberedEntry added = new NumberedEntry(nowMillis + random.nextInt(1 << random.nextInt(16)), number);
            wheel.addEntry(added);
            expected.add(added);
            allEntries.add(added);
            if (random.nextBoolean()) {
                NumberedEntry removed = allEntries.get(Math.max(0, number - random.nextInt(20)));
                assertThat(wheel.removeEntry(removed)).isEqualTo(expected.remove(removed));
            }
            if (random.nextBoolean()) {
                while (!expected.isEmpty() && expected.first().deadlineMillis <= nowMillis) {
                    assertThat(wheel.pollDueEntry(nowMillis)).isSameAs(expected.pollFirst());
                }
                assertThat(wheel.pollDueEntry(nowMillis)).isNull();
                assertThat(wheel.getNextDeadlineMillis()).isGreaterThan(nowMillis);
            }
            if (expected.isEmpty()) {
                assertThat(wheel.getNextDeadlineMillis()).isEqualTo(TimerWheel.NO_DEADLINE);
            } else {
                assertThat(wheel.getNextDeadlineMillis()).isLessThanOrEqualTo(expected.first().deadlineMillis);
            }
        }
    }

    @Test
    void distantEntryNeedsNoEarlierWakeUp() {
        TimerWheel<NumberedEntry> wheel = new TimerWheel<>(0);
        NumberedEntry near = new NumberedEntry(5, 0);
        NumberedEntry distant = new NumberedEntry(600_123, 1);
        wheel.addEntry(distant);
        wheel.addEntry(near);
        assertThat(wheel.getNextDeadlineMillis()).isEqualTo(5);

        wheel.removeEntry(near);

        assertThat(wheel.getNextDeadlineMillis()).isEqualTo(600_123);
        assertThat(wheel.pollDueEntry(600_123)).isSameAs(distant);
    }
}
