package net.redwater.netdb.core.directory;

import static org.assertj.core.api.Assertions.assertThat;

import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.ReaderPolicy;
import net.redwater.netdb.core.record.TestRecords;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.core.wire.RequestType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A master key withdraws a private service while another host publishes it. */
class ContendedWithdrawalTest extends HostingTestBase {
    private static final String WITHDRAWAL_RESULT = "result of the master key's withdrawal";
    private static final String REMOVED_CLIENT = "tunnel that the removed client finds";

    @Test
    void withdrawalRetiresADelegationWhoseHostKeepsChangingItsList() {
        Host delegatedHost = new Host(delegateKey());
        Host masterHost = new Host(master);
        delayDatagrams(masterHost, 200);
        assertSaved(delegatedHost.publishOnce(createRestrictedBody(1, 0)));

        masterHost.publisher.withdraw(masterHost.results::add);
        for (int index = 0; masterHost.results.isEmpty(); index++) {
            delegatedHost.publishOnce(
                    index % 2 == 0 ? createRestrictedBody(2, 0, 1) : createRestrictedBody(2, 0), ReaderPolicy.WIDEN);
            fixture.advanceTime(10);
        }

        assertThat(masterHost.results.get(0)).as(WITHDRAWAL_RESULT).isInstanceOf(OperationResult.Saved.class);
        assertThat(delegatedHost.publishOnce(createRestrictedBody(3, 0))).isEqualTo(RETIRED);
    }

    @Test
    void savedRemovalOutlastsTheWithdrawalOfAnExpiredRecord() {
        Host removingHost = new Host(master);
        Host withdrawingHost = new Host(master);
        fixture.network.setDelayMillis(100);
        for (int delayMillis = 0; delayMillis < 900; delayMillis += 50) {
            assertSaved(withdrawingHost.publishOnce(createRestrictedBody(1, 0, 1), ReaderPolicy.WIDEN));
            fixture.advanceTime(LIFETIME_MILLIS + 10_000);
            removingHost.results.clear();
            removingHost.startPublish(createRestrictedBody(2, 0));
            fixture.advanceTime(delayMillis);
            withdrawingHost.publisher.withdraw(withdrawingHost.results::add);
            fixture.advanceTime(10_000);
            assertSaved(removingHost.results.get(0));

            withdrawingHost.publishOnce(createRestrictedBody(3, 0, 1));

            assertThat(findTunnelIdAs(1)).as(REMOVED_CLIENT).isEqualTo(NO_TUNNEL);
        }
    }

    /** Each round has a new fixture, because the versions after a first withdrawal no longer follow the clock. */
    @ParameterizedTest(name = "delegated key: {0}, age of the record: {1} lifetimes and {2} ms")
    @CsvSource({"false, 1, 10000", "false, 3, 300000", "true, 3, 300000"})
    void savedRemovalOutlastsTheFirstWithdrawal(boolean isDelegated, int lifetimeCount, long extraAgeMillis) {
        for (int delayMillis = 0; delayMillis < 900; delayMillis += 100) {
            new ContendedWithdrawalTest()
                    .assertRemovalOutlastsWithdrawal(
                            isDelegated, lifetimeCount * LIFETIME_MILLIS + extraAgeMillis, delayMillis);
        }
    }

    /** The removal's lookup precedes the withdrawal, and its stores arrive before the one that retires the delegations. */
    @ParameterizedTest(name = "delegated key: {0}, age of the record: {1} lifetimes and {2} ms")
    @CsvSource({"false, 1, 10000", "false, 3, 300000", "true, 0, 10000", "true, 3, 300000"})
    void savedRemovalOutlastsADelayedRetiringVersion(boolean isDelegated, int lifetimeCount, long extraAgeMillis) {
        Host removingHost = createHostWithRecord(isDelegated, lifetimeCount * LIFETIME_MILLIS + extraAgeMillis);
        Host withdrawingHost = new Host(master);

        removingHost.dropRequests(RequestType.STORE);
        removingHost.startPublish(createRestrictedBody(2, 0));
        withdrawingHost.publisher.withdraw(withdrawingHost.results::add);
        withdrawingHost.awaitSignature();
        withdrawingHost.dropRequests(RequestType.STORE);
        removingHost.deliverAllRequests();
        fixture.network.getScheduler().runUntil(() -> !removingHost.results.isEmpty(), 10_000);
        withdrawingHost.deliverAllRequests();

        assertSavedRemovalHolds(removingHost, withdrawingHost, isDelegated);
    }

