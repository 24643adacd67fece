package net.redwater.netdb.testbed.simulator;

import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;

/**
 * How a simulation is executed.
 *
 * @param threadCount the maximum number of threads; it never affects the result
 * @param realCrypto whether to use the production primitives instead of {@link StandInCryptoSuite}. Off by default
 *     because it is slower; turn it on after a change to the use of cryptography (journal/simulator.md)
 * @param processors overrides the scenario's cost of computation
 */
public record SimulationOptions(int threadCount, boolean realCrypto, ProcessorModel processors) {
    /** Runs on the caller's thread with stand-in cryptography. */
    public static final SimulationOptions SINGLE_THREADED = new SimulationOptions(1, false);

    private static final int MAX_THREAD_COUNT = 1024;

    public SimulationOptions {
        if (threadCount < 1 || threadCount > MAX_THREAD_COUNT) {
            throw new IllegalArgumentException(
                    "thread count is " + threadCount + ", expected 1 to " + MAX_THREAD_COUNT);
        }
    }

    /** Creates options that leave the cost of computation to the scenario. */
    public SimulationOptions(int threadCount, boolean realCrypto) {
        this(threadCount, realCrypto, ProcessorModel.OF_SCENARIO);
    }

    public CryptoSuite createCrypto() {
        return realCrypto ? new StandardCryptoSuite() : new StandInCryptoSuite();
    }

    String getCryptoName() {
        return realCrypto ? "real" : "stand-in";
    }
}
