package net.redwater.netdb.core.catchup;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import net.redwater.netdb.core.directory.DirectoryReply;
import net.redwater.netdb.core.directory.Referral;
import net.redwater.netdb.core.record.Delegation;
import net.redwater.netdb.core.record.RecordHeader;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.RecordType;
import net.redwater.netdb.core.record.TermRules;
import net.redwater.netdb.core.record.TestRecords;
import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.Quorum;
import net.redwater.netdb.core.routing.QuorumPolicy;
import net.redwater.netdb.core.routing.ReplicaGroups;
import net.redwater.netdb.core.wire.Endpoint;
import org.jspecify.annotations.Nullable;

/**
 * An exhaustive search of R7 and R8 for one key and one version, which decides by {@link QuorumPolicy} and {@link
 * CatchUpRules}. The publisher and the replicas learn of each table at any time, any replica may lose its disk or restart with the disk of any earlier moment, and
 * every save, read and catch-up may reach any subset of the replicas. That covers crashes, pauses, partitions and loss.
 *
 * <p>The clocks of any set of replicas, and the reader's, may step together at any moment. A replica may also hold an older
 * version that looks newer: of a retired delegation, or by a clock that is behind.
 *
 * <p>Waits are modeled as the conditions that they establish, and a catch-up reads its subset in one step.
 */
final class ReplicationModel {
    /** The rules that a search can leave out. */
    enum Rule {
        SAVE_COUNTS_IN_EVERY_TABLE,
        MEMBER_OF_BOTH_GROUPS_COUNTS_TWICE,
        ANSWER_STATES_ITS_GROUPS,
        JOINING_A_SECOND_GROUP_OPENS_A_GAP,
        SHRINKING_OPENS_A_GAP,
        CATCH_UP_AWAITS_PUBLISHERS,
        REMOVED_REPLICA_ACKNOWLEDGES_NOTHING,
        /** An assumption. A scheduled member meets it always, because a new disk waits as long for a scheduled range. */
        NEW_MEMBER_KEEPS_ITS_DISK_WHILE_IT_AWAITS_PUBLISHERS,
        EMPTY_DISK_IS_DETECTED,
        EMPTY_DISK_COUNTS_ONLY_AT_THE_FIRST_START,
        RESTART_OPENS_A_GAP,
        RESTARTED_PEER_IS_NOT_READY,
        KEPT_DISKS_AWAIT_TWO_THIRDS,
        KEPT_DISKS_AWAIT_SENIORS_UNLESS_THE_NETWORK_RESTARTED,
        ONLY_A_COMPLETE_DISK_IS_KEPT,
        FORMER_RANGE_IS_ONLY_KEPT_AFTER_A_RESTART,
        RECOVERY_COMPARES_VERSIONS,
        RECOVERY_NEEDS_A_PUBLISHER,
        RETENTION_COUNTS_RUNNING_TIME,
        CATCH_UP_COPIES_RECORDS_OF_ANY_AGE,
        ANSWER_SHARES_THE_TIME_OF_THE_READER,
        CATCH_UP_AWAITS_LOST_ACKNOWLEDGMENTS,
        SLOW_SAVE_COUNTS_NO_SOURCE_OF_A_CATCH_UP,
        GAP_SURVIVES_A_RESTART,
        ONLY_READY_PEERS_COUNT,
        AWAITED_REPLICAS_ARE_INHERITED,
        HEARD_MEMBER_KNOWS_ITS_GROUPS,
        FORMER_RANGE_COUNTS_ONLY_IN_FORMER_GROUPS
    }

    /** Each letter from A is a floodfill. {@code others} are in the table, but in neither group. */
    record Table(ReplicaGroups groups, int listedMask) {
        static Table of(String closest, String senior, String others) {
            return new Table(
                    new ReplicaGroups(createContacts(closest), createContacts(senior)),
                    (closest + senior + others)
                            .chars()
                            .map(letter -> 1 << (letter - 'A'))
                            .reduce(0, (a, b) -> a | b));
        }

        private static List<Contact> createContacts(String letters) {
            return letters.chars()
                    .mapToObj(letter -> new Contact(new RecordKey(letter - 'A', 0, 0, 0), new byte[0], ENDPOINT))
                    .toList();
        }
    }

    /** {@code counterexample} lists the steps to a stale read, and is empty if there is none. */
    record Result(List<String> counterexample, int stateCount, boolean canFinish) {}

    private static final Endpoint ENDPOINT = new Endpoint(0, 1, 1);

