package net.redwater.netdb.testbed.checker;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.LongStream;
import net.redwater.netdb.core.attestation.KeyCapacity;
import net.redwater.netdb.core.record.RecordType;
import net.redwater.netdb.testbed.history.KeyId;
import net.redwater.netdb.testbed.history.Operation;
import net.redwater.netdb.testbed.hostile.MisbehaviorMode;
import net.redwater.netdb.testbed.plan.Fault;
import net.redwater.netdb.testbed.plan.Group;
import net.redwater.netdb.testbed.plan.Plan;
import net.redwater.netdb.testbed.plan.PlannedRouter;
import net.redwater.netdb.testbed.plan.Workload;
import net.redwater.netdb.testbed.report.Measurement;
import net.redwater.netdb.testbed.report.Target;
import net.redwater.netdb.testbed.scenario.Interval;
import net.redwater.netdb.testbed.scenario.NetworkSettings;
import net.redwater.netdb.testbed.scenario.Scenario;
import net.redwater.netdb.testbed.scenario.ScenarioEvent;

/** Translates a plan, whose times count from {@code measuredStartMicros}, into the checker's model. */
final class PlanTranslator {
    private final Plan plan;
    private final long measuredStartMicros;
    private final List<Group> cutOffGroups;
    private final ClockFaultTranslator clockFaults;

    PlanTranslator(Plan plan, long measuredStartMicros) {
        this.plan = plan;
        this.measuredStartMicros = measuredStartMicros;
        clockFaults = new ClockFaultTranslator(plan, this::toPeriod);
        BitSet floodfillIndexes = new BitSet();
        plan.getRouters()
                .forEach(router -> floodfillIndexes.set(
                        router.index(), router.isFloodfill() && router.origin() == PlannedRouter.Origin.INITIAL));
        cutOffGroups = PartitionResolver.findCutOffGroups(
                plan.getPartitions(), plan.getRouters().size(), floodfillIndexes);
    }

    List<RouterTimeline> createTimelines(IntPredicate isImpaired) {
        return plan.getRouters().stream()
                .map(router -> createTimeline(router, isImpaired.test(router.index())))
                .toList();
    }

    Topology createTopology() {
        return new Topology(
                plan.getPartitions().stream()
                        .map(group -> new Topology.Partition(toPeriod(group.interval()), group.memberIndexes()))
                        .toList(),
                routerIndex -> getJoinMicros(plan.getRouters().get(routerIndex)),
                routerIndex -> plan.getRouters().get(routerIndex).isFirewalled());
    }

    AdmissionDelay createAdmissionDelay(long probationMillis) {
        return new AdmissionDelay(
                probationMillis * 1000, 2 * plan.getScenario().network().clockSkewMillis() * 1000);
    }

    ClockBounds createClockBounds() {
        NetworkSettings network = plan.getScenario().network();
        return new ClockBounds(
                network.clockSkewMillis(),
                network.maxClockSkewMillis() + network.clockSkewMillis(),
                plan.getDocuments().getMaxLifetimeMillis(RecordType.SERVICE),
                plan.getNetwork().parameters().getMaxRetentionMillis());
    }

    OfferedLoad createOfferedLoad() {
        Scenario scenario = plan.getScenario();
        long rampEndMillis = Math.round((Workload.WARMUP_RAMP_SHARE - 1) * scenario.warmupMillis());
        return new OfferedLoad(
                toPeriod(new Interval(rampEndMillis, scenario.durationMillis())),
                timeMicros -> plan.getWorkload()
                        .getPeakFactor(
                                Math.floorDiv(timeMicros - measuredStartMicros, 1000),
                                scenario.network().floodfillCount()),
                routerIndex -> getUplinkBytesPerSecond(plan.getRouters().get(routerIndex)),
                this::isKeyHot);
    }

    private boolean isKeyHot(Operation lookup) {
        return lookup.key().kind() == KeyId.Kind.SERVICE
                && plan.getWorkload()
                                .computeServiceLookupRate(
                                        lookup.key().index(),
                                        Math.floorDiv(lookup.scheduledMicros() - measuredStartMicros, 1000))
                        > new KeyCapacity(() -> Double.POSITIVE_INFINITY).getDirectRate();
    }

    private long getUplinkBytesPerSecond(PlannedRouter router) {
        long limit = 1000L * router.createConfig(plan.getScenario().network()).bandwidthKbytesPerSecond();
        return router.uplinkBytesPerSecond() > 0 ? Math.min(limit, router.uplinkBytesPerSecond()) : limit;
    }

    Measurement createMeasurement(long clockAllowanceMicros) {
        List<Target> targets = new ArrayList<>();
        for (ScenarioEvent event : plan.getScenario().events()) {
            if (event instanceof ScenarioEvent.Sybil sybil) {
                sybil.targetRanks().forEach(rank -> targets.add(createTarget(rank, event)));
            } else if (event instanceof ScenarioEvent.FlashCrowd crowd) {
                targets.add(createTarget(crowd.targetRank(), event));
            }
        }
        int durationSeconds = (int) Math.ceil(plan.getScenario().durationMillis() / 1000.0);
        return new Measurement(measuredStartMicros, durationSeconds, clockAllowanceMicros, targets)
                .splitAtEvents(plan.getScenario().events());
    }

