package net.redwater.netdb.testbed.checker;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.testbed.history.KeyId;
import net.redwater.netdb.testbed.history.Operation;
import net.redwater.netdb.testbed.history.PublishHistory;

/** What the checker knows to be true: the scenario's routers and faults, and the publishes of all hosts. */
final class GroundTruth {
    private final List<RouterTimeline> routers;
    private final Topology topology;
    private final KeySpace keySpace;
    private final ClockBounds clockBounds;
    private final List<RouterTimeline> floodfillTimelines;

    /** Each failed call asks whether most clocks were wrong, which must not cost a pass over all routers. */
    private final List<RouterTimeline> wrongClockFloodfills;

    private final FloodfillTrie floodfills;
    private final FloodfillTrie seniors;
    private final RemovalEstimator estimator;
    private final Map<KeyId, KeyHistory> publishedKeys = new LinkedHashMap<>();

    /** {@code routers} is ordered by router index. */
    GroundTruth(
            List<RouterTimeline> routers,
            Topology topology,
            AdmissionDelay readmissionDelay,
            KeySpace keySpace,
            ClockBounds clockBounds,
            PublishHistory publishes) {
        this.topology = topology;
        this.clockBounds = clockBounds;
        estimator = new RemovalEstimator(routers, readmissionDelay, publishes.removals());
        this.routers = routers.stream()
                .map(router -> router.withAdmission(estimator.estimateAdmission(router))
                        .withOptIn(estimator.estimateOptIn(router))
                        .withRemovals(estimator.estimateRemovals(router)))
                .toList();
        this.keySpace = keySpace;
        floodfillTimelines =
                this.routers.stream().filter(RouterTimeline::isFloodfill).toList();
        wrongClockFloodfills = floodfillTimelines.stream()
                .filter(floodfill -> floodfill.hasFault(fault -> fault.kind() == FaultInterval.Kind.WRONG_CLOCK))
                .toList();
        floodfills = new FloodfillTrie(this.routers);
        seniors = new FloodfillTrie(SeniorityEstimator.estimateSeniors(this.routers));
        for (Operation publish : publishes.publishes()) {
            publishedKeys.computeIfAbsent(publish.key(), this::createKeyHistory).addPublish(publish);
        }
    }

    List<RouterTimeline> getRouters() {
        return routers;
    }

    Topology getTopology() {
        return topology;
    }

    RouterTimeline getRouter(int routerIndex) {
        return routers.get(routerIndex);
    }

    /** Returns whether the router of {@code operation} was running and reachable throughout it. */
    boolean isConnected(Operation operation) {
        return !getRouter(operation.routerIndex()).isDisconnected(operation.scheduledMicros(), operation.endMicros());
    }

    /** Returns whether half of the floodfills are silent at some time in the range, so that no router reaches a majority. */
    boolean hasMajorityOutage(long startMicros, long endMicros) {
        return estimator.findMajorityOutageTime(startMicros, endMicros) != FaultInterval.NEVER;
    }

    /** Returns whether the router of {@code operation} has a wrong clock during it, and half of the floodfills have the same step. */
    boolean sharesMajorityClockError(Operation operation) {
        Predicate<FaultInterval> isWrongClock = fault -> fault.kind() == FaultInterval.Kind.WRONG_CLOCK
                && fault.overlaps(operation.startMicros(), operation.endMicros());
        return getRouter(operation.routerIndex())
                .hasFault(isWrongClock.and(step -> areHalfOfClocksWrong(
                        operation.startMicros(),
                        floodfill -> floodfill.hasFault(
                                isWrongClock.and(other -> Math.abs(other.clockStepMillis() - step.clockStepMillis())
                                        <= clockBounds.getMaxSkewMillis())))));
    }

    /** Returns whether the reader must refuse {@code lookup}, because it started on a time by which the key is in a later epoch. */
    boolean isFormerEpochLater(Operation lookup) {
        return hasStartedInOtherEpoch(lookup, 1);
    }