    private static final long GAP_TIME_MILLIS = 1_000_000_000;
    private static final long[] CLOCK_STEPS_MILLIS = {0, -3_600_000, 3_600_000};

    private static final RecordHeader SAVED_HEADER = createHeader(RecordType.SERVICE, GAP_TIME_MILLIS, null);

    /** Published before the saved version. Only a router's record can recover a key. */
    private static final RecordHeader EARLIER_HEADER = createHeader(RecordType.ROUTER, GAP_TIME_MILLIS - 60_000, null);

    /** Published after every gap, under a delegation that is older than the saved version's. */
    private static final RecordHeader RETIRED_HEADER = createHeader(
            RecordType.SERVICE,
            GAP_TIME_MILLIS + 60_000,
            new Delegation(new byte[0], new byte[0], GAP_TIME_MILLIS / 1000 - 60, GAP_TIME_MILLIS, new byte[0]));

    /** The gap of a restart or a lost disk has {@code firstSource == tableIndex}. */
    private record ModelGap(int groupMask, int firstSource, int tableIndex, boolean isRestart) {}

    /**
     * @param firstTable the oldest table whose range the disk remembers
     * @param startTable the table with which the process started
     */
    private record Replica(boolean holds, int firstTable, int startTable, int tableIndex, List<ModelGap> gaps) {
        Replica withProgress(boolean newHolds, int newTableIndex, List<ModelGap> newGaps) {
            return new Replica(newHolds, firstTable, startTable, newTableIndex, newGaps);
        }
    }

    /**
     * @param oldestTable the oldest table that readers use, and that the publisher counts a save in
     * @param earlyAckMask a replica whose acknowledgment the publisher still counts
     * @param sourceMask the replicas from which that replica has caught up since, without getting the version
     * @param lossCount the restarts, with any disk
     * @param rolledBack whether a holder has restarted with an old disk that no peer could prove
     */
    private record State(
            List<Replica> replicas,
            int oldestTable,
            int publisherTable,
            int newestTable,
            int earlyAckMask,
            int sourceMask,
            boolean saved,
            int lossCount,
            boolean rolledBack) {
        State withReplica(int index, Replica replica) {
            List<Replica> changed = new ArrayList<>(replicas);
            changed.set(index, replica);
            return new State(
                    changed,
                    oldestTable,
                    publisherTable,
                    newestTable,
                    earlyAckMask,
                    sourceMask,
                    saved,
                    lossCount,
                    rolledBack);
        }

        State withTables(int oldest, int publisher, int newest) {
            return new State(
                    replicas, oldest, publisher, newest, earlyAckMask, sourceMask, saved, lossCount, rolledBack);
        }

        State withProgress(int ackMask, boolean isSaved, int losses) {
            return new State(
                    replicas,
                    oldestTable,
                    publisherTable,
                    newestTable,
                    ackMask,
                    ackMask == 0 ? 0 : sourceMask,
                    isSaved,
                    losses,
                    rolledBack);
        }

        State withSources(int mask) {
            return new State(
                    replicas,
                    oldestTable,
                    publisherTable,
                    newestTable,
                    earlyAckMask,
                    sourceMask | mask,
                    saved,
                    lossCount,
                    rolledBack);
        }

        State withRollback() {
            return new State(
                    replicas,
                    oldestTable,
                    publisherTable,
                    newestTable,
                    earlyAckMask,
                    sourceMask,
                    saved,
                    lossCount,
                    true);
        }
    }

    private record Step(State source, String action, int argument) {}

    private final List<Table> tables;
    private final int maxLossCount;
    private final Set<Rule> rules;
    private final int replicaCount;
    private final boolean recoversWithAnOlderVersion;
    private final boolean hasFalseExpiry;
    private final int[][] groupMasks;
    private final boolean[][] saveMasks;
    private final boolean[][] readMasks;

    /** By table, group and set of replicas, whether they make a read if they are ready in that group alone. */
    private final boolean[][][] groupReadMasks;

    private final Map<State, Step> steps = new HashMap<>();
    private final Queue<State> queue = new ArrayDeque<>();

