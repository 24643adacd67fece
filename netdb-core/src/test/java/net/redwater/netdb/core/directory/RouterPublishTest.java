package net.redwater.netdb.core.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.function.UnaryOperator;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.hosting.Publisher;
import net.redwater.netdb.core.record.RouterRecord;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.TestRecords;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.wire.RequestType;
import org.junit.jupiter.api.Test;

/** A router's publish signs a second version, and waits for its write. The store of the first must not end the call meanwhile. */
class RouterPublishTest {
    private static final long MAX_SKEW_MILLIS = TestRecords.PARAMETERS.maxClockSkewMillis();

    private final DirectoryFixture fixture = new DirectoryFixture(8);
    private final DirectoryFixture.Router router = fixture.clientRouter;
    private final Publisher publisher =
            router.publisherFactory.createDirectPublisher(router.identity, router.channel, UnaryOperator.identity());
    private final RouterRecord body =
            new RouterRecord(router.identity.encryptionKeyPair().getPublicKey(), null, false, Map.of());

    @Test
    void recordThatInheritsAFutureDateIsRedatedAndSaved() {
        router.host.setClockOffsetMillis(MAX_SKEW_MILLIS * 3 / 2);
        assertThat(publishRecord()).isInstanceOf(OperationResult.Rejected.class);
        router.host.setClockOffsetMillis(MAX_SKEW_MILLIS * 2 / 3);

        assertThat(publishRecord()).isInstanceOf(OperationResult.Saved.class);
    }

    @Test
    void savedVersionExceedsAHigherOneThatOneReplicaShows() {
        long nowMillis = fixture.getWallMillis();
        long higherVersion = nowMillis + 20_000;
        SignedRecord higherRecord = SignedRecord.sign(
                fixture.records.crypto,
                TestRecords.PARAMETERS,
                router.identity,
                higherVersion,
                nowMillis,
                body.encode());
        RoutingKey routingKey = fixture.definition.getRoutingKey(fixture.records.crypto, router.identity.key(), 0);
        DirectoryFixture.Router holder = fixture.getClosest().get(0);
        StoreQuery query = new StoreQuery(routingKey, higherRecord.getStamp(), 0, StoreQuery.Delivery.UPLOAD_ONLY);
        assertThat(fixture.query(holder, query.encode(RequestType.STORE), higherRecord.getBytes()))
                .isInstanceOf(DirectoryReply.Stored.class);

        OperationResult result = fixture.awaitResult(callback -> {
            publisher.publish(body, callback);
            fixture.network.getScheduler().runUntil(() -> publisher.getLastVersion() > higherVersion, 10_000);
            // The write of the second version never completes, as on a stalled disk.
            router.host.getStorage().discardPendingWrites();
        });

        assertThat(result)
                .isInstanceOfSatisfying(
                        OperationResult.Saved.class,
                        saved -> assertThat(saved.getServedRecord().getHeader().version())
                                .isGreaterThan(higherVersion));
    }

    private OperationResult publishRecord() {
        return fixture.awaitResult(callback -> publisher.publish(body, callback));
    }
}
