package net.redwater.netdb.testbed.report;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Counts findings of each kind, and describes the earliest few, which tend to show the cause. */
@JsonIgnoreProperties("violations") // Only the process that has checked a history uses them.
public final class Findings {
    static final int MAX_EXAMPLES = 10;
    private static final int MAX_RETAINED_VIOLATIONS = 10_000;

    /** {@code timeSeconds} counts from the start of the measured part. */
    record Example(double timeSeconds, String description) {}

    private final Map<FindingKind, Long> counts = new EnumMap<>(FindingKind.class);
    private final Map<FindingKind, List<Example>> examples = new EnumMap<>(FindingKind.class);

    private final List<Violation> violations = new ArrayList<>();

    Findings() {}

    /** Adds {@code count} findings. {@code description} is evaluated only if the example is retained. */
    public void addFindings(FindingKind kind, long count, double timeSeconds, Supplier<String> description) {
        counts.merge(kind, count, Long::sum);
        addExample(kind, timeSeconds, description);
    }

    /** Retains the details of a violation that {@link #addFindings} counts, up to a limit. */
    public void retainViolation(Violation violation) {
        if (violations.size() < MAX_RETAINED_VIOLATIONS) {
            violations.add(violation);
        }
    }

    /** Returns the retained violations, which are all if their number is {@link #getViolationCount}. A merge keeps none. */
    public List<Violation> getRetainedViolations() {
        return List.copyOf(violations);
    }

    public long getCount(FindingKind kind) {
        return counts.getOrDefault(kind, 0L);
    }

    public long getViolationCount() {
        return Stream.of(FindingKind.values())
                .filter(FindingKind::isViolation)
                .mapToLong(this::getCount)
                .sum();
    }

    /** Returns the descriptions of the earliest findings of {@code kind}. */
    public List<String> getDescriptions(FindingKind kind) {
        return examples.getOrDefault(kind, List.of()).stream()
                .map(Example::description)
                .toList();
    }

    void addAll(Findings other) {
        other.counts.forEach((kind, count) -> counts.merge(kind, count, Long::sum));
        other.examples.forEach(
                (kind, list) -> list.forEach(example -> addExample(kind, example.timeSeconds(), example::description)));
    }

    private void addExample(FindingKind kind, double timeSeconds, Supplier<String> description) {
        List<Example> list = examples.computeIfAbsent(kind, unused -> new ArrayList<>());
        if (list.size() == MAX_EXAMPLES) {
            if (timeSeconds >= list.get(MAX_EXAMPLES - 1).timeSeconds()) {
                return;
            }
            list.remove(MAX_EXAMPLES - 1);
        }
        list.add(new Example(timeSeconds, description.get()));
        list.sort(Comparator.comparingDouble(Example::timeSeconds));
    }
}
