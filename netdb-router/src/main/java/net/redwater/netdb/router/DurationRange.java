package net.redwater.netdb.router;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.Objects;
import net.redwater.netdb.router.toml.Durations;

/** Checks the durations that callers pass. */
final class DurationRange {
    private DurationRange() {}

    /** Throws {@link IllegalArgumentException} unless {@code value} is {@code min} to {@code max}. */
    static void requireWithin(String name, Duration value, Duration min, Duration max) {
        Objects.requireNonNull(value, name);
        if (value.compareTo(min) < 0 || value.compareTo(max) > 0) {
            BigDecimal seconds = BigDecimal.valueOf(value.getSeconds()).add(BigDecimal.valueOf(value.getNano(), 9));
            throw new IllegalArgumentException(
                    name + " is " + seconds.stripTrailingZeros().toPlainString() + "s, expected "
                            + Durations.formatMillis(min.toMillis()) + " to " + Durations.formatMillis(max.toMillis()));
        }
    }
}
