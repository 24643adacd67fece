package net.redwater.netdb.testbed.checker;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import net.redwater.netdb.testbed.plan.Fault;
import net.redwater.netdb.testbed.plan.Group;
import net.redwater.netdb.testbed.plan.Plan;
import net.redwater.netdb.testbed.plan.PlannedRouter;
import net.redwater.netdb.testbed.report.Measurement;
import net.redwater.netdb.testbed.report.Target;
import net.redwater.netdb.testbed.scenario.DiskState;
import net.redwater.netdb.testbed.scenario.Interval;
import net.redwater.netdb.testbed.scenario.ScenarioEvent;

/** Translates a plan, whose times count from {@code measuredStartMicros}, into the checker's model. */
final class PlanTranslator {
    private final Plan plan;
    private final long measuredStartMicros;
    private final List<Group> cutOffGroups;

    PlanTranslator(Plan plan, long measuredStartMicros) {
        this.plan = plan;
        this.measuredStartMicros = measuredStartMicros;
        cutOffGroups = plan.getPartitions().stream()
                .map(partition -> getMinoritySide(plan, partition))
                .toList();
    }

    List<RouterTimeline> createTimelines() {
        return plan.getRouters().stream()
                .map(router -> new RouterTimeline(
                        router.index(),
                        plan.getRouterKey(router.index()).getPosition(),
                        getEstablishedMicros(router),
                        createFaults(router.index())))
                .toList();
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
        return new Measurement(measuredStartMicros, durationSeconds, clockAllowanceMicros, targets);
    }

    private static Target createTarget(int rank, ScenarioEvent event) {
        return new Target(
                rank,
                event instanceof ScenarioEvent.FlashCrowd,
                event.interval().fromMillis() / 1000.0,
                event.interval().untilMillis() / 1000.0);
    }

    private long getEstablishedMicros(PlannedRouter router) {
        if (!router.isFloodfill()) {
            return FaultInterval.NEVER;
        }
        if (router.origin() == PlannedRouter.Origin.INITIAL) {
            return 0;
        }
        long probationMillis = router.isEstablishedOnArrival()
                ? 0
                : plan.getNetwork().parameters().probationMillis();
        return toMicros(router.joinMillis() + probationMillis);
    }

    /** A hostile relay is no fault here: the promises allow only for faulty replicas. */
    private List<FaultInterval> createFaults(int routerIndex) {
        List<FaultInterval> faults = new ArrayList<>();
        for (Fault fault : plan.getFaults(routerIndex)) {
            switch (fault.kind()) {
                case CRASH ->
                    faults.add(createFault(
                            fault.disk() == DiskState.KEPT
                                    ? FaultInterval.Kind.UNREACHABLE
                                    : FaultInterval.Kind.DISK_LOSS,
                            fault.interval(),
                            "crashed with disk " + fault.disk()));
                case PAUSE -> faults.add(createFault(FaultInterval.Kind.UNREACHABLE, fault.interval(), "paused"));
                case HOSTILE_FLOODFILL ->
                    faults.add(createFault(
                            FaultInterval.Kind.HOSTILE, fault.interval(), "hostile in mode " + fault.mode()));
                case PARTITION, HOSTILE_RELAY -> {}
            }
        }
        for (Group group : cutOffGroups) {
            if (group.memberIndexes().get(routerIndex)) {
                faults.add(createFault(FaultInterval.Kind.UNREACHABLE, group.interval(), "cut off"));
            }
        }
        return List.copyOf(faults);
    }

    private FaultInterval createFault(FaultInterval.Kind kind, Interval interval, String description) {
        long untilMicros = interval.isPermanent() ? FaultInterval.NEVER : toMicros(interval.untilMillis());
        return new FaultInterval(kind, toMicros(interval.fromMillis()), untilMicros, description);
    }

    private long toMicros(long scenarioMillis) {
        return measuredStartMicros + scenarioMillis * 1000;
    }

    /** If a partition's group has more than half of the initial floodfills, the rest are the ones cut off (R15). */
    private static Group getMinoritySide(Plan plan, Group partition) {
        long floodfillCount = partition.memberIndexes().stream()
                .filter(index -> plan.getRouters().get(index).isEstablishedOnArrival())
                .count();
        if (2 * floodfillCount <= plan.getScenario().network().floodfillCount()) {
            return partition;
        }
        BitSet otherIndexes = (BitSet) partition.memberIndexes().clone();
        otherIndexes.flip(0, plan.getRouters().size());
        return new Group(partition.interval(), otherIndexes);
    }
}
