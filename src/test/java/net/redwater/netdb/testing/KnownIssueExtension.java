package net.redwater.netdb.testing;

import java.lang.reflect.Method;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/** Runs a test that has {@link KnownIssue}, and requires its expected failure. */
final class KnownIssueExtension implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
            Invocation<Void> invocation, ReflectiveInvocationContext<Method> method, ExtensionContext context)
            throws Throwable {
        requireFailure(invocation, method.getExecutable().getAnnotation(KnownIssue.class));
    }

    @Override
    public void interceptTestTemplateMethod(
            Invocation<Void> invocation, ReflectiveInvocationContext<Method> method, ExtensionContext context)
            throws Throwable {
        interceptTestMethod(invocation, method, context);
    }

    static void requireFailure(Invocation<Void> invocation, KnownIssue issue) throws Throwable {
        try {
            invocation.proceed();
        } catch (AssertionError error) {
            if (String.valueOf(error.getMessage()).contains(issue.failure())) {
                throw new TestAbortedException("known issue " + issue.bug() + ": " + issue.failure(), error);
            }
            throw error;
        }
        throw new AssertionError("the test of known issue " + issue.bug()
                + " passed; if the bug is fixed, remove @KnownIssue and its row in README.md");
    }
}
