package net.redwater.netdb.core.catchup;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import net.redwater.netdb.core.directory.StoreQuery;
import net.redwater.netdb.core.membership.MembershipView;
import net.redwater.netdb.core.membership.roster.SlotSchedule;
import net.redwater.netdb.core.record.RecordType;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.routing.KeyRegion;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.routing.ReplicaGroups;
import net.redwater.netdb.core.routing.ReplicaRange;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.runtime.Counter;
import net.redwater.netdb.core.runtime.Environment;
import org.jspecify.annotations.Nullable;

/**
 * Tells for which keys this floodfill's answers count, and drives the catch-up on which that depends (R7).
 *
 * <p>It is ready in the ranges that it has acquired, except in their {@link Gap gaps}, which a restart, a lost disk or a table
 * change opens. A pause, an isolation or overload opens none.
 */
public final class ReadinessTracker {
    /** Lets one evaluation of the gaps take in the reports of many sessions. */
    private static final long EVALUATION_DELAY_MILLIS = 50;

    private static final long EVALUATION_INTERVAL_MILLIS = 500;
    private static final int MAX_FORMER_RANGE_COUNT = 16;

    private final Environment environment;
    private final MembershipView membership;
    private final Placement placement;
    private final ReplicaState state;
    private final DiskVerifier diskVerifier;
    private final BooleanSupplier isMigrationFinished;
    private final RecoveryCatchUp recovery;

    /** Initially the start of this process, because the previous one may have served a catch-up. */
    private long servedCatchUpMillis;

    private final PeerSessions sessions;
    private final CatchUp catchUp;
    private final Counter catchUpCounter;
    private final long processStartMillis;

    /** The former ranges that readers with a lagging table still ask for, and publishers therefore still write to (R8). */
    private final List<RetiredRange> retiredRanges = new ArrayList<>();

    /** The table that {@code state} follows. At a start, that is the stored table. */
    private FloodfillTable table;

    /** The current and the scheduled tables. Empty until this process has had a readable table. */
    private List<FloodfillTable> plannedTables = List.of();

    /** The awaited floodfills whose contacts are unknown. */
    private List<Long> unresolvedPositions = List.of();

    private Coverage coverage = Coverage.NONE;
    private Cancellable evaluationTimer = Cancellable.NONE;
    private long evaluationMillis = Long.MAX_VALUE;

    /** The former ranges from before this process, which a rollback may have left incomplete. */
    private List<ReplicaRange> keptRanges = List.of();

    /** A founder's first disk needs no catch-up, but its marker may have been restored with an image of the machine. */
    private boolean firstStartUnverified;

    /** Until the observers have been asked for a proof of a rollback, this floodfill tells no peer that its disk was kept. */
    private boolean awaitingObservers;

    /** Sessions count toward a new gap only from this time: 3 s after the start, or after a late proof of a rollback. */
    private long minSessionMillis;

    private boolean lossHandled;
    private int handledRestoreCount;

    private record RetiredRange(ReplicaRange range, long endMillis) {}

    /**
     * How an answer counts.
     *
     * @param groupMask the groups of a key in which an answer counts; 0 means NOT_READY
     * @param servicesOnly whether it counts only if the key is a service's, which a routing key does not show
     * @param repaired whether it counts only by a repair read, which tolerates no liar (T11)
     */
    public record Readiness(int groupMask, boolean servicesOnly, boolean repaired) {
        static final Readiness NONE = new Readiness(0, false, false);
    }

    /** Whether a publisher's store is acknowledged. */
    public enum Acknowledgment {
        REFUSED,
        /** Only a repair read permits it (T11). */
        REPAIRED,
        ADMITTED
    }

