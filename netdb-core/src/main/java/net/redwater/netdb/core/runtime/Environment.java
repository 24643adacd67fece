package net.redwater.netdb.core.runtime;

import java.util.random.RandomGenerator;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.wire.MalformedMessageException;

/** The host's services for one router. In production {@code random} is cryptographically secure. */
public record Environment(
        Clock clock,
        Scheduler scheduler,
        RandomGenerator random,
        CryptoSuite crypto,
        Transport transport,
        Storage storage,
        Metrics metrics,
        Tracer tracer) {
    /** Creates an environment that traces nothing. */
    public Environment(
            Clock clock,
            Scheduler scheduler,
            RandomGenerator random,
            CryptoSuite crypto,
            Transport transport,
            Storage storage,
            Metrics metrics) {
        this(clock, scheduler, random, crypto, transport, storage, metrics, Tracer.NONE);
    }

    public Environment withTracer(Tracer newTracer) {
        return new Environment(clock, scheduler, random, crypto, transport, storage, metrics, newTracer);
    }

    public Environment withTransport(Transport newTransport) {
        return new Environment(clock, scheduler, random, crypto, newTransport, storage, metrics, tracer);
    }

    public Environment withClock(NetworkClock networkClock) {
        return new Environment(networkClock, networkClock, random, crypto, transport, storage, metrics, tracer);
    }

    public Environment withCrypto(CryptoSuite newCrypto) {
        return new Environment(clock, scheduler, random, newCrypto, transport, storage, metrics, tracer);
    }

    public Environment withStorage(Storage newStorage) {
        return new Environment(clock, scheduler, random, crypto, transport, newStorage, metrics, tracer);
    }

    /**
     * Returns the environment of the component {@code name}, whose draws shift no other component's. The draws of a
     * secure generator are independent already, so all components share it.
     */
    public Environment withRandomStream(String name) {
        RandomGenerator stream = random instanceof SeededRandom seeded ? seeded.getStream(name) : random;
        return new Environment(clock, scheduler, stream, crypto, transport, storage, metrics, tracer);
    }

    /** Runs work for a datagram outside the call that received it, where malformed input would reach the host. */
    public void runDeferredTask(Runnable task) {
        try {
            task.run();
        } catch (MalformedMessageException exception) {
            metrics.getCounter("malformed_datagrams", "Datagrams dropped because they did not parse.")
                    .increment();
        }
    }

    public byte[] generateRandomBytes(int byteCount) {
        byte[] bytes = new byte[byteCount];
        random.nextBytes(bytes);
        return bytes;
    }
}
