package net.redwater.netdb.core.testing;

import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import net.redwater.netdb.core.record.Identity;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.runtime.Clock;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Metrics;
import net.redwater.netdb.core.runtime.Scheduler;
import net.redwater.netdb.core.runtime.Transport;
import net.redwater.netdb.core.wire.Endpoint;

/** One machine of an {@link InMemoryNetwork}: an endpoint, a disk, and the environment of its current process. */
public final class TestHost {

    private final InMemoryNetwork network;
    private final Endpoint endpoint;
    private final RandomGenerator identityRandom;
    private final RandomGenerator random;
    private final InMemoryStorage storage;
    private BiConsumer<Endpoint, byte[]> receiver = (source, datagram) -> {};
    private Environment environment;
    private long clockOffsetMillis;
    private int crashCount;

    TestHost(InMemoryNetwork network, Endpoint endpoint, RandomGenerator identityRandom, RandomGenerator random) {
        this.network = network;
        this.endpoint = endpoint;
        this.identityRandom = identityRandom;
        this.random = random;
        this.storage = new InMemoryStorage(network.getScheduler());
        this.environment = createEnvironment();
    }

    public Endpoint getEndpoint() {
        return endpoint;
    }

    /** The salt of the random streams does not change this seed, so the host keeps its position in the key space. */
    public byte[] generateIdentitySeed() {
        byte[] seed = new byte[Identity.SEED_BYTES];
        identityRandom.nextBytes(seed);
        return seed;
    }

    /** Returns the environment of the current process; it is replaced by {@link #crashProcess}. */
    public Environment getEnvironment() {
        return environment;
    }

    public InMemoryStorage getStorage() {
        return storage;
    }

    /** Sets the handler of incoming datagrams. Its exceptions propagate to the test. */
    public void setReceiver(BiConsumer<Endpoint, byte[]> receiver) {
        this.receiver = receiver;
    }

    /** Sets this host's wall time minus the true time. */
    public void setClockOffsetMillis(long clockOffsetMillis) {
        this.clockOffsetMillis = clockOffsetMillis;
    }

    /** Returns the value of a counter of the current process, or 0 if it does not exist. */
    public long getCounterValue(String name) {
        return environment.metrics().getCounter(name, "").getValue();
    }

    /** Discards the receiver, the timers and the unsynced writes. A restart uses the new {@link #getEnvironment}. */
    public void crashProcess() {
        crashCount++;
        receiver = (source, datagram) -> {};
        storage.discardPendingWrites();
        environment = createEnvironment();
    }

    void receiveDatagram(Endpoint source, byte[] datagram) {
        receiver.accept(source, datagram);
    }

    private Environment createEnvironment() {
        VirtualScheduler scheduler = network.getScheduler();
        int crashCountAtStart = crashCount;
        Clock clock = new Clock() {
            @Override
            public long getWallTimeMillis() {
                return scheduler.getWallTimeMillis() + clockOffsetMillis;
            }

            @Override
            public long getMonotonicMillis() {
                return scheduler.getMonotonicMillis();
            }
        };
        Scheduler processScheduler = new Scheduler() {
            @Override
            public Cancellable schedule(long delayMillis, Runnable task) {
                return scheduler.schedule(delayMillis, () -> {
                    if (crashCount == crashCountAtStart) {
                        task.run();
                    }
                });
            }

            @Override
            public long getLagMillis() {
                return scheduler.getLagMillis();
            }

            @Override
            public long estimateCallDelayMillis() {
                return scheduler.estimateCallDelayMillis();
            }
        };
        Transport transport = (destination, datagram) -> network.sendDatagram(endpoint, destination, datagram);
        return new Environment(clock, processScheduler, random, network.getCrypto(), transport, storage, new Metrics());
    }
}
