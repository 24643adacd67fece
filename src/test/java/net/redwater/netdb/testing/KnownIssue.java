package net.redwater.netdb.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that asserts the correct behavior, and is expected to fail because of an open bug. The expected failure
 * is reported as a skipped test. A run that passes is repeated with another salt of the random streams, since a bug may
 * depend on timing. Any other failure, or a pass of all runs, fails the build.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(KnownIssueExtension.class)
public @interface KnownIssue {
    /** The bug's number in docs/known-issues.md, or among the inherent limits in docs/guarantees.md. */
    String bug();

    /** Text that the message of the expected {@link AssertionError} contains. */
    String failure();

    /** The default suffices if half of the runs show the bug. A class with a {@code @TempDir} field runs once. */
    int maxRunCount() default 10;
}
