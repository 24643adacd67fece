package net.redwater.netdb.testbed.report;

import net.redwater.netdb.testbed.history.Operation;
import org.jspecify.annotations.Nullable;

/** One violation. {@code operation} is null if a snapshot or a leak shows it, and otherwise starts at {@code timeMicros}. */
public record Violation(
        FindingKind kind, long timeMicros, @Nullable Operation operation) {}
