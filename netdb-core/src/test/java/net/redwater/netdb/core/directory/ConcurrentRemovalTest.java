package net.redwater.netdb.core.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.Delegation;
import net.redwater.netdb.core.record.ReaderPolicy;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.wire.RequestType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two hosts change the list of the clients 0, 1 and 2 at once. The first host removes client 1, and the second keeps it. */
class ConcurrentRemovalTest extends HostingTestBase {
    private static final String REMOVED_CLIENT = "tunnel that the removed client finds";

    private Host firstHost;
    private Host secondHost;

    @ParameterizedTest(name = "validity of the key: {0} h, policy: {1}")
    @CsvSource({"0, KEEP_RESTRICTION", "24, KEEP_RESTRICTION", "8760, KEEP_RESTRICTION", "0, WIDEN"})
    void savedRemovalOutlastsTheRemovalOfAnotherClient(long validityHours, ReaderPolicy policy) {
        createHosts(
                validityHours == 0
                        ? master
                        : fixture.records.delegate(fixture.getWallMillis(), validityHours * 3_600_000));
        Set<OperationResult.Status> secondStatuses = new HashSet<>();
        for (int delayMillis = 0; delayMillis < 900; delayMillis += 50) {
            publishFullList();

            firstHost.publisher.publishService(createRestrictedBody(2, 0, 2), policy, firstHost.results::add);
            fixture.advanceTime(delayMillis);
            secondHost.startPublish(createRestrictedBody(99, 0, 1));
            fixture.advanceTime(10_000);

            OperationResult secondResult = secondHost.results.get(0);
            secondStatuses.add(secondResult.getStatus());
            if (policy == ReaderPolicy.KEEP_RESTRICTION && secondResult instanceof OperationResult.Saved) {
                assertThat(firstHost.results).containsExactly(WIDENED);
                assertThat(findTunnelIdAs(2)).as(REMOVED_CLIENT).isEqualTo(NO_TUNNEL);
            } else {
                assertSaved(firstHost.results.get(0));
                assertThat(findTunnelIdAs(1)).as(REMOVED_CLIENT).isEqualTo(NO_TUNNEL);
            }
        }

        assertThat(secondStatuses)
                .as("results of the second host, which holds the term and comes first in some rounds")
                .containsExactlyInAnyOrder(OperationResult.Status.REJECTED, OperationResult.Status.SAVED);
    }

    @ParameterizedTest(name = "the shorter list is first: {0}")
    @ValueSource(booleans = {true, false})
    void shorterListPrevails(boolean isShorterListFirst) {
        createHosts(master);
        List<ServiceRecord> records = List.of(createRestrictedBody(2, 0), createRestrictedBody(99, 0, 1));
        for (int delayMillis = 0; delayMillis < 900; delayMillis += 50) {
            publishFullList();
            (isShorterListFirst ? firstHost : secondHost).startPublish(records.get(isShorterListFirst ? 0 : 1));
            fixture.advanceTime(delayMillis);
            (isShorterListFirst ? secondHost : firstHost).startPublish(records.get(isShorterListFirst ? 1 : 0));
            fixture.advanceTime(10_000);

            assertThat(findTunnelIdAs(1)).as(REMOVED_CLIENT).isEqualTo(NO_TUNNEL);
            assertSaved(firstHost.results.get(0));
        }
    }

    @Test
    void hostsThatMakeTheSameChangeBothSaveIt() {
        createHosts(master);
        for (int delayMillis = 0; delayMillis < 900; delayMillis += 50) {
            publishFullList();
            firstHost.startPublish(createRestrictedBody(2, 0));
            fixture.advanceTime(delayMillis);
            secondHost.startPublish(createRestrictedBody(99, 0));
            fixture.advanceTime(10_000);

            assertSaved(firstHost.results.get(0));
            assertSaved(secondHost.results.get(0));
        }
    }

    @ParameterizedTest(name = "the withdrawal is first: {0}")
    @ValueSource(booleans = {true, false})
    void savedRemovalOutlastsAWithdrawalOfTheMasterKey(boolean isWithdrawalFirst) {
        createHosts(master);
        Runnable removal = () -> firstHost.startPublish(createRestrictedBody(2, 0, 2));
        Runnable withdrawal = () -> secondHost.publisher.withdraw(secondHost.results::add);
        for (int delayMillis = 0; delayMillis < 900; delayMillis += 50) {
            publishFullList();
            long retiringGeneration = Delegation.computeRetiringGeneration(fixture.getWallMillis());
            (isWithdrawalFirst ? withdrawal : removal).run();
            fixture.advanceTime(delayMillis);
            (isWithdrawalFirst ? removal : withdrawal).run();
            fixture.advanceTime(10_000);

            assertSaved(firstHost.results.get(0));
            assertSaved(secondHost.results.get(0));
            assertThat(secondHost
                            .results
                            .get(0)
                            .getServedRecord()
                            .getHeader()
                            .rank()
                            .generation())
                    .isGreaterThanOrEqualTo(retiringGeneration);
            assertThat(secondHost.publishOnce(createRestrictedBody(99, 0, 1, 2)))
                    .isEqualTo(WIDENED);
        }
    }

