package net.redwater.netdb.router.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import net.redwater.netdb.core.overload.Priority;
import net.redwater.netdb.core.runtime.LookupFilter;
import net.redwater.netdb.core.runtime.Transport;
import net.redwater.netdb.core.wire.DatagramType;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.core.wire.Envelope;
import net.redwater.netdb.core.wire.Extensions;
import net.redwater.netdb.router.LoopbackNetwork;
import net.redwater.netdb.router.config.EndpointText;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
@ParameterizedClass
@ValueSource(booleans = {false, true})
class UdpSocketTest {
    private record Datagram(Endpoint source, byte[] content) {}

    private final BlockingQueue<Throwable> errors = new LinkedBlockingQueue<>();
    private final BlockingQueue<Datagram> received = new LinkedBlockingQueue<>();

    @Parameter
    boolean preferEpoll;

    private EventLoops loops;
    private RouterLoop loop;

    @BeforeEach
    void startLoop() {
        loops = new EventLoops(1, errors::add, preferEpoll && Epoll.isAvailable());
        loop = loops.getLoop(0);
    }

    @AfterEach
    void stopLoop() {
        loops.close();
        assertThat(errors).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"127.0.0.1", "[::1]"})
    void echoesBurstLargerThanOneBatch(String host) throws Exception {
        assumeTrue(host.equals("127.0.0.1") || LoopbackNetwork.isIpv6Available());
        UdpSocket client = bindSocket(host);
        UdpSocket server = bindSocket(host);
        server.setReceiver(server::send);

        loop.execute(() -> IntStream.range(0, 100)
                .forEach(index -> client.send(server.getLocalEndpoint(), new byte[] {(byte) index})));

        for (int index = 0; index < 100; index++) {
            Datagram datagram = received.take();
            assertThat(datagram.content()).containsExactly(index);
            assertThat(datagram.source()).isEqualTo(server.getLocalEndpoint());
        }
        long expectedBytes = client.getLocalEndpoint().isIpv4() ? 2900 : 4900;
        assertThat(CompletableFuture.supplyAsync(client::getTraffic, loop).join())
                .isEqualTo(new TrafficCounts(expectedBytes, 100, expectedBytes, 100, 0));
    }

    @Test
    void dropsOversizedDatagramsAndDeliversLargestValidOne() throws Exception {
        UdpSocket socket = bindSocket("127.0.0.1");

        loop.execute(() -> IntStream.of(9000, Transport.MAX_DATAGRAM_BYTES + 1, Transport.MAX_DATAGRAM_BYTES)
                .forEach(size -> socket.send(socket.getLocalEndpoint(), new byte[size])));

        assertThat(received.take().content()).hasSize(Transport.MAX_DATAGRAM_BYTES);
    }

    @ParameterizedTest
    @CsvSource({"127.0.0.1, false", "127.0.0.1, true", "[::1], false", "[::1], true"})
    void filterDiscardsOnlyLookupsFromItsBucket(String host, boolean portsIgnored) throws Exception {
        assumeTrue(host.equals("127.0.0.1") || LoopbackNetwork.isIpv6Available());
        UdpSocket client = bindSocket(host);
        UdpSocket server = bindSocket(host);
        int bucketIndex = LookupFilter.getBucketIndex(client.getLocalEndpoint(), portsIgnored);

        List<byte[]> datagrams = List.of(
                createDatagram(DatagramType.QUERY, Priority.FIRST_ATTEMPT),
                addField(createDatagram(DatagramType.QUERY, Priority.FIRST_ATTEMPT)),
                createDatagram(DatagramType.QUERY, Priority.UPKEEP),
                addField(createDatagram(DatagramType.QUERY, Priority.UPKEEP)),
                addField(createDatagram(DatagramType.PULL, Priority.FIRST_ATTEMPT)),
                createDatagram(DatagramType.PULL, Priority.FIRST_ATTEMPT));

        for (int passProbability : new int[] {0, 1}) {
            double[] probabilities = new double[LookupFilter.BUCKET_COUNT];
            Arrays.setAll(probabilities, index -> index == bucketIndex ? passProbability : 1 - passProbability);
            loop.execute(() -> {
                server.setLookupFilter(new LookupFilter(portsIgnored, probabilities));
                datagrams.forEach(datagram -> client.send(server.getLocalEndpoint(), datagram));
            });

            boolean lookupDiscarded = passProbability == 0 && preferEpoll && Epoll.isAvailable();
            for (byte[] expected : datagrams.subList(lookupDiscarded ? 2 : 0, datagrams.size())) {
                assertThat(received.take().content()).isEqualTo(expected);
            }
        }
    }

    @Test
    void sendsRestOfBatchAfterInvalidDestinations() throws Exception {
        UdpSocket socket = bindSocket("127.0.0.1");

        loop.execute(() -> {
            socket.send(socket.getLocalEndpoint(), new byte[] {1});
            socket.send(EndpointText.parse("[::1]:0"), new byte[] {2});
            socket.send(EndpointText.parse("127.0.0.1:0"), new byte[] {3});
            socket.send(socket.getLocalEndpoint(), new byte[] {4});
        });

        assertThat(received.take().content()).containsExactly(1);
        assertThat(received.take().content()).containsExactly(4);
        assertThat(CompletableFuture.supplyAsync(socket::getTraffic, loop)
                        .join()
                        .errorCount())
                .isEqualTo(2);
    }

    @Test
    void keepsReceivingAfterReceiverThrows() throws Exception {
        UdpSocket socket = bindSocket("127.0.0.1");
        socket.setReceiver((source, content) -> {
            throw new IllegalStateException("error " + content[0]);
        });

        for (byte value : new byte[] {1, 2}) {
            loop.execute(() -> socket.send(socket.getLocalEndpoint(), new byte[] {value}));
            assertThat(errors.take()).hasMessage("error " + value);
        }
    }

    @Test
    void refusesPortInUseUntilItIsClosed() throws IOException {
        UdpSocket socket = bindSocket("127.0.0.1");
        Endpoint endpoint = socket.getLocalEndpoint();

        assertThatThrownBy(() -> loop.bind(endpoint))
                .isInstanceOf(IOException.class)
                .hasMessageStartingWith("cannot listen on UDP " + endpoint);

        socket.close();
        loops.close();
        startLoop();
        assertThat(loop.bind(endpoint).getLocalEndpoint()).isEqualTo(endpoint);
    }

    private static byte[] createDatagram(DatagramType type, Priority priority) {
        byte[] datagram = new byte[71];
        datagram[0] = (byte) type.getCode();
        datagram[LookupFilter.PRIORITY_OFFSET] = (byte) priority.getCode();
        return datagram;
    }

    private static byte[] addField(byte[] datagram) {
        return new Envelope(datagram, Extensions.NONE.withField(200, new byte[] {1})).encode();
    }

    /** Routers in other test JVMs could take a released ephemeral port, or still send to its previous owner. */
    private UdpSocket bindSocket(String host) throws IOException {
        UdpSocket socket = loop.bind(
                EndpointText.parse(host + ":" + LoopbackPorts.reserveEndpoint().port()));
        socket.setReceiver((source, content) -> received.add(new Datagram(source, content)));
        return socket;
    }
}