    private static Target createTarget(int rank, ScenarioEvent event) {
        return new Target(
                rank,
                event instanceof ScenarioEvent.FlashCrowd,
                event.interval().fromMillis() / 1000.0,
                event.interval().untilMillis() / 1000.0);
    }

    private RouterTimeline createTimeline(PlannedRouter router, boolean impaired) {
        List<FaultInterval> faults = createFaults(router.index(), impaired);
        return new RouterTimeline(
                router.index(),
                plan.getRouterKey(router.index()).getPosition(),
                boundOptIn(router),
                boundAdmission(router, faults),
                faults);
    }

    /** A floodfill that serves probation reads its opt-in time from its own clock, at some time before its admission. */
    private Period boundOptIn(PlannedRouter router) {
        if (router.isEstablishedOnArrival()) {
            return Period.at(router.optInTimeMillis() * 1000);
        }
        long joinMicros = getJoinMicros(router) + router.clockOffsetMillis() * 1000;
        return new Period(joinMicros, joinMicros + createAdmissionDelay(0).getMaxMicros());
    }

    private Period boundAdmission(PlannedRouter router, List<FaultInterval> faults) {
        if (!router.isFloodfill()) {
            return Period.at(FaultInterval.NEVER);
        }
        if (router.isEstablishedOnArrival()) {
            return Period.at(getJoinMicros(router));
        }
        return createAdmissionDelay(plan.getScenario().network().probationMillis())
                .boundAdmission(getJoinMicros(router), FaultInterval.mergeOutages(faults));
    }

    private long getJoinMicros(PlannedRouter router) {
        return router.origin() == PlannedRouter.Origin.INITIAL ? 0 : toMicros(router.joinMillis());
    }

    /** A hostile relay is no fault here: the promises allow only for faulty replicas. */
    private List<FaultInterval> createFaults(int routerIndex, boolean impaired) {
        List<FaultInterval> faults = new ArrayList<>();
        if (impaired) {
            faults.add(new FaultInterval(
                    FaultInterval.Kind.IMPAIRED, Plan.START_MICROS, FaultInterval.NEVER, "on an impaired host"));
        }
        for (Fault fault : plan.getFaults(routerIndex)) {
            switch (fault.kind()) {
                case CRASH -> faults.add(translateCrash(fault));
                case PAUSE -> faults.add(createFault(FaultInterval.Kind.PAUSED, fault.interval(), "paused"));
                case OPT_OUT -> faults.addAll(translateOptOut(fault.interval()));
                case SUSPEND -> faults.add(clockFaults.translateSuspend(fault));
                case CLOCK_STEP -> faults.addAll(clockFaults.translateStep(fault));
                case HOSTILE_FLOODFILL ->
                    faults.add(createFault(
                            fault.mode() == MisbehaviorMode.ACK_AND_DROP || fault.mode() == MisbehaviorMode.MIXED
                                    ? FaultInterval.Kind.DISCARDING
                                    : FaultInterval.Kind.HOSTILE,
                            fault.interval(),
                            "hostile in mode " + fault.mode()));
                case PARTITION, HOSTILE_RELAY -> {}
            }
        }
        faults.addAll(clockFaults.findReplayWindows(routerIndex));
        for (Group group : cutOffGroups) {
            if (group.memberIndexes().get(routerIndex)) {
                faults.add(createFault(FaultInterval.Kind.CUT_OFF, group.interval(), "cut off"));
            }
        }
        faults.sort(Comparator.comparingLong(FaultInterval::fromMicros));
        return List.copyOf(faults);
    }

    private FaultInterval translateCrash(Fault crash) {
        FaultInterval.Kind kind = switch (crash.disk()) {
            case KEPT -> FaultInterval.Kind.CRASHED;
            case OLD -> FaultInterval.Kind.ROLLBACK;
            case EMPTY -> FaultInterval.Kind.DISK_LOSS;
        };
        Period period = toPeriod(crash.interval());
        long backupMicros = kind == FaultInterval.Kind.ROLLBACK
                ? toMicros(Math.max(crash.backupMillis(), -plan.getScenario().warmupMillis()))
                : 0;
        return new FaultInterval(
                kind, period.fromMicros(), period.untilMicros(), "crashed with disk " + crash.disk(), 0, backupMicros);
    }

    private List<FaultInterval> translateOptOut(Interval interval) {
        List<FaultInterval> faults =
                new ArrayList<>(List.of(createFault(FaultInterval.Kind.OPTED_OUT, interval, "opted out")));
        LongStream.of(interval.fromMillis(), interval.untilMillis())
                .filter(millis -> millis != Interval.NEVER)
                .forEach(millis -> faults.add(createFault(
                        FaultInterval.Kind.CRASHED, new Interval(millis, millis + 1), "restarted with another role")));
        return faults;
    }

    private FaultInterval createFault(FaultInterval.Kind kind, Interval interval, String description) {
        Period period = toPeriod(interval);
        return new FaultInterval(kind, period.fromMicros(), period.untilMicros(), description);
    }

    private Period toPeriod(Interval interval) {
        return new Period(
                toMicros(interval.fromMillis()),
                interval.isPermanent() ? FaultInterval.NEVER : toMicros(interval.untilMillis()));
    }

    private long toMicros(long scenarioMillis) {
        return measuredStartMicros + scenarioMillis * 1000;
    }
}