    /**
     * Returns whether the reader must not deny the key, because its suspend looks like a forward step of most clocks, and by the time
     * before it a record is live or the key is in another epoch. Only a majority whose clocks ran throughout could refute that (R14).
     */
    boolean isAbsenceUnprovenAfterSuspend(Operation lookup, KeyHistory key) {
        long wallMillis = lookup.getStartWallTimeMillis();
        long maxSkewMillis = clockBounds.getMaxSkewMillis();
        return lookup.outcome().getStatus() == OperationResult.Status.UNAVAILABLE
                && getRouter(lookup.routerIndex()).hasFault(suspend -> {
                    long formerMillis = wallMillis - suspend.clockStepMillis();
                    return suspend.isSuspend()
                            && suspend.clockStepMillis() > maxSkewMillis
                            && suspend.untilMicros() <= lookup.endMicros()
                            && lookup.startMicros() < suspend.untilMicros() + clockBounds.maxRetentionMillis() * 1000
                            && wereHalfOfClocksInterrupted(suspend, lookup.endMicros())
                            // A record is also stored in an epoch that begins within the skew (R3).
                            && (keySpace.getEpoch(lookup.key(), formerMillis + maxSkewMillis)
                                            != keySpace.getEpoch(lookup.key(), wallMillis)
                                    || key.streamPublishes()
                                            .anyMatch(publish -> publish.startMicros() <= lookup.endMicros()
                                                    && clockBounds.getExpiryMillis(publish) > formerMillis));
                });
    }

    /**
     * Returns whether the reader must not deny the key, because its newest version was signed while half of the floodfills had stepped
     * back, and so may have expired before its predecessor. The record states that step, rounded up to less than twice its size.
     */
    boolean isAbsenceUnprovenAfterRewind(Operation lookup, KeyHistory key) {
        if (lookup.outcome().getStatus() != OperationResult.Status.UNAVAILABLE) {
            return false;
        }
        Operation save = key.findNewestSave(lookup.startMicros());
        return key.streamPublishes()
                .filter(publish -> publish.startMicros() <= lookup.endMicros()
                        && (save == null || !save.getRank().isAbove(publish.getRank())))
                .anyMatch(publish -> hasMajorityRewind(publish, lookup));
    }

    private boolean hasMajorityRewind(Operation publish, Operation lookup) {
        // Replicas must still hold the record, and it must be live if its expiry is later by the stated step.
        long minStepMillis = Math.max(
                (lookup.startMicros() - publish.endMicros()) / 1000 - clockBounds.maxRetentionMillis(),
                (lookup.startMicros() / 1000 - clockBounds.usualErrorMillis() - publish.expiresAtMillis()) / 2);
        return areHalfOfClocksWrong(
                publish.startMicros(),
                floodfill -> floodfill.hasFault(step -> step.kind() == FaultInterval.Kind.WRONG_CLOCK
                        && -step.clockStepMillis() > Math.max(0, minStepMillis)
                        && step.overlaps(publish.startMicros(), publish.endMicros())));
    }

    /** Returns whether half of the floodfills that could verify the clock after {@code suspend} were suspended or down during it. */
    private boolean wereHalfOfClocksInterrupted(FaultInterval suspend, long verifiedByMicros) {
        int interruptedCount = 0;
        int continuousCount = 0;
        for (RouterTimeline floodfill : getListedFloodfills(suspend.fromMicros())) {
            if (floodfill.hasFault(fault -> (fault.isSuspend() || fault.kind().isCrash())
                    && fault.stopsProcess(suspend.fromMicros(), suspend.untilMicros())
                    && fault.untilMicros() <= verifiedByMicros)) {
                interruptedCount++;
            } else if (!floodfill.isStopped(suspend.untilMicros(), suspend.untilMicros())) {
                continuousCount++;
            }
        }
        return interruptedCount >= continuousCount;
    }

    /** Returns whether the publisher must refuse {@code publish}, because it started on a time by which the key is in an earlier epoch. */
    boolean isFormerEpochEarlier(Operation publish) {
        return hasStartedInOtherEpoch(publish, -1);
    }

