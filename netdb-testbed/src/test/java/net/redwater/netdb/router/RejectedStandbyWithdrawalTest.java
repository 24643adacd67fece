package net.redwater.netdb.router;

import static net.redwater.netdb.router.HostingHistory.ALL_READERS;
import static net.redwater.netdb.router.HostingHistory.CLIENT_COUNT;
import static net.redwater.netdb.router.HostingHistory.MASTER_KEY;
import static net.redwater.netdb.router.HostingHistory.NEVER;
import static net.redwater.netdb.router.HostingOrder.CALL_TIMEOUT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.routing.EpochSchedule;
import net.redwater.netdb.router.HostingHistory.Arguments;
import net.redwater.netdb.router.HostingHistory.Call;
import net.redwater.netdb.router.HostingHistory.Kind;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A standby's publication must not withdraw the primary's record, also if its own record was rejected. */
class RejectedStandbyWithdrawalTest {
    private static final NetworkParameters PARAMETERS = new NetworkParameters(1, 0, 660_000, 3_600_000, 60_000, false);
    private static final String LOOKUP_RESULT = "lookup after the standby's withdrawal";

    private final HostingCluster cluster =
            new HostingCluster(1, PARAMETERS, EpochSchedule.DEFAULT, 100, 0, new long[HostingCluster.HOST_COUNT]);
    private final SimulatedServiceHost primary = cluster.hosts.get(0);
    private final SimulatedServiceHost standby = cluster.hosts.get(1);

    @Test
    void rejectedStandbyPublicationDoesNotWithdrawTheRecordOfThePrimary() {
        long entryExpiryMillis = cluster.getMillis() + 1000;
        assertThat(runCall(primary, Kind.UPDATE_PUBLICATION, false, NEVER)).isInstanceOf(PublishResult.Saved.class);
        cluster.network.advanceTime(20_000);
        assertThat(runCall(standby, Kind.UPDATE_PUBLICATION, true, entryExpiryMillis))
                .isInstanceOf(Failure.Rejected.class);

        runCall(standby, Kind.WITHDRAW_PUBLICATION, true, NEVER);

        cluster.startLookup(CLIENT_COUNT, true);
        cluster.network.advanceTime(CALL_TIMEOUT_MILLIS);
        assertThat(cluster.history.lookups.get(0).result()).as(LOOKUP_RESULT).isInstanceOf(OperationResult.Found.class);
    }

    private @Nullable PublishResult runCall(
            SimulatedServiceHost host, Kind kind, boolean isStandby, long entryExpiryMillis) {
        Call call =
                host.submitCall(kind, new Arguments(MASTER_KEY, ALL_READERS, false, isStandby, 0, entryExpiryMillis));
        cluster.network.runUntil(() -> call.end != null, CALL_TIMEOUT_MILLIS);
        return call.result;
    }
}