    ReplicationModel(List<Table> tables, int maxLossCount, Set<Rule> rules) {
        this.tables = tables;
        this.maxLossCount = maxLossCount;
        this.rules = rules;
        recoversWithAnOlderVersion = canOlderVersionRecoverKey();
        replicaCount = tables.stream()
                .mapToInt(table -> Integer.SIZE - Integer.numberOfLeadingZeros(table.listedMask))
                .max()
                .orElseThrow();
        groupMasks = new int[tables.size()][replicaCount];
        saveMasks = new boolean[tables.size()][1 << replicaCount];
        readMasks = new boolean[tables.size()][1 << replicaCount];
        groupReadMasks = new boolean[tables.size()][2][1 << replicaCount];
        for (int table = 0; table < tables.size(); table++) {
            ReplicaGroups groups = getGroups(table);
            Arrays.setAll(groupMasks[table], groups::getGroupMask);
            for (int mask = 0; mask < 1 << replicaCount; mask++) {
                saveMasks[table][mask] = isSave(groups, toPredicate(mask));
                readMasks[table][mask] = isRead(groups, toPredicate(mask));
                Predicate<Contact> answered = toPredicate(mask);
                for (int groupMask : List.of(ReplicaGroups.CLOSEST_GROUP, ReplicaGroups.SENIOR_GROUP)) {
                    groupReadMasks[table][groupMask - 1][mask] =
                            QuorumPolicy.isSingleGroupRead(groups, member -> answered.test(member) ? groupMask : 0);
                }
            }
        }
        hasFalseExpiry = canReaderExpireSave();
    }

    Result search() {
        State initial = new State(
                Collections.nCopies(replicaCount, new Replica(false, 0, 0, 0, List.of())),
                0,
                0,
                0,
                0,
                0,
                false,
                0,
                false);
        addState(initial, "start", 0, initial);
        boolean canFinish = false;
        while (!queue.isEmpty()) {
            State state = queue.remove();
            if (isRollbackExcused(state)) {
                continue;
            }
            if (hasStaleRead(state) || (state.saved && hasFalseExpiry)) {
                return new Result(describePath(state), steps.size(), canFinish);
            }
            canFinish |= state.saved
                    && state.lossCount == maxLossCount
                    && state.replicas.stream()
                            .allMatch(replica -> replica.gaps.isEmpty() && replica.tableIndex == tables.size() - 1);
            addTableSteps(state);
            addPublisherSteps(state);
            addErasedMajoritySteps(state);
            for (int index = 0; index < replicaCount; index++) {
                addReplicaSteps(state, index);
            }
        }
        return new Result(List.of(), steps.size(), canFinish);
    }

    /**
     * After a rollback, the holders and the members that take a former replica's place may be fewer than a third of each group.
     * If those are down, the rest cannot tell this state from a restart with kept disks, in which promise 1 demands an answer.
     */
    private boolean isRollbackExcused(State state) {
        return state.saved
                && state.rolledBack
                && IntStream.rangeClosed(0, state.newestTable).anyMatch(table -> {
                    boolean hasFormerHolder =
                            selectReplicas(index -> state.replicas.get(index).holds && groupMasks[table][index] == 0)
                                    != 0;
                    Predicate<Contact> isSource = toPredicate(selectReplicas(index -> {
                        Replica replica = state.replicas.get(index);
                        return replica.holds || (hasFormerHolder && isTakingOver(replica, table));
                    }));
                    Predicate<List<Contact>> isBelowOneThird =
                            group -> 3 * group.stream().filter(isSource).count() < group.size();
                    return isBelowOneThird.test(getGroups(table).closest())
                            && (isBelowOneThird.test(getGroups(table).senior())
                                    || 3 * state.lossCount > 2 * getListedCount(state));
                });
    }

    private static boolean isTakingOver(Replica replica, int table) {
        return replica.tableIndex < table
                || replica.gaps.stream().anyMatch(gap -> gap.firstSource < gap.tableIndex && gap.tableIndex <= table);
    }

    private boolean hasStaleRead(State state) {
        // Once every copy is lost, no router can know of the save.
        return state.saved
                && state.replicas.stream().anyMatch(Replica::holds)
                && IntStream.rangeClosed(state.oldestTable, state.newestTable).anyMatch(table -> {
                    int answerMask = selectReplicas(
                            index -> !state.replicas.get(index).holds && isCounted(state, index, table, false, false));
                    return readMasks[table][answerMask]
                            || hasStaleGroupRead(state, table, ReplicaGroups.CLOSEST_GROUP)
                            || hasStaleGroupRead(state, table, ReplicaGroups.SENIOR_GROUP);
                });
    }

    private boolean hasStaleGroupRead(State state, int table, int groupMask) {
        int answerMask = selectReplicas(index -> !state.replicas.get(index).holds
                && (getReadyGroupMask(state, index, table, false, false) & groupMask) != 0);
        return groupReadMasks[table][groupMask - 1][answerMask];
    }

