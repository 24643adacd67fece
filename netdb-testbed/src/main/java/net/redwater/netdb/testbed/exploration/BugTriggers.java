package net.redwater.netdb.testbed.exploration;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import net.redwater.netdb.core.routing.ReplicaGroups;
import net.redwater.netdb.testbed.history.Operation;
import net.redwater.netdb.testbed.history.Outcome;
import net.redwater.netdb.testbed.plan.Fault;
import net.redwater.netdb.testbed.plan.PlannedRouter;
import net.redwater.netdb.testbed.report.FindingKind;
import net.redwater.netdb.testbed.report.Violation;
import net.redwater.netdb.testbed.scenario.DiskState;

/** Decides whether one violation has both the trigger and the effect that docs/known-issues.md states for an open bug. */
final class BugTriggers {
    private static final long OBSOLETE_TABLE_MILLIS = 120_000;
    private static final long MAX_POLL_INTERVAL_MILLIS = 25_000;
    private static final long CONVERGENCE_MILLIS = 60_000;
    private static final long CLOCK_RECOVERY_MILLIS = 30_000;

    private final ObservedRun run;
    private final Violation violation;
    private final long millis;

    BugTriggers(ObservedRun run, Violation violation) {
        this.run = run;
        this.violation = violation;
        millis = run.toMillis(violation.timeMicros());
    }

    /** Most floodfills are restored, and one of them has dropped a member without a fault that it listed at its crash. */
    boolean followsRestoreThatDropsMembers() {
        boolean hasEffect = violation.kind() == FindingKind.SAVE_QUORUM
                || violation.kind() == FindingKind.PROMISE_3
                || isFailedCall(operation -> true);
        List<Fault> restores = run.getPlan().getFaults().stream()
                .filter(fault ->
                        fault.disk() == DiskState.OLD && fault.interval().untilMillis() <= millis)
                .toList();
        return hasEffect
                && 2 * restores.size() > run.getPlan().getInitialTable().size()
                && restores.stream()
                        .anyMatch(restore -> streamVolunteers().anyMatch(volunteer -> isDropped(volunteer, restore)));
    }

    /** All of the key's closest were restored, and saved a version before a floodfill with the proof returned. */
    boolean followsSaveBeforeProof() {
        return isFailedCall(operation -> run.getPlan().getFaults().stream()
                .filter(outage -> isOutage(outage)
                        && run.getPlan().getRouters().get(outage.routerIndex()).isFloodfill()
                        && outage.interval().untilMillis() <= run.toMillis(operation.endMicros()))
                .anyMatch(outage -> countClosest(
                                operation,
                                replica -> hasFault(
                                        replica,
                                        restore -> restore.disk() == DiskState.OLD
                                                && outage.interval()
                                                        .contains(restore.interval()
                                                                .untilMillis())
                                                && run.hasSave(
                                                        operation.key(),
                                                        restore.interval().untilMillis(),
                                                        outage.interval().untilMillis())))
                        == ReplicaGroups.GROUP_SIZE));
    }

    /** After a partition, the publisher lists a volunteer that joined during it, and another floodfill does not. */
    boolean followsListingByOneSide() {
        return violation.kind() == FindingKind.PUBLISH_AVAILABILITY
                && isFailedCall(publish -> publish.outcome() == Outcome.HELD_BY_SENIORS
                        && run.getPlan().getPartitions().stream()
                                .anyMatch(partition -> isWithin(
                                                partition.interval().untilMillis(), CONVERGENCE_MILLIS)
                                        && streamVolunteers()
                                                .filter(volunteer ->
                                                        partition.interval().contains(getJoinMillis(volunteer)))
                                                .anyMatch(volunteer -> isDisputed(volunteer, publish))));
    }

    /** The reader still lists a majority of replicas that have returned from a long absence, and were removed just before. */
    boolean followsReturnAfterRemoval() {
        return violation.kind() != FindingKind.PUBLISH_AVAILABILITY
                && isFailedCall(lookup -> 2
                                * countClosest(
                                        lookup, replica -> hasReturnedFromLongOutage(replica) && isJustRemoved(replica))
                        > ReplicaGroups.GROUP_SIZE);
    }

