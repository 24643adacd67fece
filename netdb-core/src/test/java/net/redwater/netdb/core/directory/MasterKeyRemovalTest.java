package net.redwater.netdb.core.directory;

import static org.assertj.core.api.Assertions.assertThat;

import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.TestRecords;
import net.redwater.netdb.core.wire.RequestType;
import org.junit.jupiter.api.Test;

/** The master key removes client 1 in the generation of a delegation, beside another host's call that keeps that client. */
class MasterKeyRemovalTest extends HostingTestBase {
    private static final String REMOVED_CLIENT = "tunnel that the removed client finds";
    private static final long VALIDITY_MILLIS = 300_000;

    private final Host remover = new Host(master);

    @Test
    void removalOutlastsAChangeBeforeTheSkewOfTheExpiry() {
        assertRemovalOutlastsAChange(30_000);
    }

    @Test
    void removalOutlastsAChangeAtTheSkewOfTheExpiry() {
        assertRemovalOutlastsAChange(0);
    }

    @Test
    void removalOfTheDelegationsRecordOutlastsARenewal() {
        assertRemovalOutlastsARenewal(false);
    }

    @Test
    void removalOfTheMasterKeysRecordOutlastsARenewal() {
        assertRemovalOutlastsARenewal(true);
    }

    /** The two calls sign on both sides of the time that precedes the delegation's expiry by the skew and {@code leadMillis}. */
    private void assertRemovalOutlastsAChange(long leadMillis) {
        long boundaryMillis =
                fixture.getWallMillis() + VALIDITY_MILLIS - TestRecords.PARAMETERS.maxClockSkewMillis() - leadMillis;
        publishFullList(VALIDITY_MILLIS);
        Host otherHost = new Host(master);
        remover.dropRequests(RequestType.STORE);
        otherHost.dropRequests(RequestType.STORE);
        fixture.advanceTime(boundaryMillis - 2000 - fixture.getWallMillis());
        remover.startPublish(createRestrictedBody(2, 0, 2));
        fixture.advanceTime(3500);
        otherHost.startPublish(createRestrictedBody(99, 0, 1));
        fixture.advanceTime(500);
        remover.deliverAllRequests();
        fixture.network.getScheduler().runUntil(() -> !remover.results.isEmpty(), 10_000);
        assertSaved(remover.results.get(0));

        assertClientStaysRemoved(otherHost);
    }

    private void assertRemovalOutlastsARenewal(boolean hasMasterKeyPublished) {
        Host delegatedHost = new Host(publishFullList(TestRecords.DAY_MILLIS));
        if (hasMasterKeyPublished) {
            assertSaved(new Host(master).publishOnce(createRestrictedBody(1, 0, 1, 2)));
        }
        fixture.advanceTime(LIFETIME_MILLIS / 2);
        delegatedHost.dropRequests(RequestType.STORE);
        delegatedHost.startPublish(createRestrictedBody(99, 0, 1, 2));
        fixture.advanceTime(1000);
        assertSaved(remover.publishOnce(createRestrictedBody(2, 0, 2)));

        assertClientStaysRemoved(delegatedHost);
    }

    /** Returns the delegated key that has published the list. */
    private ServiceIdentity publishFullList(long validityMillis) {
        ServiceIdentity key = fixture.records.delegate(fixture.getWallMillis(), validityMillis);
        assertSaved(new Host(key).publishOnce(createRestrictedBody(1, 0, 1, 2)));
        return key;
    }

    private void assertClientStaysRemoved(Host delayedHost) {
        delayedHost.deliverAllRequests();
        fixture.advanceTime(10_000);

        assertThat(findTunnelIdAs(1)).as(REMOVED_CLIENT).isEqualTo(NO_TUNNEL);
    }
}
