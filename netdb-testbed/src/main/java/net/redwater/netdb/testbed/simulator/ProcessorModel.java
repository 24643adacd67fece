package net.redwater.netdb.testbed.simulator;

import net.redwater.netdb.testbed.scenario.ProcessorSettings;

/**
 * Overrides two keys of a scenario's {@code [processor]} table, as the options of {@code scenario simulate} do.
 *
 * @param hostCount replaces {@code hosts}, unless it is 0
 * @param datagramMicros replaces {@code datagram_us}, unless it is 0
 */
public record ProcessorModel(int hostCount, int datagramMicros) {
    /** Overrides nothing. */
    public static final ProcessorModel OF_SCENARIO = new ProcessorModel(0, 0);

    public ProcessorModel {
        if (hostCount < 0) {
            throw new IllegalArgumentException("host count is " + hostCount + ", expected at least 0");
        }
        if (datagramMicros < 0) {
            throw new IllegalArgumentException(
                    "datagram cost is " + datagramMicros + " microseconds, expected at least 0");
        }
    }

    ProcessorSettings applyTo(ProcessorSettings settings) {
        return new ProcessorSettings(
                hostCount > 0 ? hostCount : settings.hostCount(),
                datagramMicros > 0 ? datagramMicros : settings.datagramMicros(),
                settings.keyAgreementMicros(),
                settings.speedRatio(),
                settings.coldFactor(),
                settings.warmupWorkMillis(),
                settings.linkTimers(),
                settings.transitMicros(),
                settings.steal(),
                settings.stalls(),
                settings.impairments());
    }
}
