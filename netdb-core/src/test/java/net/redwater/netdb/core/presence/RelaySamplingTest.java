package net.redwater.netdb.core.presence;

import static net.redwater.netdb.core.presence.PresenceContexts.createContext;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import net.redwater.netdb.core.directory.RelayRecord;
import net.redwater.netdb.core.exchange.ExchangeNetwork;
import net.redwater.netdb.core.exchange.ExchangeNetwork.Peer;
import net.redwater.netdb.core.record.RecordHeader;
import net.redwater.netdb.core.record.RouterRecord;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.testing.Datagram;
import net.redwater.netdb.core.tunnel.TunnelManager;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.DatagramType;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.core.wire.RequestType;
import net.redwater.netdb.testing.FailureRate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RelaySamplingTest {
    private ExchangeNetwork network = new ExchangeNetwork(16);

    /** Stored on every floodfill. */
    private final List<SignedRecord> records = new ArrayList<>();

    @BeforeEach
    void registerServers() {
        for (Peer floodfill : network.floodfills) {
            new RelaySampleServer(createContext(network, floodfill), () -> records)
                    .registerHandlers(floodfill.exchange()::registerHandler);
        }
    }

    @Test
    void firstSamplesAreEvenWhenRecordsArriveWhileRoutersStart() {
        List<RelaySampler> samplers =
                Stream.generate(this::startSampler).limit(40).toList();
        List<Contact> earlyRelays = addRelays(20);
        for (int step = 0; step < 8; step++) {
            network.scheduler.advanceTime(400);
            addRelays(10);
        }

        network.scheduler.runUntil(
                () -> samplers.stream().noneMatch(sampler -> sampler.getRelays().isEmpty()), 10_000);

        List<Contact> sampled = samplers.stream()
                .flatMap(sampler -> sampler.getRelays().stream())
                .toList();
        assertThat(new HashSet<>(sampled)).hasSize(100);
        assertThat((double) sampled.stream().filter(earlyRelays::contains).count() / sampled.size())
                .isBetween(0.15, 0.25);
    }

    @Test
    void hostileSourceContributesAtMostItsShareAndNoForgery() {
        addRelays(60);
        List<Peer> hostileRelays = Stream.generate(network::addPeer).limit(16).toList();
        ByteWriter oversizedSample = new ByteWriter();
        hostileRelays.forEach(relay -> oversizedSample.writeSizedBytes(
                signRecord(relay, relay.getEndpoint()).getBytes()));
        Peer impersonated = network.addPeer();
        byte[] forgery =
                signRecord(impersonated, impersonated.getEndpoint()).getBytes().clone();
        forgery[RecordHeader.BYTES] ^= 1;
        // More hostile sources of each kind than there are spares, so that at least one of each is asked.
        for (int index = 0; index < 10; index++) {
            byte[] sample = (index < 5 ? oversizedSample : new ByteWriter().writeSizedBytes(forgery)).toByteArray();
            network.floodfills
                    .get(index)
                    .exchange()
                    .registerHandler(RequestType.RELAY_SAMPLE, request -> request.reply(new byte[] {1}, sample));
        }

        List<Contact> sample = waitForSample(startSampler());

        assertThat(sample).doesNotContain(impersonated.getContact());
        assertThat(hostileRelays)
                .filteredOn(relay -> sample.contains(relay.getContact()))
                .hasSize(RelaySampler.SAMPLE_SIZE / RelaySampler.SOURCE_COUNT);
    }

    @Test
    void claimedEndpointIsNotSampledAndIsPingedOncePerVersion() {
        List<Contact> relays = addRelays(2);
        Endpoint thirdParty = network.links.addHost().getEndpoint();
        SignedRecord claim = signRecord(network.addPeer(), thirdParty);
        SignedRecord firewalled = signRecord(network.addPeer(), null);
        records.addAll(List.of(claim, firewalled));
        RelaySampler sampler = startSampler();

        network.scheduler.advanceTime(Duration.ofMinutes(40).toMillis());

        assertThat(sampler.getRelays())
                .containsAll(relays)
                .extracting(Contact::routerKey)
                .doesNotContain(claim.getKey(), firewalled.getKey());
        assertThat(network.countBytesTo(thirdParty)).isBetween(1, network.floodfills.size() * claim.getBytes().length);
    }

    @Test
    @FailureRate(runCount = 16, maxFailureCount = 5, failure = "relays after 1 s")
    void silentSourcesDelayAFloodfillsFirstSampleByOneSecond() {
        addRelays(30);
        // Pools are built only when they are asked for.
        for (int count = 0; count < 5; count++) {
            startSampler();
            network.scheduler.advanceTime(1500);
        }
        network.floodfills
                .subList(1, 7)
                .forEach(source -> source.exchange().registerHandler(RequestType.RELAY_SAMPLE, request -> {}));
        RelaySampler sampler = new RelaySampler(
                createContext(network, network.floodfills.get(0)), TunnelManager.MIN_FIRST_HOP_COUNT, records -> {});

        sampler.start();
        network.scheduler.advanceTime(1000);

        assertThat(sampler.getRelays())
                .as("relays after 1 s")
                .hasSizeGreaterThanOrEqualTo(RelaySampler.SUFFICIENT_SAMPLE_SIZE);
    }

    @Test
    void poolHoldsOneRelayPerAddressPrefix() {
        addRelays(4);
        for (int index = 0; index < 41; index++) {
            addRelay(network.addPeer(network.links.addHost(Endpoint.ofIpv4(0x0b000001 + index, 7000))));
        }
        RelayPool pool = new RelayPool(createContext(network, network.origin), () -> records);

        assertThat(pool.findRelays()).isNull();
        network.scheduler.advanceTime(1000);
        network.scheduler.runUntil(() -> pool.findRelays() != null, 1000);

        assertThat(pool.findRelays()).hasSize(5);
    }

    @Test
    void recordThatClaimsAnotherRelaysContactDoesNotEvictIt() {
        List<Contact> relays = addRelays(5);
        for (int index = 0; index < 20 * relays.size(); index++) {
            Contact claimed = relays.get(index % relays.size());
            records.add(signBody(
                    network.addPeer(),
                    new RouterRecord(claimed.encryptionKey(), claimed.endpoint(), false, Map.of()),
                    1));
        }
        RelayPool pool = new RelayPool(createContext(network, network.origin), () -> records);

        assertThat(pool.findRelays()).isNull();
        network.scheduler.advanceTime(5000);

        assertThat(pool.findRelays())
                .isNotNull()
                .extracting(relay -> relay.contact())
                .as("relays of the pool")
                .containsExactlyInAnyOrderElementsOf(relays);
    }

    @Test
    void busyKeepsAVerifiedRelayAndVerifiesNoOtherRecord() {
        List<Contact> relays = addRelays(5);
        RelayPool pool = new RelayPool(createContext(network, network.origin), () -> records);
        assertThat(pollPool(pool)).containsExactlyInAnyOrderElementsOf(relays);
        List<Contact> newRelays = addRelays(2);
        for (Contact relay : relays) {
            for (int count = 0; count < 20; count++) {
                records.add(signRecord(network.addPeer(), relay.endpoint()));
            }
        }

        network.links.setFilter(this::refuseQuery);
        network.scheduler.advanceTime(Duration.ofMinutes(6).toMillis());
        assertThat(pollPool(pool)).containsExactlyInAnyOrderElementsOf(relays);

        network.links.setFilter(datagram -> true);
        network.scheduler.advanceTime(Duration.ofMinutes(6).toMillis());
        assertThat(pollPool(pool)).hasSize(7).containsAll(relays).containsAll(newRelays);
    }

    @Test
    void unverifiedRecordsDoNotDisplacePooledRelaysFromARebuild() {
        List<Contact> relays = addRelays(10);
        RelayPool pool = new RelayPool(createContext(network, network.origin), () -> records);
        assertThat(pollPool(pool)).containsExactlyInAnyOrderElementsOf(relays);

        Endpoint silentEndpoint = network.links.addHost().getEndpoint();
        for (int count = 0; count < 1000; count++) {
            records.add(signRecord(network.addPeer(), silentEndpoint));
        }

        assertThat(pollPool(pool)).containsExactlyInAnyOrderElementsOf(relays);
    }

    @Test
    void relayThatChangesItsEndpointReturnsToThePoolAfterOnePing() {
        addRelays(4);
        Peer relay = network.addPeer();
        new RelaySampleServer(createContext(network, relay), List::of)
                .registerHandlers(relay.exchange()::registerHandler);
        records.add(0, signRecord(relay, relay.getEndpoint()));
        RelayPool pool = new RelayPool(createContext(network, network.origin), () -> records);
        assertThat(pollPool(pool)).contains(relay.getContact());

        Endpoint silentEndpoint = network.links.addHost().getEndpoint();
        records.set(0, signRecord(relay, silentEndpoint, 2));
        assertThat(pollPool(pool)).hasSize(4);
        assertThat(network.countBytesTo(silentEndpoint))
                .isLessThanOrEqualTo(records.get(0).getBytes().length);

        records.set(0, signRecord(relay, relay.getEndpoint(), 3));
        assertThat(pollPool(pool)).hasSize(5).contains(relay.getContact());
    }

    @Test
    void refreshReplacesRelaysThatHaveQuit() {
        List<Endpoint> formerRelays =
                addRelays(30).stream().map(Contact::endpoint).toList();
        RelaySampler sampler = startSampler();
        waitForSample(sampler);

        network.links.setFilter(datagram -> !formerRelays.contains(datagram.destination()));
        List<Contact> newRelays = addRelays(30);
        network.scheduler.advanceTime(Duration.ofMinutes(60).toMillis());

        assertThat(sampler.getRelays()).isNotEmpty().isSubsetOf(newRelays);
    }

    @Test
    void largeSampleOfFloodfillsIsRefreshedEarly() {
        network = new ExchangeNetwork(40);
        registerServers();
        network.floodfills.forEach(floodfill -> records.add(signRecord(floodfill, floodfill.getEndpoint())));
        // Pools are built only when they are asked for.
        for (int count = 0; count < 10; count++) {
            startSampler();
            network.scheduler.advanceTime(1500);
        }
        RelaySampler sampler = startSampler();
        assertThat(waitForSample(sampler)).hasSizeGreaterThan(RelaySampler.SAMPLE_SIZE / 2);

        List<Contact> plainRelays = addRelays(40);
        // A complete sample is refreshed after 5 minutes at the earliest.
        network.scheduler.advanceTime(Duration.ofMinutes(4).toMillis());

        assertThat(sampler.getRelays()).containsAnyElementsOf(plainRelays);
    }

    /** Answers a query of the origin with BUSY in its target's place, and returns false so that the query is dropped. */
    private boolean refuseQuery(Datagram query) {
        byte[] busy = DatagramType.BUSY
                .createWriter(6)
                .writeInt(DatagramType.createReader(query.bytes()).readInt())
                .writeU8(0)
                .toByteArray();
        network.scheduler.schedule(
                1, () -> network.origin.exchange().handleDatagram(query.destination(), DatagramType.BUSY, busy));
        return false;
    }

    /** Reads {@code pool} once per second for 15 s, and returns its last contacts. */
    private List<Contact> pollPool(RelayPool pool) {
        for (int second = 0; second < 15; second++) {
            pool.findRelays();
            network.scheduler.advanceTime(1000);
        }
        return pool.findRelays().stream().map(RelayRecord::contact).toList();
    }

    private RelaySampler startSampler() {
        RelaySampler sampler = new RelaySampler(
                createContext(network, network.addPeer()), TunnelManager.MIN_FIRST_HOP_COUNT, records -> {});
        sampler.start();
        return sampler;
    }

    private List<Contact> waitForSample(RelaySampler sampler) {
        network.scheduler.runUntil(() -> !sampler.getRelays().isEmpty(), 10_000);
        return sampler.getRelays();
    }

    private List<Contact> addRelays(int relayCount) {
        List<Peer> relays = Stream.generate(network::addPeer).limit(relayCount).toList();
        relays.forEach(this::addRelay);
        return relays.stream().map(Peer::getContact).toList();
    }

    private void addRelay(Peer relay) {
        new RelaySampleServer(createContext(network, relay), List::of)
                .registerHandlers(relay.exchange()::registerHandler);
        records.add(signRecord(relay, relay.getEndpoint()));
    }

    private SignedRecord signRecord(Peer owner, Endpoint endpoint) {
        return signRecord(owner, endpoint, 1);
    }

    private SignedRecord signRecord(Peer owner, Endpoint endpoint, long version) {
        return signBody(
                owner, new RouterRecord(owner.getContact().encryptionKey(), endpoint, false, Map.of()), version);
    }

    private SignedRecord signBody(Peer owner, RouterRecord body, long version) {
        return SignedRecord.sign(
                network.links.getCrypto(),
                ExchangeNetwork.PARAMETERS,
                owner.identity(),
                version,
                network.scheduler.getWallTimeMillis(),
                body.encode());
    }
}
