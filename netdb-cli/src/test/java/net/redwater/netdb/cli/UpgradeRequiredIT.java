package net.redwater.netdb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import net.redwater.netdb.cli.MixedNetwork.Node;
import net.redwater.netdb.router.CallTimeout;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A router of this release among routers that have dropped its protocol version. */
final class UpgradeRequiredIT {
    @TempDir
    private Path directory;

    @Test
    void routerThatIsTooOldSaysSoAndRefusesCalls() throws Exception {
        try (MixedNetwork network = new MixedNetwork(directory, 3, 3)) {
            Node oldRouter = network.relays.get(0);
            network.startRouters(
                    node -> node.equals(oldRouter) ? MixedNetwork.THIS_RELEASE : MixedNetwork.RELEASE_AFTER_NEXT);

            oldRouter.waitForStatus(
                    "an upgrade is required",
                    status -> status.at("/protocol/upgrade_required").asBoolean());

            oldRouter.waitForOutput("upgrade required");
            JsonNode status = oldRouter.api.getStatus();
            assertThat(status.get("healthy").asBoolean()).isFalse();
            assertThat(status.at("/problems/0").asText()).contains("upgrade required");
            JsonNode result = oldRouter.api.lookupRecord(network.floodfills.get(0).key, null, CallTimeout.DEFAULT);
            assertThat(result.get("status").asText()).isEqualTo("UNAVAILABLE");
            assertThat(result.get("message").asText()).contains("upgrade required");
            assertThat(NetdbProcess.runCommand("sample", "--data-dir", oldRouter.directory)
                            .stdout())
                    .contains("upgrade required");
            network.relays.get(1).waitUntilHealthy();
        }
    }
}
