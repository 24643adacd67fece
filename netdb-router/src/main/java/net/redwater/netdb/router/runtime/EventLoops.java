package net.redwater.netdb.router.runtime;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;

/** A fixed set of {@link RouterLoop}s, on epoll where the platform has it and on NIO elsewhere. Thread-safe. */
public final class EventLoops implements AutoCloseable {
    private static final Logger LOG = AsyncLogger.getLogger(EventLoops.class);
    private static final long SHUTDOWN_TIMEOUT_SECONDS = 5;

    private final EventLoopGroup group;
    private final List<RouterLoop> loops = new ArrayList<>();

    /** Creates loops that log exceptions thrown by router code. */
    public EventLoops(int threadCount) {
        this(threadCount, error -> LOG.error("Unexpected exception on the event loop", error));
    }

    /** Creates loops that pass exceptions thrown by router code to {@code errorHandler} and keep running. */
    public EventLoops(int threadCount, Consumer<Throwable> errorHandler) {
        this(threadCount, errorHandler, Epoll.isAvailable());
    }

    EventLoops(int threadCount, Consumer<Throwable> errorHandler, boolean useEpoll) {
        if (threadCount < 1) {
            throw new IllegalArgumentException("threadCount must be at least 1, got " + threadCount);
        }
        group = new MultiThreadIoEventLoopGroup(
                threadCount,
                new DefaultThreadFactory("netdb-loop"),
                useEpoll ? EpollIoHandler.newFactory(0, WakeUpModerator::new) : NioIoHandler.newFactory());
        group.forEach(executor -> loops.add(new RouterLoop((EventLoop) executor, errorHandler, useEpoll)));
    }

    /** Returns the loop at {@code index} modulo the thread count, so a router's index can be passed. */
    public RouterLoop getLoop(int index) {
        return loops.get(Math.floorMod(index, loops.size()));
    }

    /** Closes every socket and waits for the threads to end. Must not be called on a loop. */
    @Override
    public void close() {
        group.shutdownGracefully(0, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS).awaitUninterruptibly();
    }
}
