package net.redwater.netdb.router;

import static net.redwater.netdb.router.HostingHistory.MASTER_KEY;
import static net.redwater.netdb.router.HostingHistory.NEVER;
import static net.redwater.netdb.router.HostingOrder.CALL_TIMEOUT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.routing.EpochSchedule;
import net.redwater.netdb.core.wire.RequestType;
import net.redwater.netdb.router.HostingHistory.Arguments;
import net.redwater.netdb.router.HostingHistory.Call;
import net.redwater.netdb.router.HostingHistory.Kind;
import net.redwater.netdb.router.SimulatedServiceHost.RequestFault;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A withdrawal must not undo the removal of a client that another host saves after the withdrawal's lookup. */
class OverlappingWithdrawalTest {
    private static final NetworkParameters PARAMETERS = new NetworkParameters(1, 0, 660_000, 3_600_000, 60_000, false);
    private static final int REMOVED_CLIENT = 1;
    private static final int REMAINING_READERS = 1;
    private static final int EARLIER_READERS = REMAINING_READERS | (1 << REMOVED_CLIENT);

    private final HostingCluster cluster =
            new HostingCluster(1, PARAMETERS, EpochSchedule.DEFAULT, 100, 0, new long[HostingCluster.HOST_COUNT]);
    private final SimulatedServiceHost removingHost = cluster.hosts.get(0);
    private final SimulatedServiceHost withdrawingHost = cluster.hosts.get(1);

    @Test
    void publishAfterAnOverlappingWithdrawalDoesNotReadmitARemovedClient() {
        assertThat(awaitResult(submitCall(withdrawingHost, Kind.PUBLISH_ONCE, EARLIER_READERS)))
                .isInstanceOf(PublishResult.Saved.class);
        assertThat(awaitResult(submitCall(removingHost, Kind.PUBLISH_ONCE, EARLIER_READERS)))
                .isInstanceOf(PublishResult.Saved.class);
        withdrawingHost.requestFaults.put(RequestType.STORE, RequestFault.DELAY_REQUEST);
        Call withdrawal = submitCall(withdrawingHost, Kind.WITHDRAW_ONCE, EARLIER_READERS);
        assertThat(awaitResult(submitCall(removingHost, Kind.PUBLISH_ONCE, REMAINING_READERS)))
                .isInstanceOf(PublishResult.Saved.class);
        assertThat(awaitResult(withdrawal)).isInstanceOf(PublishResult.Saved.class);
        withdrawingHost.requestFaults.clear();

        awaitResult(submitCall(withdrawingHost, Kind.PUBLISH_ONCE, EARLIER_READERS));

        cluster.startLookup(REMOVED_CLIENT, true);
        cluster.network.advanceTime(CALL_TIMEOUT_MILLIS);
        assertThat(cluster.history.lookups.get(0).result())
                .as("lookup of the removed client")
                .isNotInstanceOf(OperationResult.Found.class);
    }

    private static Call submitCall(SimulatedServiceHost host, Kind kind, int readers) {
        return host.submitCall(kind, new Arguments(MASTER_KEY, readers, false, false, 0, NEVER));
    }

    private @Nullable PublishResult awaitResult(Call call) {
        cluster.network.runUntil(() -> call.end != null, CALL_TIMEOUT_MILLIS);
        return call.result;
    }
}
