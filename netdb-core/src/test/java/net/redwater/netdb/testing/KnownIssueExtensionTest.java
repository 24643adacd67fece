package net.redwater.netdb.testing;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.annotation.Annotation;
import org.junit.jupiter.api.Test;
import org.opentest4j.TestAbortedException;

class KnownIssueExtensionTest {
    @SuppressWarnings("BadAnnotationImplementation")
    private record Issue(String bug, String failure) implements KnownIssue {
        @Override
        public Class<? extends Annotation> annotationType() {
            return KnownIssue.class;
        }
    }

    private static final KnownIssue ISSUE = new Issue("0", "stale answer");

    @Test
    void expectedFailureSkipsTheTest() {
        assertThatThrownBy(() -> runFailingTest(new AssertionError("got a stale answer")))
                .isInstanceOf(TestAbortedException.class);
    }

    @Test
    void otherAssertionFailsTheTest() {
        AssertionError error = new AssertionError("setup failed");
        assertThatThrownBy(() -> runFailingTest(error)).isSameAs(error);
    }

    @Test
    void exceptionWithTheExpectedMessageFailsTheTest() {
        RuntimeException exception = new IllegalStateException("stale answer");
        assertThatThrownBy(() -> runFailingTest(exception)).isSameAs(exception);
    }

    @Test
    void unexpectedPassFailsTheTest() {
        assertThatThrownBy(() -> KnownIssueExtension.requireFailure(() -> null, ISSUE))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("known issue 0 passed");
    }

    private static void runFailingTest(Throwable failure) throws Throwable {
        KnownIssueExtension.requireFailure(
                () -> {
                    throw failure;
                },
                ISSUE);
    }
}
