package net.redwater.netdb.router.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.parallel.Isolated;
import org.slf4j.Logger;
import org.slf4j.Marker;
import org.slf4j.event.EventRecordingLogger;
import org.slf4j.event.Level;
import org.slf4j.helpers.MessageFormatter;
import org.slf4j.helpers.SubstituteLogger;

/** All loggers of a process share one queue, which this test fills. */
@Isolated
@Timeout(60)
class AsyncLoggerTest {
    @Test
    void blockedBackendLosesTheOldestMessagesAndIsToldTheirCount() throws InterruptedException {
        BlockingQueue<String> messages = new LinkedBlockingQueue<>();
        CompletableFuture<Void> unblocked = new CompletableFuture<>();
        Logger logger = new AsyncLogger(new EventRecordingLogger(new SubstituteLogger("test", null, true), null) {
            @Override
            protected void handleNormalizedLoggingCall(
                    Level level, Marker marker, String pattern, Object[] arguments, Throwable cause) {
                messages.add(MessageFormatter.basicArrayFormat(pattern, arguments));
                unblocked.join();
            }
        });
        try {
            logger.warn("text {}", "with {} braces");
            assertThat(messages.take()).isEqualTo("text with {} braces");
            for (int index = 0; index < AsyncLogger.MAX_QUEUED_MESSAGE_COUNT + 3; index++) {
                logger.warn("message {}", index);
            }
        } finally {
            unblocked.complete(null);
        }

        assertThat(messages.take()).isEqualTo("Dropped 3 messages while the log was blocked");
        assertThat(messages.take()).isEqualTo("message 3");
    }
}
