package net.redwater.netdb.core.quota;

import java.time.Instant;
import java.time.LocalDate;
import java.time.YearMonth;
import java.time.ZoneOffset;

/**
 * A monthly traffic quota.
 *
 * @param limitBytes the bytes sent and received in a period, IP and UDP headers included, after which the router stops serving others
 * @param resetDay the day of the month on which a period begins, at 00:00 UTC; a shorter month uses its last day
 */
public record QuotaSettings(long limitBytes, int resetDay) {
    public static final long MIN_LIMIT_BYTES = 1_000_000;
    public static final long MAX_LIMIT_BYTES = 1_000_000_000_000_000L;
    public static final int MAX_RESET_DAY = 31;

    private static final YearMonth FIRST_MONTH = YearMonth.of(1970, 1);

    public QuotaSettings {
        if (limitBytes < MIN_LIMIT_BYTES || limitBytes > MAX_LIMIT_BYTES) {
            throw new IllegalArgumentException(
                    "limitBytes is " + limitBytes + ", expected " + MIN_LIMIT_BYTES + " to " + MAX_LIMIT_BYTES);
        }
        if (resetDay < 1 || resetDay > MAX_RESET_DAY) {
            throw new IllegalArgumentException("resetDay is " + resetDay + ", expected 1 to " + MAX_RESET_DAY);
        }
    }

    /** Returns the period that contains {@code wallMillis}, as the number of months from January 1970 to its start. */
    int getPeriod(long wallMillis) {
        LocalDate date = LocalDate.ofInstant(Instant.ofEpochMilli(wallMillis), ZoneOffset.UTC);
        int month = 12 * (date.getYear() - FIRST_MONTH.getYear()) + date.getMonthValue() - 1;
        return wallMillis < getStartMillis(month) ? month - 1 : month;
    }

    long getStartMillis(int period) {
        YearMonth month = FIRST_MONTH.plusMonths(period);
        return month.atDay(Math.min(resetDay, month.lengthOfMonth()))
                .atStartOfDay(ZoneOffset.UTC)
                .toInstant()
                .toEpochMilli();
    }
}
