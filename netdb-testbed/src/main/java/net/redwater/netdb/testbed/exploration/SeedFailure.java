package net.redwater.netdb.testbed.exploration;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A generated scenario that failed.
 *
 * @param classes the classes of its violations, most serious first
 * @param counts the number of violations of each kind, by its name in lower case; or 1 for the class name of an exception
 * @param description the earliest violation of the most serious kind, or the exception and where it was thrown
 * @param knownBug the open bug that explains every violation, or null
 */
public record SeedFailure(
        long seed,
        FaultPattern pattern,
        List<FailureClass> classes,
        Map<String, Long> counts,
        String description,
        @Nullable KnownBug knownBug) {
    private static final int MAX_SUMMARY_LENGTH = 200;

    /** Returns the keys of {@code counts}, joined by "+". It is the field {@code cause} of the JSON form. */
    public String getCause() {
        return String.join("+", counts.keySet());
    }

    /** Returns one line with the counts and the start of the description, without routers' faults. */
    public String formatLine() {
        String summary = description.replaceAll(" \\[[^]]*]| \\(clock offset [^)]*\\)|\\R", "")
                .split("; ", 2)[0];
        return "seed " + seed + " " + pattern + " " + classes.get(0) + " " + counts + ": "
                + summary.substring(0, Math.min(summary.length(), MAX_SUMMARY_LENGTH))
                + (knownBug == null ? "" : "; known issue " + knownBug.getNumber());
    }
}
