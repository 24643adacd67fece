package net.redwater.netdb.testbed.driver;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.LongStream;
import net.redwater.netdb.core.document.SignedDocument;
import net.redwater.netdb.core.document.SubmissionResult;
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
    private final PlannedRouter planned;
    private final RouterHost host;
    private final List<Fault> faults;
    private final ScenarioRouter router;
    private final List<ServiceAgent> services;

    RouterAgent(RunContext context, PlannedRouter planned, RouterHost host) {
        this.context = context;
        this.planned = planned;
        this.host = host;
        faults = context.plan.getFaults(planned.index());
        router = new ScenarioRouter(context, planned, host);
        services = Arrays.stream(context.plan.getHostedServices(planned.index()))
                .mapToObj(serviceIndex -> new ServiceAgent(context, router, serviceIndex))
                .toList();
    }

    /** Called by the driver's thread. Everything else runs on the router's. */
    void start() {
        host.start(router.getMachine()::handleDatagram, this::scheduleRun);
    }

    int getRouterIndex() {
        return planned.index();
    }

    Metrics getMetrics() {
        return router.getMachine().getMetrics();
    }

    private void scheduleRun() {
        SetupSchedule setup = context.plan.getSetup();
        boolean initial = planned.origin() == PlannedRouter.Origin.INITIAL;
        long timeMicros = Plan.START_MICROS + (initial ? setup.getRouterStartMillis(planned.index()) * 1000 : 0);
        if (initial && !planned.isFloodfill() && !setup.isFixed()) {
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
                && beginMillis > planned.joinMillis()) {
            router.markRestarted();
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
        scheduleBackups(timeline, beginMillis);
        LongStream.concat(
                        Arrays.stream(context.plan.getTransitionTimes(planned.index())),
                        context.plan.getAgedSybils().keySet().stream().mapToLong(Long::longValue))
                .filter(millis -> millis > beginMillis)
                .distinct()
                .forEach(millis -> host.scheduleAt(timeline.toMicros(millis), () -> applyTransition(millis)));
        if (planned.isFloodfill()) {
            // Staggered, so that the snapshots of a host do not show up as a latency spike.
            int floodfillCount = context.plan.getInitialTable().size();
            long offsetMicros = SNAPSHOT_INTERVAL_MICROS * (planned.index() % floodfillCount) / floodfillCount;
            scheduleSnapshots(Math.max(host.getTimeMicros(), timeline.getWarmupStartMicros()) + offsetMicros);
            host.scheduleAt(timeline.getRunEndMicros() - FINAL_SNAPSHOT_LEAD_MICROS, this::recordSnapshot);
        }
        if (planned.index() == context.plan.getSubmitterIndex()) {
            context.plan
                    .getDocuments()
                    .getSubmissions()
                    .forEach((millis, document) ->
                            host.scheduleAt(timeline.toMicros(millis), () -> submitDocument(document)));
        }
        services.forEach(service -> service.applyTimeline(timeline));
        context.plan
                .getRetiredKeyUses(planned.index())
                .forEach(use -> new RetiredKeyAgent(context, router, use, timeline).start());
        new LookupGenerator(context, planned, router, timeline).scheduleNextLookup();
    }

    /** The checker expects the change, so the run cannot continue without it. */
    private void submitDocument(SignedDocument document) {
        RouterMachine.Instance instance =
                Objects.requireNonNull(router.getMachine().findActiveInstance());
        instance.process()
                .runTask(() -> instance.node().getMembership().submitDocument(document, result -> {
                    if (!(result instanceof SubmissionResult.Saved)) {
                        throw new IllegalStateException("change_parameters gave " + result);
                    }
                }));
    }

    private void applyTransition(long millis) {
        if (millis < planned.joinMillis()) {
            return;
        }
        router.applyState(FaultState.compute(faults, millis));
        // An aged Sybil starts from the initial table, which also lacks the Sybils that arrived before it.
        boolean needsEarlierSybils = millis == planned.joinMillis() && planned.isEstablishedOnArrival();
        context.plan
                .getAgedSybils()
                .subMap(needsEarlierSybils ? PlannedRouter.DURING_SETUP : millis, millis + 1)
                .values()
                .forEach(router::importFloodfills);
        services.forEach(ServiceAgent::resumePublishing);
        if (planned.isFloodfill()) {
            // After a crash, this shows what the disk has lost before the catch-up repairs it.
            recordSnapshot();
        }
    }

    /** Prepares each disk that a crash with {@code disk = "old"} will switch to. */
    private void scheduleBackups(RunTimeline timeline, long beginMillis) {
        Set<Integer> targetDiskIndexes = new HashSet<>();
        for (Fault fault : faults) {
            long backupMillis =
                    Math.max(fault.backupMillis(), -timeline.scenario().warmupMillis());
            int targetDiskIndex =
                    FaultState.compute(faults, fault.interval().fromMillis()).diskIndex();
            if (fault.disk() == DiskState.OLD && backupMillis > beginMillis && targetDiskIndexes.add(targetDiskIndex)) {
                int sourceDiskIndex =
                        FaultState.compute(faults, backupMillis - 1).diskIndex();
                host.scheduleAt(timeline.toMicros(backupMillis), () -> host.copyDisk(sourceDiskIndex, targetDiskIndex));
            }
        }
    }

    private void scheduleSnapshots(long timeMicros) {
        host.scheduleAt(timeMicros, () -> {
            recordSnapshot();
            scheduleSnapshots(timeMicros + SNAPSHOT_INTERVAL_MICROS);
        });
    }

    private void recordSnapshot() {
        // A router that restarts from a backup into a pause must not keep counting as a holder of later versions.
        RouterMachine.Instance instance = router.getMachine().findInstance();
        if (instance != null) {
            router.getRecorder().recordSnapshot(instance.node().getStoredRecords());
        }
    }
}