    @Test
    void savedRemovalOutlastsAWithdrawalWhoseStoreIsDelayed() {
        createHosts(master);
        publishFullList();
        firstHost.dropRequests(RequestType.STORE);
        firstHost.startPublish(createRestrictedBody(2, 0, 2));
        secondHost.publisher.withdraw(secondHost.results::add);
        awaitWithdrawalAndDropIt();
        firstHost.deliverAllRequests();
        fixture.network.getScheduler().runUntil(() -> !firstHost.results.isEmpty(), 10_000);
        secondHost.deliverAllRequests();
        fixture.advanceTime(10_000);
        assertSaved(firstHost.results.get(0));

        secondHost.publishOnce(createRestrictedBody(99, 0, 1, 2));

        assertThat(findTunnelIdAs(1)).as(REMOVED_CLIENT).isEqualTo(NO_TUNNEL);
    }

    @Test
    void savedRemovalOutlastsAWithdrawalThatAnotherChangeHasPassed() {
        createHosts(master);
        publishFullList();
        secondHost.dropRequests(RequestType.STORE);
        secondHost.publisher.withdraw(secondHost.results::add);
        awaitWithdrawalAndDropIt();
        assertSaved(firstHost.publishOnce(createRestrictedBody(2, 0, 1)));
        secondHost.deliverAllRequests();
        secondHost.awaitSignature();
        secondHost.dropRequests(RequestType.STORE);
        assertSaved(firstHost.publishOnce(createRestrictedBody(3, 0)));
        secondHost.deliverAllRequests();
        fixture.advanceTime(10_000);

        secondHost.publishOnce(createRestrictedBody(99, 0, 1));

        assertThat(findTunnelIdAs(1)).as(REMOVED_CLIENT).isEqualTo(NO_TUNNEL);
    }

    @Test
    void publishThatFollowsAWithdrawalAtOnceLetsItRetireTheDelegations() {
        createHosts(master);
        Host delegatedHost = new Host(delegateKey());
        publishFullList();

        secondHost.publisher.withdraw(firstHost.results::add);
        secondHost.startPublish(createRestrictedBody(99, 0));
        fixture.advanceTime(10_000);

        assertSaved(firstHost.results.get(0));
        assertThat(findTunnelId()).isEqualTo(99);
        assertThat(delegatedHost.publishOnce(createRestrictedBody(3, 0))).isEqualTo(RETIRED);
    }

    @Test
    void savedRemovalOutlastsTheRetryOfAnUnsavedRemoval() {
        createHosts(master);
        publishFullList();
        secondHost.dropRequests(RequestType.STORE);
        assertThat(secondHost.publishOnce(createRestrictedBody(98, 0, 1)))
                .isInstanceOf(OperationResult.Unavailable.class);

        firstHost.startPublish(createRestrictedBody(2, 0, 2));
        fixture.advanceTime(150);
        secondHost.startPublish(createRestrictedBody(99, 0, 1));
        fixture.advanceTime(1500);
        secondHost.deliverAllRequests();
        fixture.advanceTime(10_000);

        assertSaved(firstHost.results.get(0));
        assertThat(findTunnelIdAs(1)).as(REMOVED_CLIENT).isEqualTo(NO_TUNNEL);
    }

    private void createHosts(ServiceIdentity key) {
        firstHost = new Host(key);
        secondHost = new Host(key);
        fixture.network.setDelayMillis(100);
    }

    private void awaitWithdrawalAndDropIt() {
        secondHost.dropRequests(RequestType.STORE);
        secondHost.awaitSignature();
    }

    private void publishFullList() {
        assertSaved(secondHost.publishOnce(createRestrictedBody(1, 0, 1, 2), ReaderPolicy.WIDEN));
        fixture.advanceTime(LIFETIME_MILLIS / 4);
        firstHost.results.clear();
        secondHost.results.clear();
    }
}
