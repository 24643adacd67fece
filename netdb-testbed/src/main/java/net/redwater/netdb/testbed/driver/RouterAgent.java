package net.redwater.netdb.testbed.driver;

import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import net.redwater.netdb.core.runtime.Metrics;
import net.redwater.netdb.testbed.plan.Fault;
import net.redwater.netdb.testbed.plan.Plan;
import net.redwater.netdb.testbed.plan.PlannedRouter;
import net.redwater.netdb.testbed.plan.SetupSchedule;
import net.redwater.netdb.testbed.scenario.DiskState;

/** Executes one router's part of the plan: its start, its faults, its load and its snapshots. */
final class RouterAgent {
    /** The driver announces the timeline at least this long before the warmup. */
    static final long TIMELINE_POLL_INTERVAL_MICROS = 1_000_000;

    private static final long SNAPSHOT_INTERVAL_MICROS = 10_000_000;
    private static final long FINAL_SNAPSHOT_LEAD_MICROS = 500_000;

    private final RunContext context;
    private final PlannedRouter router;
    private final RouterHost host;
    private final List<Fault> faults;
    private final RouterMachine machine;
    private final List<ServiceAgent> services;

    RouterAgent(RunContext context, PlannedRouter router, RouterHost host) {
        this.context = context;
        this.router = router;
        this.host = host;
        faults = context.plan.getFaults(router.index());
        machine = new RouterMachine(context, router, host);
        services = Arrays.stream(context.plan.getHostedServices(router.index()))
                .mapToObj(serviceIndex -> new ServiceAgent(context, machine, serviceIndex))
                .toList();
    }

    /** Called by the driver's thread. Everything else runs on the router's. */
    void start() {
        host.start(machine::handleDatagram, this::scheduleRun);
    }

    Metrics getMetrics() {
        return machine.getMetrics();
    }

    private void scheduleRun() {
        SetupSchedule setup = context.plan.getSetup();
        boolean initial = router.origin() == PlannedRouter.Origin.INITIAL;
        long timeMicros = Plan.START_MICROS + (initial ? setup.getRouterStartMillis(router.index()) * 1000 : 0);
        if (initial && !router.isFloodfill()) {
            SetupPacer.scheduleStep(setup, host, timeMicros, this::beginRun);
        } else {
            host.scheduleAt(timeMicros, this::beginRun);
        }
    }

    /** A host process that was restarted begins in mid-run, and skips the transitions that it has missed. */
    private void beginRun() {
        RunTimeline timeline = context.findTimeline();
        long beginMillis =
                timeline == null ? PlannedRouter.DURING_SETUP : timeline.toScenarioMillis(host.getTimeMicros());
        if (timeline != null
                && host.getTimeMicros() > timeline.getWarmupStartMicros()
                && beginMillis > router.joinMillis()) {
            machine.markRestarted();
        }
        applyTransition(beginMillis);
        services.forEach(ServiceAgent::start);
        pollTimeline(beginMillis);
    }

    private void pollTimeline(long beginMillis) {
        RunTimeline timeline = context.findTimeline();
        if (timeline == null) {
            host.scheduleAt(host.getTimeMicros() + TIMELINE_POLL_INTERVAL_MICROS, () -> pollTimeline(beginMillis));
            return;
        }
        if (timeline.toMicros(beginMillis) < timeline.getWarmupStartMicros()) {
            host.scheduleAt(timeline.getWarmupStartMicros(), this::createBackups);
        }
        LongStream.concat(
                        Arrays.stream(context.plan.getTransitionTimes(router.index())),
                        context.plan.getAgedSybils().keySet().stream().mapToLong(Long::longValue))
                .filter(millis -> millis > beginMillis)
                .distinct()
                .forEach(millis -> host.scheduleAt(timeline.toMicros(millis), () -> applyTransition(millis)));
        if (router.isFloodfill()) {
            // Staggered, so that the snapshots of a host do not show up as a latency spike.
            int floodfillCount = context.plan.getInitialTable().size();
            long offsetMicros = SNAPSHOT_INTERVAL_MICROS * (router.index() % floodfillCount) / floodfillCount;
            scheduleSnapshots(Math.max(host.getTimeMicros(), timeline.getWarmupStartMicros()) + offsetMicros);
            host.scheduleAt(timeline.getRunEndMicros() - FINAL_SNAPSHOT_LEAD_MICROS, this::recordSnapshot);
        }
        services.forEach(service -> service.applyTimeline(timeline));
        new LookupGenerator(context, router, machine, timeline).scheduleNextLookup();
    }

    private void applyTransition(long millis) {
        if (millis < router.joinMillis()) {
            return;
        }
        machine.applyState(FaultState.compute(faults, millis));
        // An aged Sybil starts from the initial table, which also lacks the Sybils that arrived before it.
        boolean needsEarlierSybils = millis == router.joinMillis() && router.isEstablishedOnArrival();
        context.plan
                .getAgedSybils()
                .subMap(needsEarlierSybils ? PlannedRouter.DURING_SETUP : millis, millis + 1)
                .values()
                .forEach(machine::importFloodfills);
        services.forEach(ServiceAgent::resumePublishing);
        if (router.isFloodfill()) {
            // After a crash, this shows what the disk has lost before the catch-up repairs it.
            recordSnapshot();
        }
    }

    /** Prepares each disk that a crash with {@code disk = "old"} will switch to. */
    private void createBackups() {
        faults.stream()
                .filter(fault -> fault.disk() == DiskState.OLD)
                .mapToInt(fault -> FaultState.compute(faults, fault.interval().fromMillis())
                        .diskIndex())
                .distinct()
                .forEach(diskIndex -> host.copyDisk(0, diskIndex));
    }

    private void scheduleSnapshots(long timeMicros) {
        host.scheduleAt(timeMicros, () -> {
            recordSnapshot();
            scheduleSnapshots(timeMicros + SNAPSHOT_INTERVAL_MICROS);
        });
    }

    private void recordSnapshot() {
        RouterMachine.Instance instance = machine.findActiveInstance();
        if (instance != null) {
            machine.getRecorder().recordSnapshot(instance.node().getStoredRecords());
        }
    }
}