    public ReadinessTracker(
            Environment environment,
            NetworkDefinition network,
            MembershipView membership,
            Placement placement,
            ReplicaState state,
            FloodfillTable storedTable,
            DiskVerifier diskVerifier,
            PeerSessions sessions,
            BooleanSupplier isMigrationFinished) {
        this.sessions = sessions;
        this.isMigrationFinished = isMigrationFinished;
        this.environment = environment;
        this.membership = membership;
        this.placement = placement;
        this.state = state;
        this.diskVerifier = diskVerifier;
        recovery = new RecoveryCatchUp(environment, network);
        sessions.setSessionListener(this::handleProgress);
        catchUp = new CatchUp(
                environment.clock(), state::getSuspendedMillis, network.parameters(), sessions, this::createEvaluator);
        catchUpCounter = environment
                .metrics()
                .getCounter(
                        "floodfill_catch_ups",
                        "Catch-ups after a restart, a lost disk or a change of the floodfill table.");
        processStartMillis = diskVerifier.getStartMillis();
        servedCatchUpMillis = processStartMillis;
        minSessionMillis = processStartMillis + StoreQuery.ATTEMPT_MILLIS;
        table = storedTable;
        firstStartUnverified = state.isFirstStart();
        diskVerifier.setListener(this::handlePeerNews);
        diskVerifier.setPeerLossListener(this::handlePeerLoss);
    }

    public void handleMigrationEnd() {
        catchUp.invalidateEvaluation();
        scheduleEvaluation(0);
    }

    /** Asks the observers about a disk that seems to be kept. {@code observerQuery} runs its argument when they have been asked. */
    public void verifyDisk(Consumer<Runnable> observerQuery) {
        if (!state.isFirstStart() && !diskVerifier.isRolledBack()) {
            awaitingObservers = true;
            environment
                    .scheduler()
                    .schedule(
                            0,
                            () -> observerQuery.accept(() -> {
                                awaitingObservers = false;
                                handleMembershipChange();
                            }));
        }
    }

    /** Returns how an answer for {@code routingKey} counts. It shows {@code shownRecord}, which is the held {@code record} or a retirement. */
    public Readiness getReadiness(
            RoutingKey routingKey, @Nullable SignedRecord record, @Nullable SignedRecord shownRecord) {
        if (!membership.mayAnswer()) {
            return Readiness.NONE;
        }
        if (!isDiskUsable()) {
            table.getReplicas(routingKey).getMembers().stream()
                    .map(Contact::getPosition)
                    .filter(position -> !diskVerifier.hasHeard(position))
                    .forEach(position -> sessions.expediteRetry(position, processStartMillis));
            return Readiness.NONE;
        }
        KeyRegion key = KeyRegion.of(routingKey);
        int groupMask = Coverage.getGroupMask(coverage.ranges(), key);
        int routerGapMask = 0;
        boolean isRepaired = false;
        for (Gap gap : state.gaps) {
            if ((groupMask & gap.groupMask()) != 0
                    && gap.region().intersects(key)
                    && !catchUp.isKeyRecovered(gap, routingKey, record)) {
                if (catchUp.isRepairedBy(gap, routingKey, shownRecord)) {
                    isRepaired |= !catchUp.hasRetentionPassed(gap, RecordType.SERVICE);
                    continue;
                }
                if (record == null && catchUp.hasRetentionPassed(gap, RecordType.SERVICE)) {
                    routerGapMask |= catchUp.hasRetentionPassed(gap, RecordType.ROUTER) ? 0 : gap.groupMask();
                } else {
                    groupMask &= ~gap.groupMask();
                }
                catchUp.expediteSessions(gap);
            }
        }
        return new Readiness(groupMask, (groupMask & routerGapMask) != 0, isRepaired);
    }

    /** Returns whether a current replica of {@code routingKey} may hold a version that an unproven rollback has removed here. */
    public boolean isProvisional(RoutingKey routingKey) {
        Set<Long> unheardPositions = catchUp.findUnheardPositions();
        return !unheardPositions.isEmpty()
                && Gap.getPositions(table.getReplicas(routingKey)).stream().anyMatch(unheardPositions::contains);
    }

