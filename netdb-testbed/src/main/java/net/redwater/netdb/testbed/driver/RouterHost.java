package net.redwater.netdb.testbed.driver;

import java.util.random.RandomGenerator;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.testbed.trace.CausalPath;
import org.jspecify.annotations.Nullable;

/**
 * One router's machine, which outlives the router's crashes. Faults and the link model are the driver's job. Except for
 * {@link #start}, methods are called on the router's thread, which is where all tasks and callbacks run.
 */
public interface RouterHost {
    /** Receives the datagrams that arrive at a router's machine. */
    @FunctionalInterface
    interface DatagramReceiver {
        /** {@code path} is that of the call which has caused {@code datagram}, until now. */
        void handleDatagram(int sourceIndex, byte[] datagram, @Nullable CausalPath path);
    }

    /** Runs {@code firstTask} on the router's thread, and from then on passes datagrams to {@code receiver}. */
    void start(DatagramReceiver receiver, Runnable firstTask);

    /** Returns true time, on the time base of {@link ScenarioHost#getTimeMicros}. It never decreases. */
    long getTimeMicros();

    /** Returns whether time stands still while a task runs, so that rates can be checked exactly. */
    default boolean hasVirtualTime() {
        return false;
    }

    /** Returns the machine's wall clock, which is true time unless it has been stepped from outside. */
    default long getWallTimeMillis() {
        return getTimeMicros() / 1000;
    }

    /** Runs {@code task} at {@code timeMicros}, or soon if that has passed, and never before this call returns. */
    Cancellable scheduleAt(long timeMicros, Runnable task);

    /** Returns how late timers have recently run. */
    long getLagMillis();

    /** Returns how much the host's queues and pauses may add to the duration of a call that starts now. */
    default long estimateCallDelayMillis() {
        return 0;
    }

    RandomGenerator getRandom();

    CryptoSuite getCrypto();

    /** Delivers {@code datagram} to another router's machine after {@code delayMicros}. {@code path} includes that delay, and the hosts add theirs. */
    void send(int destinationIndex, byte[] datagram, long delayMicros, @Nullable CausalPath path);

    /** Sends a datagram that no call has caused. */
    default void send(int destinationIndex, byte[] datagram, long delayMicros) {
        send(destinationIndex, datagram, delayMicros, null);
    }

    /** Returns one of the machine's disks. A disk is empty until it is written or copied to. */
    Storage openDisk(int diskIndex);

    /** Copies the synced content of one disk to another that is empty. */
    void copyDisk(int sourceDiskIndex, int targetDiskIndex);

    /** Drops the writes that have not been synced, as a power loss does. The driver ignores their callbacks. */
    void discardUnsyncedWrites();

    /** Called when the router starts and when it is killed. */
    default void recordRouterState(boolean running) {}
}