    /** The record expires between the two signatures, and the removal is saved before the withdrawal's first store arrives. */
    @Test
    void savedRemovalOutlastsAWithdrawalThatIsSignedAfterTheExpiry() {
        Host removingHost = createHostWithRecord(false, LIFETIME_MILLIS - 700);
        Host withdrawingHost = new Host(master);

        removingHost.dropRequests(RequestType.STORE);
        removingHost.startPublish(createRestrictedBody(2, 0));
        fixture.advanceTime(1000);
        withdrawingHost.dropRequests(RequestType.STORE);
        withdrawingHost.publisher.withdraw(withdrawingHost.results::add);
        fixture.advanceTime(300);
        removingHost.deliverAllRequests();
        fixture.network.getScheduler().runUntil(() -> !removingHost.results.isEmpty(), 10_000);
        withdrawingHost.deliverAllRequests();

        assertSavedRemovalHolds(removingHost, withdrawingHost, false);
    }

    /** The removal begins {@code ageMillis} after the last renewal, and the withdrawal {@code delayMillis} later. */
    private void assertRemovalOutlastsWithdrawal(boolean isDelegated, long ageMillis, long delayMillis) {
        Host removingHost = createHostWithRecord(isDelegated, ageMillis);
        Host withdrawingHost = new Host(master);

        removingHost.startPublish(createRestrictedBody(2, 0));
        fixture.advanceTime(delayMillis);
        withdrawingHost.publisher.withdraw(withdrawingHost.results::add);

        assertSavedRemovalHolds(removingHost, withdrawingHost, isDelegated);
    }

    /** Returns a host that has renewed the record of the clients 0 and 1 {@code ageMillis} ago. */
    private Host createHostWithRecord(boolean isDelegated, long ageMillis) {
        Host host = new Host(
                isDelegated ? fixture.records.delegate(fixture.getWallMillis(), TestRecords.DAY_MILLIS) : master);
        assertSaved(host.publishOnce(createRestrictedBody(1, 0, 1)));
        fixture.advanceTime(2 * LIFETIME_MILLIS);
        long renewalMillis = fixture.getWallMillis();
        assertSaved(host.publishOnce(createRestrictedBody(1, 0, 1)));
        fixture.advanceTime(renewalMillis + ageMillis - fixture.getWallMillis());
        fixture.network.setDelayMillis(100);
        return host;
    }

    /** The withdrawal may retire a delegated key before its removal is saved. */
    private void assertSavedRemovalHolds(Host removingHost, Host withdrawingHost, boolean isDelegated) {
        fixture.advanceTime(10_000);
        assertSaved(withdrawingHost.results.get(0));
        if (!isDelegated || removingHost.results.get(0) instanceof OperationResult.Saved) {
            assertSaved(removingHost.results.get(0));
            assertThat(withdrawingHost.publishOnce(createRestrictedBody(3, 0, 1)))
                    .isEqualTo(WIDENED);
        } else {
            assertThat(removingHost.publishOnce(createRestrictedBody(2, 0))).isEqualTo(RETIRED);
        }
        assertSaved(withdrawingHost.publishOnce(createRestrictedBody(3, 0)));
    }

    /** Sets the one-way delay of the datagrams to and from {@code host}. All others take 10 ms. */
    private void delayDatagrams(Host host, long delayMillis) {
        Endpoint endpoint = host.router.contact.endpoint();
        fixture.network.setDelayFunction(datagram ->
                datagram.source().equals(endpoint) || datagram.destination().equals(endpoint) ? delayMillis : 10);
    }
}
