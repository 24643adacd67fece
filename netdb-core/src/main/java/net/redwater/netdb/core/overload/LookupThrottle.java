package net.redwater.netdb.core.overload;

import java.util.Arrays;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.LookupFilter;

/**
 * Has the transport discard most of the lookups that a full {@link HandshakeQueue} would refuse. At 10 times the capacity,
 * merely receiving them would take a third of the processor. A surplus is let through, so that the queues stay full and
 * their sources keep getting {@code BUSY}.
 */
final class LookupThrottle {
    static final long INTERVAL_MILLIS = 50;

    private static final double TARGET_ARRIVALS_PER_ACCEPTED_TASK = 1.25;
    private static final double MAX_INCREASE_FACTOR = 2;
    private static final double MIN_PASS_PROBABILITY = 1.0 / 64;

    private final Environment environment;
    private final boolean portsIgnored;
    private final double[] passProbabilities = new double[LookupFilter.BUCKET_COUNT];
    private final int[] arrivalCounts = new int[LookupFilter.BUCKET_COUNT];
    private final int[] acceptedCounts = new int[LookupFilter.BUCKET_COUNT];
    private boolean active;

    LookupThrottle(Environment environment, boolean portsIgnored) {
        this.environment = environment;
        this.portsIgnored = portsIgnored;
        Arrays.fill(passProbabilities, 1);
    }

    void recordArrival(int bucketIndex, boolean accepted) {
        if (active) {
            arrivalCounts[bucketIndex]++;
            acceptedCounts[bucketIndex] += accepted ? 1 : 0;
        } else if (!accepted) {
            active = true;
            environment.scheduler().schedule(INTERVAL_MILLIS, this::updateFilter);
        }
    }

    private void updateFilter() {
        active = false;
        for (int index = 0; index < passProbabilities.length; index++) {
            double factor = acceptedCounts[index] == arrivalCounts[index]
                    ? MAX_INCREASE_FACTOR
                    : TARGET_ARRIVALS_PER_ACCEPTED_TASK * acceptedCounts[index] / arrivalCounts[index];
            passProbabilities[index] = Math.max(MIN_PASS_PROBABILITY, Math.min(1, passProbabilities[index] * factor));
            active |= passProbabilities[index] < 1;
        }
        Arrays.fill(arrivalCounts, 0);
        Arrays.fill(acceptedCounts, 0);
        environment.transport().setLookupFilter(new LookupFilter(portsIgnored, passProbabilities.clone()));
        if (active) {
            environment.scheduler().schedule(INTERVAL_MILLIS, this::updateFilter);
        }
    }
}
