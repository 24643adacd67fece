package net.redwater.netdb.testing;

import java.lang.reflect.Method;
import java.util.Optional;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.platform.commons.support.AnnotationSupport;
import org.opentest4j.TestAbortedException;

/** Runs a test that has {@link KnownIssue}, and requires its expected failure. */
final class KnownIssueExtension extends SaltedRunInterceptor {
    @Override
    void runTest(Method method, ExtensionContext context, Run run) throws Throwable {
        KnownIssue issue = method.getAnnotation(KnownIssue.class);
        boolean isRepeatable = AnnotationSupport.findAnnotatedFields(context.getRequiredTestClass(), TempDir.class)
                .isEmpty();
        requireFailure(run, issue, isRepeatable ? issue.maxRunCount() : 1);
    }

    static void requireFailure(Run run, KnownIssue issue, int maxRunCount) throws Throwable {
        for (int runIndex = 0; runIndex < maxRunCount; runIndex++) {
            Optional<AssertionError> failure = run.findFailure(runIndex, issue.failure());
            if (failure.isPresent()) {
                throw new TestAbortedException("known issue " + issue.bug() + ": " + issue.failure(), failure.get());
            }
        }
        throw new AssertionError("the test of known issue " + issue.bug() + " passed in all " + maxRunCount
                + " runs; if the bug is fixed, remove @KnownIssue and its row in docs/known-issues.md");
    }
}