    /**
     * Takes note that a publisher has stored {@code record}, and returns whether to acknowledge it. A service's
     * version must wait for the catch-up, which may show a higher one. Before a gap for a new table starts, the old table shows that.
     */
    public Acknowledgment admitAcknowledgment(RoutingKey routingKey, SignedRecord record) {
        KeyRegion key = KeyRegion.of(routingKey);
        boolean needsCatchUp =
                !CatchUpRules.mayAcknowledgeInGap(record.getHeader()) || catchUp.mayClockVersionsHaveFallen();
        boolean isAdmitted = !needsCatchUp || isDiskUsable();
        boolean isRepaired = false;
        for (Gap gap : state.gaps) {
            if (gap.region().intersects(key)) {
                catchUp.recordPublish(routingKey);
                if (needsCatchUp
                        && gap.startMillis() <= getMinGapStartMillis()
                        && !catchUp.mayAcknowledge(gap, routingKey, record)) {
                    if (catchUp.isRepairTerm(gap, routingKey, record.getHeader())) {
                        isRepaired = true;
                    } else {
                        isAdmitted = false;
                        catchUp.expediteSessions(gap);
                    }
                }
            }
        }
        if (!isAdmitted) {
            return Acknowledgment.REFUSED;
        }
        return isRepaired ? Acknowledgment.REPAIRED : Acknowledgment.ADMITTED;
    }

    public Coverage getCoverage() {
        return isDiskUsable()
                ? coverage.withUnheardPositions(catchUp.findUnheardPositions())
                : new Coverage(List.of(), List.of(), List.of(), coverage.exclusions(), List.of());
    }

    /** Returns why some keys of the current range are refused, as a sentence for the operator. */
    public @Nullable String findProblem() {
        ReplicaRange range = placement.getRange(membership.getTable());
        if (!range.isEmpty() && membership.isReadable() && !membership.mayAnswer()) {
            return "This floodfill is catching up: fewer than a third of the floodfills have confirmed that they keep it in the table.";
        }
        if (!range.isEmpty() && !isMigrationFinished.getAsBoolean()) {
            return "This floodfill is catching up: the network file has changed the routing keys, so it copies from all floodfills.";
        }
        if (!range.isEmpty() && !isDiskUsable()) {
            return "This floodfill is catching up: it has not heard from enough other floodfills since its start.";
        }
        List<Gap> gaps = state.gaps.stream()
                .filter(gap -> gap.sources().isEmpty()
                        ? range.intersects(gap.region())
                        : (range.getGroupMask(gap.region()) & gap.groupMask()) != 0)
                .toList();
        if (gaps.isEmpty()) {
            return null;
        }
        boolean storeFull = gaps.stream()
                .flatMap(Gap::getMembers)
                .map(member -> sessions.findReport(member.getPosition()))
                .anyMatch(report -> report != null && report.storeFull());
        return storeFull
                ? "This floodfill cannot finish catching up, because its record store is full; raise max_record_count or the heap."
                : "This floodfill is catching up with the other replicas.";
    }

    public void handleMembershipChange() {
        List<FloodfillTable> tables = membership.getWriteTables().stream()
                .dropWhile(writeTable -> !writeTable.equals(membership.getTable()))
                .toList();
        if (membership.isReadable() && !awaitingObservers && !tables.equals(plannedTables)) {
            boolean isStart = plannedTables.isEmpty();
            // A disk without a state gets its scheduled ranges by handovers, which need no further gaps.
            List<FloodfillTable> diskTables = state.ranges.isEmpty() ? tables.subList(0, 1) : tables;
            acquireRanges(tables);
            // A catch-up among the founders alone has shown nothing about the saves of the whole network.
            boolean isRosterRestored = handledRestoreCount != membership.getRosterRestoreCount();
            handledRestoreCount = membership.getRosterRestoreCount();
            if (isRosterRestored) {
                diskVerifier.recordRollback();
            }
            if (isRosterRestored || (isStart && diskVerifier.isRolledBack())) {
                handleLoss(diskTables);
            } else if (isStart && !state.isFirstStart()) {
                keptRanges = state.formerRanges;
                openDiskGaps(diskTables, true);
                recovery.startCatchUp(getMinGapStartMillis());
                updatePeers(mergeRanges(state.ranges));
            }
            evaluateProgress();
        } else if (plannedTables.isEmpty()) {
            // Copying is safe in any table, and promise 3 holds while too few floodfills run to confirm this one.
            updatePeers(placement.getRange(membership.getTable()));
        }
    }

