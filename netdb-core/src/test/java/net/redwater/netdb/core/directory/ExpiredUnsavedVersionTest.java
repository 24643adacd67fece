package net.redwater.netdb.core.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import net.redwater.netdb.core.client.DirectoryClient;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.ReaderPolicy;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.record.TestRecords;
import net.redwater.netdb.core.wire.RequestType;
import org.junit.jupiter.api.Test;

/** A master key publishes near the expiry of its delegation, while 2 unreachable replicas hold an unsaved version of that delegation. */
class ExpiredUnsavedVersionTest extends HostingTestBase {
    private static final String MASTER_RECORD = "tunnel after the unsaved version's holders have returned";
    private static final String DELEGATED_RECORD = "tunnel after the holders of the master key's version have returned";
    private static final long VALIDITY_MILLIS = 30_000;
    private static final long SKEW_MILLIS = TestRecords.PARAMETERS.maxClockSkewMillis();
    private static final long MASTER_TUNNEL_ID = 4;

    private final List<DirectoryFixture.Router> holders = fixture.getClosest().subList(0, 2);
    private final List<DirectoryFixture.Router> otherReplicas =
            fixture.getClosest().subList(2, 8);

    @Test
    void saveWithinTheSkewOfTheExpiryIsFound() {
        assertMasterRecordIsFound(1000, TestRecords.createBody(3));
    }

    @Test
    void saveAfterTheSkewOfTheExpiryIsFound() {
        assertMasterRecordIsFound(SKEW_MILLIS + 5000, TestRecords.createBody(3));
    }

    @Test
    void saveBeforeTheExpiryIsFound() {
        assertMasterRecordIsFound(-10_000, TestRecords.createBody(3));
    }

    @Test
    void saveIsFoundAfterAnUnsavedChangeOfReaders() {
        assertMasterRecordIsFound(15_000, createRestrictedBody(3, 0));
    }

    @Test
    void publishOfTheMasterKeyRetiresNoValidDelegation() {
        Host delegatedHost = new Host(fixture.records.delegate(fixture.getWallMillis(), VALIDITY_MILLIS));
        Host masterHost = new Host(master);
        for (int round = 0; round < 10; round++) {
            assertSaved(delegatedHost.publishOnce(createRestrictedBody(2, 0, 1), ReaderPolicy.WIDEN));
            assertSaved(masterHost.publishOnce(createRestrictedBody(MASTER_TUNNEL_ID, 0)));
        }
    }

    @Test
    void expiredCopyOfAReaderDoesNotDenyALiveRecord() {
        long expiryMillis = fixture.getWallMillis() + VALIDITY_MILLIS;
        storeUnsavedVersionAboveMasterRecord();
        DirectoryClient reader = fixture.clientRouter.factory.createClient("earlier reader", fixture.clientRouter);
        dropRequests(otherReplicas.subList(0, 2), RequestType.LOOKUP);
        assertThat(lookupService(reader)).isInstanceOf(OperationResult.Found.class);
        saveMasterRecordWithoutHolders(expiryMillis + 1000);

        assertThat(lookupService(reader))
                .isInstanceOfSatisfying(
                        OperationResult.Found.class,
                        found -> assertThat(found.body()).isEqualTo(TestRecords.createBody(MASTER_TUNNEL_ID)));
    }

    @Test
    void saveIsFoundIfItsPredecessorIsTheMasterKeysToo() {
        long expiryMillis = fixture.getWallMillis() + VALIDITY_MILLIS;
        storeUnsavedVersionAboveMasterRecord();
        saveMasterRecordWithoutHolders(expiryMillis + 1000);

        assertMasterRecordOutlastsTheHoldersReturn();
    }

    @Test
    void unsavedVersionOfTheMasterKeyReplacesNoLaterDelegatedSave() {
        assertDelegatedRecordIsFound(TestRecords.DAY_MILLIS);
    }

    @Test
    void unsavedVersionOfTheMasterKeyReplacesNoSaveInTheLastLifetimeOfTheDelegation() {
        assertDelegatedRecordIsFound(LIFETIME_MILLIS / 2);
    }

