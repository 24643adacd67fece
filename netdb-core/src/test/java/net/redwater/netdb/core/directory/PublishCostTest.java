package net.redwater.netdb.core.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.hosting.PublicationListener;
import net.redwater.netdb.core.hosting.Publisher;
import net.redwater.netdb.core.record.Rank;
import net.redwater.netdb.core.record.TestRecords;
import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.wire.DatagramType;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.core.wire.RequestType;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a publish costs the network when it succeeds, and at most when it fails. */
class PublishCostTest {
    private static final int REPLICA_COUNT = 8;
    private static final long LIFETIME_MILLIS = TestRecords.PARAMETERS.serviceLifetimeMillis();

    private final DirectoryFixture fixture = new DirectoryFixture(REPLICA_COUNT);
    private final Publisher publisher = fixture.clientRouter.createPublisher();
    private final List<OperationResult.Status> statuses = new ArrayList<>();
    private int ignoredQueryCount;

    @Test
    void updateTakesOneQueryAndOneReplyPerReplica() {
        List<DatagramType> types = new ArrayList<>();
        Endpoint client = fixture.clientRouter.contact.endpoint();
        fixture.network.setFilter(datagram ->
                !(datagram.source().equals(client) || datagram.destination().equals(client))
                        || types.add(datagram.getType()));
        ignoreQueries(RequestType.FLOOD, fixture.getClosest());

        assertThat(fixture.publish(publisher, 2)).isInstanceOf(OperationResult.Saved.class);

        assertThat(types).hasSize(2 * REPLICA_COUNT).containsOnly(DatagramType.QUERY, DatagramType.REPLY);
        assertThat(ignoredQueryCount).isZero();
    }

    @Test
    void silentReplicaIsFloodedOnce() {
        ignoreQueries(RequestType.FLOOD, fixture.getClosest());

        long nowMillis = fixture.getWallMillis();
        fixture.store(
                fixture.getClosest().get(0),
                fixture.routingKey,
                fixture.records.signRank(fixture.records.service, new Rank(0, 2 * nowMillis, 0, 1), nowMillis));
        fixture.advanceTime(3000);

        assertThat(ignoredQueryCount).isEqualTo(REPLICA_COUNT - 1);
    }

    @Test
    void retryThatUploadsToAllReplicasCausesNoFlood() {
        ignoreQueries(RequestType.STORE, fixture.getClosest());
        keepAlive();
        fixture.advanceTime(1_100);
        restoreReplicas();
        ignoreQueries(RequestType.FLOOD, fixture.getClosest());

        fixture.advanceTime(5_000);

        assertThat(statuses).containsExactly(OperationResult.Status.SAVED);
        assertThat(ignoredQueryCount).isZero();
    }

    /** The hedge starts after 900 ms. The timeout of an upload is 800 ms, and that of a flood 1,200 ms. */
    @Test
    void hedgeDoesNotWaitForAFloodToSilentReplicas() {
        ignoreQueries(RequestType.STORE, fixture.getClosest().subList(0, 3));
        keepAlive();

        fixture.advanceTime(1_800);

        assertThat(statuses).containsExactly(OperationResult.Status.SAVED);
    }

    @Test
    void attemptAfterARelaysRefusalStillWaitsForAFlood() {
        fixture.getClosest()
                .forEach(router -> router.handlerOverrides.put(
                        RequestType.STORE,
                        request -> fixture.network
                                .getScheduler()
                                .schedule(1_000, () -> router.server.handleRequest(request))));
        fixture.tunnelsRefusing.set(true);
        keepAlive();
        fixture.tunnelsRefusing.set(false);

        fixture.advanceTime(5_000);

        assertThat(statuses).containsExactly(OperationResult.Status.SAVED);
    }

