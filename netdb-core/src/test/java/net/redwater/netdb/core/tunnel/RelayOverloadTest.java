package net.redwater.netdb.core.tunnel;

import static net.redwater.netdb.core.tunnel.TunnelTestNetwork.CLIENT_TUNNEL_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.overload.Flow;
import net.redwater.netdb.core.overload.LoadControl;
import net.redwater.netdb.core.overload.TrafficClass;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.tunnel.onion.BuildInitiator;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.DatagramType;
import net.redwater.netdb.core.wire.Endpoint;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RelayOverloadTest {
    private static final int BYTES_PER_SECOND = 32_000;

    private final TunnelTestNetwork network = new TunnelTestNetwork(0);

    @BeforeEach
    void addLimitedRelays() {
        network.bandwidthBytesPerSecond = BYTES_PER_SECOND;
        network.addRelays(20);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void fullRelayRefusesARequestAndItsTunnelLosesTheFirstRank(int hopIndex) {
        TunnelPool pool = network.createClientPool();
        Tunnel tunnel = pool.getTunnels().get(0);
        fillUplink(network.getRelay(tunnel, hopIndex));

        assertThat(network.awaitResponse(tunnel, network.createRequest())).isEqualTo(Response.RELAY_BUSY);
        assertThat(network.servedRequests).isEmpty();
        assertThat(pool.getTunnels().get(0)).isNotEqualTo(tunnel);

        network.scheduler.advanceTime(1000);
        assertThat(network.awaitResponse(tunnel, network.createRequest()).replies())
                .hasSize(1);
    }

    @Test
    void refusingTunnelIsWithheldButNeitherProbedNorReplaced() {
        TunnelPool pool = network.createClientPool();
        Tunnel tunnel = pool.getTunnels().get(0);
        fillUplink(network.getRelay(tunnel, 2));
        network.awaitResponse(tunnel, network.createRequest());
        List<DatagramType> types = new ArrayList<>();
        network.network.setFilter(datagram -> types.add(datagram.getType()));

        network.scheduler.advanceTime(5_000);
        assertThat(pool.getTunnels()).hasSize(CLIENT_TUNNEL_COUNT - 1).doesNotContain(tunnel);
        network.scheduler.advanceTime(6_000);

        assertThat(pool.getTunnels()).contains(tunnel);
        assertThat(types).isSubsetOf(DatagramType.LINK_ACK);
    }

    @Test
    void relayWithAShortQueueAdmitsBuildsAndRequests() {
        Tunnel tunnel = network.createClientPool().getTunnels().get(0);
        network.relays.forEach(relay -> fillUplink(relay, 200));
        network.relays.forEach(relay -> relay.loadControl
                .createFlow(TrafficClass.RELAY, Endpoint.ofIpv4(1, 1))
                .chargeDatagram(5000));

        TunnelPool servicePool = network.origin.manager.createPool(PoolKind.SERVICE);
        servicePool.addDemand(() -> {});

        assertThat(network.awaitResponse(tunnel, network.createRequest()).replies())
                .hasSize(1);
        assertThat(servicePool.getTunnels()).isNotEmpty();
        assertThat(network.relays).noneMatch(relay -> relay.host.getCounterValue("relay_builds_refused") > 0);
    }

    @Test
    void fullRelayRefusesBuilds() {
        network.createClientPool();
        network.relays.forEach(relay -> fillUplink(relay));

        TunnelPool servicePool = network.origin.manager.createPool(PoolKind.SERVICE);
        servicePool.addDemand(() -> {});
        network.scheduler.advanceTime(50);

        assertThat(servicePool.getTunnels()).isEmpty();
        assertThat(network.relays).anyMatch(relay -> relay.host.getCounterValue("relay_builds_refused") > 0);
    }

    @Test
    void refusalsOfOneLastRelayAreNoEvidenceAgainstTheFirstHop() {
        TunnelPool pool = network.origin.manager.createPool(PoolKind.SERVICE);
        pool.addDemand(() -> {});
        network.scheduler.runUntil(() -> !pool.getTunnels().isEmpty(), 1_000);
        Tunnel tunnel = pool.getTunnels().get(0);
        fillUplink(network.getRelay(tunnel, 2));

        for (int index = 0; index < 10; index++) {
            tunnel.send(network.createRequest(), response -> {});
        }
        network.scheduler.advanceTime(100);

        assertThat(network.origin.manager.getStatus().firstHopCount()).isEqualTo(2);
    }

    @Test
    void tunnelsThatRefuseEveryRequestAreReplacedOnceFewerThanTwoWork() {
        TunnelPool pool = network.createClientPool();
        List<Tunnel> congestedTunnels = pool.getTunnels().subList(0, CLIENT_TUNNEL_COUNT - 1);

        for (Tunnel tunnel : congestedTunnels) {
            network.scheduler.advanceTime(100);
            assertThat(network.getStartedBuildCount()).isEqualTo(CLIENT_TUNNEL_COUNT);
            fillUplink(network.getRelay(tunnel, 2));
            tunnel.send(network.createRequest(), response -> {});
            network.awaitResponse(tunnel, network.createRequest());
        }
        network.scheduler.advanceTime(500);

        assertThat(pool.getTunnels()).hasSize(4).doesNotContainAnyElementsOf(congestedTunnels);
    }

    @Test
    void relaysThatRefuseEveryOtherRequestCauseNoRebuild() {
        TunnelPool pool = network.createClientPool();

        for (int round = 0; round < 10; round++) {
            for (Tunnel tunnel : pool.getAllTunnels()) {
                fillUplink(network.getRelay(tunnel, 2));
                assertThat(network.awaitResponse(tunnel, network.createRequest())
                                .relayBusy())
                        .isTrue();
                network.scheduler.advanceTime(1_000);
                assertThat(network.awaitResponse(tunnel, network.createRequest())
                                .relayBusy())
                        .isFalse();
            }
        }

        assertThat(network.getStartedBuildCount()).isEqualTo(CLIENT_TUNNEL_COUNT);
        assertThat(network.origin.manager.getStatus().firstHopCount()).isEqualTo(2);
    }

    @Test
    void storeIsNotRefusedBecauseOfItsOwnEarlierCells() {
        Tunnel tunnel = network.createClientPool().getTunnels().get(0);
        Request store = new Request(network.createRequest().targets(), List.of(), 1, new byte[4096], false, 1000);
        TunnelTestNetwork.Router firstRelay = network.getRelay(tunnel, 0);
        fillUplink(firstRelay, 200);
        firstRelay
                .loadControl
                .createFlow(TrafficClass.RELAY, Endpoint.ofIpv4(1, 1))
                .chargeDatagram(14_000);

        assertThat(network.awaitResponse(tunnel, store).relayBusy()).isFalse();
    }

    @Test
    void surgeOfLookupsDoesNotStarveStores() {
        Tunnel tunnel = network.createClientPool().getTunnels().get(0);
        Request store = new Request(network.createRequest().targets(), List.of(), 1, new byte[900], false, 1000);
        LoadControl relay = network.getRelay(tunnel, 0).loadControl;
        Endpoint sink = network.network.addHost().getEndpoint();
        List<Response> responses = new ArrayList<>();
        for (int index = 0; index < 2000; index++) {
            offerOtherLookup(relay, index, sink);
            if (index >= 500 && index % 101 == 0) {
                tunnel.send(store, responses::add);
            }
            network.scheduler.advanceTime(5);
        }

        assertThat(responses).filteredOn(response -> !response.relayBusy()).hasSizeGreaterThan(7);
    }

    @Test
    void congestedRelaysRefuseBuildsBeforeLookups() {
        Tunnel tunnel = network.createClientPool().getTunnels().get(0);
        Endpoint sink = network.network.addHost().getEndpoint();
        List<Response> responses = new ArrayList<>();
        long earlierBuildCount = network.origin.host.getCounterValue("tunnel_builds_started");
        for (int index = 0; index < 2000; index++) {
            for (TunnelTestNetwork.Router relay : network.relays) {
                offerOtherLookup(relay.loadControl, index, sink);
            }
            if (index >= 500 && index % 50 == 0) {
                tunnel.send(network.createRequest(), responses::add);
                network.origin.manager.createPool(PoolKind.SERVICE).addDemand(() -> {});
            }
            network.scheduler.advanceTime(5);
        }

        double lookupFraction = (double) responses.stream()
                        .filter(response -> !response.relayBusy())
                        .count()
                / responses.size();
        double buildFraction =
                (double) (network.origin.host.getCounterValue("tunnel_builds_completed") - earlierBuildCount)
                        / (network.origin.host.getCounterValue("tunnel_builds_started") - earlierBuildCount);
        assertThat(buildFraction)
                .as("fraction of the builds that all three relays admit")
                .isLessThan(lookupFraction / 2);
    }

    /** Called every 5 ms, it makes 20 other tunnels offer 1.2 times the relay's bandwidth, with the best rank. */
    private static void offerOtherLookup(LoadControl relay, int index, Endpoint sink) {
        int lookupBytes = (int) (1.2 * relay.getBytesPerSecond() / 200);
        Flow flow = relay.createFlow(TrafficClass.RELAY, Endpoint.ofIpv4(1 + index % 20, 1));
        if (flow.admitRequest(0)) {
            flow.chargeDatagram(lookupBytes);
            relay.getTransport().send(sink, new byte[lookupBytes]);
        }
    }

    @Test
    void relayRefusesABurstWhoseResponsesItCouldNotSend() {
        Tunnel tunnel = network.createClientPool().getTunnels().get(0);
        network.handler = request -> request.reply(new byte[1], new byte[Request.MAX_BLOB_BYTES]);
        for (int index = 0; index < 10; index++) {
            network.awaitResponse(tunnel, network.createRequest());
            network.scheduler.advanceTime(1000);
        }
        List<Response> responses = new ArrayList<>();

        for (int index = 0; index < 20; index++) {
            tunnel.send(network.createRequest(), responses::add);
        }
        network.scheduler.advanceTime(5000);

        assertThat(responses).hasSize(20).anyMatch(response -> !response.relayBusy());
    }

    @Test
    void fullFirstHopsAreBypassed() {
        TunnelPool pool = network.createClientPool();
        Set<RecordKey> firstHops = TunnelTestNetwork.getFirstHopKeys(pool);
        List<Response> responses = new ArrayList<>();

        for (int index = 0; index < 20; index++) {
            firstHops.forEach(key -> fillUplink(network.getRelay(key)));
            pool.getTunnels().stream().limit(1).forEach(tunnel -> tunnel.send(network.createRequest(), responses::add));
            network.scheduler.advanceTime(100);
        }

        assertThat(responses.get(0).relayBusy()).isTrue();
        assertThat(responses.get(responses.size() - 1).relayBusy()).isFalse();
    }

    @Test
    void poolWithWorkingTunnelsRationsBuildsThatFail() {
        TunnelPool pool = network.createClientPool();
        Tunnel tunnel = pool.getTunnels().get(0);
        network.getRelay(tunnel, 2).host.crashProcess();
        network.network.setFilter(datagram -> datagram.getType() != DatagramType.BUILD_REPLY);
        tunnel.send(network.createRequest(), response -> {});

        network.scheduler.advanceTime(60_000);

        assertThat(network.getStartedBuildCount()).isBetween(8L, 25L);
    }

    @Test
    void refusedBuildIsReportedToTheOriginAndLeavesNoState() {
        Set<RecordKey> firstHops = TunnelTestNetwork.getFirstHopKeys(network.createClientPool());
        int relayedTunnelCount = network.countRelayedTunnels();
        network.relays.stream()
                .filter(relay -> !firstHops.contains(relay.identity.key()))
                .forEach(this::fillUplink);
        long buildCount = network.getStartedBuildCount();
        TunnelPool pool = network.origin.manager.createPool(PoolKind.CLIENT);
        network.scheduler.advanceTime(45);

        assertThat(network.getStartedBuildCount() - buildCount)
                .as("4 builds, replaced after 4 links")
                .isGreaterThanOrEqualTo(8);
        assertThat(network.countRelayedTunnels()).isEqualTo(relayedTunnelCount);
        network.scheduler.advanceTime(5000);
        assertThat(pool.getTunnels()).hasSize(CLIENT_TUNNEL_COUNT);
    }

    @Test
    void originPaysForTheTrafficThatItMakesTheLastRelaySend() {
        Tunnel tunnel = network.createClientPool().getTunnels().get(0);
        TunnelTestNetwork.Router lastRelay = network.getRelay(tunnel, 2);
        network.handler = request -> request.reply(new byte[1], new byte[Request.MAX_BLOB_BYTES]);
        Flow otherTunnel = lastRelay.loadControl.createFlow(TrafficClass.RELAY, Endpoint.ofIpv4(1, 1));
        List<Response> responses = new ArrayList<>();
        int otherAdmittedCount = 0;
        for (int index = 0; index < 200; index++) {
            tunnel.send(network.createRequest(), responses::add);
            network.scheduler.advanceTime(25);
            otherAdmittedCount += otherTunnel.admitRequest(Flow.DEFAULT_RANK) ? 1 : 0;
        }

        assertThat(responses).filteredOn(Response::relayBusy).hasSizeGreaterThan(100);
        assertThat(otherAdmittedCount).isGreaterThan(180);
        assertThat(lastRelay.host.getCounterValue("bandwidth_dropped_datagrams"))
                .isZero();
    }

    @Test
    void peerThatSendsMoreBuildsThanTheTableHoldsDoesNotExcludeOthers() {
        TunnelTestNetwork fixture = new TunnelTestNetwork(3);
        TunnelTestNetwork.Router relay = fixture.relays.get(0);
        Environment peer = fixture.network.addHost().getEnvironment();
        int tableCapacity = 8192;
        for (int linkNumber = 0; linkNumber < tableCapacity; linkNumber++) {
            BuildInitiator initiator = Objects.requireNonNull(
                    BuildInitiator.create(peer, TunnelTestNetwork.PARAMETERS, List.of(relay.contact)));
            peer.transport()
                    .send(
                            relay.contact.endpoint(),
                            new ByteWriter()
                                    .writeU8(DatagramType.BUILD_REQUEST.getCode())
                                    .writeInt(linkNumber)
                                    .writeLong(0)
                                    .writeBytes(initiator.getRequestRecords())
                                    .toByteArray());
            fixture.scheduler.advanceTime(linkNumber % 2);
        }
        fixture.scheduler.advanceTime(100);
        assertThat(relay.host.getCounterValue("relay_builds_accepted")).isEqualTo(tableCapacity);

        fixture.createClientPool();

        assertThat(relay.host.getCounterValue("relay_builds_refused")).isZero();
    }

    private void fillUplink(TunnelTestNetwork.Router relay) {
        fillUplink(relay, 900);
    }

    private void fillUplink(TunnelTestNetwork.Router relay, long queueMillis) {
        Endpoint sink = network.network.addHost().getEndpoint();
        while (relay.loadControl.getQueueDelayMillis() < queueMillis) {
            relay.loadControl.getTransport().send(sink, new byte[972]);
        }
    }
}