    /**
     * A router that starts on a wrong time, which half of the floodfills share, cannot tell its correction from a step of theirs.
     * Nor can a floodfill that starts later and finds records of that time.
     * For one retention it must allow for the former time. {@code stepSign} is the sign of that time's error.
     */
    private boolean hasStartedInOtherEpoch(Operation operation, int stepSign) {
        RouterTimeline router = getRouter(operation.routerIndex());
        long processStartMicros = getProcessStartMicros(router, operation.startMicros());
        long wallMillis = operation.getStartWallTimeMillis();
        return operation.outcome().getStatus() == OperationResult.Status.UNAVAILABLE
                && router.hasFault(fault -> fault.kind() == FaultInterval.Kind.WRONG_CLOCK
                        && fault.fromMicros() <= processStartMicros
                        && (processStartMicros < fault.untilMicros() || (stepSign > 0 && router.isFloodfill()))
                        && operation.startMicros() < fault.untilMicros() + clockBounds.maxRetentionMillis() * 1000
                        && Long.signum(fault.clockStepMillis()) == stepSign
                        && keySpace.getEpoch(operation.key(), wallMillis + fault.clockStepMillis())
                                != keySpace.getEpoch(operation.key(), wallMillis)
                        && hasMajorityClockError(
                                Math.min(processStartMicros, fault.untilMicros()), fault.untilMicros()));
    }

    /** A router that starts among wrong clocks needs a decisive majority of right ones, or over a third that stayed verified. */
    boolean isClockVerifiable(RouterTimeline router, long startMicros, long endMicros) {
        if (router.hasFault(fault -> isCorrectionUnverifiable(router, fault, startMicros))) {
            return false;
        }
        long processStartMicros = getProcessStartMicros(router, startMicros);
        if (processStartMicros == 0 || wrongClockFloodfills.isEmpty()) {
            return true;
        }
        int tableSize = 0;
        int wrongCount = 0;
        int rightCount = 0;
        int verifiedCount = 0;
        for (RouterTimeline floodfill : floodfillTimelines) {
            if (!floodfill.isListedAt(processStartMicros)) {
                continue;
            }
            tableSize++;
            Predicate<FaultInterval> isLasting =
                    fault -> fault.fromMicros() <= processStartMicros && fault.overlaps(startMicros, endMicros);
            if (floodfill.hasFault(
                    isLasting.and(fault -> fault.kind().isOutage() && fault.untilMicros() > processStartMicros))) {
                continue;
            }
            if (floodfill.hasFault(isLasting.and(fault -> fault.kind() == FaultInterval.Kind.WRONG_CLOCK))) {
                wrongCount++;
            } else {
                rightCount++;
                verifiedCount += floodfill.hasFault(fault ->
                                fault.kind().isCrash() && fault.overlaps(processStartMicros, processStartMicros))
                        ? 0
                        : 1;
            }
        }
        return wrongCount == 0
                || (2 * rightCount > tableSize && rightCount >= 2 * wrongCount)
                || (3 * verifiedCount > tableSize && rightCount > wrongCount);
    }

    /**
     * Returns whether {@code fault} is a majority's clock error that was corrected while a partition, which lasts until {@code timeMicros}, left
     * {@code router} neither a majority of the floodfills nor over a third whose clocks stayed right.
     */
    private boolean isCorrectionUnverifiable(RouterTimeline router, FaultInterval fault, long timeMicros) {
        long correctionMicros = fault.untilMicros();
        if (fault.kind() != FaultInterval.Kind.WRONG_CLOCK
                || correctionMicros > timeMicros
                || !hasMajorityClockError(fault.fromMicros(), fault.fromMicros())) {
            return false;
        }
        List<RouterTimeline> table = getListedFloodfills(correctionMicros);
        List<RouterTimeline> side = table.stream()
                .filter(floodfill ->
                        !topology.areSeparated(router.index(), floodfill.index(), correctionMicros, correctionMicros)
                                || !topology.areSeparated(
                                        router.index(),
                                        floodfill.index(),
                                        timeMicros - FaultInterval.RECOVERY_MICROS,
                                        timeMicros))
                .toList();
        long rightCount = side.stream()
                .filter(floodfill -> !floodfill.hasWrongClock(correctionMicros, correctionMicros))
                .count();
        long cutOffMicros = router.findCutOffTime(timeMicros, timeMicros);
        // A process that was cut off before the error began has not adopted it, and returns to its last verified time.
        return cutOffMicros <= correctionMicros
                && Math.max(cutOffMicros, getProcessStartMicros(router, timeMicros)) >= fault.fromMicros()
                && 2 * side.size() <= table.size()
                && 3 * rightCount <= table.size();
    }

