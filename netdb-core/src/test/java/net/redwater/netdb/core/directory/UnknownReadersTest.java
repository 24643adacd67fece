package net.redwater.netdb.core.directory;

import static net.redwater.netdb.core.record.TestRecords.createBody;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.HostRole;
import net.redwater.netdb.core.record.ReaderPolicy;
import net.redwater.netdb.core.record.RejectionReason;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.record.TestRecords;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.core.wire.RequestType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Hosts that cannot find the record which last changed a service's readers. Client 1 must not read it. */
class UnknownReadersTest extends HostingTestBase {
    private static final String EXCLUDED_CLIENT = "tunnel that the excluded client finds";

    private final Host host = new Host(master);
    private final Host otherHost = new Host(master);

    @ParameterizedTest(name = "withdrawal: {0}, restart: {1}")
    @CsvSource({"true, true", "false, true", "true, false", "false, false"})
    void standbyThatMissedARemovalDoesNotPublishItsList(boolean isWithdrawn, boolean restarts) {
        ServiceRecord outdated = createRestrictedBody(99, 0, 1);
        assertSaved(host.publishOnce(createRestrictedBody(1, 0, 1)));
        otherHost.hostService(outdated, HostRole.STANDBY);
        otherHost.dropAllRequests();
        assertSaved(host.publishOnce(createRestrictedBody(2, 0)));
        endService(isWithdrawn);

        otherHost.deliverAllRequests();
        if (restarts) {
            otherHost.restartRouter();
            otherHost.hostService(outdated, HostRole.STANDBY);
        }
        fixture.advanceTime(100_000);

        assertThat(findTunnelIdAs(1)).as(EXCLUDED_CLIENT).isEqualTo(NO_TUNNEL);
        assertThat(otherHost.publisher.isBlockedByRestriction()).isTrue();
        ReaderPolicy policy = isWithdrawn ? ReaderPolicy.KEEP_RESTRICTION : ReaderPolicy.WIDEN;
        otherHost.publisher.hostService(createRestrictedBody(99, 0), HostRole.STANDBY, policy, otherHost);
        fixture.advanceTime(1000);
        assertThat(findTunnelIdAs(0)).isEqualTo(99);
    }

    @Test
    void standbyWhoseLookupsWorkThroughALapseTakesOver() {
        assertSaved(host.publishOnce(createRestrictedBody(1, 0)));
        otherHost.dropRequests(RequestType.STORE);
        otherHost.hostService(createRestrictedBody(99, 0), HostRole.STANDBY);
        endService(false);

        otherHost.deliverAllRequests();
        fixture.advanceTime(60_000);

        assertThat(findTunnelIdAs(0)).isEqualTo(99);
    }

    @ParameterizedTest(name = "the standby has signed the last record: {0}")
    @ValueSource(booleans = {true, false})
    void standbyThatStartsAfterALapsePublishesTheLastList(boolean hasSignedLast) {
        assertSaved(otherHost.publishOnce(createRestrictedBody(98, 0)));
        assertSaved((hasSignedLast ? otherHost : host).publishOnce(createRestrictedBody(1, 0)));
        endService(false);

        otherHost.restartRouter();
        otherHost.hostService(createRestrictedBody(99, 0), HostRole.STANDBY);

        assertThat(findTunnelIdAs(0)).isEqualTo(99);
    }

    @Test
    void blockedStandbyResumesWhenARecordConfirmsItsList() {
        assertSaved(otherHost.publishOnce(createRestrictedBody(99, 0)));
        loseLastRecord();
        otherHost.hostService(createRestrictedBody(99, 0), HostRole.STANDBY);
        assertThat(otherHost.results).containsExactly(WIDENED);

        assertSaved(host.publishOnce(createRestrictedBody(1, 0)));
        fixture.advanceTime(LIFETIME_MILLIS);

        assertThat(findTunnelIdAs(0)).isEqualTo(99);
    }

    @ParameterizedTest(name = "its router has hosted the service: {0}")
    @ValueSource(booleans = {true, false})
    void withdrawalRestrictsANewHost(boolean isWithdrawnByHost) {
        assertSaved(host.publishOnce(createRestrictedBody(1, 0)));
        assertSaved((isWithdrawnByHost ? host : new Host(master)).withdrawOnce());
        assertThat(lookupAs(0)).isInstanceOf(OperationResult.NotFound.class);

        assertThat(otherHost.publishOnce(createBody(99))).isEqualTo(WIDENED);
        assertThat(otherHost.publishOnce(createRestrictedBody(99, 0, 1))).isEqualTo(WIDENED);

        assertThat(findTunnelIdAs(1)).as(EXCLUDED_CLIENT).isEqualTo(NO_TUNNEL);
        assertSaved(otherHost.publishOnce(createRestrictedBody(99, 0)));
    }

