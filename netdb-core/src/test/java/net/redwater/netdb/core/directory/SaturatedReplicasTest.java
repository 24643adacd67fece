package net.redwater.netdb.core.directory;

import static org.assertj.core.api.Assertions.assertThat;

import net.redwater.netdb.core.client.OperationResult;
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
    void silentClosestGroupSendsNoLookupToProxiesWhileTheSeniorsAnswer() {
        fixture.publish(1);
        overrideHandlers(getJuniorReplicas(), RequestType.LOOKUP, request -> {});

        assertThat(lookup(client)).isInstanceOf(OperationResult.Found.class);
        assertThat(sumCounters("proxy_batches")).isZero();
    }
}
