package net.redwater.netdb.router.config;

import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import net.redwater.netdb.core.presence.FloodfillMode;
import net.redwater.netdb.core.quota.QuotaSettings;

/** Parses settings as operators write them, in {@code router.toml} and in commands. Throws {@link IllegalArgumentException}. */
public final class SettingTexts {
    private static final String NUMBER_SYNTAX = "((?:[0-9]{1,3}(?:,[0-9]{3}){1,3}|[0-9]{1,16})(?:\\.[0-9]{1,6})?)";
    private static final Pattern BANDWIDTH_SYNTAX =
            Pattern.compile(NUMBER_SYNTAX + " ?(?:([kKmMgG])(i?)(B|bit)?(?:/s|ps)?)?");
    private static final Pattern QUOTA_SYNTAX = Pattern.compile(
            NUMBER_SYNTAX + "\\h*(?:([kmgt])(i?)b?|b)(?:\\h*(?:/|per|a)\\h*mo(?:nth)?)?", Pattern.CASE_INSENSITIVE);
    private static final List<String> BYTE_UNITS = List.of("B", "KB", "MB", "GB", "TB");

    private SettingTexts() {}

    public static FloodfillMode parseFloodfillMode(String text) {
        return switch (text.strip().toLowerCase(Locale.ROOT)) {
            case "auto" -> FloodfillMode.AUTO;
            case "on", "true", "yes" -> FloodfillMode.ON;
            case "off", "false", "no" -> FloodfillMode.OFF;
            default ->
                throw new IllegalArgumentException("expected one of \"auto\", \"on\", \"off\", got \"" + text + "\"");
        };
    }

    /** Returns KB/s, rounded down, which is also the unit of a plain number. "kb" is refused: it may mean bits or bytes. */
    public static int parseBandwidth(String text) {
        Matcher matcher = BANDWIDTH_SYNTAX.matcher(text.strip());
        if (!matcher.matches() || (matcher.group(4) == null && text.strip().endsWith("s"))) {
            throw new IllegalArgumentException(
                    "expected a bandwidth such as \"128 KB/s\", \"2 MB/s\" or \"10 Mbit/s\", got \"" + text + "\"");
        }
        double kbytes = Double.parseDouble(matcher.group(1).replace(",", ""));
        if (matcher.group(2) != null) {
            int exponent = "kmg".indexOf(matcher.group(2).toLowerCase(Locale.ROOT)) + 1;
            kbytes = kbytes
                    * Math.pow(matcher.group(3).isEmpty() ? 1000 : 1024, exponent)
                    / ("bit".equals(matcher.group(4)) ? 8000 : 1000);
        }
        if (kbytes < RouterConfig.MIN_BANDWIDTH_KBYTES_PER_SECOND || kbytes > Integer.MAX_VALUE) {
            throw new IllegalArgumentException("expected " + RouterConfig.MIN_BANDWIDTH_KBYTES_PER_SECOND + " to "
                    + Integer.MAX_VALUE + " KB/s, got \"" + text + "\"");
        }
        return (int) kbytes;
    }

    /** Returns bytes. A plain number is refused, since it may be meant in any unit. */
    public static long parseQuota(String text) {
        Matcher matcher = QUOTA_SYNTAX.matcher(text.strip());
        if (!matcher.matches()) {
            throw new IllegalArgumentException(
                    "expected an amount of bytes with its unit, such as \"500 GB\" or \"1.5 TiB\", got \"" + text
                            + "\"");
        }
        double bytes = Double.parseDouble(matcher.group(1).replace(",", ""));
        if (matcher.group(2) != null) {
            bytes *= Math.pow(
                    matcher.group(3).isEmpty() ? 1000 : 1024,
                    BYTE_UNITS.indexOf(matcher.group(2).toUpperCase(Locale.ROOT) + "B"));
        }
        if (bytes < QuotaSettings.MIN_LIMIT_BYTES || bytes > QuotaSettings.MAX_LIMIT_BYTES) {
            throw new IllegalArgumentException("expected " + formatQuota(QuotaSettings.MIN_LIMIT_BYTES) + " to "
                    + formatQuota(QuotaSettings.MAX_LIMIT_BYTES) + ", got \"" + text + "\"");
        }
        return Math.round(bytes);
    }

    /** Returns the text of a positive {@code byteCount} in the largest unit that divides it. */
    public static String formatQuota(long byteCount) {
        int unitIndex = 0;
        long amount = byteCount;
        for (; unitIndex < BYTE_UNITS.size() - 1 && amount % 1000 == 0; unitIndex++) {
            amount /= 1000;
        }
        return amount + " " + BYTE_UNITS.get(unitIndex);
    }
}
