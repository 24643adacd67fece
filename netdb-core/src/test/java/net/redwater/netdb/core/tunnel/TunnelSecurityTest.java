package net.redwater.netdb.core.tunnel;

import static net.redwater.netdb.core.tunnel.TunnelTestNetwork.CLIENT_TUNNEL_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.testing.Datagram;
import net.redwater.netdb.core.tunnel.onion.BuildInitiator;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.DatagramType;
import net.redwater.netdb.core.wire.Endpoint;
import org.junit.jupiter.api.Test;

class TunnelSecurityTest {
    private static final Endpoint UNUSED_ENDPOINT = Endpoint.ofIpv4(0x0b000001, 9);

    private final TunnelTestNetwork fixture = new TunnelTestNetwork(20);
    private final Tunnel tunnel = fixture.createClientPool().getTunnels().get(0);
    private final List<Datagram> captured = fixture.network.getCapturedDatagrams();

    @Test
    void noBytesRepeatOnAnotherLink() {
        fixture.awaitResponse(tunnel, fixture.createRequest());

        Map<Long, Set<Endpoint>> linksByWindow = new HashMap<>();
        for (Datagram datagram : getTunnelDatagrams()) {
            Set<Endpoint> link = Set.of(datagram.source(), datagram.destination());
            for (int offset = 0; offset + Long.BYTES <= datagram.bytes().length; offset++) {
                long window = ByteBuffer.wrap(datagram.bytes()).getLong(offset) >>> 24;
                assertThat(linksByWindow.computeIfAbsent(window, unused -> link))
                        .isEqualTo(link);
            }
        }
        assertThat(linksByWindow).hasSizeGreaterThan(5_000);
    }

    @Test
    void buildMessagesHaveTheSameSizeOnEveryLink() {
        assertThat(fixture.getDatagrams(DatagramType.BUILD_REQUEST))
                .hasSize(3 * CLIENT_TUNNEL_COUNT)
                .allMatch(datagram -> datagram.bytes().length == 349);
        assertThat(fixture.getDatagrams(DatagramType.BUILD_REPLY))
                .hasSize(3 * CLIENT_TUNNEL_COUNT)
                .allMatch(datagram -> datagram.bytes().length == 157);
    }

    @Test
    void replayedCellsAreNotForwarded() {
        fixture.awaitResponse(tunnel, fixture.createRequest());
        List<Datagram> cells = fixture.getDatagrams(DatagramType.CELL);

        replayDatagrams(cells);

        assertThat(fixture.getDatagrams(DatagramType.CELL)).hasSameSizeAs(cells);
        assertThat(fixture.getDatagrams(DatagramType.QUERY)).isEmpty();
    }

    @Test
    void replayedBuildsCreateNoStateAfterTheTunnelHasExpired() {
        List<Datagram> requests = fixture.getDatagrams(DatagramType.BUILD_REQUEST);
        fixture.origin.host.crashProcess();
        for (long waitMinutes : new long[] {2, 10, 60}) {
            fixture.scheduler.advanceTime(waitMinutes * 60_000);

            replayDatagrams(requests);

            assertThat(captured).hasSameSizeAs(requests);
            assertThat(fixture.countRelayedTunnels()).isZero();
        }
    }

    @Test
    void spoofedBuildIsAmplifiedAtMostThreeTimes() {
        for (int relayCount = 1; relayCount <= 3; relayCount++) {
            int requestBytes = sendBuildRequest(UNUSED_ENDPOINT, fixture.relaySample.subList(0, relayCount));

            assertThat(countBytesToUnusedEndpoint()).isBetween(1, 3 * requestBytes);
        }
    }

    @Test
    void buildTowardASilentAddressIsAmplifiedAtMostTwice() {
        Contact relay = fixture.relaySample.get(0);
        Contact silent = new Contact(relay.routerKey(), relay.encryptionKey(), UNUSED_ENDPOINT);

        int requestBytes = sendBuildRequest(fixture.origin.contact.endpoint(), List.of(relay, silent));
        assertThat(countBytesToUnusedEndpoint()).isEqualTo(2 * requestBytes);

        sendBuildRequest(UNUSED_ENDPOINT, List.of(relay, silent));
        assertThat(countBytesToUnusedEndpoint()).isZero();
        assertThat(fixture.countRelayedTunnels()).isEqualTo(3 * CLIENT_TUNNEL_COUNT);
    }

    @Property(tries = 10, seed = "1")
    void corruptedDatagramsAreDroppedAndLeaveTheTunnelWorking(@ForAll long seed) {
        RandomGenerator random = new SplittableRandom(seed);
        fixture.servedRequests.clear();
        fixture.malformedCount = 0;
        fixture.awaitResponse(tunnel, fixture.createRequest());
        List<Datagram> originals = getTunnelDatagrams();
        for (Datagram datagram : originals) {
            byte[] modified = datagram.bytes().clone();
            modified[random.nextInt(1, modified.length)] ^= (byte) random.nextInt(1, 256);
            byte[] resized = Arrays.copyOf(datagram.bytes(), random.nextInt(1, 2 * modified.length));
            fixture.network.sendDatagram(datagram.source(), datagram.destination(), modified);
            fixture.network.sendDatagram(datagram.source(), datagram.destination(), resized);
        }

        assertThat(fixture.awaitResponse(tunnel, fixture.createRequest()).replies())
                .hasSize(1);
        assertThat(fixture.servedRequests).hasSize(2);
        assertThat(fixture.malformedCount).isPositive();
        assertThat(fixture.countRelayedTunnels()).isEqualTo(3 * CLIENT_TUNNEL_COUNT);
        captured.retainAll(originals);
    }

    private List<Datagram> getTunnelDatagrams() {
        return captured.stream()
                .filter(datagram -> datagram.getType().isTunnelTraffic())
                .toList();
    }

    private void replayDatagrams(List<Datagram> datagrams) {
        captured.clear();
        datagrams.forEach(
                datagram -> fixture.network.sendDatagram(datagram.source(), datagram.destination(), datagram.bytes()));
        fixture.scheduler.advanceTime(1_000);
    }

    /** Sends one build request along {@code path}, waits until its state has expired, and returns its size. */
    private int sendBuildRequest(Endpoint source, List<Contact> path) {
        captured.clear();
        Environment environment = fixture.origin.host.getEnvironment();
        byte[] datagram = new ByteWriter()
                .writeU8(DatagramType.BUILD_REQUEST.getCode())
                .writeBytes(environment.generateRandomBytes(12))
                .writeBytes(BuildInitiator.create(environment, TunnelTestNetwork.PARAMETERS, path)
                        .getRequestRecords())
                .toByteArray();
        fixture.network.sendDatagram(source, path.get(0).endpoint(), datagram);
        fixture.scheduler.advanceTime(60_000);
        return datagram.length;
    }

    private int countBytesToUnusedEndpoint() {
        return captured.stream()
                .filter(datagram -> datagram.destination().equals(UNUSED_ENDPOINT))
                .mapToInt(datagram -> datagram.bytes().length)
                .sum();
    }
}
