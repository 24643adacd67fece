package net.redwater.netdb.cli.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class LookupWindowTest {
    private long nowNanos;
    private final LookupWindow window = new LookupWindow(() -> nowNanos);

    @Test
    void sizeIsTheNumberOfAnswersInTwoSeconds() throws InterruptedException {
        completeLookups(100, false, 0);
        assertThat(window.getSize()).isEqualTo(LookupWindow.MIN_SIZE);
        completeLookups(10_000, true, 0);
        assertThat(window.getSize()).isEqualTo(LookupWindow.MAX_SIZE);
        completeLookups(1000, true, 10);
        assertThat(window.getSize()).isEqualTo(200);
    }

    private void completeLookups(int count, boolean isAnswer, long intervalMillis) throws InterruptedException {
        for (int index = 0; index < count; index++) {
            window.acquirePermit();
            window.releasePermit(isAnswer);
            nowNanos += TimeUnit.MILLISECONDS.toNanos(intervalMillis);
        }
    }
}
