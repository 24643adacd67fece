package net.redwater.netdb.core.attestation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.wire.Endpoint;
import org.junit.jupiter.api.Test;

class ProxyRankingTest {
    private static final RoutingKey KEY = new RoutingKey(1, 0x9e3779b97f4a7c15L);

    private final List<Floodfill> floodfills = new SplittableRandom(1)
            .longs(90)
            .mapToObj(position -> new Floodfill(
                    new Contact(new RecordKey(position, 0, 0, 0), new byte[32], Endpoint.ofIpv4(1, 1)),
                    position & 0xffff))
            .toList();
    private final FloodfillTable table = FloodfillTable.of(floodfills);
    private final List<Contact> replicas = table.getReplicas(KEY).getMembers();

    @Test
    void seniorsPrecedeAllOthersAndReplicasAreLeftOut() {
        List<Contact> proxies = ProxyRanking.findProxies(table, KEY, replicas, 100);

        assertThat(proxies).hasSize(90 - replicas.size()).doesNotContainAnyElementsOf(replicas);
        assertThat(proxies.subList(0, 30 - 8)).allMatch(proxy -> table.isSenior(proxy.getPosition()));
    }

    @Test
    void lateOrderPermutesAllRanksAndChangesEveryMinute() {
        List<Contact> lateProxies = ProxyRanking.findLateProxies(table, KEY, replicas, 60_000, 100);

        assertThat(lateProxies)
                .containsExactlyInAnyOrderElementsOf(ProxyRanking.findProxies(table, KEY, replicas, 100))
                .startsWith(ProxyRanking.findLateProxies(table, KEY, replicas, 119_999, 16)
                        .toArray(Contact[]::new));
        assertThat(IntStream.range(0, 60)
                        .mapToObj(minute -> ProxyRanking.findLateProxies(table, KEY, replicas, minute * 60_000L, 16))
                        .flatMap(List::stream)
                        .distinct())
                .as("proxies that have been among the first 16 within an hour")
                .hasSameSizeAs(lateProxies);
    }

    @Test
    void smallerCountGivesAPrefix() {
        assertThat(ProxyRanking.findProxies(table, KEY, replicas, 5))
                .isEqualTo(ProxyRanking.findProxies(table, KEY, replicas, 50).subList(0, 5));
    }
}
