package net.redwater.netdb.router.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.nio.NioIoHandler;
import java.io.IOException;
import java.net.BindException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import net.redwater.netdb.core.wire.DatagramType;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.router.config.EndpointText;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** Linux accepts all of 127.0.0.0/8, and routes select 127.0.0.1 as the source, so loopback is a host with many addresses. */
@Timeout(60)
@EnabledOnOs(OS.LINUX)
class SourceAddressTest {
    private static final Endpoint ADVERTISED = EndpointText.parse("127.0.0.2:1");

    private final EventLoopGroup group = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    private final Set<Endpoint> removedAddresses = new HashSet<>();
    private DatagramSocket peer;
    private SourceTable table;
    private long nowMillis;

    @BeforeEach
    void bindSockets() throws IOException {
        // Routers in other test JVMs could still send to the previous owner of an ephemeral port.
        peer = new DatagramSocket(LoopbackPorts.reserveEndpoint().toSocketAddress());
        peer.setSoTimeout(30_000);
        table = new SourceTable(
                DatagramChannels.bind(
                        group.next(), false, Endpoint.ofWildcard(true, 0), DatagramChannels.DEFAULT_BUFFER_BYTES),
                (source, channel) -> {},
                address -> !removedAddresses.contains(address.withPort(1)),
                () -> nowMillis);
    }

    @AfterEach
    void closeSockets() {
        peer.close();
        table.close();
        group.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    @Test
    void replyLeavesFromEachAddressThatARequestReaches() throws IOException {
        assumeTrue(Epoll.isAvailable());
        try (EventLoops loops = new EventLoops(1)) {
            UdpSocket server = loops.getLoop(0).bind(Endpoint.ofWildcard(true, 0));
            CompletableFuture.runAsync(() -> server.setReceiver(server::send), loops.getLoop(0))
                    .join();
            int port = server.getLocalEndpoint().port();

            for (int index = 0; index < 6 * SourceTable.MAX_SOURCE_COUNT; index++) {
                // Each address is used twice in a row, and again after its eviction.
                Endpoint address = Endpoint.ofIpv4(0x7f000002 + index / 2 % (2 * SourceTable.MAX_SOURCE_COUNT), port);
                peer.send(new DatagramPacket(new byte[1], 1, address.toSocketAddress()));
                assertThat(receiveSource()).isEqualTo(address);
            }
        }
    }

    @Test
    void requestLeavesFromTheAdvertisedAddressAndReplyFromTheReachedOne() throws IOException {
        runOnLoop(() -> table.updateAddresses(List.of(ADVERTISED)));
        recordReceipt("127.0.0.3");

        assertThat(sendDatagram(DatagramType.QUERY, 1)).containsExactly("127.0.0.2");
        assertThat(sendDatagram(DatagramType.REPLY, 1)).containsExactly("127.0.0.3");

        recordReceipt("127.0.0.2");
        assertThat(sendDatagram(DatagramType.REPLY, 1)).containsExactly("127.0.0.2");
    }

    @Test
    void routesSelectTheSourceWhileAnAddressIsRemoved() throws IOException {
        recordReceipt("127.0.0.2");
        removedAddresses.add(ADVERTISED);
        runOnLoop(() -> table.updateAddresses(List.of(ADVERTISED)));

        assertThat(sendDatagram(DatagramType.QUERY, 1)).containsExactly("127.0.0.1");
        assertThat(sendDatagram(DatagramType.CELL, 1)).containsExactly("127.0.0.1");

        removedAddresses.clear();
        runOnLoop(() -> table.updateAddresses(List.of(ADVERTISED)));
        assertThat(sendDatagram(DatagramType.QUERY, 1)).containsExactly("127.0.0.2");
    }

    @Test
    void routesSelectTheSourceWhileNothingArrivesAtTheAdvertisedAddress() throws IOException {
        runOnLoop(() -> table.updateAddresses(List.of(ADVERTISED)));
        assertThat(sendDatagram(DatagramType.QUERY, 1)).containsExactly("127.0.0.2");

        nowMillis += SourceTable.SILENCE_TIMEOUT_MILLIS;
        assertThat(sendDatagram(DatagramType.QUERY, 2)).containsExactlyInAnyOrder("127.0.0.1", "127.0.0.2");
        assertThat(sendDatagram(DatagramType.QUERY, 1)).containsExactly("127.0.0.1");

        recordReceipt("127.0.0.2");
        assertThat(sendDatagram(DatagramType.QUERY, 1)).containsExactly("127.0.0.2");
    }

    @Test
    void furtherChannelsDoNotShareThePortWithOtherSockets() {
        recordReceipt("127.0.0.3");

        for (String host : List.of("0.0.0.0", "127.0.0.3", "127.0.0.4")) {
            assertThatThrownBy(() -> {
                        try (DatagramSocket other = new DatagramSocket(null)) {
                            other.setOption(StandardSocketOptions.SO_REUSEPORT, true);
                            other.bind(EndpointText.parse(host + ":"
                                            + table.getLocalEndpoint().port())
                                    .toSocketAddress());
                        }
                    })
                    .as(host)
                    .isInstanceOf(BindException.class);
        }
    }

    private void recordReceipt(String host) {
        runOnLoop(() ->
                table.recordReceipt(table.getSources().get(0), getPeerEndpoint(), EndpointText.parse(host + ":1")));
    }

    /** Returns the source addresses of the next {@code copyCount} datagrams that the peer receives. */
    private List<String> sendDatagram(DatagramType type, int copyCount) throws IOException {
        runOnLoop(() -> {
            table.writeDatagram(getPeerEndpoint(), type.createWriter(1).toByteArray());
            table.flushDatagrams();
        });
        List<String> hosts = new ArrayList<>();
        while (hosts.size() < copyCount) {
            hosts.add(receiveSource().toSocketAddress().getAddress().getHostAddress());
        }
        return hosts;
    }

    private Endpoint receiveSource() throws IOException {
        DatagramPacket packet = new DatagramPacket(new byte[1], 1);
        peer.receive(packet);
        return Endpoint.of(new InetSocketAddress(packet.getAddress(), packet.getPort()));
    }

    private Endpoint getPeerEndpoint() {
        return Endpoint.ofLoopback(peer.getLocalPort());
    }

    private void runOnLoop(Runnable task) {
        CompletableFuture.runAsync(task, group).join();
    }
}