    private boolean isDiskUsable() {
        return !plannedTables.isEmpty()
                && !firstStartUnverified
                && lossHandled == diskVerifier.isRolledBack()
                && isMigrationFinished.getAsBoolean();
    }

    /** Opens gaps for what the floodfill gains in {@code tables}, which are the current and the scheduled ones. */
    private void acquireRanges(List<FloodfillTable> tables) {
        FloodfillTable previousTable = table;
        // Otherwise the floodfill was down or cut off, and has missed the tables in between.
        boolean isPreviousRecent = membership.getWriteTables().contains(previousTable);
        table = tables.get(0);
        plannedTables = tables;
        List<ReplicaRange> ranges = tables.stream().map(placement::getRange).toList();
        // A disk without a state is a founder's, or gets gaps over the whole current range.
        List<ReplicaRange> previousRanges = state.ranges.isEmpty() ? ranges.subList(0, 1) : state.ranges;
        int groupSize = Math.min(table.size(), ReplicaGroups.GROUP_SIZE);
        boolean groupsShrank = groupSize < state.groupSize;

        GapPlanner planner = createPlanner();
        List<Gap> newGaps = new ArrayList<>(planner.createHandoverGaps(
                previousTable, table, previousRanges, groupsShrank, isPreviousRecent || groupsShrank));
        for (int index = 1; index < tables.size(); index++) {
            List<ReplicaRange> acquiredRanges = new ArrayList<>(previousRanges.subList(1, previousRanges.size()));
            acquiredRanges.add(ranges.get(index - 1));
            newGaps.addAll(planner.createHandoverGaps(table, tables.get(index), acquiredRanges, false, true));
        }
        List<ReplicaRange> earlierRanges = Stream.concat(previousRanges.stream(), state.formerRanges.stream())
                .toList();
        newGaps.replaceAll(gap ->
                Coverage.getGroupMask(earlierRanges, gap.region()) == 0 ? gap.withCause(Gap.Cause.NO_RECORDS) : gap);
        state.gaps = planner.updateSources(state.gaps);
        retireRange(previousRanges.get(0), ranges.get(0), isPreviousRecent);
        state.ranges = ranges;
        state.groupSize = groupSize;
        addGaps(newGaps);
    }

    private void retireRange(ReplicaRange previousRange, ReplicaRange range, boolean isStillRead) {
        if (range.covers(previousRange)) {
            return;
        }
        List<ReplicaRange> formerRanges = new ArrayList<>(state.formerRanges);
        formerRanges.removeIf(previousRange::covers);
        formerRanges.add(previousRange);
        state.formerRanges =
                formerRanges.subList(Math.max(0, formerRanges.size() - MAX_FORMER_RANGE_COUNT), formerRanges.size());
        if (isStillRead) {
            retiredRanges.add(new RetiredRange(previousRange, getNowMillis() + SlotSchedule.MAX_VIEW_LAG_MILLIS));
        }
    }

    private void addGaps(List<Gap> newGaps) {
        if (!newGaps.isEmpty()) {
            catchUpCounter.increment();
            state.gaps = Stream.concat(state.gaps.stream(), newGaps.stream()).toList();
        }
        handleStateChange();
    }

    private void handleStateChange() {
        assert state.gaps.stream().noneMatch(Gap::isRestart) || !(lossHandled || state.isFirstStart());
        catchUp.invalidateEvaluation();
        state.recordChange();
        updatePeers(mergeRanges(state.ranges));
        updateCoverage();
    }

