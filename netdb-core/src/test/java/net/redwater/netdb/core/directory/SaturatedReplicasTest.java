package net.redwater.netdb.core.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import net.redwater.netdb.core.attestation.ProxyAnswer;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.wire.RequestType;
import org.junit.jupiter.api.Test;

/** Lookups of a key whose replicas get no referral out, in a network that is large enough for proxies. */
class SaturatedReplicasTest extends ProxyTestBase {
    SaturatedReplicasTest() {
        super(Referral.MIN_TABLE_SIZE + 12);
    }

    @Test
    void lookupSucceedsThroughProxiesWhenNoReplicaReplies() {
        fixture.publish(1);
        overrideHandlers(replicas, RequestType.LOOKUP, request -> {});

        assertFound(lookup(client), 1);
    }

    @Test
    void attestationsOfAColdKeyEndTheAssumptionThatItIsHot() {
        fixture.publish(1);
        overrideHandlers(replicas, RequestType.LOOKUP, request -> {});
        lookup(client);
        replicas.forEach(replica -> replica.handlerOverrides.clear());
        long batchCount = sumCounters("proxy_batches");

        assertFound(lookup(client), 1);

        assertThat(sumCounters("proxy_batches")).isEqualTo(batchCount).isPositive();
    }

    @Test
    void proxiesAskTheSeniorsWhenTheJuniorsRefuse() {
        fixture.publish(1);
        List<DirectoryFixture.Router> juniors = getJuniorReplicas();
        assertThat(juniors).hasSizeGreaterThan(3);
        overrideHandlers(
                juniors, RequestType.ATTEST, request -> request.refuse(new DirectoryReply.Busy(1000).encode()));
        List<Response> responses = new ArrayList<>();

        sendProxyQuery(fixture.routingKey, responses::add);
        fixture.advanceTime(3000);

        assertThat(ProxyAnswer.decode(responses.get(0).replies().get(0).attachment())
                        .attestations())
                .hasSizeGreaterThanOrEqualTo(5);
    }

    @Test
    void silentClosestGroupSendsNoLookupToProxiesWhileTheSeniorsAnswer() {
        fixture.publish(1);
        overrideHandlers(getJuniorReplicas(), RequestType.LOOKUP, request -> {});

        assertThat(lookup(client)).isInstanceOf(OperationResult.Found.class);
        assertThat(sumCounters("proxy_batches")).isZero();
    }
}
