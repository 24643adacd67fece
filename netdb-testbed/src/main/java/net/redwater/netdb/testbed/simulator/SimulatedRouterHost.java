package net.redwater.netdb.testbed.simulator;

import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.runtime.Transport;
import net.redwater.netdb.testbed.driver.RouterHost;
import net.redwater.netdb.testbed.engine.Event;
import net.redwater.netdb.testbed.engine.LogicalProcess;
import net.redwater.netdb.testbed.trace.CausalPath;
import net.redwater.netdb.testbed.trace.LatencyPart;
import org.jspecify.annotations.Nullable;

/** One router's machine, as a logical process of the event engine. */
final class SimulatedRouterHost implements RouterHost {
    private final SimulatedHost network;
    private final int routerIndex;
    private final SimulatedProcessor processor;
    private final LogicalProcess process;
    private final RandomGenerator random;
    private final CryptoSuite crypto;
    private final Map<Integer, SimulatedDisk> disks = new TreeMap<>();
    private final SimulatedProcessor.SocketBuffer socketBuffer = new SimulatedProcessor.SocketBuffer();
    private DatagramReceiver receiver = (sourceIndex, datagram, path) -> {};

    SimulatedRouterHost(
            SimulatedHost network,
            int routerIndex,
            SimulatedProcessor processor,
            RandomGenerator random,
            CryptoSuite crypto) {
        this.network = network;
        this.routerIndex = routerIndex;
        this.processor = processor;
        this.process = processor.getProcess();
        this.random = random;
        this.crypto = processor.meterCrypto(crypto);
    }

    @Override
    public boolean hasVirtualTime() {
        return true;
    }

    @Override
    public void start(DatagramReceiver receiver, Runnable firstTask) {
        this.receiver = receiver;
        scheduleAt(getTimeMicros(), firstTask);
    }

    @Override
    public long getTimeMicros() {
        return process.getNowMicros();
    }

    @Override
    public Cancellable scheduleAt(long timeMicros, Runnable task) {
        TimerEvent timer = new TimerEvent(processor, task);
        process.scheduleEvent(timeMicros - getTimeMicros(), timer);
        return timer;
    }

    @Override
    public long getLagMillis() {
        return processor.getLagMillis();
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    @Override
    public CryptoSuite getCrypto() {
        return crypto;
    }

    @Override
    public void send(int destinationIndex, byte[] datagram, long delayMicros, @Nullable CausalPath path) {
        if (datagram.length > Transport.MAX_DATAGRAM_BYTES) {
            throw new IllegalStateException("router " + routerIndex + " sent a datagram of " + datagram.length
                    + " bytes, expected at most " + Transport.MAX_DATAGRAM_BYTES);
        }
        long lateMicros = processor.sendDatagram();
        if (network.isLinkMissing(routerIndex, destinationIndex)) {
            return;
        }
        long transitMicros = Math.max(processor.getTransitMicros(), SimulatedHost.MIN_DELAY_MICROS - delayMicros);
        long lagMicros = processor.getLinkTimerLagMicros();
        CausalPath arrivalPath = path == null
                ? null
                : path.addMicros(LatencyPart.COMPUTATION, lateMicros - lagMicros)
                        .addMicros(LatencyPart.LATE_TIMERS, lagMicros)
                        .addMicros(LatencyPart.NETWORK_TRANSIT, transitMicros);
        // Receivers decrypt in place, while senders keep their array for retransmission.
        process.sendEvent(
                network.getProcessorIndex(destinationIndex),
                lateMicros + delayMicros + transitMicros,
                new DatagramEvent(network, routerIndex, destinationIndex, datagram.clone(), arrivalPath));
    }

    @Override
    public SimulatedDisk openDisk(int diskIndex) {
        return disks.computeIfAbsent(diskIndex, unused -> new SimulatedDisk(this));
    }

    @Override
    public void copyDisk(int sourceDiskIndex, int targetDiskIndex) {
        openDisk(sourceDiskIndex).copyTo(openDisk(targetDiskIndex));
    }

    @Override
    public void discardUnsyncedWrites() {
        disks.values().forEach(SimulatedDisk::discardUnsyncedWrites);
    }

    @Override
    public void recordRouterState(boolean running) {
        processor.recordRouterState(running);
    }

    private static final class DatagramEvent extends Event {
        private final SimulatedHost network;
        private final int sourceIndex;
        private final int destinationIndex;
        private final byte[] datagram;
        private final @Nullable CausalPath path;

        DatagramEvent(
                SimulatedHost network,
                int sourceIndex,
                int destinationIndex,
                byte[] datagram,
                @Nullable CausalPath path) {
            this.network = network;
            this.sourceIndex = sourceIndex;
            this.destinationIndex = destinationIndex;
            this.datagram = datagram;
            this.path = path;
        }

        @Override
        protected void run() {
            SimulatedRouterHost destination = network.getRouterHost(destinationIndex);
            long arrivalMicros = destination.getTimeMicros();
            destination.processor.receiveDatagram(
                    destination.socketBuffer,
                    () -> destination.receiver.handleDatagram(
                            sourceIndex,
                            datagram,
                            path == null
                                    ? null
                                    : path.addMicros(
                                            LatencyPart.HOST_QUEUE, destination.getTimeMicros() - arrivalMicros)));
        }
    }
}