    private void addTableSteps(State state) {
        int next = state.newestTable + 1;
        // A floodfill is removed only after a silence that outlasts its acknowledgments.
        if (next < tables.size() && (state.earlyAckMask & ~tables.get(next).listedMask) == 0) {
            State changed = state.withTables(state.oldestTable, state.publisherTable, next);
            for (int index = 0; index < replicaCount; index++) {
                // The floodfills of a small table remove a member in the same slot. Elsewhere, only those that join may
                // lag.
                while (changed.replicas.get(index).tableIndex < next
                        && (hasShrunk(next)
                                || (changed.replicas.get(index).tableIndex == next - 1
                                        && (groupMasks[next][index] & ~groupMasks[next - 1][index]) == 0))) {
                    changed = learnTable(changed, index);
                }
            }
            addState(state, "activate table", next, changed);
        }
        if (state.publisherTable < state.newestTable) {
            int table = state.publisherTable + 1;
            addState(
                    state,
                    "publisher learns table",
                    table,
                    state.withTables(state.oldestTable, table, state.newestTable));
        }
        // A table is in use for much longer than an acknowledgment counts.
        if (state.oldestTable < state.publisherTable && state.earlyAckMask == 0) {
            addState(
                    state,
                    "retire table",
                    state.oldestTable,
                    state.withTables(state.oldestTable + 1, state.publisherTable, state.newestTable));
        }
    }

    private void addPublisherSteps(State state) {
        if (state.saved) {
            return;
        }
        int writableMask = rules.contains(Rule.REMOVED_REPLICA_ACKNOWLEDGES_NOTHING)
                ? tables.get(state.newestTable).listedMask
                : (1 << replicaCount) - 1;
        for (int mask = writableMask; mask > 0; mask = (mask - 1) & writableMask) {
            if (state.earlyAckMask == 0 && Integer.bitCount(mask) == 1) {
                addState(
                        state,
                        "early acknowledgment of mask",
                        mask,
                        storeVersion(state, mask).withProgress(mask, false, state.lossCount));
            }
            if (((mask | state.earlyAckMask) & state.sourceMask) == 0 && isMinimalSave(state, mask)) {
                addState(state, "save on mask", mask, storeVersion(state, mask).withProgress(0, true, state.lossCount));
            }
        }
    }

    /** Further holders cannot make a read stale, so the search leaves larger saves out. */
    private boolean isMinimalSave(State state, int mask) {
        int firstTable = rules.contains(Rule.SAVE_COUNTS_IN_EVERY_TABLE) ? state.oldestTable : state.publisherTable;
        IntPredicate isSaved = ackMask -> IntStream.rangeClosed(firstTable, state.publisherTable)
                .allMatch(table -> saveMasks[table][ackMask | state.earlyAckMask]);
        return isSaved.test(mask)
                && selectReplicas(index -> hasBit(mask, index) && isSaved.test(mask ^ (1 << index))) == 0;
    }

    private State storeVersion(State state, int mask) {
        State changed = state;
        for (int index = 0; index < replicaCount; index++) {
            Replica replica = state.replicas.get(index);
            if (hasBit(mask, index)) {
                changed = changed.withReplica(index, replica.withProgress(true, replica.tableIndex, replica.gaps));
            }
        }
        return changed;
    }

    private void addReplicaSteps(State state, int index) {
        Replica replica = state.replicas.get(index);
        if (replica.tableIndex < state.newestTable) {
            addState(state, "next table at replica", index, learnTable(state, index));
        }
        if (state.lossCount < maxLossCount && mayLoseDisk(state, index)) {
            addRestartSteps(state.withProgress(state.earlyAckMask, state.saved, state.lossCount + 1), state, index);
        }
        if (replica.holds && isDroppedByAClockWithout(Rule.RETENTION_COUNTS_RUNNING_TIME)) {
            addState(
                    state,
                    "clock step deletes at replica",
                    index,
                    state.withReplica(index, replica.withProgress(false, replica.tableIndex, replica.gaps)));
        }
        if (!replica.gaps.isEmpty() && state.saved && recoversWithAnOlderVersion) {
            addState(
                    state,
                    "older version recovers the key at replica",
                    index,
                    state.withReplica(index, replica.withProgress(replica.holds, replica.tableIndex, List.of())));
        }
        int holderMask = selectReplicas(peer -> state.replicas.get(peer).holds);
        for (ModelGap gap : replica.gaps) {
            // Reaching only replicas without the version is the worst case, and reaching all is the best.
            for (int reachedMask : new int[] {~holderMask | (1 << index), -1}) {
                if (hasWaited(state, gap) && isGapClosed(state, index, gap, reachedMask)) {
                    List<ModelGap> gaps = new ArrayList<>(replica.gaps);
                    gaps.remove(gap);
                    boolean holds = replica.holds
                            || ((holderMask & reachedMask) != 0
                                    && !isDroppedByAClockWithout(Rule.CATCH_UP_COPIES_RECORDS_OF_ANY_AGE));
                    addState(
                            state,
                            "catch up at replica",
                            index,
                            state.withReplica(index, replica.withProgress(holds, replica.tableIndex, gaps))
                                    .withSources(holds ? 0 : getMarkedMask(state, index, reachedMask)));
                }
            }
        }
    }

