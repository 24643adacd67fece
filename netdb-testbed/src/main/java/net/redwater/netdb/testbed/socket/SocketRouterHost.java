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

/** One router's socket, and its namespaces in a database, on an event loop that it shares with other routers. */
final class SocketRouterHost implements RouterHost {
    private final Plan plan;
    private final int routerIndex;
    private final HostClock clock;
    private final RouterLoop loop;
    private final RouterScheduler scheduler;
    private final UdpSocket socket;
    private final SqliteDatabase database;
    private int openDiskIndex;

    SocketRouterHost(
            Plan plan, int routerIndex, HostClock clock, RouterLoop loop, UdpSocket socket, SqliteDatabase database) {
        this.plan = plan;
        this.routerIndex = routerIndex;
        this.clock = clock;
        this.loop = loop;
        this.scheduler = loop.createScheduler();
        this.socket = socket;
        this.database = database;
    }

    @Override
    public void start(DatagramReceiver receiver, Runnable firstTask) {
        socket.setReceiver((source, datagram) -> {
            int sourceIndex = plan.findRouterIndex(source);
            if (sourceIndex >= 0) {
                receiver.handleDatagram(sourceIndex, datagram);
            }
        });
        scheduler.execute(firstTask);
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
    public void send(int destinationIndex, byte[] datagram, long delayMicros) {
        Endpoint destination = plan.getEndpoint(destinationIndex);
        if (delayMicros == 0) {
            socket.send(destination, datagram);
        } else {
            scheduleAt(
                    clock.computeSendTimeMicros(getTimeMicros(), delayMicros),
                    () -> socket.send(destination, datagram));
        }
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