    /** A lookup begins while most floodfills are down and about to restart with empty disks. */
    boolean overlapsErasureOfFounders() {
        return violation.kind() == FindingKind.PROMISE_1
                && isFailedCall(lookup -> 2
                                * run.getPlan().getFaults().stream()
                                        .filter(fault -> fault.disk() == DiskState.EMPTY
                                                && fault.interval().fromMillis() <= millis
                                                && millis < fault.interval().untilMillis())
                                        .count()
                        > run.getPlan().getInitialTable().size());
    }

    /** A publish begins just after the end of a backward clock step that its router shared with most floodfills. */
    boolean followsSharedBackwardStep() {
        IntPredicate hasSteppedBack = routerIndex -> hasFault(
                routerIndex,
                fault ->
                        fault.clockStepMillis() < 0 && isWithin(fault.interval().untilMillis(), CLOCK_RECOVERY_MILLIS));
        return violation.kind() == FindingKind.PUBLISH_AVAILABILITY
                && isFailedCall(publish ->
                        publish.outcome() == Outcome.UNAVAILABLE && hasSteppedBack.test(publish.routerIndex()))
                && 2 * streamFloodfills().filter(hasSteppedBack).count()
                        >= streamFloodfills().count();
    }

    /** Returns whether the violation is a timely call without an answer that matches {@code filter}. */
    private boolean isFailedCall(Predicate<Operation> filter) {
        Operation operation = violation.operation();
        return operation != null
                && !operation.isAnswer()
                && (violation.kind() == FindingKind.PROMISE_1
                        || violation.kind() == FindingKind.LOOKUP_AVAILABILITY
                        || violation.kind() == FindingKind.PUBLISH_AVAILABILITY)
                && filter.test(operation);
    }

    /** Promise 3 is checked one convergence time after the save that a dropped member has missed. */
    private boolean isDropped(int memberIndex, Fault restore) {
        long earliestMillis = violation.kind() == FindingKind.PROMISE_3
                ? Math.max(restore.interval().untilMillis(), millis - CONVERGENCE_MILLIS)
                : millis;
        return run.getPlan().getFaults(memberIndex).isEmpty()
                && run.isListed(
                        memberIndex, restore.routerIndex(), restore.interval().fromMillis())
                && !(run.isListed(memberIndex, restore.routerIndex(), earliestMillis)
                        && run.isListed(memberIndex, restore.routerIndex(), millis));
    }

    private boolean isDisputed(int volunteerIndex, Operation publish) {
        return run.isScheduled(volunteerIndex, publish.routerIndex(), millis)
                && streamFloodfills().anyMatch(observer -> !run.isScheduled(volunteerIndex, observer, millis));
    }

    private boolean hasReturnedFromLongOutage(int routerIndex) {
        return hasFault(
                routerIndex,
                fault -> isOutage(fault)
                        && fault.interval().untilMillis() <= millis
                        && fault.interval().untilMillis() - fault.interval().fromMillis() > OBSOLETE_TABLE_MILLIS);
    }

    private boolean isJustRemoved(int memberIndex) {
        return streamFloodfills()
                .filter(observer -> run.getPlan().getFaults(observer).isEmpty())
                .anyMatch(observer -> run.isListed(memberIndex, observer, millis - MAX_POLL_INTERVAL_MILLIS)
                        && !run.isListed(memberIndex, observer, millis));
    }

    private boolean isWithin(long fromMillis, long durationMillis) {
        return fromMillis <= millis && millis < fromMillis + durationMillis;
    }

    private long countClosest(Operation operation, IntPredicate filter) {
        return run.streamClosest(operation, millis).filter(filter).count();
    }

    private boolean hasFault(int routerIndex, Predicate<Fault> filter) {
        return run.getPlan().getFaults(routerIndex).stream().anyMatch(filter);
    }

    private long getJoinMillis(int routerIndex) {
        return run.getPlan().getRouters().get(routerIndex).joinMillis();
    }

    private IntStream streamFloodfills() {
        return run.getFloodfills().stream().mapToInt(PlannedRouter::index);
    }

    private IntStream streamVolunteers() {
        return streamFloodfills().filter(index -> getJoinMillis(index) != PlannedRouter.DURING_SETUP);
    }

    private static boolean isOutage(Fault fault) {
        return fault.kind() == Fault.Kind.PAUSE || fault.kind() == Fault.Kind.PARTITION;
    }
}
