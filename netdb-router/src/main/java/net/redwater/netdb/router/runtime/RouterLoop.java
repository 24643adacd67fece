package net.redwater.netdb.router.runtime;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import net.redwater.netdb.core.wire.Endpoint;

/** One thread and the resources that the routers on it share. */
public final class RouterLoop implements Executor {
    private final EventLoop eventLoop;
    private final Consumer<Throwable> errorHandler;
    private final boolean useEpoll;
    private final TimerQueue timers;
    private final LoopDelayEstimator delayEstimator = new LoopDelayEstimator(SystemClock.INSTANCE.getMonotonicMillis());
    private final RandomGenerator random = new BufferedRandom(createDrbg());
    private final CryptoSuite crypto = new StandardCryptoSuite();

    RouterLoop(EventLoop eventLoop, Consumer<Throwable> errorHandler, boolean useEpoll) {
        this.eventLoop = eventLoop;
        this.errorHandler = errorHandler;
        this.useEpoll = useEpoll;
        this.timers = new TimerQueue(eventLoop, this::runTask, delayEstimator);
    }

    /** Returns this loop's cryptography, which only its thread may use. */
    public CryptoSuite getCrypto() {
        return crypto;
    }

    /** Returns this loop's cryptographically secure random source, which only its thread may use. */
    public RandomGenerator getRandom() {
        return random;
    }

    /** Creates the scheduler for one run of one router. Callable from any thread. */
    public RouterScheduler createScheduler() {
        return new RouterScheduler(this, timers);
    }

    /**
     * Opens a socket that is served by this loop. Callable on this loop, or on a thread that is no loop.
     *
     * @param endpoint the local address; port 0 selects a free port
     * @throws IOException if the port is in use or the address is not local
     */
    public UdpSocket bind(Endpoint endpoint) throws IOException {
        return bind(endpoint, DatagramChannels.DEFAULT_BUFFER_BYTES);
    }

    /** Like {@link #bind(Endpoint)}, with a receive buffer of at least {@code minBufferBytes}, if the system grants that. */
    public UdpSocket bind(Endpoint endpoint, int minBufferBytes) throws IOException {
        int bufferBytes = Math.max(minBufferBytes, DatagramChannels.DEFAULT_BUFFER_BYTES);
        return new UdpSocket(DatagramChannels.bind(eventLoop, useEpoll, endpoint, bufferBytes), errorHandler);
    }

    /** Queues {@code task} for this loop's thread. Callable from any thread. */
    @Override
    public void execute(Runnable task) {
        long dueMillis = SystemClock.INSTANCE.getMonotonicMillis();
        eventLoop.execute(() -> {
            delayEstimator.recordTaskStart(dueMillis, SystemClock.INSTANCE.getMonotonicMillis());
            runTask(task);
        });
    }

    long estimateCallDelayMillis() {
        return delayEstimator.estimateCallDelayMillis();
    }

    private void runTask(Runnable task) {
        try {
            task.run();
        } catch (Throwable error) {
            errorHandler.accept(error);
        }
    }

    /** The default SecureRandom takes a process-wide lock, even with an instance per thread; the DRBG does not. */
    private static SecureRandom createDrbg() {
        try {
            return SecureRandom.getInstance("DRBG");
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException("this JDK has no DRBG random source", exception);
        }
    }
}
