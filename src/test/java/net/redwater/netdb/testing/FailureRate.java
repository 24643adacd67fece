package net.redwater.netdb.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test of which one assertion holds only for most random draws. It runs with another salt of the random streams each
 * time, until {@link #runCount} runs have ended or the remaining ones cannot exceed the limit. Any other failure, in any run, fails the test.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(FailureRateExtension.class)
public @interface FailureRate {
    int runCount();

    /** The count that the measured rate exceeds with a probability of about 0.1%. */
    int maxFailureCount();

    /** Text that the message of the counted {@link AssertionError} contains. */
    String failure();
}
