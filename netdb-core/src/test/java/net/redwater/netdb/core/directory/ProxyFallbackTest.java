package net.redwater.netdb.core.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import net.redwater.netdb.core.attestation.ProxyAnswer;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.exchange.RequestHandler;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.routing.ReplicaGroups;
import net.redwater.netdb.core.wire.RequestType;
import net.redwater.netdb.testing.FailureRate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Lookups of a very hot key that only its replicas serve honestly. */
class ProxyFallbackTest extends ProxyTestBase {
    /** What a faulty proxy does with each query. */
    enum Fault implements RequestHandler {
        SILENT,
        STALLING,
        BUSY,
        INVALID_ANSWER,
        FAILED_BATCH;

        @Override
        public void handleRequest(IncomingRequest request) {
            switch (this) {
                case SILENT -> {}
                case STALLING -> request.announceAttachment(2000);
                case BUSY -> request.refuse(new DirectoryReply.Busy(1000).encode());
                case INVALID_ANSWER -> request.reply(new byte[0], new byte[900]);
                case FAILED_BATCH ->
                    request.reply(new byte[0], new ProxyAnswer(50, List.of(), List.of(), new byte[0]).encode());
            }
        }
    }

    @BeforeEach
    void createLargestCrowd() {
        fixture.publish(1);
        referral = new Referral(Referral.MAX_PROXY_COUNT, 100);
        keepKeyHot();
    }

    @ParameterizedTest
    @EnumSource
    void lookupsSucceedWithoutDirectQueriesWhenEveryProxyAndTwoReplicasAreFaulty(Fault fault) {
        overrideHandlers(proxies, RequestType.PROXY, fault);
        overrideHandlers(fixture.getClosest().subList(0, 2), RequestType.PROXY, fault);

        for (int index = 0; index < 6; index++) {
            assertThat(countDirectQueries(() -> assertFound(lookup(client), 1))).isZero();
        }
    }

    @Test
    void replicaWithAStandingQueueRefusesToBeItsKeysProxy() {
        fixture.network.getScheduler().setLagMillis(20);
        fixture.<Response>awaitResult(callback -> sendProxyQuery(replicas.get(0), fixture.routingKey, callback));
        fixture.advanceTime(500);

        Response ofReplica =
                fixture.awaitResult(callback -> sendProxyQuery(replicas.get(0), fixture.routingKey, callback));

        assertThat(ofReplica.replies()).singleElement().satisfies(reply -> {
            assertThat(DirectoryReply.decode(reply.payload())).isEqualTo(new DirectoryReply.NotReady());
            assertThat(reply.attachment()).isNull();
        });
        for (int index = 0; index < 3; index++) {
            Response ofProxy = fixture.awaitResult(callback -> sendProxyQuery(fixture.routingKey, callback));
            assertThat(ofProxy.replies()).hasSize(1);
            fixture.advanceTime(500);
        }
    }

    @Test
    void replicasOnOneSideOfAPartitionActAsProxies() {
        overrideHandlers(proxies, RequestType.PROXY, Fault.SILENT);
        replicas.forEach(replica -> replica.setIsolated(true));

        assertFound(lookup(client), 1);
    }

    @ParameterizedTest
    @EnumSource
    @FailureRate(runCount = 24, maxFailureCount = 7, failure = "result without an answer")
    void seniorsServeTheLookupWhenEveryProxyAndTheClosestGroupAreFaulty(Fault fault) {
        overrideHandlers(proxies, RequestType.PROXY, fault);
        overrideHandlers(fixture.getClosest(), RequestType.PROXY, fault);
        List<OperationResult> results = new ArrayList<>();

        assertThat(countDirectQueries(() -> results.add(lookup(client)))).isZero();
        assertThat(results.get(0).getStatus())
                .as("result without an answer")
                .isNotIn(OperationResult.Status.BUSY, OperationResult.Status.UNAVAILABLE);
        assertFound(results.get(0), 1);
    }

    @Test
    void lookupsAskOnlyThreeOfEachGroupAndNoneAfterThoseFail() {
        overrideHandlers(proxies, RequestType.PROXY, Fault.SILENT);
        List<DirectoryFixture.Router> askedReplicas = new ArrayList<>();
        for (DirectoryFixture.Router replica : replicas) {
            replica.handlerOverrides.put(RequestType.PROXY, request -> {
                askedReplicas.add(replica);
                Fault.BUSY.handleRequest(request);
            });
        }

        assertThat(countDirectQueries(() -> lookup(client))).isZero();
        assertThat(countDirectQueries(() -> lookup(client))).isZero();

        ReplicaGroups groups = fixture.table.getReplicas(fixture.routingKey);
        assertThat(askedReplicas.stream().map(replica -> replica.contact))
                .doesNotHaveDuplicates()
                .satisfies(
                        asked -> assertThat(asked.stream().filter(groups.closest()::contains))
                                .hasSize(3),
                        asked -> assertThat(asked.stream().filter(groups.senior()::contains))
                                .hasSize(3));
    }
}
