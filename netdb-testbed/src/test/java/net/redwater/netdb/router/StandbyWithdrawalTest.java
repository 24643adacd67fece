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

/** A standby that has found the primary's live record must not withdraw it. */
class StandbyWithdrawalTest {
    private static final NetworkParameters PARAMETERS = new NetworkParameters(1, 0, 660_000, 3_600_000, 60_000, false);

    private final HostingCluster cluster =
            new HostingCluster(1, PARAMETERS, EpochSchedule.DEFAULT, 100, 0, new long[HostingCluster.HOST_COUNT]);
    private final SimulatedServiceHost primary = cluster.hosts.get(0);
    private final SimulatedServiceHost standby = cluster.hosts.get(1);

    @Test
    void waitingStandbyPublicationDoesNotWithdrawTheRecordOfThePrimary() {
        assertThat(runCall(primary, Kind.UPDATE_PUBLICATION, false, NEVER)).isInstanceOf(PublishResult.Saved.class);
        assertThat(runCall(standby, Kind.UPDATE_PUBLICATION, true, NEVER)).isInstanceOf(PublishResult.Standby.class);

        assertThat(runCall(standby, Kind.WITHDRAW_PUBLICATION, true, NEVER)).isInstanceOf(Failure.Rejected.class);

        assertRecordIsFound();
    }

    @Test
    void replacedStandbyWithExpiredEntryPointsDoesNotWithdrawTheRecordOfThePrimary() {
        assertThat(runCall(standby, Kind.REGISTER, true, cluster.getMillis() + 15_000))
                .isInstanceOf(PublishResult.Saved.class);
        cluster.network.advanceTime(20_000);
        assertThat(runCall(primary, Kind.REGISTER, false, NEVER)).isInstanceOf(PublishResult.Saved.class);
        // A standby's checks are at most 80 s apart.
        cluster.network.advanceTime(200_000);

        assertThat(runCall(standby, Kind.WITHDRAW_REGISTRATION, true, NEVER)).isInstanceOf(Failure.Rejected.class);

        assertRecordIsFound();
    }

    @Test
    void standbyPublicationThatWasJustReplacedDoesNotWithdrawTheRecordOfThePrimary() {
        assertThat(runCall(standby, Kind.UPDATE_PUBLICATION, true, NEVER)).isInstanceOf(PublishResult.Saved.class);
        assertThat(runCall(primary, Kind.UPDATE_PUBLICATION, false, NEVER)).isInstanceOf(PublishResult.Saved.class);

        assertThat(runCall(standby, Kind.WITHDRAW_PUBLICATION, true, NEVER)).isInstanceOf(Failure.Unavailable.class);

        assertRecordIsFound();
    }

    private @Nullable PublishResult runCall(
            SimulatedServiceHost host, Kind kind, boolean isStandby, long entryExpiryMillis) {
        Call call =
                host.submitCall(kind, new Arguments(MASTER_KEY, ALL_READERS, false, isStandby, 0, entryExpiryMillis));
        cluster.network.runUntil(() -> call.end != null, CALL_TIMEOUT_MILLIS);
        return call.result;
    }

    private void assertRecordIsFound() {
        cluster.startLookup(CLIENT_COUNT, true);
        cluster.network.advanceTime(CALL_TIMEOUT_MILLIS);
        assertThat(cluster.history.lookups.get(0).result())
                .as("lookup after the standby's withdrawal")
                .isInstanceOf(OperationResult.Found.class);
    }
}
