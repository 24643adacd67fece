package net.redwater.netdb.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.router.config.ServiceKeyFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs on IPv6 where the host has it, so that the suite covers both address families end to end. */
@Timeout(120)
class RepublishingTest {
    @Test
    void republishesAndWarnsBeforeLapseOnceNetworkIsGone(@TempDir Path directory) throws Exception {
        BlockingQueue<PublishResult.Saved> savedResults = new LinkedBlockingQueue<>();
        BlockingQueue<Instant> warnings = new LinkedBlockingQueue<>();
        AtomicInteger saveCount = new AtomicInteger();
        PublicationObserver observer = new PublicationObserver() {
            @Override
            public void handleResult(PublishResult result) {
                if (result instanceof PublishResult.Saved saved) {
                    // Events arrive in order, so this discards exactly the warnings about earlier versions.
                    if (saveCount.incrementAndGet() <= 2) {
                        warnings.clear();
                    }
                    savedResults.add(saved);
                }
            }

            @Override
            public void handleLapseWarning(Instant expiresAt) {
                warnings.add(expiresAt);
            }
        };
        String host = LoopbackNetwork.isIpv6Available() ? "[::1]" : "127.0.0.1";
        try (LoopbackNetwork network = new LoopbackNetwork(directory, host, Duration.ofSeconds(2))) {
            ServiceIdentity service = ServiceKeyFile.create(directory.resolve("service.key"));
            network.startRouter("host").publish(service, new ServiceRecord(List.of(), Map.of()), observer);
            PublishResult.Saved first = savedResults.take();
            PublishResult.Saved second = savedResults.take();
            assertThat(second.version()).isGreaterThan(first.version());

            network.getFounders().forEach(Router::close);

            assertThat(warnings.take()).isAfterOrEqualTo(second.expiresAt());
        }
    }
}