    @Test
    void repeatedWithdrawalsKeepTheRestrictionOfTheLargestList() {
        int[] clients =
                IntStream.range(2, 2 + ServiceRecord.MAX_AUTHORIZED_CLIENTS).toArray();
        for (Host publisher : List.of(host, otherHost)) {
            assertSaved(publisher.publishOnce(createRestrictedBody(1, clients)));
        }
        for (Host publisher : List.of(otherHost, host, otherHost, host)) {
            assertSaved(publisher.withdrawOnce());
            fixture.advanceTime(LIFETIME_MILLIS / 2);
        }

        Host newHost = new Host(master);
        assertThat(newHost.publishOnce(createRestrictedBody(99, 1))).isEqualTo(WIDENED);
        assertSaved(newHost.publishOnce(createRestrictedBody(99, clients)));
    }

    @ParameterizedTest(name = "its router remembers an earlier list: {0}")
    @ValueSource(booleans = {true, false})
    void withdrawalCarriesARemovalThatItsRouterHasMissed(boolean remembersList) {
        Host withdrawingHost = new Host(master);
        assertSaved(otherHost.publishOnce(createRestrictedBody(99, 0, 1)));
        if (remembersList) {
            assertSaved(withdrawingHost.publishOnce(createRestrictedBody(1, 0, 1)));
        }
        assertSaved(host.publishOnce(createRestrictedBody(2, 0)));
        withdrawingHost.dropRequests(RequestType.LOOKUP);
        assertThat(withdrawingHost.withdrawOnce()).isInstanceOf(OperationResult.Unavailable.class);
        assertThat(findTunnelIdAs(0)).isEqualTo(2);
        withdrawingHost.deliverAllRequests();
        assertSaved(withdrawingHost.withdrawOnce());

        assertThat(otherHost.publishOnce(createRestrictedBody(99, 0, 1))).isEqualTo(WIDENED);
        assertSaved(otherHost.publishOnce(createRestrictedBody(99, 0)));
    }

    @ParameterizedTest(name = "the last record is lost: {0}")
    @ValueSource(booleans = {false, true})
    void withdrawalAfterALapseDoesNotBlockTheUnchangedList(boolean isRecordLost) {
        assertSaved(host.publishOnce(createRestrictedBody(1, 0)));
        if (isRecordLost) {
            loseLastRecord();
        } else {
            endService(false);
        }
        assertSaved(otherHost.withdrawOnce());

        assertSaved(host.publishOnce(createRestrictedBody(2, 0)));
    }

    @Test
    void serviceThatANewHostHasMadePublicRestrictsNoHostAfterALapse() {
        assertSaved(host.publishOnce(createRestrictedBody(1, 0)));
        endService(false);
        assertSaved(otherHost.publishOnce(createBody(2), ReaderPolicy.WIDEN));
        endService(false);

        assertThat(otherHost.publishOnce(createBody(3)))
                .as("publish after the second lapse")
                .isInstanceOf(OperationResult.Saved.class);
    }

    @Test
    void withdrawalOfAPublicServiceRestrictsNoHost() {
        assertSaved(host.publishOnce(createBody(1)));
        assertSaved(host.withdrawOnce());

        assertSaved(otherHost.publishOnce(createBody(99)));
    }

    @ParameterizedTest(name = "delegated key: {0}, the renewing host signed the live record: {1}")
    @CsvSource({"false, true", "false, false", "true, true", "true, false"})
    void renewalWhoseLookupPrecedesARemovalDoesNotUndoIt(boolean isDelegated, boolean hasSignedLast) {
        ServiceIdentity key = isDelegated ? fixture.records.delegate(fixture.getWallMillis(), 3_600_000) : master;
        Host removingHost = new Host(key);
        Host renewingHost = new Host(key);
        assertSaved((hasSignedLast ? renewingHost : removingHost).publishOnce(createRestrictedBody(99, 0, 1)));
        fixture.advanceTime(LIFETIME_MILLIS / 2);
        renewingHost.router.host.setClockOffsetMillis(TestRecords.PARAMETERS.maxClockSkewMillis() / 2);

        publishConcurrently(removingHost, createRestrictedBody(2, 0), renewingHost, createRestrictedBody(99, 0, 1));

        assertThat(findTunnelIdAs(0)).isEqualTo(2);
    }