    /** Nothing else announces that a peer which this floodfill has failed to reach is running now. */
    private void handlePeerNews(long peerPosition) {
        if (!state.gaps.isEmpty()) {
            sessions.expediteRetry(peerPosition, processStartMillis);
            catchUp.invalidateEvaluation();
        }
        handleProgress();
    }

    /** The disk becomes unusable at once, because the reply to the peer's request may carry this floodfill's coverage. */
    private void handlePeerLoss(long peerPosition) {
        if (lossHandled && catchUp.revokeSource(peerPosition, diskVerifier.getPeerRestartAgeMillis(peerPosition))) {
            lossHandled = false;
            diskVerifier.recordRollback();
        }
        if (!state.gaps.isEmpty()) {
            sessions.requestSession(peerPosition, getNowMillis());
            catchUp.invalidateEvaluation();
        }
        handleProgress();
    }

    private void handleProgress() {
        if (!isDiskUsable() || !state.gaps.isEmpty()) {
            scheduleEvaluation(EVALUATION_DELAY_MILLIS);
        }
    }

    private void scheduleEvaluation(long delayMillis) {
        if (getNowMillis() + delayMillis < evaluationMillis && !plannedTables.isEmpty()) {
            evaluationMillis = getNowMillis() + delayMillis;
            evaluationTimer.cancel();
            evaluationTimer = environment.scheduler().schedule(delayMillis, () -> {
                evaluationMillis = Long.MAX_VALUE;
                evaluateProgress();
            });
        }
    }

    private void evaluateProgress() {
        if (retiredRanges.removeIf(retired -> retired.endMillis <= getNowMillis())) {
            updateCoverage();
        }
        if (diskVerifier.isRolledBack() && !lossHandled) {
            if (state.isWriting()) {
                // Replicas that were restored together are ready too, until the same peer has shown them their proofs.
                minSessionMillis = getNowMillis() + StoreQuery.ATTEMPT_MILLIS;
            }
            handleLoss(plannedTables);
        } else if (firstStartUnverified) {
            verifyFirstStart();
        }
        if (unresolvedPositions.stream().anyMatch(position -> placement.findFormerReplica(position) != null)) {
            updatePeers(mergeRanges(state.ranges));
        }
        if (catchUp.isEvaluationDue()) {
            List<Gap> openGaps = catchUp.findOpenGaps(state.gaps);
            // A gap closes only after sessions with most of its replicas, which have shown their tokens by then.
            if (isDiskUsable()
                    && (openGaps.size() < state.gaps.size() || openGaps.stream().noneMatch(Gap::isRestart))) {
                state.startWriting();
            }
            recovery.finishIfComplete(openGaps);
            if (openGaps.equals(state.gaps)) {
                updateCoverage();
            } else {
                state.gaps = openGaps;
                handleStateChange();
            }
        }
        catchUp.requestSessions();
        state.updateGapAges();
        if (firstStartUnverified || !state.gaps.isEmpty() || !retiredRanges.isEmpty()) {
            scheduleEvaluation(Math.min(EVALUATION_INTERVAL_MILLIS, catchUp.getEvaluationDelayMillis()));
        }
    }

    private void verifyFirstStart() {
        Set<Long> peerPositions = sessions.getPeerPositions();
        if (CatchUpRules.isFirstStartVerified(peerPositions.size(), countPeers(diskVerifier::hasHeard))) {
            firstStartUnverified = false;
            catchUp.invalidateEvaluation();
        } else {
            peerPositions.stream()
                    .filter(position -> !diskVerifier.hasHeard(position))
                    .forEach(position -> sessions.requestSession(position, processStartMillis));
        }
    }

    private void handleLoss(List<FloodfillTable> tables) {
        lossHandled = true;
        recovery.finishCatchUp();
        firstStartUnverified = false;
        state.formerRanges = List.of();
        keptRanges = List.of();
        openDiskGaps(tables, false);
        catchUp.recordLoss(getMinGapStartMillis());
        state.startWriting();
    }

