package net.redwater.netdb.core.directory;

import static org.assertj.core.api.Assertions.assertThat;

import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.wire.RequestType;
import org.junit.jupiter.api.Test;

/** After a lapse, the removal of a client is saved between the first store of a master key's withdrawal and its retiring one. */
class SlowCallAfterLapseTest extends HostingTestBase {
    private static final String REMOVED_CLIENT = "tunnel that the removed client finds";

    @Test
    void removalWithAPromptLookupOutlastsTheWithdrawal() {
        assertRemovalOutlastsWithdrawal(LIFETIME_MILLIS * 3 / 2, 0, 0);
    }

    @Test
    void removalWithASlowLookupOutlastsTheWithdrawal() {
        assertRemovalOutlastsWithdrawal(LIFETIME_MILLIS * 3 / 2, 2400, 0);
    }

    @Test
    void removalOutlastsAPromptWithdrawalJustAfterTheExpiry() {
        assertRemovalOutlastsWithdrawal(LIFETIME_MILLIS + 10_000, 0, 0);
    }

    @Test
    void removalOutlastsASlowWithdrawalJustAfterTheExpiry() {
        assertRemovalOutlastsWithdrawal(LIFETIME_MILLIS + 10_000, 0, 3200);
    }

    @Test
    void removalOutlastsASlowWithdrawalLongAfterTheExpiry() {
        assertRemovalOutlastsWithdrawal(LIFETIME_MILLIS * 3 / 2, 0, 3200);
    }

    /** The removal's lookups are lost for {@code lookupLossMillis}, and the withdrawal's first stores for {@code storeLossMillis}. */
    private void assertRemovalOutlastsWithdrawal(long ageMillis, long lookupLossMillis, long storeLossMillis) {
        Host removingHost = new Host(master);
        Host withdrawingHost = new Host(master);
        assertSaved(removingHost.publishOnce(createRestrictedBody(1, 0, 1)));
        fixture.advanceTime(ageMillis);

        removingHost.dropAllRequests();
        removingHost.startPublish(createRestrictedBody(2, 0));
        fixture.advanceTime(lookupLossMillis);
        removingHost.deliverAllRequests();
        removingHost.dropRequests(RequestType.STORE);
        removingHost.awaitSignature();
        withdrawingHost.dropRequests(RequestType.STORE);
        withdrawingHost.publisher.withdraw(withdrawingHost.results::add);
        withdrawingHost.awaitSignature();
        fixture.advanceTime(storeLossMillis);
        removingHost.deliverAllRequests();
        fixture.network.getScheduler().runUntil(() -> !removingHost.results.isEmpty(), 10_000);
        withdrawingHost.deliverAllRequests();
        fixture.advanceTime(10_000);
        assertSaved(removingHost.results.get(0));
        OperationResult.Status withdrawalStatus = withdrawingHost.results.get(0).getStatus();

        withdrawingHost.publishOnce(createRestrictedBody(3, 0, 1));

        assertThat(findTunnelIdAs(1)).as(REMOVED_CLIENT).isEqualTo(NO_TUNNEL);

        assertThat(withdrawalStatus).as("status of the withdrawal").isEqualTo(OperationResult.Status.SAVED);
    }
}