    /**
     * A replica catches up only once its lost acknowledgment is no longer prompt. The save is then a slow one, and leaves out the
     * sources of the catch-up. Those of other catch-ups are left out too, which can only prevent saves.
     */
    private int getMarkedMask(State state, int index, int reachedMask) {
        return hasBit(state.earlyAckMask, index)
                        && rules.contains(Rule.CATCH_UP_AWAITS_LOST_ACKNOWLEDGMENTS)
                        && rules.contains(Rule.SLOW_SAVE_COUNTS_NO_SOURCE_OF_A_CATCH_UP)
                ? selectReplicas(peer -> peer != index && hasBit(reachedMask, peer))
                : 0;
    }

    private void addRestartSteps(State counted, State source, int index) {
        Replica replica = source.replicas.get(index);
        Replica empty = createEmptyReplica(source, index, rules.contains(Rule.EMPTY_DISK_IS_DETECTED));
        // A rollback that a peer proves has the same effect.
        addState(source, "empty disk at replica", index, counted.withReplica(index, empty));
        List<ModelGap> storedGaps = replica.gaps.stream()
                .filter(gap -> !gap.isRestart && rules.contains(Rule.GAP_SURVIVES_A_RESTART))
                .toList();
        // Without a gap to forget, a restart with a kept disk only makes the replica count less.
        if (!replica.gaps.isEmpty()) {
            addState(
                    source,
                    "kept disk at replica",
                    index,
                    restartReplica(
                            counted, index, replica.withProgress(replica.holds, replica.tableIndex, storedGaps)));
        }
        if (replica.holds) {
            // Of all earlier disks, the worst ones lack the version and have no gap.
            for (int table = replica.firstTable; table <= replica.tableIndex; table++) {
                addState(
                        source,
                        "disk of table " + table + " at replica",
                        index,
                        restartReplica(counted.withRollback(), index, replica.withProgress(false, table, List.of())));
            }
        }
    }

    private State restartReplica(State state, int index, Replica disk) {
        int table = state.newestTable;
        State changed = state.withReplica(index, disk);
        while (changed.replicas.get(index).tableIndex < table) {
            changed = learnTable(changed, index);
        }
        List<ModelGap> gaps = new ArrayList<>(changed.replicas.get(index).gaps);
        if (groupMasks[table][index] != 0 && rules.contains(Rule.RESTART_OPENS_A_GAP)) {
            gaps.add(new ModelGap(ReplicaGroups.ALL_GROUPS, table, table, true));
        }
        int startTable = rules.contains(Rule.FORMER_RANGE_IS_ONLY_KEPT_AFTER_A_RESTART) ? table : disk.firstTable;
        return changed.withReplica(index, new Replica(disk.holds, disk.firstTable, startTable, table, gaps));
    }

    /** Returns whether the save looks obsolete to a stepped wall clock, which decides only if {@code rule} is left out. */
    private boolean isDroppedByAClockWithout(Rule rule) {
        return !rules.contains(rule)
                && Arrays.stream(CLOCK_STEPS_MILLIS)
                        .anyMatch(step -> !TestRecords.PARAMETERS.isRetained(SAVED_HEADER, GAP_TIME_MILLIS + step));
    }

