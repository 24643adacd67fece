package net.redwater.netdb.testbed.simulator;

import java.util.ArrayDeque;
import java.util.Queue;
import net.redwater.netdb.testbed.engine.Event;
import net.redwater.netdb.testbed.engine.LogicalProcess;

/** The single core of a host. Timers and datagrams wait in one queue while it is busy. */
final class SimulatedProcessor {
    /** The capacity of the host's receive buffers. */
    static final int MAX_QUEUED_DATAGRAM_COUNT = 2048;

    private final LogicalProcess process;
    private final long datagramMicros;
    private final Queue<Runnable> tasks = new ArrayDeque<>(0);
    private int queuedDatagramCount;
    private long busyUntilMicros;
    private long lagMicros;

    SimulatedProcessor(LogicalProcess process, long datagramMicros) {
        this.process = process;
        this.datagramMicros = datagramMicros;
    }

    LogicalProcess getProcess() {
        return process;
    }

    /** Returns how late the most recent timer ran. */
    long getLagMillis() {
        return lagMicros / 1000;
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
    void receiveDatagram(Runnable handler) {
        if (isIdle()) {
            chargeTime(datagramMicros);
            handler.run();
            return;
        }
        chargeTime(datagramMicros / 2);
        if (queuedDatagramCount < MAX_QUEUED_DATAGRAM_COUNT) {
            queuedDatagramCount++;
            enqueueTask(() -> {
                queuedDatagramCount--;
                chargeTime(datagramMicros / 2);
                handler.run();
            });
        }
    }

    void chargeSentDatagram() {
        chargeTime(datagramMicros);
    }

    private boolean isIdle() {
        return tasks.isEmpty() && busyUntilMicros <= process.getNowMicros();
    }

    private void chargeTime(long micros) {
        busyUntilMicros = Math.max(busyUntilMicros, process.getNowMicros()) + micros;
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
        while (!tasks.isEmpty() && busyUntilMicros <= process.getNowMicros()) {
            tasks.remove().run();
        }
        if (!tasks.isEmpty()) {
            scheduleNextTask();
        }
    }
}
