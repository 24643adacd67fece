package net.redwater.netdb.testbed.socket;

import java.util.random.RandomGenerator;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.router.runtime.RouterLoop;
import net.redwater.netdb.router.runtime.RouterScheduler;
import net.redwater.netdb.router.runtime.UdpSocket;
import net.redwater.netdb.router.storage.SqliteDatabase;
import net.redwater.netdb.testbed.driver.RouterHost;
import net.redwater.netdb.testbed.plan.Plan;
import net.redwater.netdb.testbed.trace.CausalPath;
import net.redwater.netdb.testbed.trace.LatencyPart;
import net.redwater.netdb.testbed.trace.PathTrailer;
import org.jspecify.annotations.Nullable;

/** One router's socket, and its namespaces in a database, on an event loop that it shares with other routers. */
final class SocketRouterHost implements RouterHost {
    private final Plan plan;
    private final int routerIndex;
    private final HostClock clock;
    private final RouterLoop loop;
    private final RouterScheduler scheduler;
    private final UdpSocket socket;
    private final SqliteDatabase database;
    private final EchoProbe echoProbe;
    private int openDiskIndex;

    SocketRouterHost(
            Plan plan,
            int routerIndex,
            HostClock clock,
            RouterLoop loop,
            UdpSocket socket,
            SqliteDatabase database,
            EchoProbe echoProbe) {
        this.plan = plan;
        this.routerIndex = routerIndex;
        this.clock = clock;
        this.loop = loop;
        this.scheduler = loop.createScheduler();
        this.socket = socket;
        this.database = database;
        this.echoProbe = echoProbe;
    }

    @Override
    public void start(DatagramReceiver receiver, Runnable firstTask) {
        socket.setTrailerLimit(PathTrailer.MAX_BYTES);
        socket.setReceiver((source, packet) -> {
            int sourceIndex = plan.findRouterIndex(source);
            PathTrailer.Arrival arrival = sourceIndex < 0 ? null : PathTrailer.removeTrailer(packet, getTimeMicros());
            if (arrival != null && !echoProbe.handleDatagram(routerIndex, this, arrival.datagram())) {
                receiver.handleDatagram(sourceIndex, arrival.datagram(), arrival.path());
            }
        });
        scheduler.execute(firstTask);
        scheduler.execute(() -> echoProbe.startEchoes(routerIndex, this));
    }

    @Override
    public long getTimeMicros() {
        return clock.getTimeMicros();
    }

    @Override
    public long getWallTimeMillis() {
        return clock.getWallTimeMillis();
    }

    @Override
    public Cancellable scheduleAt(long timeMicros, Runnable task) {
        return scheduler.schedule(HostClock.computeTimerDelayMillis(getTimeMicros(), timeMicros), task);
    }

    @Override
    public long getLagMillis() {
        return scheduler.getLagMillis();
    }

    @Override
    public long estimateCallDelayMillis() {
        return scheduler.estimateCallDelayMillis();
    }

    @Override
    public RandomGenerator getRandom() {
        return loop.getRandom();
    }

    @Override
    public CryptoSuite getCrypto() {
        return loop.getCrypto();
    }

    @Override
    public void send(int destinationIndex, byte[] datagram, long delayMicros, @Nullable CausalPath path) {
        Endpoint destination = plan.getEndpoint(destinationIndex);
        long nowMicros = getTimeMicros();
        if (delayMicros == 0) {
            socket.send(destination, PathTrailer.appendTrailer(datagram, path, nowMicros));
            return;
        }
        long dueMicros = clock.computeSendTimeMicros(nowMicros, delayMicros);
        CausalPath duePath =
                path == null ? null : path.addMicros(LatencyPart.LINK_DELAY, dueMicros - nowMicros - delayMicros);
        scheduleAt(dueMicros, () -> {
            long sendMicros = getTimeMicros();
            CausalPath sentPath =
                    duePath == null ? null : duePath.addMicros(LatencyPart.LATE_TIMERS, sendMicros - dueMicros);
            socket.send(destination, PathTrailer.appendTrailer(datagram, sentPath, sendMicros));
        });
    }

    @Override
    public Storage openDisk(int diskIndex) {
        openDiskIndex = diskIndex;
        return database.createStorage(getNamespace(diskIndex), scheduler);
    }

    @Override
    public void copyDisk(int sourceDiskIndex, int targetDiskIndex) {
        // Blocks the loop for one commit, which adds to latencies only if backup_at is in the measured part.
        database.copyNamespace(getNamespace(sourceDiskIndex), getNamespace(targetDiskIndex))
                .join();
    }

    @Override
    public void discardUnsyncedWrites() {
        database.discardQueuedWrites(getNamespace(openDiskIndex));
    }

    private long getNamespace(int diskIndex) {
        return ((long) diskIndex << Integer.SIZE) | routerIndex;
    }
}
