package net.redwater.netdb.core.directory;

import static net.redwater.netdb.core.record.TestRecords.createBody;
import static org.assertj.core.api.Assertions.assertThat;

import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.HostRole;
import net.redwater.netdb.core.record.ReaderPolicy;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.TestRecords;
import net.redwater.netdb.core.wire.RequestType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An ended publication, a replaced key and a retired key sign nothing, and a withdrawal retires no later delegation. */
class ObsoleteCallTest extends HostingTestBase {
    private final ServiceIdentity key = delegateKey();
    private final Host host = new Host(key);
    private final Host owner = new Host(master);

    @Test
    void closedPublicationDoesNotUndoALaterWithdrawal() {
        host.hostService(createBody(1), HostRole.PRIMARY);
        host.dropRequests(RequestType.STORE);
        host.hostService(createBody(2), HostRole.PRIMARY);

        host.publisher.close();
        Host otherHost = new Host(key);
        assertSaved(otherHost.withdrawOnce());
        assertSaved(otherHost.withdrawOnce());
        host.deliverAllRequests();
        fixture.advanceTime(10_000);

        assertThat(findTunnelId()).isEqualTo(NO_TUNNEL);
        assertThat(host.results)
                .extracting(OperationResult::getStatus)
                .containsExactly(OperationResult.Status.SAVED, OperationResult.Status.UNAVAILABLE);
    }

    @Test
    void lateFailureOfAnEarlierUpdateDoesNotHideTheRetirement() {
        Host retiredHost = new Host(delegateKey());
        retiredHost.dropRequests(RequestType.STORE);
        retiredHost.hostService(createRestrictedBody(1, 0), HostRole.PRIMARY);
        assertSaved(new Host(delegateKey()).publishOnce(createBody(99)));

        retiredHost.hostService(createRestrictedBody(2, 0), HostRole.PRIMARY);
        fixture.advanceTime(60_000);

        assertThat(retiredHost.results)
                .hasAtLeastOneElementOfType(OperationResult.Unavailable.class)
                .last()
                .isEqualTo(RETIRED);
    }

    @Test
    void closedPublicationOfTheMasterKeyDoesNotUndoTheUpdateOfADelegatedKey() {
        owner.dropRequests(RequestType.STORE);
        owner.hostService(createBody(1), HostRole.PRIMARY);

        owner.publisher.close();
        assertSaved(host.publishOnce(createBody(2)));
        owner.deliverAllRequests();
        fixture.advanceTime(10_000);

        assertThat(findTunnelId()).isEqualTo(2);
    }

    @Test
    void delayedWithdrawalDoesNotRetireADelegationThatWasIssuedAfterItsCall() {
        owner.dropAllRequests();
        owner.publisher.withdraw(owner.results::add);
        fixture.advanceTime(2000);
        Host laterHost = new Host(delegateKey());
        assertSaved(laterHost.publishOnce(createBody(2)));

        owner.deliverAllRequests();
        fixture.advanceTime(8000);

        assertThat(findTunnelId()).isEqualTo(2);
        assertThat(owner.results).singleElement().isInstanceOf(OperationResult.Unavailable.class);
        assertSaved(laterHost.publishOnce(createBody(3)));
        assertSaved(owner.withdrawOnce());
        assertThat(laterHost.publishOnce(createBody(4))).isEqualTo(RETIRED);
    }

    @Test
    void withdrawalThatSignsAgainDoesNotRetireAnUnusedLaterDelegation() {
        Host otherOwner = new Host(master);
        owner.dropAllRequests();
        otherOwner.publisher.withdraw(result -> {});
        otherOwner.publisher.withdraw(result -> {});
        owner.publisher.withdraw(owner.results::add);
        fixture.advanceTime(2000);
        Host laterHost = new Host(delegateKey());

        owner.deliverAllRequests();
        fixture.advanceTime(8000);

        assertThat(owner.results).singleElement().isInstanceOf(OperationResult.Saved.class);
        assertSaved(laterHost.publishOnce(createBody(2)));
    }

    @Test
    void withdrawalRetiresAPublishedDelegationWhoseIssueTimeIsAhead() {
        Host aheadHost = new Host(fixture.records.delegate(fixture.getWallMillis() + 30_000, TestRecords.DAY_MILLIS));
        assertSaved(aheadHost.publishOnce(createBody(1)));
        fixture.advanceTime(2000);

        assertSaved(owner.withdrawOnce());

        assertThat(aheadHost.publishOnce(createBody(2))).isEqualTo(RETIRED);
    }

    @ParameterizedTest(name = "shown by a refused store in place of a claim: {0}")
    @ValueSource(booleans = {false, true})
    void hostRemembersItsRetirementAfterTheNetworkHasDeletedIt(boolean holdsTerm) {
        assertSaved(host.publishOnce(createBody(1)));
        assertSaved(owner.withdrawOnce());
        if (!holdsTerm) {
            host.restartRouter();
        }
        assertThat(host.publishOnce(createBody(1))).isEqualTo(RETIRED);
        fixture.advanceTime(2 * RETENTION_MILLIS);

        host.deliverAllRequests();
        host.restartRouter();
        host.hostService(createBody(1), HostRole.PRIMARY);
        host.hostService(createBody(1), HostRole.STANDBY);

        assertThat(host.results).containsExactly(RETIRED, RETIRED);
        assertThat(host.publishOnce(createBody(1), ReaderPolicy.WIDEN)).isEqualTo(RETIRED);
        assertThat(findTunnelId()).isEqualTo(NO_TUNNEL);
    }
}
