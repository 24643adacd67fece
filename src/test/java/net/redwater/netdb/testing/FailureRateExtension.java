package net.redwater.netdb.testing;

import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Runs a test that has {@link FailureRate}, and limits its failures. */
final class FailureRateExtension extends SaltedRunInterceptor {
    @Override
    void runTest(Method method, ExtensionContext context, Run run) throws Throwable {
        limitFailures(run, method.getAnnotation(FailureRate.class));
    }

    static void limitFailures(Run run, FailureRate rate) throws Throwable {
        List<AssertionError> failures = new ArrayList<>();
        int minPassCount = rate.runCount() - rate.maxFailureCount();
        for (int runIndex = 0; runIndex < rate.runCount() && runIndex - failures.size() < minPassCount; runIndex++) {
            run.findFailure(runIndex, rate.failure()).ifPresent(failures::add);
        }
        if (failures.size() > rate.maxFailureCount()) {
            throw new AssertionError(
                    failures.size() + " of " + rate.runCount() + " runs failed with \"" + rate.failure()
                            + "\", expected at most maxFailureCount=" + rate.maxFailureCount(),
                    failures.get(0));
        }
    }
}