    private void openDiskGaps(List<FloodfillTable> tables, boolean isRestart) {
        retiredRanges.clear();
        state.gaps = state.gaps.stream().filter(gap -> !gap.isRestart()).toList();
        addGaps(createPlanner().createDiskGaps(tables, isRestart));
        // These sessions prove nothing yet, but move the bulk of the records.
        sessions.getPeerPositions().forEach(position -> sessions.requestSession(position, processStartMillis));
    }

    private void updateCoverage() {
        GapEvaluator evaluator = createEvaluator();
        coverage = new Coverage(
                Stream.concat(state.ranges.stream(), retiredRanges.stream().map(RetiredRange::range))
                        .toList(),
                state.formerRanges.stream()
                        .filter(range -> !keptRanges.contains(range))
                        .toList(),
                keptRanges,
                state.gaps.stream()
                        .map(gap -> new Coverage.Exclusion(
                                gap.region(),
                                gap.groupMask(),
                                gap.maxGroupSize(),
                                gap.cause(),
                                evaluator.findUnheardPositions(gap, gap.region()).stream()
                                        .filter(position -> !gap.isRestart() && !gap.isCurrentMember(position))
                                        .toList()))
                        .toList(),
                List.of());
    }

    private void updatePeers(ReplicaRange ownRange) {
        ReplicaRange range = ownRange;
        // Successors count this floodfill in a range that it has left only once its gaps there are closed.
        if (state.gaps.stream().anyMatch(gap -> !isInRanges(gap))) {
            range = range.merge(mergeRanges(state.formerRanges)).merge(sessions.getRange());
        }
        Map<Long, Contact> contacts = new LinkedHashMap<>();
        placement.findPeers(range).forEach(peer -> contacts.put(peer.getPosition(), peer));
        for (Gap gap : state.gaps) {
            gap.getMembers().forEach(member -> contacts.putIfAbsent(member.getPosition(), member));
            // Peers name awaited floodfills only by position, so that none can direct traffic to an address (R14).
            Stream.concat(gap.awaitedPositions().stream(), recovery.getSurvivorPositions(gap).stream())
                    .forEach(position -> contacts.computeIfAbsent(position, placement::findFormerReplica));
        }
        unresolvedPositions = state.gaps.stream()
                .flatMap(gap -> gap.awaitedPositions().stream())
                .filter(position -> !contacts.containsKey(position))
                .distinct()
                .toList();
        contacts.remove(placement.getPosition());
        sessions.setPeers(range, contacts);
    }

    public void recordServedCatchUp() {
        servedCatchUpMillis = getNowMillis();
    }

    /** Returns whether a peer may have lost its confirmation of a slow store, and have missed the version here (R4). */
    public boolean mayHaveServedCatchUp() {
        return getNowMillis() - servedCatchUpMillis <= StoreQuery.SLOW_ATTEMPT_MILLIS;
    }

    private boolean isInRanges(Gap gap) {
        return Coverage.getGroupMask(state.ranges, gap.region()) != 0;
    }

    private GapPlanner createPlanner() {
        return new GapPlanner(placement, table, getMinGapStartMillis());
    }

    private long getMinGapStartMillis() {
        return Math.max(getNowMillis(), minSessionMillis);
    }

    private GapEvaluator createEvaluator() {
        boolean isNetworkRestart = CatchUpRules.isNetworkRestart(
                sessions.getPeerPositions().size(), countPeers(diskVerifier::hasRestartedTogether));
        return new GapEvaluator(
                sessions, placement.getPosition(), getCoverage(), isNetworkRestart, recovery, diskVerifier);
    }

    private int countPeers(Predicate<Long> filter) {
        return (int) sessions.getPeerPositions().stream().filter(filter).count();
    }

    private static ReplicaRange mergeRanges(List<ReplicaRange> ranges) {
        return ranges.stream().reduce(ReplicaRange.EMPTY, ReplicaRange::merge);
    }

    private long getNowMillis() {
        return environment.clock().getMonotonicMillis();
    }
}
