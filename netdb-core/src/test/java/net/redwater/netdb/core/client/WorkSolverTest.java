package net.redwater.netdb.core.client;

import static org.assertj.core.api.Assertions.assertThat;

import net.redwater.netdb.core.directory.ProofOfWork;
import net.redwater.netdb.core.directory.StoreQuery;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.TestRecords;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.testing.InMemoryNetwork;
import org.junit.jupiter.api.Test;

class WorkSolverTest {
    private final TestRecords records = new TestRecords("service");
    private final SignedRecord record = records.signAt(TestRecords.DAY_MILLIS);
    private final RoutingKey routingKey = RoutingKey.derive(records.crypto, 7, record.getKey(), 0);
    private final InMemoryNetwork network = new InMemoryNetwork(1, records.crypto);
    private final WorkSolver solver =
            new WorkSolver(network.addHost().getEnvironment(), new StoreQuery(routingKey, record.getStamp()), () -> {});

    @Test
    void risingPriceIsPaidWithoutWaitingForTheMargin() {
        int priceBits = 0;
        for (int round = 0; round < 4; round++) {
            priceBits = countSolvedBits() + 1;
            solver.solvePrice(priceBits);
            network.getScheduler().runUntil(() -> !solver.isSolving(), 10_000);
        }
        assertThat(countSolvedBits()).isBetween(priceBits + 1, priceBits + 7);

        network.getScheduler().advanceTime(10_000);

        assertThat(countSolvedBits()).isGreaterThanOrEqualTo(Math.min(priceBits + 8, ProofOfWork.MAX_BITS));
    }

    private int countSolvedBits() {
        return new ProofOfWork(records.crypto, routingKey, record.getStamp())
                .countBits(solver.getQuery().workNonce());
    }
}