    @Test
    void publicRenewalWhoseLookupPrecedesTheFirstListDoesNotUndoIt() {
        assertSaved(otherHost.publishOnce(createBody(99)));

        publishConcurrently(host, createRestrictedBody(2, 0), otherHost, createBody(99));
    }

    @Test
    void concurrentRemovalOfAnotherClientDoesNotUndoARemoval() {
        assertSaved(otherHost.publishOnce(createRestrictedBody(99, 0, 1, 2)));

        publishConcurrently(host, createRestrictedBody(2, 0, 2), otherHost, createRestrictedBody(99, 0, 1));
    }

    @Test
    void newHostDoesNotMakeALapsedServicePublic() {
        assertSaved(host.publishOnce(createRestrictedBody(1, 0)));
        endService(false);

        otherHost.publishOnce(createBody(99));

        assertThat(findTunnelIdAs(1)).as(EXCLUDED_CLIENT).isEqualTo(NO_TUNNEL);
    }

    @Test
    void primaryThatWasDownUntilALapseDoesNotUndoARemoval() {
        assertSaved(otherHost.publishOnce(createRestrictedBody(99, 0, 1)));
        assertSaved(host.publishOnce(createRestrictedBody(2, 0)));
        endService(false);

        otherHost.hostService(createRestrictedBody(99, 0, 1), HostRole.PRIMARY);

        assertThat(findTunnelIdAs(1)).as(EXCLUDED_CLIENT).isEqualTo(NO_TUNNEL);
    }

    @Test
    void serviceThatWasMadePublicRestrictsNoHostAfterALapse() {
        assertSaved(host.publishOnce(createRestrictedBody(1, 0)));
        assertSaved(host.publishOnce(createBody(2), ReaderPolicy.WIDEN));
        endService(false);

        assertSaved(otherHost.publishOnce(createBody(99)));

        assertThat(findTunnelIdAs(1)).isEqualTo(99);
    }

    @Test
    void newHostWithAPrivateKeyDoesNotMakeAServicePublicWhoseLastRecordIsLost() {
        assertSaved(host.publishOnce(createRestrictedBody(1, 0)));
        loseLastRecord();
        Host newHost = new Host(master.withPrivateFlag());

        for (ReaderPolicy policy : ReaderPolicy.values()) {
            assertThat(newHost.publishOnce(createBody(99), policy))
                    .isEqualTo(new OperationResult.Rejected(RejectionReason.LIST_REQUIRED));
        }
        assertSaved(newHost.publishOnce(createRestrictedBody(99, 0)));

        assertThat(findTunnelIdAs(1)).as(EXCLUDED_CLIENT).isEqualTo(NO_TUNNEL);
    }

    /** The second call signs without seeing the first call's record, which excludes client 1, and its store arrives later. */
    private void publishConcurrently(
            Host firstHost, ServiceRecord firstRecord, Host secondHost, ServiceRecord secondRecord) {
        fixture.advanceTime(1000);
        fixture.network.setDelayMillis(100);
        secondHost.dropRequests(RequestType.STORE);
        secondHost.startPublish(secondRecord);
        secondHost.awaitSignature();
        firstHost.results.add(firstHost.publishOnce(firstRecord));
        secondHost.deliverAllRequests();
        fixture.advanceTime(10_000);

        assertThat(findTunnelIdAs(1)).as(EXCLUDED_CLIENT).isEqualTo(NO_TUNNEL);
        assertSaved(firstHost.results.get(0));
        assertThat(secondHost.results).containsExactly(WIDENED);
    }

    private void loseLastRecord() {
        endService(false);
        for (DirectoryFixture.Router replica : fixture.floodfills.values()) {
            replica.host
                    .getStorage()
                    .getDurableEntries(Storage.Table.RETIREMENTS)
                    .clear();
            replica.restart();
        }
        fixture.advanceTime(60_000);
    }

    private void endService(boolean isWithdrawn) {
        if (isWithdrawn) {
            assertSaved(host.withdrawOnce());
        } else {
            fixture.advanceTime(2 * RETENTION_MILLIS);
        }
    }
}