    @Test
    void onlyTheLatestVersionIsSentWhileRelaysRefuse() {
        fixture.tunnelsRefusing.set(true);
        for (int index = 0; index < 3; index++) {
            publisher.publish(TestRecords.createBody(index), result -> statuses.add(result.getStatus()));
            fixture.advanceTime(1_000);
        }
        Set<VersionStamp> sentStamps = new HashSet<>();
        fixture.getClosest()
                .get(0)
                .handlerOverrides
                .put(
                        RequestType.STORE,
                        request -> sentStamps.add(
                                StoreQuery.decode(request.getPayload()).stamp()));
        fixture.advanceTime(3_000);
        fixture.tunnelsRefusing.set(false);
        fixture.advanceTime(3_000);

        assertThat(sentStamps).hasSize(1);
        assertThat(statuses).hasSize(3).containsOnly(OperationResult.Status.SAVED);
    }

    @Test
    void laterVersionDoesNotStopTheRetryOfALostAttempt() {
        fixture.clientRouter.firstTunnelName = DirectoryFixture.SILENT_TUNNEL_NAME;
        fixture.clientRouter.hasSlack = false;
        for (int index = 0; index < 8; index++) {
            publisher.publish(TestRecords.createBody(index), result -> statuses.add(result.getStatus()));
            fixture.advanceTime(500);
        }

        assertThat(statuses).isNotEmpty().containsOnly(OperationResult.Status.SAVED);
    }

    @Test
    void attemptsOnSilentReplicasBecomeRarer() {
        ignoreQueries(RequestType.STORE, fixture.getClosest());
        keepAlive();

        fixture.advanceTime(9_500);
        assertThat(ignoredQueryCount / REPLICA_COUNT)
                .as("attempts of the first publish")
                .isBetween(4, 5);

        fixture.advanceTime(60_000);
        ignoredQueryCount = 0;
        fixture.advanceTime(300_000);
        assertThat(ignoredQueryCount / REPLICA_COUNT)
                .as("attempts in 5 later minutes")
                .isBetween(20, 33);
    }

    @Test
    void newCallDoesNotInheritTheBackoffOfAutomaticRetries() {
        ignoreQueries(RequestType.STORE, fixture.getClosest());
        keepAlive();
        fixture.network.getScheduler().runUntil(() -> statuses.size() == 3, 60_000);

        keepAlive();
        fixture.advanceTime(1_500);
        restoreReplicas();
        fixture.advanceTime(2_500);

        assertThat(statuses).endsWith(OperationResult.Status.UNAVAILABLE, OperationResult.Status.SAVED);
    }

    @Test
    void recordIsRenewedIfReplicasRecoverShortlyBeforeItLapses() {
        keepAlive();
        fixture.advanceTime(1_000);
        ignoreQueries(RequestType.STORE, fixture.getClosest());
        keepAlive();
        fixture.advanceTime(LIFETIME_MILLIS - 26_000);
        int failureCount = statuses.size();
        fixture.network.getScheduler().runUntil(() -> statuses.size() > failureCount, 15_000);

        restoreReplicas();
        fixture.advanceTime(5_000);

        assertThat(statuses).endsWith(OperationResult.Status.UNAVAILABLE, OperationResult.Status.SAVED);
    }

    /** Most of these tests count the attempts of stores, which need the term. */
    @BeforeEach
    void claimTerm() {
        fixture.publish(publisher, 0);
        fixture.advanceTime(100);
    }

    private void keepAlive() {
        publisher.keepAlive(() -> TestRecords.createBody(1), new PublicationListener() {
            @Override
            public void handleResult(OperationResult result) {
                statuses.add(result.getStatus());
            }
        });
    }

    private void ignoreQueries(RequestType type, List<DirectoryFixture.Router> replicas) {
        ignoredQueryCount = 0;
        replicas.forEach(router -> router.handlerOverrides.put(type, request -> ignoredQueryCount++));
    }

    private void restoreReplicas() {
        fixture.getClosest().forEach(router -> router.handlerOverrides.clear());
    }
}
