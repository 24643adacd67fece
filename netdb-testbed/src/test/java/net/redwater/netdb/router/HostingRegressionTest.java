package net.redwater.netdb.router;

import static net.redwater.netdb.router.HostingHistory.ALL_READERS;
import static net.redwater.netdb.router.HostingHistory.NEVER;
import static net.redwater.netdb.router.HostingOrder.CALL_TIMEOUT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.RejectionReason;
import net.redwater.netdb.core.routing.EpochSchedule;
import net.redwater.netdb.router.HostingHistory.Arguments;
import net.redwater.netdb.router.HostingHistory.Call;
import net.redwater.netdb.router.HostingHistory.Kind;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The shortest histories of the bugs that {@link HostingModelTest} has found. */
class HostingRegressionTest {
    private static final NetworkParameters PARAMETERS = new NetworkParameters(1, 0, 110_000, 3_600_000, 10_000, false);

    private final HostingCluster cluster =
            new HostingCluster(1, PARAMETERS, EpochSchedule.DEFAULT, 100, 0, new long[HostingCluster.HOST_COUNT]);
    private final SimulatedServiceHost host = cluster.hosts.get(0);
    private final SimulatedServiceHost otherHost = cluster.hosts.get(1);

    @Test
    void unregisteringARetiredKeyIsNotReportedAsRejected() {
        cluster.delegateKey(Duration.ofDays(1));
        cluster.delegateKey(Duration.ofDays(1));
        assertSaved(host.submitCall(Kind.REGISTER, createArguments(1)));
        assertSaved(otherHost.submitCall(Kind.REGISTER, createArguments(2)));

        assertUnregisteredWithoutWithdrawal(RejectionReason.DELEGATION_SUPERSEDED);
    }

    @Test
    void unregisteringAnExpiredKeyIsNotReportedAsRejected() {
        cluster.delegateKey(Duration.ofSeconds(20));
        assertSaved(host.submitCall(Kind.REGISTER, createArguments(1)));
        cluster.network.advanceTime(20_000);

        assertUnregisteredWithoutWithdrawal(RejectionReason.DELEGATION_EXPIRED);
    }

    private void assertUnregisteredWithoutWithdrawal(RejectionReason reason) {
        assertThat(awaitResult(host.submitCall(Kind.WITHDRAW_REGISTRATION, createArguments(1))))
                .isInstanceOfSatisfying(
                        Failure.Unavailable.class,
                        failure -> assertThat(failure.message()).contains("was unregistered", reason.getDescription()));
        host.startRouter();
        assertThat(host.findRegisteredCall()).isNull();
    }

    private void assertSaved(Call call) {
        assertThat(awaitResult(call)).isInstanceOf(PublishResult.Saved.class);
    }

    private @Nullable PublishResult awaitResult(Call call) {
        cluster.network.runUntil(() -> call.end != null, CALL_TIMEOUT_MILLIS);
        return call.result;
    }

    private static Arguments createArguments(int key) {
        return new Arguments(key, ALL_READERS, false, false, 0, NEVER);
    }
}
