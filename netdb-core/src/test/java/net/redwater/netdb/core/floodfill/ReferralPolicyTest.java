package net.redwater.netdb.core.floodfill;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import net.redwater.netdb.core.attestation.KeyCapacity;
import net.redwater.netdb.core.directory.Referral;
import net.redwater.netdb.core.membership.MembershipView;
import net.redwater.netdb.core.overload.LoadControl;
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

/** A replica with 128 KB/s, for which a key is hot above 182 lookups a second. */
class ReferralPolicyTest {
    private static final RoutingKey KEY = new RoutingKey(1, 1);

    private final InMemoryNetwork network = new InMemoryNetwork(1, new TestRecords("service").crypto);
    private final TestHost host = network.addHost();
    private final LoadControl loadControl =
            new LoadControl(host.getEnvironment(), TestRecords.PARAMETERS, 128_000, source -> false);
    private final FloodfillTable table = FloodfillTable.of(IntStream.range(0, 48)
            .mapToObj(index ->
                    new Floodfill(new Contact(new RecordKey(index, 0, 0, 0), new byte[32], host.getEndpoint()), 0))
            .toList());
    private final MembershipView membership = new ReadyMembership() {
        @Override
        public FloodfillTable getTable() {
            return table;
        }

        @Override
        public void addListener(Runnable listener) {}
    };
    private final ReferralPolicy policy =
            new ReferralPolicy(host.getEnvironment().clock(), loadControl, membership, new KeyCapacity(() -> 128_000));

    @Test
    void proxiedShareAndProxyCountGrowWithTheRate() {
        assertThat(recordLookups(182)).isEqualTo(Referral.NONE);
        assertThat(recordLookups(182)).isEqualTo(new Referral(5, 75));
        assertThat(recordLookups(8 * 182)).isEqualTo(new Referral(29, 99));
        assertThat(recordLookups(50_000)).isEqualTo(new Referral(Referral.MAX_PROXY_COUNT, 100));
    }

    @Test
    void congestionMakesAWarmKeyHot() {
        assertThat(recordLookups(100).isHot()).isFalse();
        congestUplink();

        assertThat(recordLookups(1)).isEqualTo(new Referral(14, 80));
    }

    @Test
    void shedsOnlyDirectLookupsAboveTwiceTheLimitWhileCongested() {
        congestUplink();
        assertThat(IntStream.range(0, 100).filter(index -> policy.shouldShedLookup(KEY)))
                .hasSize(100 - 2 * 182 / 5);

        network.getScheduler().advanceTime(1000);
        assertThat(IntStream.range(0, 100).filter(index -> policy.shouldShedLookup(KEY)))
                .isEmpty();
    }

    private void congestUplink() {
        for (int index = 0; index < 10; index++) {
            loadControl.getTransport().send(host.getEndpoint(), new byte[1000]);
        }
    }

    private Referral recordLookups(int count) {
        for (int index = 1; index < count; index++) {
            policy.recordLookup(KEY, null);
            policy.shouldShedLookup(KEY);
        }
        return policy.recordLookup(KEY, null);
    }
}
