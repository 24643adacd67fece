package net.redwater.netdb.core.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import net.redwater.netdb.core.attestation.ProxyRanking;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.wire.RequestType;
import net.redwater.netdb.testing.FailureRate;
import org.junit.jupiter.api.Test;

/** A network with more floodfills than a crowd uses as proxies. */
class ProxyRangeTest extends ProxyTestBase {
    private final List<DirectoryFixture.Router> ranking = ProxyRanking.findProxies(
                    fixture.table,
                    fixture.routingKey,
                    fixture.table.getReplicas(fixture.routingKey).getMembers(),
                    Referral.MAX_PROXY_COUNT)
            .stream()
            .map(fixture.floodfills::get)
            .toList();

    ProxyRangeTest() {
        super(130);
    }

    @Test
    @FailureRate(runCount = 12, maxFailureCount = 3, failure = "too few replicas answered")
    void lateLookupsFindHonestProxiesBeyondStallingFirstRanks() {
        fixture.publish(1);
        referral = new Referral(4, 100);
        keepKeyHot();
        refuseLookups(replicas);
        overrideHandlers(replicas, RequestType.PROXY, IncomingRequest::shedHotKeyQuery);
        overrideHandlers(ranking.subList(0, 40), RequestType.PROXY, request -> request.announceAttachment(2000));

        for (int index = 0; index < 5; index++) {
            assertFound(lookup(client), 1);
        }
    }

    @Test
    void proxiesBeyondTheFirst64StartInTheOrderOfTheirRanks() {
        List<Integer> answeredRanks = new ArrayList<>();
        for (int rank : List.of(110, 90, 10)) {
            sendProxyQuery(ranking.get(rank), fixture.routingKey, response -> answeredRanks.add(rank));
            fixture.advanceTime(20);
        }
        fixture.advanceTime(200);

        assertThat(answeredRanks).containsExactly(10, 90, 110);
    }
}
