package net.redwater.netdb.core.tunnel.relay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import net.redwater.netdb.core.wire.Endpoint;
import org.junit.jupiter.api.Test;

class TunnelTableTest {
    private static final int CAPACITY = 64;
    private static final Endpoint HONEST_PEER = Endpoint.ofIpv4(0x0a000001, 7000);
    private static final Endpoint GREEDY_PEER = Endpoint.ofIpv4(0x0b000001, 7000);

    private final TunnelTable table = new TunnelTable(CAPACITY, true);

    private final class Entry implements RelayedTunnel {
        private final Endpoint peer;
        private final boolean validated;

        Entry(Endpoint peer, boolean validated) {
            this.peer = peer;
            this.validated = validated;
        }

        @Override
        public Endpoint getPreviousHop() {
            return peer;
        }

        @Override
        public boolean isPreviousHopValidated() {
            return validated;
        }

        @Override
        public long getExpiryMillis() {
            return Long.MAX_VALUE;
        }

        @Override
        public void close() {
            table.removeTunnel(this);
        }
    }

    @Test
    void addressesOfOnePrefixAreOneSource() {
        offerTunnels(1_000, index -> Endpoint.ofIpv4(0x0b000000 + index, 1 + index), true);

        assertThat(table.canAdmit(GREEDY_PEER)).isFalse();
        assertThat(table.canAdmit(HONEST_PEER)).isTrue();
    }

    @Test
    void largestSourceLosesItsNewestTunnelsToOthers() {
        List<RelayedTunnel> greedyTunnels = offerTunnels(1_000, index -> GREEDY_PEER, true);

        List<RelayedTunnel> honestTunnels = offerTunnels(20, index -> HONEST_PEER, true);
        offerTunnels(1_000, index -> GREEDY_PEER, true);

        assertThat(greedyTunnels).hasSize(CAPACITY);
        assertThat(honestTunnels).hasSize(20);
        assertThat(table.getTunnels())
                .hasSize(CAPACITY)
                .containsAll(honestTunnels)
                .containsAll(greedyTunnels.subList(0, 44));
    }

    @Test
    void spoofedBuildsDisplaceNoValidatedTunnelAndDoNotCountAgainstTheirAddress() {
        List<RelayedTunnel> honestTunnels = offerTunnels(30, index -> HONEST_PEER, true);

        offerTunnels(1_000, index -> Endpoint.ofIpv4(index << Short.SIZE, 7000), false);
        offerTunnels(1_000, index -> HONEST_PEER, false);

        assertThat(table.getTunnels()).hasSizeLessThanOrEqualTo(CAPACITY).containsAll(honestTunnels);
        assertThat(table.canAdmit(HONEST_PEER)).isTrue();
    }

    @Test
    void unconfirmedBuildsOfOneSourceDisplaceNoBuildOfAnother() {
        List<RelayedTunnel> honestBuilds = offerTunnels(3, index -> HONEST_PEER, false);

        offerTunnels(1_000, index -> GREEDY_PEER, false);

        assertThat(table.getTunnels()).containsAll(honestBuilds);
    }

    /** Returns the tunnels that were admitted. */
    private List<RelayedTunnel> offerTunnels(int tunnelCount, IntFunction<Endpoint> peerByIndex, boolean validated) {
        List<RelayedTunnel> admitted = new ArrayList<>();
        for (int index = 0; index < tunnelCount; index++) {
            Entry entry = new Entry(peerByIndex.apply(index), validated);
            if (table.canAdmit(entry.peer)) {
                table.addTunnel(entry, 0);
                admitted.add(entry);
            }
        }
        return admitted;
    }
}
