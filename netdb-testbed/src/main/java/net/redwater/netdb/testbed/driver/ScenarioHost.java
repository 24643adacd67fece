package net.redwater.netdb.testbed.driver;

import java.util.List;
import java.util.Optional;
import net.redwater.netdb.testbed.history.ProcessorSample;

/** The threads, network and disks on which a scenario runs. Called by the one thread that runs the driver. */
public interface ScenarioHost {
    /** Returns true time, which is {@link net.redwater.netdb.testbed.plan.Plan#START_MICROS} when the run starts. */
    long getTimeMicros();

    /** Returns whether this host runs the router at {@code routerIndex}. */
    default boolean isLocal(int routerIndex) {
        return true;
    }

    /** Returns whether the router at {@code routerIndex} runs on a simulated machine that is too slow or lacks links. */
    default boolean isImpaired(int routerIndex) {
        return false;
    }

    /** Called once for each local router, in index order, before the first {@link #runUntil}. */
    RouterHost createRouterHost(int routerIndex);

    /** Lets the routers run until {@code timeMicros}. Throws if a task of a router has thrown. */
    void runUntil(long timeMicros);

    /** Returns the CPU time that the process has used, or 0 where results must not depend on the machine. */
    default long getCpuMicros() {
        return 0;
    }

    /** Returns the load of each processor since the previous call; none if computation takes no time. */
    List<ProcessorSample.Load> sampleProcessors();

    /** Describes how busy the machine has been since the previous call, where that affects the results. */
    default Optional<String> describeLoad() {
        return Optional.empty();
    }

    /** Ends the run. Afterwards no task runs, and the caller may read the state of all routers. */
    void stop();
}
