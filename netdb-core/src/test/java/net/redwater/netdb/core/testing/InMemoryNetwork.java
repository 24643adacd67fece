package net.redwater.netdb.core.testing;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.runtime.SeededRandom;
import net.redwater.netdb.core.runtime.Transport;
import net.redwater.netdb.core.wire.Endpoint;

/** Connects {@link TestHost}s in virtual time, with seeded loss, a filter and a capture of everything sent. */
public final class InMemoryNetwork {
    private final VirtualScheduler scheduler = new VirtualScheduler();
    private final Map<Endpoint, TestHost> hosts = new HashMap<>();
    private final List<Datagram> capturedDatagrams = new ArrayList<>();
    private final SplittableRandom random;
    private final long seed;
    private final RandomGenerator lossRandom;
    private final CryptoSuite crypto;
    private ToLongFunction<Datagram> delayFunction = datagram -> 10;
    private Predicate<Datagram> filter = datagram -> true;
    private double lossProbability;

    public InMemoryNetwork(long seed, CryptoSuite crypto) {
        this.random = new SplittableRandom(seed);
        this.seed = seed;
        this.lossRandom = applySalt(random, -1);
        this.crypto = crypto;
    }

    public VirtualScheduler getScheduler() {
        return scheduler;
    }

    public CryptoSuite getCrypto() {
        return crypto;
    }

    /** Adds a host with an IPv4 address in a /16 of its own. */
    public TestHost addHost() {
        return addHost(Endpoint.ofIpv4(0x0a000001 + (hosts.size() << Short.SIZE), 7000));
    }

    public TestHost addHost(Endpoint endpoint) {
        RandomGenerator hostRandom = random.split();
        TestHost host = new TestHost(this, endpoint, hostRandom, applySalt(hostRandom, hosts.size()));
        hosts.put(endpoint, host);
        return host;
    }

    /** Sets the one-way delay of all datagrams; the default is 10 ms. */
    public void setDelayMillis(long delayMillis) {
        delayFunction = datagram -> delayMillis;
    }

    /** Sets the one-way delay in milliseconds per datagram. */
    public void setDelayFunction(ToLongFunction<Datagram> delayFunction) {
        this.delayFunction = delayFunction;
    }

    public void setLossProbability(double lossProbability) {
        this.lossProbability = lossProbability;
    }

    /** Delivers only the datagrams that {@code filter} accepts when they are sent. It may modify their bytes. */
    public void setFilter(Predicate<Datagram> filter) {
        this.filter = filter;
    }

    /** Returns the live list of all datagrams sent, dropped ones included. The caller may clear it. */
    public List<Datagram> getCapturedDatagrams() {
        return capturedDatagrams;
    }

    /** Sends a datagram from any source address, so tests can also spoof and replay. */
    public void sendDatagram(Endpoint source, Endpoint destination, byte[] bytes) {
        if (bytes.length > Transport.MAX_DATAGRAM_BYTES) {
            throw new AssertionError(
                    "datagram has " + bytes.length + " bytes, expected at most " + Transport.MAX_DATAGRAM_BYTES);
        }
        Datagram datagram = new Datagram(source, destination, bytes.clone(), scheduler.getMonotonicMillis());
        capturedDatagrams.add(datagram);
        TestHost host = hosts.get(destination);
        if (filter.test(datagram) && host != null && lossRandom.nextDouble() >= lossProbability) {
            scheduler.schedule(
                    delayFunction.applyAsLong(datagram),
                    () -> host.receiveDatagram(source, datagram.bytes().clone()));
        }
    }

    private RandomGenerator applySalt(RandomGenerator unsalted, int index) {
        return SeededRandom.readSalt() == 0 ? unsalted : SeededRandom.create(SeededRandom.deriveSeed(seed, index));
    }
}