    /** Returns when the process that runs {@code router} at {@code timeMicros} started, or 0 for an initial one. */
    private long getProcessStartMicros(RouterTimeline router, long timeMicros) {
        return router.faults().stream()
                .filter(fault -> fault.kind().isCrash() && fault.untilMicros() <= timeMicros)
                .mapToLong(FaultInterval::untilMicros)
                .max()
                .orElseGet(() -> topology.joinMicros().applyAsLong(router.index()));
    }

    List<RouterTimeline> getListedFloodfills(long timeMicros) {
        return floodfillTimelines.stream()
                .filter(router -> router.isListedAt(timeMicros))
                .toList();
    }

    boolean hasMajorityClockError(long startMicros, long endMicros) {
        return areHalfOfClocksWrong(startMicros, floodfill -> floodfill.hasWrongClock(startMicros, endMicros));
    }

    /** Returns whether half of the table of {@code timeMicros} match {@code isWrong}, which must imply a wrong clock. */
    private boolean areHalfOfClocksWrong(long timeMicros, Predicate<RouterTimeline> isWrong) {
        Predicate<RouterTimeline> isListed = floodfill -> floodfill.isListedAt(timeMicros);
        long maxTableSize =
                2 * wrongClockFloodfills.stream().filter(isListed.and(isWrong)).count();
        return floodfillTimelines.stream()
                        .filter(isListed)
                        .limit(maxTableSize + 1)
                        .count()
                <= maxTableSize;
    }

    /** Returns whether a majority's clock error may have dated the record of {@code publish} beyond the skew after {@code wallMillis}. */
    boolean isFutureDated(Operation publish, long wallMillis) {
        long maxDateMillis = wallMillis + clockBounds.maxErrorMillis();
        // A save whose date was within the skew from its start has not been signed by the wrong time.
        long maxToleratedDateMillis = Math.min(wallMillis, publish.startMicros() / 1000)
                + clockBounds.maxErrorMillis()
                - clockBounds.usualErrorMillis();
        return sharesMajorityClockError(publish)
                ? getMaxSigningTimeMillis(publish) > maxDateMillis && mayBeDatedAfter(publish, maxToleratedDateMillis)
                : mayBeDatedAfter(publish, maxDateMillis)
                        && getRouter(publish.routerIndex())
                                .hasFault(fault -> keepsMajorityTime(fault, publish)
                                        && publish.getStartWallTimeMillis() + fault.clockStepMillis() > maxDateMillis);
    }

    /** Returns whether {@code save} is of a service's record that is dated beyond the tolerated error after the start of {@code lookup}. */
    boolean isServiceSaveFutureDated(Operation save, Operation lookup) {
        return save.key().kind() == KeyId.Kind.SERVICE
                && mayBeDatedAfter(save, lookup.getStartWallTimeMillis() + clockBounds.maxErrorMillis());
    }

    /** The history has no expiry, and so no date, if {@code publish} signed nothing. */
    private boolean mayBeDatedAfter(Operation publish, long wallMillis) {
        return publish.expiresAtMillis() == 0
                || publish.expiresAtMillis() - clockBounds.serviceLifetimeMillis() > wallMillis;
    }