    /** The keys are exchanged. The delegation is valid for 30 days, of which {@code remainingMillis} are left. */
    private void assertDelegatedRecordIsFound(long remainingMillis) {
        long validityMillis = 30 * TestRecords.DAY_MILLIS;
        Host delegatedHost = new Host(
                fixture.records.delegate(fixture.getWallMillis() + remainingMillis - validityMillis, validityMillis));
        assertSaved(delegatedHost.publishOnce(TestRecords.createBody(1)));
        fixture.advanceTime(8000);
        storeOnHoldersOnly(new Host(master), TestRecords.createBody(MASTER_TUNNEL_ID));
        reconnectOtherReplicasOnly();
        fixture.advanceTime(15_000);
        assertSaved(delegatedHost.publishOnce(TestRecords.createBody(2)));
        holders.forEach(holder -> holder.handlerOverrides.clear());
        fixture.advanceTime(90_000);

        assertThat(findTunnelId()).as(DELEGATED_RECORD).isEqualTo(2);
    }

    /** The master key publishes {@code delayMillis} after the expiry of the delegation. */
    private void assertMasterRecordIsFound(long delayMillis, ServiceRecord unsavedRecord) {
        long expiryMillis = fixture.getWallMillis() + VALIDITY_MILLIS;
        Host delegatedHost = new Host(fixture.records.delegate(fixture.getWallMillis(), VALIDITY_MILLIS));
        assertSaved(delegatedHost.publishOnce(TestRecords.createBody(2)));
        fixture.advanceTime(2000);
        storeOnHoldersOnly(delegatedHost, unsavedRecord);
        saveMasterRecordWithoutHolders(expiryMillis + delayMillis);

        assertMasterRecordOutlastsTheHoldersReturn();
    }

    private OperationResult lookupService(DirectoryClient reader) {
        return fixture.awaitResult(callback -> reader.lookup(master.address(), callback));
    }

    /** The newest saved record then names no delegation whose clock the master key could follow. */
    private void storeUnsavedVersionAboveMasterRecord() {
        Host delegatedHost = new Host(fixture.records.delegate(fixture.getWallMillis(), VALIDITY_MILLIS));
        assertSaved(delegatedHost.publishOnce(TestRecords.createBody(1)));
        assertSaved(new Host(master).publishOnce(TestRecords.createBody(2)));
        fixture.advanceTime(5000);
        storeOnHoldersOnly(delegatedHost, TestRecords.createBody(3));
    }

    private void storeOnHoldersOnly(Host host, ServiceRecord record) {
        dropRequests(holders, RequestType.RECONCILE);
        for (DirectoryFixture.Router replica : otherReplicas) {
            for (RequestType type : List.of(RequestType.STORE, RequestType.FLOOD)) {
                replica.handlerOverrides.put(type, request -> {
                    if (StoreQuery.decode(request.getPayload()).isClaim()) {
                        replica.server.handleRequest(request);
                    }
                });
            }
        }
        assertThat(host.publishOnce(record)).isInstanceOf(OperationResult.Unavailable.class);
        assertThat(holders)
                .allSatisfy(holder -> assertThat(holder.server
                                .getRecords()
                                .get(fixture.routingKey)
                                .getStamp()
                                .version())
                        .isEqualTo(host.publisher.getLastVersion()));
    }

    private void reconnectOtherReplicasOnly() {
        otherReplicas.forEach(replica -> replica.handlerOverrides.clear());
        dropRequests(holders, RequestType.LOOKUP, RequestType.STORE, RequestType.FLOOD);
    }

    private void saveMasterRecordWithoutHolders(long wallTimeMillis) {
        reconnectOtherReplicasOnly();
        fixture.advanceTime(wallTimeMillis - fixture.getWallMillis());
        // The unsaved record may be restricted, and its retirement binds.
        assertSaved(new Host(master).publishOnce(TestRecords.createBody(MASTER_TUNNEL_ID), ReaderPolicy.WIDEN));
        assertThat(findTunnelId()).isEqualTo(MASTER_TUNNEL_ID);
    }

    private void assertMasterRecordOutlastsTheHoldersReturn() {
        holders.forEach(holder -> holder.handlerOverrides.clear());
        fixture.advanceTime(90_000);

        assertThat(findTunnelId()).as(MASTER_RECORD).isEqualTo(MASTER_TUNNEL_ID);
    }

    private static void dropRequests(List<DirectoryFixture.Router> replicas, RequestType... types) {
        for (RequestType type : types) {
            replicas.forEach(replica -> replica.handlerOverrides.put(type, request -> {}));
        }
    }
}
