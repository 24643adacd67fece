package net.redwater.netdb.core.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import net.redwater.netdb.core.attestation.ProxyRanking;
import net.redwater.netdb.core.client.AttemptScheduler;
import net.redwater.netdb.core.client.DirectoryClient;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.wire.RequestType;
import net.redwater.netdb.testing.FailureRate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
    @FailureRate(runCount = 12, maxFailureCount = 3, failure = "result before the timeout")
    void lateLookupsFindHonestProxiesBeyondStallingFirstRanks() {
        fixture.publish(1);
        referral = new Referral(4, 100);
        keepKeyHot();
        refuseLookups(replicas);
        overrideHandlers(replicas, RequestType.PROXY, IncomingRequest::shedHotKeyQuery);
        overrideHandlers(ranking.subList(0, 40), RequestType.PROXY, request -> request.announceAttachment(2000));

        for (int index = 0; index < 5; index++) {
            long startMillis = fixture.getWallMillis();
            OperationResult result = lookup(client);
            if (fixture.getWallMillis() - startMillis < AttemptScheduler.OPERATION_TIMEOUT_MILLIS) {
                assertFound(result, 1);
            }
            // A timeout is BUSY if the replicas' refusal was the last response.
            assertThat(result)
                    .as("result before the timeout")
                    .isNotInstanceOfAny(OperationResult.Unavailable.class, OperationResult.Busy.class);
            assertFound(result, 1);
        }
    }

    @ParameterizedTest
    @CsvSource({"32, true", "65, false"})
    void onlySparesOfASmallCrowdExceedItsRange(int proxyCount, boolean expectedOverflow) {
        fixture.publish(1);
        referral = new Referral(proxyCount, 100);
        keepKeyHot();
        List<DirectoryClient> readers = IntStream.range(0, 30)
                .mapToObj(index -> createClient("reader " + index))
                .toList();
        readers.forEach(this::lookup);
        List<IncomingRequest> overflowQueries = new ArrayList<>();
        overrideHandlers(ranking.subList(0, proxyCount), RequestType.PROXY, request -> {});
        overrideHandlers(ranking.subList(proxyCount, ranking.size()), RequestType.PROXY, overflowQueries::add);

        // With slack, the first attempt of a small crowd lists only candidates from its range.
        fixture.clientRouter.hasSlack = false;
        readers.forEach(reader -> reader.lookup(fixture.records.service.address(), result -> {}));
        // Attempts use the late order from 3 s on.
        fixture.advanceTime(2900);

        assertThat(!overflowQueries.isEmpty()).isEqualTo(expectedOverflow);
    }

    @Test
    void lastRelayAsksTheNearestOfTheCandidates() {
        fixture.publish(1);
        referral = new Referral(4, 100);
        List<DirectoryFixture.Router> distantProxies = ranking.subList(0, 2);
        measureProxies(distantProxies);
        keepKeyHot();
        List<IncomingRequest> distantQueries = new ArrayList<>();
        overrideHandlers(distantProxies, RequestType.PROXY, distantQueries::add);

        for (int index = 0; index < 5; index++) {
            assertFound(lookup(client), 1);
        }

        assertThat(distantQueries).isEmpty();
    }

    @Test
    void tunnelSettlesOnAnHonestProxyIfTheNearestOnesLie() {
        fixture.publish(1);
        referral = new Referral(4, 100);
        measureProxies(ranking.subList(2, 4));
        keepKeyHot();
        List<IncomingRequest> lies = new ArrayList<>();
        overrideHandlers(ranking.subList(0, 2), RequestType.PROXY, request -> {
            lies.add(request);
            request.reply(new byte[0], new byte[1]);
        });
        assertFound(lookup(client), 1);
        assertThat(lies).isNotEmpty();
        for (int index = 0; index < 30; index++) {
            assertFound(lookup(client), 1);
        }
        lies.clear();

        for (int index = 0; index < 5; index++) {
            assertFound(lookup(client), 1);
        }

        assertThat(lies).isEmpty();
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

    /** Lets the last relay learn that {@code distantProxies} are the slower ones of the first 4. */
    private void measureProxies(List<DirectoryFixture.Router> distantProxies) {
        fixture.network.setDelayFunction(datagram -> distantProxies.stream()
                        .anyMatch(proxy -> proxy.contact.endpoint().equals(datagram.destination()))
                ? 60
                : 5);
        ranking.subList(0, 4)
                .forEach(proxy ->
                        fixture.<Response>awaitResult(callback -> sendProxyQuery(proxy, fixture.routingKey, callback)));
        fixture.advanceTime(10_000);
    }
}
