package net.redwater.netdb.router;

import static net.redwater.netdb.router.HostingHistory.ALL_READERS;
import static net.redwater.netdb.router.HostingHistory.MASTER_KEY;
import static net.redwater.netdb.router.HostingHistory.NEVER;
import static net.redwater.netdb.router.HostingHistory.READERS_WIDENED;
import static net.redwater.netdb.router.HostingOrder.CALL_TIMEOUT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.RejectionReason;
import net.redwater.netdb.core.routing.EpochSchedule;
import net.redwater.netdb.core.wire.RequestType;
import net.redwater.netdb.router.HostingHistory.Arguments;
import net.redwater.netdb.router.HostingHistory.Call;
import net.redwater.netdb.router.HostingHistory.Kind;
import net.redwater.netdb.router.SimulatedServiceHost.RequestFault;
import net.redwater.netdb.testing.KnownIssue;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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

    @ParameterizedTest(name = "a primary has replaced its record: {0}")
    @ValueSource(booleans = {true, false})
    void activeStandbyWithdrawsOnlyItsOwnRecord(boolean isReplaced) {
        assertSaved(host.submitCall(Kind.REGISTER, new Arguments(MASTER_KEY, ALL_READERS, false, true, 0, NEVER)));
        if (isReplaced) {
            assertSaved(otherHost.submitCall(Kind.REGISTER, createArguments(MASTER_KEY)));
        }

        PublishResult result = awaitResult(host.submitCall(Kind.WITHDRAW_REGISTRATION, createArguments(MASTER_KEY)));
        cluster.startLookup(0, true);
        cluster.network.advanceTime(CALL_TIMEOUT_MILLIS);

        assertThat(cluster.history.lookups.get(0).result())
                .isInstanceOf(isReplaced ? OperationResult.Found.class : OperationResult.NotFound.class);
        assertThat(result).isInstanceOf(isReplaced ? Failure.Unavailable.class : PublishResult.Saved.class);
        assertThat(host.findRegisteredCall()).isNull();
    }

    @Test
    void singlePublishesWithTwoKeysOnOneRouterAreBothSaved() {
        assertPublishesOfTwoKeysSaved(createArguments(1), 0);
    }

    /** The later call needs no lookup, and does not wait that long for the earlier one. */
    @Test
    @KnownIssue(bug = "285", failure = "result of the first key's call")
    void singlePublishesWithTwoKeysAreBothSavedAfterLostLookups() {
        assertPublishesOfTwoKeysSaved(new Arguments(1, ALL_READERS, true, false, 0, NEVER), 4000);
    }

    private void assertPublishesOfTwoKeysSaved(Arguments secondArguments, long lookupLossMillis) {
        cluster.delegateKey(Duration.ofDays(1));
        host.requestFaults.put(RequestType.LOOKUP, RequestFault.DROP_REQUEST);

        Call first = host.submitCall(Kind.PUBLISH_ONCE, createArguments(MASTER_KEY));
        Call second = host.submitCall(Kind.PUBLISH_ONCE, secondArguments);
        cluster.network.advanceTime(lookupLossMillis);
        host.requestFaults.clear();

        assertSaved(second);
        assertThat(awaitResult(first)).as("result of the first key's call").isInstanceOf(PublishResult.Saved.class);
    }

    @Test
    void updateWhoseEntryPointExpiresDuringItsLookupIsNotReportedAsRejected() {
        assertSaved(host.submitCall(Kind.UPDATE_PUBLICATION, new Arguments(MASTER_KEY, 1, false, false, 0, NEVER)));
        host.requestFaults.put(RequestType.LOOKUP, RequestFault.DELAY_RESPONSE);

        Call expired = host.submitCall(
                Kind.UPDATE_PUBLICATION, new Arguments(MASTER_KEY, 1, false, false, 0, cluster.getMillis() - 500));
        Call expiring = host.submitCall(
                Kind.UPDATE_PUBLICATION, new Arguments(MASTER_KEY, 1, false, false, 0, cluster.getMillis() + 500));

        assertThat(awaitResult(expired)).isEqualTo(HostingHistory.ENTRY_POINTS_EXPIRED);
        assertThat(awaitResult(expiring))
                .isInstanceOfSatisfying(
                        Failure.Unavailable.class,
                        failure -> assertThat(failure.message())
                                .contains("has replaced", RejectionReason.ENTRY_POINTS_EXPIRED.getDescription()));
    }

    @ParameterizedTest
    @CsvSource({"3, 3", "7, 3", "15, 3"})
    void savedWideningOutlastsAnOverlappingUpdateThatFails(int widenedReaders, int updatedReaders) {
        Call update = failUpdateAfterWidening(Kind.REGISTER, widenedReaders, updatedReaders);

        cluster.network.advanceTime(2 * PARAMETERS.serviceLifetimeMillis());

        cluster.startLookup(1, true);
        cluster.network.advanceTime(CALL_TIMEOUT_MILLIS);
        assertThat(cluster.history.lookups.get(0).result())
                .isInstanceOfSatisfying(
                        OperationResult.Found.class,
                        found -> assertThat(cluster.history.findSignature(found.record()).call)
                                .isSameAs(update));
    }

    @Test
    void savedWideningDoesNotReadmitAClientThatALaterSignatureExcludes() {
        failUpdateAfterWidening(Kind.PUBLISH_ONCE, 7, 3);

        assertThat(awaitResult(host.submitCall(Kind.PUBLISH_ONCE, createListArguments(7, false))))
                .isEqualTo(READERS_WIDENED);
        assertSaved(host.submitCall(Kind.PUBLISH_ONCE, createListArguments(3, false)));
    }

    /** Widens the readers of a service of client 0. The update signs before that is saved, and none of its stores arrives. */
    private Call failUpdateAfterWidening(Kind kind, int widenedReaders, int updatedReaders) {
        assertSaved(host.submitCall(kind, createListArguments(1, false)));
        Call widening = host.submitCall(kind, createListArguments(widenedReaders, true));
        // An update with the same list that is ready together with the widening would replace it.
        cluster.network.advanceTime(1);
        // Only a hosted record inherits the permission.
        Call update = host.submitCall(kind, createListArguments(updatedReaders, !kind.isHosted()));
        cluster.network.runUntil(() -> cluster.history.signatures.size() == 3, CALL_TIMEOUT_MILLIS);
        host.requestFaults.put(RequestType.STORE, RequestFault.DROP_REQUEST);
        assertSaved(widening);
        assertThat(awaitResult(update)).isInstanceOf(Failure.Unavailable.class);
        host.requestFaults.clear();
        return update;
    }

    private static Arguments createListArguments(int readers, boolean widens) {
        return new Arguments(MASTER_KEY, readers, widens, false, 0, NEVER);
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
