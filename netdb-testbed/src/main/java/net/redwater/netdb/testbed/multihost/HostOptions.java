package net.redwater.netdb.testbed.multihost;

import net.redwater.netdb.testbed.driver.NodeCustomizer;

/**
 * The settings that depend on a host's hardware and not on the scenario.
 *
 * @param timerResolutionMillis 1 by default, because coarser timers add to the measured latency. Use 10 on small virtual
 *     machines, where it saves about a sixth of the processor time; see journal/real-machines.md
 * @param customizer applies to every local router
 */
public record HostOptions(int eventLoopCount, int timerResolutionMillis, NodeCustomizer customizer) {
    /** Coarser timers would delay acknowledgments beyond the margin of a link's retransmission timeout. */
    private static final int MAX_TIMER_RESOLUTION_MILLIS = 20;

    public HostOptions {
        if (timerResolutionMillis < 1 || timerResolutionMillis > MAX_TIMER_RESOLUTION_MILLIS) {
            throw new IllegalArgumentException("timerResolutionMillis is " + timerResolutionMillis + ", expected 1 to "
                    + MAX_TIMER_RESOLUTION_MILLIS);
        }
    }
}
