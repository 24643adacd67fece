package net.redwater.netdb.testbed.driver;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import net.redwater.netdb.core.runtime.Metrics;
import net.redwater.netdb.testbed.history.HostHistory;
import net.redwater.netdb.testbed.history.ProcessorSample;
import net.redwater.netdb.testbed.plan.Plan;
import net.redwater.netdb.testbed.plan.PlannedRouter;

/** Takes the routers of one host through setup, warmup, the measured part and the drain. */
public final class ScenarioDriver {
    private static final long SECOND_MICROS = 1_000_000;
    private static final long PROGRESS_INTERVAL_MICROS = 5 * SECOND_MICROS;

    /** The setup is abandoned once it is past its planned end and no further service was saved for this long. */
    private static final long SETUP_STALL_TIMEOUT_MICROS = 60 * SECOND_MICROS;

    private final Plan plan;
    private final ScenarioHost host;
    private final Consumer<String> progress;
    private final RunContext context;
    private final List<RouterAgent> agents = new ArrayList<>();
    private int localServiceCount;
    private long nextTickMicros = Plan.START_MICROS + SECOND_MICROS;
    private Consumer<HostHistory> checkpoint = history -> {};

    /** Creates the agents of the host's routers. {@code progress} gets a line of text every few seconds of the run. */
    public ScenarioDriver(Plan plan, ScenarioHost host, NodeCustomizer customizer, Consumer<String> progress) {
        this.plan = plan;
        this.host = host;
        this.progress = progress;
        context = new RunContext(plan, new HostHistory(host::getTimeMicros), customizer);
        for (PlannedRouter router : plan.getRouters()) {
            if (host.isLocal(router.index())) {
                agents.add(new RouterAgent(context, router, host.createRouterHost(router.index())));
                localServiceCount += plan.getHostedServices(router.index()).length;
                if (host.isImpaired(router.index())) {
                    context.history.markImpaired(router.index());
                }
            }
        }
    }

    /** Has {@code checkpoint} called once a second on the driver's thread, possibly while the routers are running. */
    public void setCheckpoint(Consumer<HostHistory> checkpoint) {
        this.checkpoint = checkpoint;
    }

    /** Returns the counters of the local routers. Each may be read only on its router's thread. */
    public Map<Integer, Metrics> getMetricsByRouterIndex() {
        return agents.stream().collect(Collectors.toMap(RouterAgent::getRouterIndex, RouterAgent::getMetrics));
    }

    /**
     * Runs the scenario to its end and stops the host.
     *
     * @throws SetupFailedException if some service is never saved, unless the setup has a fixed duration
     */
    public RunResult run() {
        RunTimeline timeline;
        try {
            timeline = runSetup();
            runPhase("warmup", timeline.measuredStartMicros());
            long startCpuMicros = host.getCpuMicros();
            runPhase("measuring", timeline.getMeasuredEndMicros());
            context.history.setCpuMicros(host.getCpuMicros() - startCpuMicros);
            runPhase("draining", timeline.getRunEndMicros());
        } finally {
            host.stop();
        }
        return new RunResult(plan, timeline.measuredStartMicros(), context.history, sumCounters());
    }

    private RunTimeline runSetup() {
        RunTimeline fixedTimeline =
                plan.getSetup().isFixed() ? announceTimeline(plan.getSetup().getDurationMillis()) : null;
        agents.forEach(RouterAgent::start);
        RunTimeline timeline = fixedTimeline != null ? fixedTimeline : announceTimeline(runUntilServicesSaved());
        boolean rejoining = host.getTimeMicros() > timeline.getWarmupStartMicros();
        runPhase("setup", timeline.getWarmupStartMicros());
        if (!rejoining && context.savedServiceCount.sum() < localServiceCount) {
            progress.accept("warning: the fixed setup time is over with only " + describeSavedServices());
        }
        return timeline;
    }

    /** Returns the duration of the setup in milliseconds, which leaves the agents time to learn of its end. */
    private long runUntilServicesSaved() {
        long timeMicros = Plan.START_MICROS;
        long lastProgressMicros = timeMicros + plan.getSetup().getDurationMillis() * 1000;
        for (long savedCount = 0; savedCount < localServiceCount; savedCount = context.savedServiceCount.sum()) {
            if (timeMicros > lastProgressMicros + SETUP_STALL_TIMEOUT_MICROS) {
                throw new SetupFailedException("the setup has stalled with " + describeSavedServices() + " after "
                        + context.publishCounts.describeCounts("publishes"));
            }
            timeMicros += SECOND_MICROS;
            runPhase("setup", timeMicros);
            if (context.savedServiceCount.sum() > savedCount) {
                lastProgressMicros = Math.max(lastProgressMicros, timeMicros);
            }
        }
        return (host.getTimeMicros() + RouterAgent.TIMELINE_POLL_INTERVAL_MICROS - Plan.START_MICROS) / 1000;
    }

    private RunTimeline announceTimeline(long setupMillis) {
        RunTimeline timeline = RunTimeline.afterSetup(plan.getScenario(), setupMillis);
        context.setTimeline(timeline);
        return timeline;
    }

    private void runPhase(String phaseName, long endMicros) {
        for (; nextTickMicros <= endMicros; nextTickMicros += SECOND_MICROS) {
            if (nextTickMicros >= host.getTimeMicros()) {
                host.runUntil(nextTickMicros);
                context.history.addProcessorSample(new ProcessorSample(nextTickMicros, host.sampleProcessors()));
                checkpoint.accept(context.history);
                if (nextTickMicros % PROGRESS_INTERVAL_MICROS == 0) {
                    reportProgress(phaseName);
                }
            }
        }
        host.runUntil(endMicros);
    }

    private void reportProgress(String phaseName) {
        RunTimeline timeline = context.findTimeline();
        progress.accept(String.format(
                Locale.ROOT,
                "%4d s of %s, %s: %s, %s, %s%s",
                (nextTickMicros - Plan.START_MICROS) / SECOND_MICROS,
                timeline == null
                        ? "?"
                        : String.valueOf((timeline.getRunEndMicros() - Plan.START_MICROS) / SECOND_MICROS),
                phaseName,
                describeSavedServices(),
                context.publishCounts.describeCounts("publishes"),
                context.lookupCounts.describeCounts("lookups"),
                host.describeLoad().map("; "::concat).orElse("")));
    }

    private String describeSavedServices() {
        return context.savedServiceCount + " of " + localServiceCount + " services saved";
    }

    private SortedMap<String, Long> sumCounters() {
        SortedMap<String, Long> sums = new TreeMap<>();
        for (RouterAgent agent : agents) {
            agent.getMetrics()
                    .getCounters()
                    .forEach(counter -> sums.merge(counter.getName(), counter.getValue(), Long::sum));
        }
        return sums;
    }
}
