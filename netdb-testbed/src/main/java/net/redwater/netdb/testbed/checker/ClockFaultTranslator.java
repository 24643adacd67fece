package net.redwater.netdb.testbed.checker;

import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import net.redwater.netdb.testbed.history.Operation;
import net.redwater.netdb.testbed.plan.Fault;
import net.redwater.netdb.testbed.plan.Plan;
import net.redwater.netdb.testbed.plan.PlannedRouter;
import net.redwater.netdb.testbed.scenario.Interval;
import net.redwater.netdb.testbed.scenario.NetworkSettings;

/** Decides which faults a plan's clock steps are. A step within the tolerated skew is none unless many floodfills share it. */
final class ClockFaultTranslator {
    /** Two polls replace most of the samples from which a router estimates the floodfills' median time. */
    private static final long MEDIAN_LAG_MILLIS = 50_000;

    private final Plan plan;
    private final Function<Interval, Period> periodConverter;

    ClockFaultTranslator(Plan plan, Function<Interval, Period> periodConverter) {
        this.plan = plan;
        this.periodConverter = periodConverter;
    }

    List<FaultInterval> translateStep(Fault step) {
        long stepMillis = step.clockStepMillis();
        if (!isTolerated(step)) {
            return List.of(createFault(FaultInterval.Kind.WRONG_CLOCK, step.interval(), "clock stepped", stepMillis));
        }
        long advanceMillis = getAdvanceTimeMillis(step);
        return advanceMillis != Interval.NEVER
                        && isShared(advanceMillis, other -> getAdvanceTimeMillis(other) == advanceMillis)
                ? List.of(createFault(
                        FaultInterval.Kind.APPARENT_SUSPEND,
                        new Interval(advanceMillis, advanceMillis),
                        "clock advanced",
                        Math.abs(stepMillis)))
                : List.of();
    }

    /** The router sees the end of a suspend as a forward step of its system clock. */
    FaultInterval translateSuspend(Fault suspend) {
        Period period = periodConverter.apply(suspend.interval());
        return new FaultInterval(
                FaultInterval.Kind.PAUSED,
                period.fromMicros(),
                period.untilMicros(),
                "suspended",
                (period.untilMicros() - period.fromMicros()) / 1000);
    }

    /** Returns when a restarted floodfill may refuse queries that are dated by a median which is behind its own (R13). */
    List<FaultInterval> findReplayWindows(int routerIndex) {
        if (!plan.getRouters().get(routerIndex).isFloodfill()) {
            return List.of();
        }
        return plan.getFaults(routerIndex).stream()
                .filter(fault ->
                        fault.kind() == Fault.Kind.CRASH && !fault.interval().isPermanent())
                .flatMap(crash -> findReplayWindows(crash.interval().untilMillis()).stream())
                .toList();
    }

    private List<FaultInterval> findReplayWindows(long restartMillis) {
        return plan.getRouters().stream()
                .flatMap(router -> plan.getFaults(router.index()).stream())
                .filter(step -> step.kind() == Fault.Kind.CLOCK_STEP && isTolerated(step))
                .map(step -> new Step(step.interval(), step.clockStepMillis()))
                .distinct()
                .filter(step -> step.findReplayWindow(restartMillis).untilMillis()
                                > step.findReplayWindow(restartMillis).fromMillis()
                        && LongStream.of(
                                        step.interval().fromMillis(),
                                        step.findReplayWindow(restartMillis).fromMillis())
                                .anyMatch(timeMillis -> isShared(
                                        timeMillis, other -> other.interval().equals(step.interval()))))
                .map(step -> createFault(
                        FaultInterval.Kind.REPLAY_WINDOW,
                        step.findReplayWindow(restartMillis),
                        "restarted while clocks differ",
                        Math.abs(step.stepMillis())))
                .toList();
    }

    private record Step(Interval interval, long stepMillis) {
        Interval findReplayWindow(long restartMillis) {
            long untilMillis = restartMillis + Math.abs(stepMillis);
            return new Interval(
                    Math.max(restartMillis, interval.fromMillis()),
                    interval.isPermanent()
                            ? untilMillis
                            : Math.min(untilMillis, interval.untilMillis() + MEDIAN_LAG_MILLIS));
        }
    }

    /**
     * Returns whether {@code step}, with the router's steps that overlap it, leaves its clock within the tolerated skew, and is too
     * small to make a record expire during its publish.
     */
    private boolean isTolerated(Fault step) {
        long totalMillis = plan.getFaults(step.routerIndex()).stream()
                .filter(other -> other.interval().contains(step.interval().fromMillis())
                        || step.interval().contains(other.interval().fromMillis()))
                .mapToLong(other -> Math.abs(other.clockStepMillis()))
                .sum();
        NetworkSettings network = plan.getScenario().network();
        long lifetimeMillis = plan.getScenario().load().getServiceLifetimeMillis() - Operation.DEADLINE_MICROS / 1000;
        return totalMillis + 2 * network.clockSkewMillis() <= Math.min(network.maxClockSkewMillis(), lifetimeMillis);
    }

    /** Returns when {@code step} advances the clock: at its start if it is forward, and otherwise when it is undone. */
    private static long getAdvanceTimeMillis(Fault step) {
        return step.clockStepMillis() > 0
                ? step.interval().fromMillis()
                : step.interval().untilMillis();
    }

    /** A third of the floodfills that reply at {@code timeMillis} are the median of a router's sample now and then. */
    private boolean isShared(long timeMillis, Predicate<Fault> stepFilter) {
        List<List<Fault>> replyingFaults = plan.getRouters().stream()
                .filter(router -> router.isFloodfill() && router.origin() == PlannedRouter.Origin.INITIAL)
                .map(router -> plan.getFaults(router.index()))
                .filter(faults -> faults.stream().noneMatch(fault -> isSilencing(fault, timeMillis)))
                .toList();
        long steppedCount = replyingFaults.stream()
                .filter(faults -> faults.stream()
                        .anyMatch(fault -> fault.kind() == Fault.Kind.CLOCK_STEP && stepFilter.test(fault)))
                .count();
        return steppedCount > 0 && 3 * steppedCount >= replyingFaults.size();
    }

    private static boolean isSilencing(Fault fault, long timeMillis) {
        return switch (fault.kind()) {
            case CRASH, PAUSE, SUSPEND, PARTITION -> fault.interval().contains(timeMillis);
            case CLOCK_STEP, OPT_OUT, HOSTILE_FLOODFILL, HOSTILE_RELAY -> false;
        };
    }

    private FaultInterval createFault(FaultInterval.Kind kind, Interval interval, String cause, long stepMillis) {
        Period period = periodConverter.apply(interval);
        return new FaultInterval(
                kind, period.fromMicros(), period.untilMicros(), cause + " by " + stepMillis + " ms", stepMillis);
    }
}
