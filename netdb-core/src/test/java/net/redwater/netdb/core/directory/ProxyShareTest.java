package net.redwater.netdb.core.directory;

import static org.assertj.core.api.Assertions.assertThat;

import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.tunnel.QuantileRange;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How a tunnel's rank by round trip decides the route of a hot key's lookups. */
class ProxyShareTest extends ProxyTestBase {
    private static final int LOOKUP_COUNT = 20;

    @ParameterizedTest
    @CsvSource({"50, 0.25, true, 1", "50, 0.5, true, 0", "100, 0.25, true, 1", "100, 0.5, true, 2", "100, 0.5, false, 1"
    })
    void slowTunnelTakesTheDirectShareOrElseAsksTwoProxies(
            int proxiedPercent, double minQuantile, boolean hasSlack, int expectedProxyCount) {
        referral = new Referral(2, proxiedPercent);
        fixture.clientRouter.tunnelQuantiles = new QuantileRange(0, 0.25);
        keepKeyHot();
        fixture.advanceTime(1000);
        fixture.clientRouter.tunnelQuantiles = new QuantileRange(minQuantile, minQuantile + 0.25);
        fixture.clientRouter.hasSlack = hasSlack;
        long earlierCount = sumCounters("proxy_answers");

        for (int index = 0; index < LOOKUP_COUNT; index++) {
            assertThat(lookup(client)).isEqualTo(new OperationResult.NotFound(true));
            fixture.advanceTime(1000);
        }

        assertThat(sumCounters("proxy_answers") - earlierCount).isEqualTo((long) expectedProxyCount * LOOKUP_COUNT);
    }
}