    /**
     * Returns whether a reader whose clock has stepped past the expiry gets a read from any set of replicas that share the step.
     * If that set is a read by itself, nothing that the reader hears shows the true time.
     */
    private boolean canReaderExpireSave() {
        for (long step : CLOCK_STEPS_MILLIS) {
            long readerMillis = GAP_TIME_MILLIS + step;
            for (int steppedMask = 0;
                    steppedMask < 1 << replicaCount && SAVED_HEADER.isExpired(readerMillis);
                    steppedMask++) {
                int mask = steppedMask;
                int countedMask = selectReplicas(index -> !rules.contains(Rule.ANSWER_SHARES_THE_TIME_OF_THE_READER)
                        || new DirectoryReply.Answer(
                                        VersionStamp.NONE,
                                        ReplicaGroups.ALL_GROUPS,
                                        Referral.NONE,
                                        hasBit(mask, index) ? readerMillis : GAP_TIME_MILLIS)
                                .isTimeWithin(readerMillis, readerMillis, TestRecords.PARAMETERS.maxClockSkewMillis()));
                if (Arrays.stream(readMasks).anyMatch(isRead -> isRead[countedMask] && !isRead[mask])) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Returns whether an older version can pass for one that supersedes the save, at any step of the replica's clock. */
    private boolean canOlderVersionRecoverKey() {
        return Arrays.stream(CLOCK_STEPS_MILLIS)
                .map(step -> GAP_TIME_MILLIS + step)
                .anyMatch(gapTime -> CatchUpRules.supersedesEarlierSaves(
                                EARLIER_HEADER, !rules.contains(Rule.RECOVERY_NEEDS_A_PUBLISHER), gapTime)
                        || (rules.contains(Rule.RECOVERY_COMPARES_VERSIONS)
                                ? CatchUpRules.supersedesEarlierSaves(RETIRED_HEADER, true, gapTime)
                                : RETIRED_HEADER.publishTimeMillis() > gapTime));
    }

    private static RecordHeader createHeader(RecordType type, long publishTimeMillis, @Nullable Delegation delegation) {
        long version =
                delegation == null ? publishTimeMillis : TermRules.computeFirstVersion(delegation.getGeneration());
        return new RecordHeader(
                0, type, new byte[0], version, publishTimeMillis, publishTimeMillis + 600_000, new byte[0], delegation);
    }

    /** Floodfills that are erased together and hear only each other, so that no peer remembers their write counters. */
    private void addErasedMajoritySteps(State state) {
        int listedMask = tables.get(state.newestTable).listedMask;
        int candidateMask = listedMask & selectReplicas(index -> mayLoseDisk(state, index));
        boolean isDetected =
                CatchUpRules.isDiskErased(false, !rules.contains(Rule.EMPTY_DISK_COUNTS_ONLY_AT_THE_FIRST_START));
        for (int mask = candidateMask; mask > 0; mask = (mask - 1) & candidateMask) {
            int lossCount = state.lossCount + Integer.bitCount(mask);
            if (lossCount <= maxLossCount
                    && CatchUpRules.isFirstStartVerified(
                            Integer.bitCount(listedMask) - 1, Integer.bitCount(mask) - 1)) {
                State changed = state.withProgress(state.earlyAckMask, state.saved, lossCount);
                for (int index = 0; index < replicaCount; index++) {
                    if (hasBit(mask, index)) {
                        changed = changed.withReplica(index, createEmptyReplica(state, index, isDetected));
                    }
                }
                addState(state, "empty disks at mask", mask, changed);
            }
        }
    }

    private Replica createEmptyReplica(State state, int index, boolean isLossDetected) {
        int table = state.newestTable;
        boolean hasGap = isLossDetected && groupMasks[table][index] != 0;
        return new Replica(
                false,
                table,
                table,
                table,
                hasGap ? List.of(new ModelGap(ReplicaGroups.ALL_GROUPS, table, table, false)) : List.of());
    }

    private boolean mayLoseDisk(State state, int index) {
        return !rules.contains(Rule.NEW_MEMBER_KEEPS_ITS_DISK_WHILE_IT_AWAITS_PUBLISHERS)
                || IntStream.rangeClosed(1, state.newestTable)
                        .allMatch(table -> (groupMasks[table][index] & ~groupMasks[table - 1][index]) == 0
                                || hasWaited(state, new ModelGap(0, table - 1, table, false)));
    }

    private State learnTable(State state, int index) {
        Replica replica = state.replicas.get(index);
        int table = replica.tableIndex + 1;
        int previousMask = groupMasks[table - 1][index];
        int groupMask = CatchUpRules.getGapGroupMask(
                previousMask == 0 || rules.contains(Rule.JOINING_A_SECOND_GROUP_OPENS_A_GAP)
                        ? previousMask
                        : ReplicaGroups.ALL_GROUPS,
                groupMasks[table][index],
                hasShrunk(table) && rules.contains(Rule.SHRINKING_OPENS_A_GAP));
        List<ModelGap> gaps = new ArrayList<>(replica.gaps);
        if (groupMask != 0) {
            gaps.add(new ModelGap(groupMask, table - 1, table, false));
        }
        return state.withReplica(index, replica.withProgress(replica.holds, table, gaps));
    }

    private boolean hasWaited(State state, ModelGap gap) {

        return gap.firstSource == gap.tableIndex
                || state.publisherTable >= gap.tableIndex
                || !rules.contains(Rule.CATCH_UP_AWAITS_PUBLISHERS)
                || !CatchUpRules.mustAwaitPublishers(
                        getGroups(gap.firstSource),
                        getGroups(gap.tableIndex),
                        toPredicate(tables.get(gap.tableIndex).listedMask));
    }

    private boolean isGapClosed(State state, int index, ModelGap gap, int reachedMask) {
        ModelEvidence evidence = new ModelEvidence(state, index, gap, reachedMask);
        return rules.contains(Rule.MEMBER_OF_BOTH_GROUPS_COUNTS_TWICE)
                ? CatchUpRules.isGapClosed(evidence.sources, evidence)
                : evidence.sources.stream()
                        .anyMatch(groups -> isRead(groups, member -> evidence.isReady(groups, member)));
    }

    /** What the replica at {@code index} learns about {@code gap} from the replicas in {@code reachedMask}. */
    private final class ModelEvidence implements CatchUpRules.Evidence {
        private final State state;
        private final int index;
        private final ModelGap gap;
        private final int reachedMask;
        private final int currentTable;
        private final List<ReplicaGroups> sources;

        ModelEvidence(State state, int index, ModelGap gap, int reachedMask) {
            this.state = state;
            this.index = index;
            this.gap = gap;
            this.reachedMask = reachedMask;
            currentTable = state.replicas.get(index).tableIndex;
            sources = tables.subList(gap.firstSource, currentTable + 1).stream()
                    .map(Table::groups)
                    .toList();
        }

        @Override
        public boolean isReady(ReplicaGroups groups, Contact member) {
            if (!rules.contains(Rule.KEPT_DISKS_AWAIT_TWO_THIRDS)) {
                return isKept(groups, member);
            }
            boolean isPeer = member.getPosition() != index;
            return isReachedAndCounted(groups, member, isPeer && !rules.contains(Rule.RESTARTED_PEER_IS_NOT_READY))
                    || (isPeer
                            && toPredicate(reachedMask).test(member)
                            && !rules.contains(Rule.ONLY_READY_PEERS_COUNT));
        }

        @Override
        public boolean isKept(ReplicaGroups groups, Contact member) {
            return isReachedAndCounted(groups, member, true)
                    || (toPredicate(reachedMask).test(member) && !rules.contains(Rule.ONLY_A_COMPLETE_DISK_IS_KEPT));
        }

        @Override
        public boolean hasCopiedAll() {
            int memberMask = getSourceMask(state.replicas.get(index), gap);
            int awaitedMask =
                    rules.contains(Rule.AWAITED_REPLICAS_ARE_INHERITED) ? findAwaitedMask(memberMask) : memberMask;
            boolean areGroupsKnown = true;
            for (int peer = 0; peer < replicaCount; peer++) {
                areGroupsKnown &= getGroups(currentTable).isAnswerCounted(peer, getRangeMask(state, peer, false, true));
            }
            return (awaitedMask & ~reachedMask) == 0
                    && (areGroupsKnown || !rules.contains(Rule.HEARD_MEMBER_KNOWS_ITS_GROUPS));
        }

        @Override
        public boolean isNetworkRestart() {
            return CatchUpRules.isNetworkRestart(getListedCount(state) - 1, state.lossCount - 1)
                    || !rules.contains(Rule.KEPT_DISKS_AWAIT_SENIORS_UNLESS_THE_NETWORK_RESTARTED);
        }

        private boolean isReachedAndCounted(ReplicaGroups groups, Contact member, boolean trustsKeptDisk) {
            int peer = (int) member.getPosition();
            return hasBit(reachedMask, peer)
                    && isCounted(state, peer, getTable(groups), isFormer(groups), trustsKeptDisk);
        }

        private boolean isFormer(ReplicaGroups groups) {
            return getTable(groups) < currentTable || !rules.contains(Rule.FORMER_RANGE_COUNTS_ONLY_IN_FORMER_GROUPS);
        }

        private int getTable(ReplicaGroups groups) {
            return gap.firstSource + sources.lastIndexOf(groups);
        }

        /** Returns {@code peerMask} with all whom those peers await, directly or in turn. */
        private int findAwaitedMask(int peerMask) {
            int awaitedMask = peerMask;
            for (int peer = 0; peer < replicaCount; peer++) {
                Replica replica = state.replicas.get(peer);
                for (ModelGap peerGap : replica.gaps) {
                    awaitedMask |= hasBit(peerMask, peer) && !peerGap.isRestart ? getSourceMask(replica, peerGap) : 0;
                }
            }
            return awaitedMask == peerMask ? awaitedMask : findAwaitedMask(awaitedMask);
        }
    }

    private int getListedCount(State state) {
        return Integer.bitCount(tables.get(state.newestTable).listedMask);
    }

    private int getSourceMask(Replica replica, ModelGap gap) {
        return selectReplicas(index -> IntStream.rangeClosed(gap.firstSource, replica.tableIndex)
                .anyMatch(table -> groupMasks[table][index] != 0));
    }

    /** Returns the groups that a replica has in the tables that readers use, or in all that its disk remembers. */
    private int getRangeMask(State state, int index, boolean includesFormerRanges, boolean trustsKeptDisk) {
        Replica replica = state.replicas.get(index);
        int groupMask = groupMasks[replica.tableIndex][index];
        for (int table = replica.firstTable; table < replica.tableIndex; table++) {
            boolean isClaimed = table < replica.startTable
                    ? includesFormerRanges && trustsKeptDisk
                    : includesFormerRanges || table >= state.oldestTable;
            groupMask |= isClaimed ? groupMasks[table][index] : 0;
        }
        return groupMask;
    }

    private int getReadyGroupMask(
            State state, int index, int table, boolean includesFormerRanges, boolean trustsKeptDisk) {
        int groupMask = getRangeMask(state, index, includesFormerRanges, trustsKeptDisk);
        for (ModelGap gap : state.replicas.get(index).gaps) {
            boolean isBeforeShrinking =
                    gap.firstSource < gap.tableIndex && hasShrunk(gap.tableIndex) && table < gap.tableIndex;
            groupMask &= isBeforeShrinking || (gap.isRestart && trustsKeptDisk) ? -1 : ~gap.groupMask;
        }
        return groupMask;
    }

    private boolean isCounted(State state, int index, int table, boolean includesFormerRanges, boolean trustsKeptDisk) {
        int groupMask = getReadyGroupMask(state, index, table, includesFormerRanges, trustsKeptDisk);
        return rules.contains(Rule.ANSWER_STATES_ITS_GROUPS)
                ? getGroups(table).isAnswerCounted(index, groupMask)
                : groupMask != 0;
    }

    private boolean isRead(ReplicaGroups groups, Predicate<Contact> answered) {
        return rules.contains(Rule.MEMBER_OF_BOTH_GROUPS_COUNTS_TWICE)
                ? QuorumPolicy.isRead(groups, answered)
                : !isSave(groups, answered.negate());
    }

    private boolean isSave(ReplicaGroups groups, Predicate<Contact> acknowledged) {
        if (rules.contains(Rule.MEMBER_OF_BOTH_GROUPS_COUNTS_TWICE)) {
            return QuorumPolicy.isSave(groups, acknowledged);
        }
        int memberCount = groups.getMembers().size();
        return new Quorum(groups.closest(), (groups.closest().size() + 1) / 2).isMet(acknowledged)
                && new Quorum(groups.senior(), (groups.senior().size() + 1) / 2).isMet(acknowledged)
                && new Quorum(groups.getMembers(), Math.max(QuorumPolicy.MIN_REPLICA_COUNT, memberCount / 2 + 1))
                        .isMet(acknowledged);
    }

    private void addState(State source, String action, int argument, State target) {
        if (steps.putIfAbsent(target, new Step(source, action, argument)) == null) {
            queue.add(target);
        }
    }

    private List<String> describePath(State state) {
        List<String> path = new ArrayList<>();
        for (Step step = steps.get(state); !step.action.equals("start"); step = steps.get(step.source)) {
            path.add(0, step.action + " " + step.argument);
        }
        return path;
    }

    private ReplicaGroups getGroups(int table) {
        return tables.get(table).groups;
    }

    private boolean hasShrunk(int table) {
        return getGroups(table).closest().size()
                < getGroups(table - 1).closest().size();
    }

    private int selectReplicas(IntPredicate filter) {
        int mask = 0;
        for (int index = 0; index < replicaCount; index++) {
            mask |= filter.test(index) ? 1 << index : 0;
        }
        return mask;
    }

    private static Predicate<Contact> toPredicate(int mask) {
        return member -> hasBit(mask, (int) member.getPosition());
    }

    private static boolean hasBit(int mask, int index) {
        return ((mask >>> index) & 1) != 0;
    }
}
