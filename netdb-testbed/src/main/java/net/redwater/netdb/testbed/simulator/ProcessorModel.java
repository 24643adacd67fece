package net.redwater.netdb.testbed.simulator;

import java.util.SplittableRandom;
import net.redwater.netdb.testbed.network.SeedMixer;

/**
 * One-core hosts that the routers of a simulation share. Router {@code i} runs on host {@code i mod hostCount}.
 *
 * @param datagramMicros what the median host spends on each datagram that it sends or receives, all computation included
 */
public record ProcessorModel(int hostCount, int datagramMicros) {
    /** Each router has a host of its own, on which computation takes no time. */
    public static final ProcessorModel UNLIMITED = new ProcessorModel(Integer.MAX_VALUE, 0);

    /** The ratio of the slowest host's costs to the fastest one's, as measured on rented virtual machines. */
    private static final double SPEED_RATIO = 2;

    public ProcessorModel {
        if (hostCount < 1) {
            throw new IllegalArgumentException("host count is " + hostCount + ", expected at least 1");
        }
        if (datagramMicros < 0) {
            throw new IllegalArgumentException(
                    "datagram cost is " + datagramMicros + " microseconds, expected at least 0");
        }
    }

    long deriveDatagramMicros(long seed, int hostIndex) {
        double exponent = new SplittableRandom(SeedMixer.deriveSeed(~seed, hostIndex)).nextDouble() - 0.5;
        return Math.round(datagramMicros * StrictMath.pow(SPEED_RATIO, exponent));
    }
}