    /** Returns whether {@code fault} was corrected before {@code publish} while most floodfills stayed wrong, and so outvoted the correction. */
    private boolean keepsMajorityTime(FaultInterval fault, Operation publish) {
        if (fault.kind() != FaultInterval.Kind.WRONG_CLOCK || fault.untilMicros() > publish.startMicros()) {
            return false;
        }
        return areHalfOfClocksWrong(
                fault.untilMicros(),
                floodfill -> floodfill.hasFault(step -> step.kind() == FaultInterval.Kind.WRONG_CLOCK
                        && step.clockStepMillis() > 0
                        && step.fromMicros() <= fault.untilMicros() + FaultInterval.RECOVERY_MICROS
                        && step.untilMicros() > fault.untilMicros()
                        && step.overlaps(publish.startMicros(), publish.startMicros())));
    }

    /** Returns whether the publisher's and the reader's clock errors, each within the skew, date the record beyond it for that reader. */
    boolean isFutureDatedByToleratedErrors(Operation publish, Operation lookup) {
        // The reader cannot have received the record before it was signed.
        long readerMillis = Math.max(lookup.startMicros(), publish.startMicros()) / 1000 + lookup.clockOffsetMillis();
        // The history has only the clock's offset at the end of the publish, which misses a step after the signature.
        long signedMillis = clockBounds.getExpiryMillis(publish) - clockBounds.serviceLifetimeMillis();
        boolean isTolerated = signedMillis <= publish.startMicros() / 1000 + clockBounds.maxErrorMillis();
        return Math.max(publish.getStartWallTimeMillis(), isTolerated ? signedMillis : 0)
                        > readerMillis + clockBounds.maxErrorMillis()
                && Stream.of(publish, lookup)
                        .noneMatch(operation -> getRouter(operation.routerIndex())
                                .hasWrongClock(operation.startMicros(), operation.endMicros()));
    }

    /**
     * Returns the latest time by which {@code publish} may have been signed. The history has only the system clock's offset at its end,
     * which misses a forward step that was undone meanwhile, or that the router keeps although another step has cancelled it.
     */
    private long getMaxSigningTimeMillis(Operation publish) {
        long forwardMillis = getRouter(publish.routerIndex()).faults().stream()
                .filter(fault -> fault.kind() == FaultInterval.Kind.WRONG_CLOCK
                        && fault.fromMicros() <= publish.endMicros()
                        && publish.startMicros() <= fault.untilMicros())
                .mapToLong(fault -> Math.max(0, fault.clockStepMillis()))
                .sum();
        return forwardMillis == 0
                ? publish.getEndWallTimeMillis()
                : publish.endMicros() / 1000 + clockBounds.usualErrorMillis() + forwardMillis;
    }

    /** Returns whether over two thirds of the floodfills match {@code filter}, and restarted within {@code windowMicros} of {@code restartMicros}. */
    boolean isNetworkRestart(long restartMicros, long windowMicros, Predicate<RouterTimeline> filter) {
        List<RouterTimeline> table = getListedFloodfills(restartMicros);
        long restartedCount = table.stream()
                .filter(filter)
                .filter(floodfill -> floodfill.hasFault(fault -> fault.kind().isCrash()
                        && Math.abs(fault.untilMicros() - restartMicros) <= windowMicros
                        // A router stays down until the last of its overlapping crashes ends.
                        && !floodfill.hasFault(other -> other.kind().isCrash()
                                && other.fromMicros() < fault.untilMicros()
                                && other.untilMicros() > fault.untilMicros())))
                .count();
        return 3 * restartedCount > 2L * table.size();
    }

    RemovalEstimator getRemovalEstimator() {
        return estimator;
    }

    ClockBounds getClockBounds() {
        return clockBounds;
    }

    KeySpace getKeySpace() {
        return keySpace;
    }

    /** The history of a key without publishes is not retained, because missing keys are unbounded in number. */
    KeyHistory getKeyHistory(KeyId key) {
        KeyHistory history = publishedKeys.get(key);
        return history != null ? history : createKeyHistory(key);
    }

    Collection<KeyHistory> getPublishedKeys() {
        return publishedKeys.values();
    }

    private KeyHistory createKeyHistory(KeyId key) {
        return new KeyHistory(key, keySpace, floodfills, seniors, clockBounds);
    }
}
