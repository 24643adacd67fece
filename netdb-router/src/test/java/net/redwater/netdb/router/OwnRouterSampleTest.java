package net.redwater.netdb.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import net.redwater.netdb.core.record.RecordKey;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OwnRouterSampleTest {
    @Test
    void relayIsSampledOnlyByOtherRouters(@TempDir Path directory) throws IOException {
        try (LoopbackNetwork network = new LoopbackNetwork(directory)) {
            Router relay = network.getFounders().get(0);
            int otherCount = network.getFounders().size() - 1;

            assertThat(collectSampledKeys(network.startRouter("client"), otherCount + 1))
                    .contains(relay.getKey());
            assertThat(collectSampledKeys(relay, otherCount)).doesNotContain(relay.getKey());
        }
    }

    private static Set<RecordKey> collectSampledKeys(Router router, int minCount) {
        Set<RecordKey> keys = new HashSet<>();
        LoopbackNetwork.waitUntil(minCount + " routers are sampled", () -> {
            if (router.sampleRouters(32, record -> true).join() instanceof SampleResult.Sampled sample) {
                sample.routers().forEach(sampled -> keys.add(sampled.key()));
            }
            return keys.size() >= minCount;
        });
        return keys;
    }
}
