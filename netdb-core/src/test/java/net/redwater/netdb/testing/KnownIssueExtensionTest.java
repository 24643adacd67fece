package net.redwater.netdb.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.annotation.Annotation;
import org.junit.jupiter.api.Test;
import org.opentest4j.TestAbortedException;

class KnownIssueExtensionTest {
    @SuppressWarnings("BadAnnotationImplementation")
    private record Issue(String bug, String failure, int maxRunCount) implements KnownIssue {
        @Override
        public Class<? extends Annotation> annotationType() {
            return KnownIssue.class;
        }
    }

    private static final KnownIssue ISSUE = new Issue("0", "stale answer", 3);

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
        assertThatThrownBy(() -> KnownIssueExtension.requireFailure(runIndex -> {}, ISSUE, 3))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("known issue 0 passed");
    }

    @Test
    void expectedFailureAfterPassesSkipsTheTest() {
        assertThatThrownBy(() -> KnownIssueExtension.requireFailure(
                        runIndex -> assertThat(runIndex).as("stale answer").isLessThan(2), ISSUE, 3))
                .isInstanceOf(TestAbortedException.class);
    }

    @Test
    void otherFailureAfterAPassFailsTheTest() {
        assertThatThrownBy(() -> KnownIssueExtension.requireFailure(
                        runIndex -> assertThat(runIndex).as("setup").isZero(), ISSUE, 3))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("setup");
    }

    private static void runFailingTest(Throwable failure) throws Throwable {
        KnownIssueExtension.requireFailure(
                runIndex -> {
                    throw failure;
                },
                ISSUE,
                3);
    }
}
