package net.redwater.netdb.core.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.hosting.PublicationListener;
import net.redwater.netdb.core.hosting.PublishObserver;
import net.redwater.netdb.core.hosting.Publisher;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.TestRecords;
import net.redwater.netdb.core.wire.RequestType;
import org.junit.jupiter.api.Test;

class PublisherTest {
    private final DirectoryFixture fixture = new DirectoryFixture(8);
    private final List<DirectoryFixture.Router> closest = fixture.getClosest();
    private final long nowMillis =
            fixture.clientRouter.host.getEnvironment().clock().getWallTimeMillis();

    @Test
    void publishWithoutRepliesEndsWithTheSaveOfALaterOneThatAwaitsASecondTunnel() {
        DirectoryFixture network = new DirectoryFixture(8);
        // Both tunnels are the same, and a save without two of the witnesses is unconfirmed.
        network.clientRouter.firstTunnelName = 2;
        List<DirectoryFixture.Router> routers = network.getClosest();
        routers.subList(0, 2).forEach(router -> router.host.crashProcess());
        List<Long> droppedVersions = new ArrayList<>();
        routers.forEach(router -> router.handlerOverrides.put(RequestType.STORE, request -> {
            if (!droppedVersions.contains(
                    StoreQuery.decode(request.getPayload()).stamp().version())) {
                router.server.handleRequest(request);
            }
        }));
        Publisher publisher = network.clientRouter.createPublisher();

        OperationResult result = network.awaitResult(callback -> {
            publisher.publish(
                    TestRecords.createBody(1),
                    new PublishObserver(
                            record -> droppedVersions.add(record.getHeader().version()), callback));
            network.advanceTime(100);
            publisher.publish(TestRecords.createBody(2), laterResult -> {});
        });

        assertThat(result).isInstanceOf(OperationResult.Saved.class);
    }

    @Test
    void publisherRestoredFromItsKeyAloneSupersedesItsLiveRecord() {
        SignedRecord live = fixture.records.signAt(nowMillis + 50_000);
        fixture.store(closest.get(0), fixture.routingKey, live);
        fixture.advanceTime(200);
        assertThat(((OperationResult.Saved) fixture.publish(1))
                        .record()
                        .getHeader()
                        .version())
                .isGreaterThan(live.getHeader().version());
        fixture.assertFound(1, true);
    }

    @Test
    void concurrentPublishesAreAllSavedAndTheLastWins() {
        Publisher publisher = fixture.clientRouter.createPublisher();
        List<OperationResult> results = new ArrayList<>();
        LongStream.rangeClosed(1, 3)
                .forEach(tunnelId -> publisher.publish(TestRecords.createBody(tunnelId), results::add));
        fixture.advanceTime(10_000);
        assertThat(results).hasSize(3).hasOnlyElementsOfType(OperationResult.Saved.class);
        fixture.assertFound(3, true);
    }

    @Test
    void keepAliveOutlastsTheLifetimeUntilWithdrawn() {
        Publisher publisher = fixture.clientRouter.createPublisher();
        publisher.keepAlive(() -> TestRecords.createBody(1), new PublicationListener() {});
        fixture.advanceTime(TestRecords.PARAMETERS.serviceLifetimeMillis() + 10_000);
        fixture.assertFound(1, true);
        assertThat(fixture.<OperationResult>awaitResult(publisher::withdraw)).isInstanceOf(OperationResult.Saved.class);
        assertThat(fixture.lookup()).isEqualTo(new OperationResult.NotFound(true));
    }

    @Test
    void keepAliveWarnsBeforeTheRecordLapses() {
        List<Long> expiries = new ArrayList<>();
        fixture.clientRouter.createPublisher().keepAlive(() -> TestRecords.createBody(1), new PublicationListener() {
            @Override
            public void handleLapseWarning(long expiresAtMillis) {
                expiries.add(expiresAtMillis);
            }
        });
        fixture.advanceTime(1000);
        closest.forEach(router -> router.host.crashProcess());
        fixture.advanceTime(TestRecords.PARAMETERS.serviceLifetimeMillis() - 20_000);
        assertThat(expiries)
                .hasSize(1)
                .allMatch(expiry -> expiry >= nowMillis + TestRecords.PARAMETERS.serviceLifetimeMillis());
    }
}
