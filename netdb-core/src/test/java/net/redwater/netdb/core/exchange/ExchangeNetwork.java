package net.redwater.netdb.core.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.redwater.netdb.core.crypto.AgreementKeyPair;
import net.redwater.netdb.core.crypto.ForwardingCryptoSuite;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import net.redwater.netdb.core.overload.Flow;
import net.redwater.netdb.core.overload.LoadControl;
import net.redwater.netdb.core.overload.TrafficClass;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.RouterIdentity;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.testing.Datagram;
import net.redwater.netdb.core.testing.InMemoryNetwork;
import net.redwater.netdb.core.testing.TestHost;
import net.redwater.netdb.core.testing.VirtualScheduler;
import net.redwater.netdb.core.wire.DatagramType;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.core.wire.MalformedMessageException;
import net.redwater.netdb.core.wire.RequestType;

/** Routers that run only the exchange layer, on links with a one-way delay of 10 ms. */
public final class ExchangeNetwork {
    public static final NetworkParameters PARAMETERS = NetworkParameters.createDefault(1);

    /** As large as the payload of a lookup. */
    static final byte[] PAYLOAD =
            RequestType.LOOKUP.createWriter().writeBytes(new byte[16]).toByteArray();

    /** How long after its start a floodfill may drop relayed queries. The constructor waits that long. */
    static final long START_MILLIS = ReplayGuard.MAX_BACKDATING_MILLIS + 1000;

    int agreementCount;

    public final InMemoryNetwork links = new InMemoryNetwork(1, new ForwardingCryptoSuite(new StandardCryptoSuite()) {
        @Override
        public byte[] agree(AgreementKeyPair keyPair, byte[] peerPublicKey) {
            agreementCount++;
            return super.agree(keyPair, peerPublicKey);
        }
    });
    public final VirtualScheduler scheduler = links.getScheduler();
    public final List<Peer> floodfills = new ArrayList<>();
    public final Peer origin = addPeer();
    Peer relay = addPeer();
    int malformedCount;
    private long latestDurationMillis;

    /** One router. */
    public record Peer(TestHost host, RouterIdentity identity, Exchange exchange) {
        public Endpoint getEndpoint() {
            return host.getEndpoint();
        }

        public Contact getContact() {
            return Contact.of(identity, getEndpoint());
        }
    }

    public ExchangeNetwork(int floodfillCount) {
        Stream.generate(this::addPeer).limit(floodfillCount).forEach(floodfills::add);
        scheduler.advanceTime(START_MILLIS);
    }

    public Peer addPeer() {
        return addPeer(links.addHost());
    }

    public Peer addPeer(TestHost host) {
        RouterIdentity identity = RouterIdentity.derive(links.getCrypto(), host.generateIdentitySeed());
        return startPeer(host, identity, LoadControl.UNLIMITED_BANDWIDTH);
    }

    void restartFloodfill(int index) {
        Peer peer = floodfills.get(index);
        floodfills.set(index, startPeer(peer.host(), peer.identity(), LoadControl.UNLIMITED_BANDWIDTH));
    }

    void limitRelayBandwidth(long bytesPerSecond) {
        relay = startPeer(relay.host(), relay.identity(), bytesPerSecond);
    }

    /** Sends a raw datagram, and waits one round trip. */
    void sendDatagram(Endpoint source, Endpoint destination, byte[] datagram) {
        links.sendDatagram(source, destination, datagram);
        scheduler.advanceTime(20);
    }

    /** Returns how long the latest request took. */
    long getLatestDurationMillis() {
        return latestDurationMillis;
    }

    private Peer startPeer(TestHost host, RouterIdentity identity, long bytesPerSecond) {
        Environment environment = host.getEnvironment();
        LoadControl loadControl = new LoadControl(environment, PARAMETERS, bytesPerSecond, source -> false);
        Exchange exchange = new Exchange(environment, PARAMETERS, identity, this::resolveFloodfill, loadControl);
        host.setReceiver((source, datagram) -> {
            try {
                exchange.handleDatagram(source, DatagramType.of(datagram), datagram);
            } catch (MalformedMessageException exception) {
                malformedCount++;
            }
        });
        return new Peer(host, identity, exchange);
    }

    public Response sendDirect(Request request) {
        return waitForResult(callback -> origin.exchange().getDirectChannel().send(request, callback));
    }

    /** Returns the sum of the UDP payloads sent to {@code destination}. */
    public int countBytesTo(Endpoint destination) {
        return links.getCapturedDatagrams().stream()
                .filter(datagram -> datagram.destination().equals(destination))
                .mapToInt(datagram -> datagram.bytes().length)
                .sum();
    }

    Response sendRelayed(Request request) {
        SealedRequest sealedRequest = origin.exchange().createSealer().sealRequest(request);
        return sealedRequest.openResponse(relayRequest(sealedRequest.encode()));
    }

    byte[] relayRequest(byte[] encodedRequest) {
        return waitForResult(callback -> relayRequest(encodedRequest, callback));
    }

    void relayRequest(byte[] encodedRequest, Consumer<byte[]> callback) {
        Flow flow = relay.exchange().getLoadControl().createFlow(TrafficClass.RELAY, Endpoint.ofIpv4(1, 1));
        relay.exchange().relayRequest(encodedRequest, flow, callback);
    }

    /** Sets the handler of the floodfills with indexes below {@code floodfillCount}. */
    void setHandler(int floodfillCount, RequestHandler handler) {
        floodfills
                .subList(0, floodfillCount)
                .forEach(peer -> peer.exchange().registerHandler(RequestType.LOOKUP, handler));
    }

    /** Targets all floodfills; those from {@code firstSpareIndex} on are spares. */
    List<Request.Target> createTargets(int firstSpareIndex) {
        return IntStream.range(0, floodfills.size())
                .mapToObj(index ->
                        new Request.Target(floodfills.get(index).getContact(), PAYLOAD, index >= firstSpareIndex))
                .toList();
    }

    /** Creates a request for 5 replies and one attachment, with 7 initial queries. */
    Request createLookup() {
        return new Request(createTargets(7), List.of(new Request.CompletionRule(0xff, 5)), 1, null, false, 3000);
    }

    Request createStore(byte[] upload, boolean uploadToAll) {
        return new Request(createTargets(floodfills.size()), List.of(), 0, upload, uploadToAll, 3000);
    }

    byte[] generateBytes(int byteCount) {
        return origin.host().getEnvironment().generateRandomBytes(byteCount);
    }

    List<Datagram> findDatagrams(DatagramType type) {
        return links.getCapturedDatagrams().stream()
                .filter(datagram -> datagram.getType() == type)
                .toList();
    }

    private <T> T waitForResult(Consumer<Consumer<T>> operation) {
        List<T> results = new ArrayList<>();
        long startMillis = scheduler.getMonotonicMillis();
        operation.accept(result -> {
            assertThat(results).as("earlier results").isEmpty();
            results.add(result);
        });
        assertThat(results).as("results before the call returned").isEmpty();
        scheduler.runUntil(() -> !results.isEmpty(), Request.MAX_TIMEOUT_MILLIS);
        latestDurationMillis = scheduler.getMonotonicMillis() - startMillis;
        return results.get(0);
    }

    private Endpoint resolveFloodfill(long position) {
        return floodfills.stream()
                .filter(peer -> peer.getContact().getPosition() == position)
                .map(Peer::getEndpoint)
                .findFirst()
                .orElse(null);
    }
}
