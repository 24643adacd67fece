package net.redwater.netdb.core.client;

import static org.assertj.core.api.Assertions.assertThat;

import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import net.redwater.netdb.core.directory.StoreQuery;
import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.testing.InMemoryNetwork;
import net.redwater.netdb.core.wire.ByteReader;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WorkSolverTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void marginAboveARisingPriceTakesLessTimeThanAnAttempt(long version) {
        InMemoryNetwork network = new InMemoryNetwork(1, new StandardCryptoSuite());
        WorkSolver solver = new WorkSolver(
                network.addHost().getEnvironment(),
                new StoreQuery(
                        RoutingKey.read(new ByteReader(new byte[RoutingKey.BYTES])), new VersionStamp(version, 0)),
                () -> {});

        for (int priceBits : new int[] {1, 5, 10, 16}) {
            solver.solvePrice(priceBits);
            network.getScheduler().advanceTime(1_200);
            assertThat(solver.isSolving())
                    .as("solving for a price of %d bits", priceBits)
                    .isFalse();
        }
    }
}
