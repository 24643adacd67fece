package net.redwater.netdb.core.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.redwater.netdb.core.attestation.ProxyRanking;
import net.redwater.netdb.core.client.DirectoryClient;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.wire.RequestType;
import net.redwater.netdb.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/** Stalling floodfills have the first ranks of both orders of a hot key's proxies. All replicas are honest. */
class LateProxyCaptureTest extends ProxyTestBase {
    private static final int READER_COUNT = 20;
    private static final int CAPTURED_FIRST_RANK_COUNT = 8;
    private static final int CAPTURED_LATE_RANK_COUNT = 24;
    private static final long LATE_ORDER_PERIOD_MILLIS = 60_000;

    LateProxyCaptureTest() {
        super(200);
        fixture.publish(1);
        keepKeyHot();
    }

    @Test
    void idleReplicasServeTheLateLookups() {
        assertThat(runLookupsAmongStallingProxies(0)).allSatisfy(result -> assertFound(result, 1));
    }

    @Test
    @KnownIssue(bug = "900", failure = "failed lookups")
    void lateLookupsSucceedWhileTheReplicasHaveAStandingQueue() {
        assertThat(runLookupsAmongStallingProxies(20).stream()
                        .filter(result -> !(result instanceof OperationResult.Found))
                        .count())
                .as("failed lookups of %d", READER_COUNT)
                .isZero();
    }

    /** The lookups overlap, and all end within one period of the late order. Every router's timers lag by {@code lagMillis}. */
    private List<OperationResult> runLookupsAmongStallingProxies(int lagMillis) {
        List<DirectoryClient> readers = IntStream.range(0, READER_COUNT)
                .mapToObj(index -> createClient("reader " + index))
                .toList();
        readers.forEach(this::lookup);
        fixture.advanceTime(LATE_ORDER_PERIOD_MILLIS - fixture.getWallMillis() % LATE_ORDER_PERIOD_MILLIS);
        List<Contact> members = fixture.table.getReplicas(fixture.routingKey).getMembers();
        List<DirectoryFixture.Router> hostileProxies = Stream.concat(
                        ProxyRanking.findProxies(fixture.table, fixture.routingKey, members, CAPTURED_FIRST_RANK_COUNT)
                                .stream(),
                        ProxyRanking.findLateProxies(
                                fixture.table,
                                fixture.routingKey,
                                members,
                                fixture.getWallMillis(),
                                CAPTURED_LATE_RANK_COUNT)
                                .stream())
                .map(fixture.floodfills::get)
                .toList();
        overrideHandlers(hostileProxies, RequestType.PROXY, ProxyFallbackTest.Fault.STALLING);
        fixture.network.getScheduler().setLagMillis(lagMillis);

        List<OperationResult> results = new ArrayList<>();
        for (DirectoryClient reader : readers) {
            reader.lookup(fixture.records.service.address(), results::add);
            fixture.advanceTime(250);
        }
        fixture.advanceTime(10_000);
        assertThat(results).hasSize(READER_COUNT);
        return results;
    }
}
