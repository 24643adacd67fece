package net.redwater.netdb.router.toml;

import java.math.BigDecimal;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Converts between milliseconds and durations such as {@code 250ms}, {@code 1.5s} or {@code 24h}. */
public final class Durations {
    /** Nine digits of days stay far below the range of a long, so sums of durations and times cannot overflow. */
    private static final Pattern SYNTAX = Pattern.compile("(\\d{1,9}(?:\\.\\d{1,9})?) ?(ms|s|m|h|d)");

    /** Ordered from largest to smallest. */
    private enum Unit {
        D(86_400_000),
        H(3_600_000),
        M(60_000),
        S(1_000),
        MS(1);

        private final long millis;

        Unit(long millis) {
            this.millis = millis;
        }
    }

    private Durations() {}

    /**
     * Parses a non-negative number followed by a unit.
     *
     * @throws IllegalArgumentException if {@code text} is not a duration of whole milliseconds
     */
    public static long parseMillis(String text) {
        Matcher matcher = SYNTAX.matcher(text.strip());
        if (!matcher.matches()) {
            throw new IllegalArgumentException(
                    "expected a duration such as \"20s\" (units: ms, s, m, h, d), got \"" + text + "\"");
        }
        Unit unit = Unit.valueOf(matcher.group(2).toUpperCase(Locale.ROOT));
        BigDecimal millis = new BigDecimal(matcher.group(1)).multiply(BigDecimal.valueOf(unit.millis));
        if (millis.stripTrailingZeros().scale() > 0) {
            throw new IllegalArgumentException("expected a whole number of milliseconds, got \"" + text + "\"");
        }
        return millis.longValueExact();
    }

    /** Formats {@code millis} in the largest unit that divides it. */
    public static String formatMillis(long millis) {
        for (Unit unit : Unit.values()) {
            if (millis != 0 && millis % unit.millis == 0) {
                return millis / unit.millis + unit.name().toLowerCase(Locale.ROOT);
            }
        }
        return "0s";
    }
}
