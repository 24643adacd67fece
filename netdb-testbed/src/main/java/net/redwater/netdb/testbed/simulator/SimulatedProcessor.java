package net.redwater.netdb.testbed.simulator;

import java.util.ArrayDeque;
import java.util.Queue;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.crypto.ForwardingCryptoSuite;
import net.redwater.netdb.core.crypto.MeteredCryptoSuite;
import net.redwater.netdb.core.crypto.PublicKeyOperation;
import net.redwater.netdb.testbed.engine.Event;
import net.redwater.netdb.testbed.engine.LogicalProcess;
import net.redwater.netdb.testbed.history.ProcessorSample;
import net.redwater.netdb.testbed.scenario.ProcessorSettings;

/**
 * The single core of a host, and the JVM that runs its routers. Timers and datagrams wait in one queue while the core is
 * busy. journal/processor-model.md compares it with real sockets.
 */
final class SimulatedProcessor {
    /** What a router's socket buffer holds. Linux grants 1 MiB, and counts about 1 KiB for the average datagram. */
    static final int MAX_QUEUED_DATAGRAM_COUNT = 1024;

    /** A short SHA-256 takes 0.12 us where an agreement takes 29, which is below the resolution of virtual time. */
    static final int HASHES_PER_KEY_AGREEMENT = 240;

    /** The receive buffer of one router. */
    static final class SocketBuffer {
        private int datagramCount;
    }

    private final LogicalProcess process;
    private final ProcessorSettings settings;
    private final double hostCostFactor;
    private final StallSchedule stalls;
    private final Queue<Runnable> tasks = new ArrayDeque<>(0);
    private long busyUntilMicros;
    private long lagMicros;
    private long hashCount;
    private int runningRouterCount;
    private double sampledWorkMicros;
    private double sampledBusyMicros;

    /** The work since the JVM started, in processor time of a warm JVM on the median host. */
    private double workMicros;

    /** {@code hostCostFactor} is this host's costs divided by those of the median host. */
    SimulatedProcessor(
            LogicalProcess process, ProcessorSettings settings, double hostCostFactor, StallSchedule stalls) {
        this.stalls = stalls;
        this.process = process;
        this.settings = settings;
        this.hostCostFactor = hostCostFactor;
    }

    LogicalProcess getProcess() {
        return process;
    }

    /** Returns how late the most recent timer ran. */
    long getLagMillis() {
        return lagMicros / 1000;
    }

    /** Returns the work since the previous call, and the work that fits in a second at the speed at which it was done. */
    ProcessorSample.Load sampleLoad() {
        double speed = sampledBusyMicros == 0 ? 1 : sampledWorkMicros / sampledBusyMicros;
        ProcessorSample.Load load = new ProcessorSample.Load(Math.round(sampledWorkMicros), Math.round(1e6 * speed));
        sampledWorkMicros = 0;
        sampledBusyMicros = 0;
        return load;
    }

    /** Counts a start or a stop of a router. The JVM is cold again once all of its routers have stopped. */
    void recordRouterState(boolean running) {
        runningRouterCount += running ? 1 : -1;
        if (runningRouterCount == 0) {
            workMicros = 0;
        }
    }

    /** Returns {@code crypto} with its public-key operations and its hashes, and so proof of work, charged to this processor. */
    CryptoSuite meterCrypto(CryptoSuite crypto) {
        if (settings.keyAgreementMicros() == 0) {
            return crypto;
        }
        CryptoSuite hashMeter = new ForwardingCryptoSuite(crypto) {
            @Override
            public byte[] hash(byte[]... parts) {
                if (++hashCount % HASHES_PER_KEY_AGREEMENT == 0) {
                    chargeWork(settings.keyAgreementMicros());
                }
                return super.hash(parts);
            }
        };
        return new MeteredCryptoSuite(
                hashMeter, operation -> chargeWork(settings.keyAgreementMicros() * getRelativeCost(operation)));
    }

    void runTimer(Runnable task) {
        if (isIdle()) {
            lagMicros = 0;
            task.run();
            return;
        }
        long dueMicros = process.getNowMicros();
        enqueueTask(() -> {
            lagMicros = process.getNowMicros() - dueMicros;
            task.run();
        });
    }

    /** The kernel spends its half of the cost on arrival, also on a datagram that it then drops. */
    void receiveDatagram(SocketBuffer buffer, Runnable handler) {
        if (isIdle()) {
            chargeWork(settings.datagramMicros());
            handler.run();
            return;
        }
        chargeWork(settings.datagramMicros() / 2);
        if (buffer.datagramCount < MAX_QUEUED_DATAGRAM_COUNT) {
            buffer.datagramCount++;
            enqueueTask(() -> {
                buffer.datagramCount--;
                chargeWork(settings.datagramMicros() / 2);
                handler.run();
            });
        }
    }

    /** Charges a datagram, and returns the microseconds until it leaves, which include the running task's work so far. */
    long sendDatagram() {
        chargeWork(settings.datagramMicros());
        return Math.max(0, busyUntilMicros - process.getNowMicros()) + getLinkTimerLagMicros();
    }

    /** Returns how late the timer would run with which a host on sockets applies a link's delay. */
    long getLinkTimerLagMicros() {
        return settings.linkTimers() ? lagMicros : 0;
    }

    long getTransitMicros() {
        return settings.transitMicros();
    }

    /** Returns the cost of {@code operation} in X25519 agreements, as measured with the production libraries. */
    private static double getRelativeCost(PublicKeyOperation operation) {
        return switch (operation) {
            case KEY_GENERATION -> 0.5;
            case KEY_AGREEMENT, SIGNATURE -> 1;
            case VERIFICATION -> 2;
        };
    }

    private boolean isIdle() {
        return tasks.isEmpty() && canRunTask();
    }

    private boolean canRunTask() {
        if (busyUntilMicros <= process.getNowMicros()) {
            busyUntilMicros = stalls.computeEndMicros(process.getNowMicros(), 0);
        }
        return busyUntilMicros <= process.getNowMicros();
    }

    private void chargeWork(double micros) {
        if (micros == 0) {
            return;
        }
        long startMicros = Math.max(busyUntilMicros, process.getNowMicros());
        double factor = hostCostFactor * getColdFactor() * settings.steal().getCostFactor(startMicros / 1000);
        busyUntilMicros = stalls.computeEndMicros(startMicros, Math.round(micros * factor));
        sampledWorkMicros += micros;
        sampledBusyMicros += micros * factor / (1 - stalls.getShare());
        workMicros += runningRouterCount > 0 ? micros : 0;
    }

    /** A host without a running router has no JVM, and only its kernel handles datagrams. */
    private double getColdFactor() {
        return settings.coldFactor() == 1 || runningRouterCount == 0
                ? 1
                : 1 + (settings.coldFactor() - 1) * StrictMath.exp(-workMicros / 1000 / settings.warmupWorkMillis());
    }

    private void enqueueTask(Runnable task) {
        tasks.add(task);
        if (tasks.size() == 1) {
            scheduleNextTask();
        }
    }

    private void scheduleNextTask() {
        process.scheduleEvent(busyUntilMicros - process.getNowMicros(), new Event() {
            @Override
            protected void run() {
                runDueTasks();
            }
        });
    }

    private void runDueTasks() {
        while (!tasks.isEmpty() && canRunTask()) {
            tasks.remove().run();
        }
        if (!tasks.isEmpty()) {
            scheduleNextTask();
        }
    }
}
