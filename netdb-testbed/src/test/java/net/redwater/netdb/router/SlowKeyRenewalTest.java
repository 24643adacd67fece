package net.redwater.netdb.router;

import static net.redwater.netdb.router.HostingHistory.ALL_READERS;
import static net.redwater.netdb.router.HostingHistory.NEVER;
import static net.redwater.netdb.router.HostingOrder.CALL_TIMEOUT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.routing.EpochSchedule;
import net.redwater.netdb.router.HostingHistory.Arguments;
import net.redwater.netdb.router.HostingHistory.Call;
import net.redwater.netdb.router.HostingHistory.Kind;
import net.redwater.netdb.testing.KnownIssue;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The registration of a new delegation takes two lookups, each through new tunnels, where a first registration takes one. */
class SlowKeyRenewalTest {
    private static final NetworkParameters PARAMETERS = new NetworkParameters(1, 0, 660_000, 3_600_000, 60_000, false);

    private final HostingCluster cluster =
            new HostingCluster(1, PARAMETERS, EpochSchedule.DEFAULT, 100, 0, new long[HostingCluster.HOST_COUNT]);
    private final SimulatedServiceHost host = cluster.hosts.get(0);

    @Test
    @KnownIssue(bug = "414", failure = "result of the second key")
    void newDelegationIsSavedWhereAFirstRegistrationIs() {
        cluster.delegateKey(Duration.ofDays(1));
        cluster.delegateKey(Duration.ofDays(1));
        host.uplinkDelayMillis = 1700;
        host.startRouter();
        cluster.network.advanceTime(200_000);
        assertThat(registerKey(1)).as("result of the first key").isInstanceOf(PublishResult.Saved.class);
        cluster.network.advanceTime(200_000);

        assertThat(registerKey(2)).as("result of the second key").isInstanceOf(PublishResult.Saved.class);
    }

    private @Nullable PublishResult registerKey(int key) {
        Call call = host.submitCall(Kind.REGISTER, new Arguments(key, ALL_READERS, false, false, 0, NEVER));
        cluster.network.runUntil(() -> call.end != null, CALL_TIMEOUT_MILLIS);
        return call.result;
    }
}
