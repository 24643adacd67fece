package net.redwater.netdb.core.tunnel;

import static org.assertj.core.api.Assertions.assertThat;

import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import net.redwater.netdb.core.overload.RecentLag;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.testing.InMemoryNetwork;
import org.junit.jupiter.api.Test;

class ServiceBuildLimitTest {
    private final InMemoryNetwork network = new InMemoryNetwork(1, new StandardCryptoSuite());
    private final Environment environment = network.addHost().getEnvironment();
    private final ServiceBuildLimit limit = new ServiceBuildLimit(environment.clock(), new RecentLag(environment));

    @Test
    void limitsOnlyTheUnsuccessfulServiceBuildsOfABusyRouter() {
        assertThat(countAdmittedBuilds(PoolKind.SERVICE)).isEqualTo(40);

        network.getScheduler().setLagMillis(15);
        countAdmittedBuilds(PoolKind.SERVICE);
        assertThat(countAdmittedBuilds(PoolKind.SERVICE)).isEqualTo(2);

        limit.recordSuccess(PoolKind.SERVICE);
        assertThat(countAdmittedBuilds(PoolKind.SERVICE)).isEqualTo(3);
        assertThat(countAdmittedBuilds(PoolKind.CLIENT)).isEqualTo(40);
    }

    /** Offers 40 builds in 4 s. */
    private int countAdmittedBuilds(PoolKind kind) {
        int admittedCount = 0;
        for (int index = 0; index < 40; index++) {
            admittedCount += limit.acquireBuild(kind) ? 1 : 0;
            network.getScheduler().advanceTime(100);
        }
        return admittedCount;
    }
}
