package net.redwater.netdb.cli.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import net.redwater.netdb.router.config.DataDirectory;
import net.redwater.netdb.router.config.RouterConfig;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ReconnectorTest {
    @Test
    void retriesWhileTheDataDirectoryIsUnreadableAndEndsOnARejection(@TempDir Path path) {
        DataDirectory directory = new DataDirectory(path);
        AtomicInteger attemptCount = new AtomicInteger();
        Reconnector.ClientFactory factory = () -> {
            switch (attemptCount.incrementAndGet()) {
                case 2, 3 -> Files.deleteIfExists(path.resolve("api.token"));
                case 4 -> Files.writeString(directory.getConfigFile(), "api_listen =");
                default -> {
                    Files.deleteIfExists(directory.getConfigFile());
                    directory.initialize(RouterConfig.builder().build());
                }
            }
            return new ApiClient(path);
        };
        List<String> messages = new ArrayList<>();

        assertThatThrownBy(() -> Reconnector.streamForever(factory, messages::add, client -> {
                    if (attemptCount.get() > 1) {
                        throw new IllegalArgumentException("rejected at attempt " + attemptCount);
                    }
                }))
                .hasMessage("rejected at attempt 5");

        assertThat(messages)
                .satisfiesExactly(
                        message -> assertThat(message).contains("api.token"),
                        message -> assertThat(message).contains("router.toml"));
    }
}
