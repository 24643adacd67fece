package net.redwater.netdb.core.attestation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;
import net.redwater.netdb.core.overload.Priority;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.TestRecords;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.testing.InMemoryNetwork;
import net.redwater.netdb.core.testing.ReadyMembership;
import net.redwater.netdb.core.testing.TestHost;
import org.junit.jupiter.api.Test;

class CrowdDetectorTest {
    private static final RoutingKey KEY = new RoutingKey(1, 1);

    private final InMemoryNetwork network = new InMemoryNetwork(1, new TestRecords("service").crypto);
    private final TestHost host = network.addHost();
    private final FloodfillTable table = FloodfillTable.of(IntStream.range(0, 48)
            .mapToObj(index ->
                    new Floodfill(new Contact(new RecordKey(index, 0, 0, 0), new byte[32], host.getEndpoint()), 0))
            .toList());
    private final Set<RoutingKey> reportedKeys = new HashSet<>();
    private final CrowdDetector detector = new CrowdDetector(
            host.getEnvironment(),
            new ReadyMembership() {
                @Override
                public FloodfillTable getTable() {
                    return table;
                }

                @Override
                public void addListener(Runnable listener) {}

                @Override
                public void reportCrowd(RoutingKey routingKey) {
                    reportedKeys.add(routingKey);
                }
            },
            CrowdDetector.REPLICA_QUERY_COUNT);

    @Test
    void coldKeyIsReportedAtIts32ndQueryWithin32Millis() {
        recordQueries(31, 1);
        assertThat(reportedKeys).isEmpty();

        recordQueries(1, 1);
        assertThat(reportedKeys).containsExactly(KEY);
    }

    @Test
    void slowerQueriesAreReportedOnlyIfTheThreadLags() {
        recordQueries(500, 2);
        assertThat(reportedKeys).isEmpty();

        network.getScheduler().advanceTime(31_000);
        detector.recordQuery(new RoutingKey(2, 1), Priority.FIRST_ATTEMPT);
        network.getScheduler().advanceTime(2000);
        network.getScheduler().setLagMillis(100);
        recordQueries(32, 3);
        assertThat(reportedKeys).containsExactly(KEY);
    }

    @Test
    void steadyQueriesThatAStallReleasesAreNoCrowd() {
        recordQueries(400, 5);
        network.getScheduler().advanceTime(1500);
        recordQueries(300, 0);
        assertThat(reportedKeys).isEmpty();

        recordQueries(600, 0);
        assertThat(reportedKeys).containsExactly(KEY);
    }

    /** The router refuses 19 of 20 queries for 10 s, before the detector sees them. */
    @Test
    void steadyQueriesAfterAnOverloadAreNoCrowd() {
        recordQueries(300, 4);
        network.getScheduler().setLagMillis(100);
        recordQueries(125, 80);

        recordQueries(300, 4);

        assertThat(reportedKeys).isEmpty();
    }

    @Test
    void retriesAreNoCrowd() {
        IntStream.range(0, 3000).forEach(index -> detector.recordQuery(KEY, Priority.RETRY));

        assertThat(reportedKeys).isEmpty();
    }

    @Test
    void burstOfDifferentKeysIsNoCrowd() {
        IntStream.range(0, 3000)
                .forEach(index -> detector.recordQuery(new RoutingKey(index % 100, 1), Priority.FIRST_ATTEMPT));

        assertThat(reportedKeys).isEmpty();
    }

    private void recordQueries(int count, long intervalMillis) {
        for (int index = 0; index < count; index++) {
            detector.recordQuery(KEY, Priority.FIRST_ATTEMPT);
            network.getScheduler().advanceTime(intervalMillis);
        }
    }
}
