package net.redwater.netdb.core.catchup;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.redwater.netdb.core.membership.state.TableReachability;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.QuorumPolicy;
import net.redwater.netdb.core.routing.ReplicaGroups;
import net.redwater.netdb.core.wire.Endpoint;

/**
 * An exhaustive search of R15 for one partition, which decides by {@link TableReachability}, {@link QuorumPolicy} and {@link
 * CatchUpRules}. {@link ReplicationModel} assumes that all routers pass through the same tables; here the publisher's side admits and
 * removes members that the reader's side does not hear of. No key may be saved on the one side and read on the other.
 *
 * <p>Members of one side are interchangeable, so a state holds only counts. Both groups of a key have the same members, and every
 * replica counts as caught up.
 */
final class SplitModel {
    /** The rules that a search can leave out. */
    enum Rule {
        THRESHOLDS_HOLD_IN_THE_COMMON_TABLE,
        ONLY_A_MAJORITY_REMOVES_A_LOST_THIRD,
        MINORITY_STOPS_AT_THE_END_OF_ITS_LEASE,
        LOSS_NEEDS_AGREEMENT,
        /** The search assumes that a floodfill which reaches both sides never learns of a removal, and misses any store. */
        REMOVAL_NEEDS_TWO_THIRDS,
        SAVE_COUNTS_IN_THE_COMMON_TABLE,
        SHRUNK_GROUP_REFUSES,
        PREPARED_MEMBER_VOUCHES_FOR_NO_REMOVED_ONE,
        READER_IGNORES_ERASED_FOUNDERS
    }

    /** What has happened to the floodfills on the reader's side before the partition. */
    enum History {
        UNCHANGED,
        /** They have opted out. The others have just removed them, and the publisher has started since. */
        OPTED_OUT,
        /** They are the founders, and have lost their rosters. The reader has kept its own. */
        ERASED_FOUNDERS
    }

    /** The time since the start of the partition. */
    private enum Phase {
        UNDETECTED,
        DETECTED,
        READ_LAG_OVER,
        LOSS_TIMEOUT_OVER
    }

    /** The counts are those of the publisher's side, the reader's side and the floodfills that reach both, in the common table. */
    private record State(
            int nearCount,
            int farCount,
            int bridgeCount,
            Phase phase,
            int admittedCount,
            int earlyCount,
            boolean removed) {
        int getCommonCount() {
            return nearCount + farCount + bridgeCount;
        }

        State withProgress(Phase newPhase, int newAdmittedCount, int newEarlyCount, boolean nowRemoved) {
            return new State(nearCount, farCount, bridgeCount, newPhase, newAdmittedCount, newEarlyCount, nowRemoved);
        }
    }

    /** The high part of a member's position. */
    private enum Kind {
        NEAR,
        FAR,
        BRIDGE,
        ADMITTED,
        /** Listed before the partition was detected, or while it was no split. */
        EARLY
    }

    private static final int MAX_TABLE_SIZE = 20;
    private static final int MAX_VOLUNTEER_COUNT = 6;
    private static final int MAX_BRIDGE_COUNT = 2;
    private static final Endpoint ENDPOINT = new Endpoint(0, 1, 1);
    private static final List<Kind> KINDS = List.of(Kind.values());
    private static final List<Phase> PHASES = List.of(Phase.values());

    private final History history;
    private final Set<Rule> rules;
    private final Set<State> visited = new HashSet<>();
    private final Queue<State> queue = new ArrayDeque<>();

    SplitModel(History history, Set<Rule> rules) {
        this.history = history;
        this.rules = rules;
    }

    /** Returns a state in which a read misses a save, if there is one. */
    Optional<String> search() {
        // A founder that reaches a later member restores its roster.
        int maxBridgeCount = history == History.UNCHANGED ? MAX_BRIDGE_COUNT : 0;
        for (int size = QuorumPolicy.MIN_REPLICA_COUNT; size <= MAX_TABLE_SIZE; size++) {
            for (int bridgeCount = 0; bridgeCount <= maxBridgeCount; bridgeCount++) {
                // A removal of opted-out members leaves 3, and the search does not model the ones that stay listed.
                int minNearCount = history == History.OPTED_OUT ? QuorumPolicy.MIN_REPLICA_COUNT : 1;
                for (int farCount = 1; farCount + bridgeCount + minNearCount <= size; farCount++) {
                    addState(new State(
                            size - farCount - bridgeCount,
                            farCount,
                            bridgeCount,
                            Phase.UNDETECTED,
                            0,
                            0,
                            history == History.OPTED_OUT));
                }
            }
        }
        while (!queue.isEmpty()) {
            State state = queue.remove();
            if (hasStaleRead(state)) {
                return Optional.of(state.toString());
            }
            addSteps(state);
        }
        return Optional.empty();
    }

    /** Returns whether the search has seen the publisher's side both admit and remove members. */
    boolean hasChangedTables() {
        return visited.stream().anyMatch(state -> state.removed && state.admittedCount > 0);
    }

    private void addSteps(State state) {
        if (state.phase != Phase.LOSS_TIMEOUT_OVER) {
            addState(state.withProgress(
                    PHASES.get(PHASES.indexOf(state.phase) + 1), state.admittedCount, state.earlyCount, state.removed));
        }
        if (state.admittedCount + state.earlyCount < MAX_VOLUNTEER_COUNT) {
            if (state.phase == Phase.UNDETECTED) {
                addState(state.withProgress(state.phase, state.admittedCount, state.earlyCount + 1, state.removed));
            } else if (mayAdmit(state)) {
                addState(state.withProgress(state.phase, state.admittedCount + 1, state.earlyCount, state.removed));
            }
        }
        if (!state.removed && mayRemove(state)) {
            addState(state.withProgress(state.phase, state.admittedCount, state.earlyCount, true));
        }
    }

    /** This is no {@link Rule}, because saves that count in the common table make a search safe without it. */
    private boolean mayAdmit(State state) {
        return state.removed || streamNearTables(state, 0).noneMatch(TableReachability::isSplit);
    }

    /** Saves leave the previous table a view lag after a removal, which follows the partition by the removal delay. */
    private boolean mayRemove(State state) {
        if (state.phase.compareTo(Phase.READ_LAG_OVER) < 0) {
            return false;
        }
        int opponentCount = rules.contains(Rule.LOSS_NEEDS_AGREEMENT) ? state.bridgeCount : 0;
        int refusalCount = rules.contains(Rule.REMOVAL_NEEDS_TWO_THIRDS) ? state.bridgeCount : 0;
        return streamNearTables(state, refusalCount).allMatch(TableReachability::hasOverTwoThirds)
                || (state.phase == Phase.LOSS_TIMEOUT_OVER
                        && (!rules.contains(Rule.ONLY_A_MAJORITY_REMOVES_A_LOST_THIRD)
                                || streamNearTables(state, opponentCount)
                                        .allMatch(TableReachability::reachesMajority)));
    }

    /** Returns the counts of the publisher's side in its current table and in the common one. */
    private Stream<TableReachability> streamNearTables(State state, int opponentCount) {
        int silentCount = state.farCount + opponentCount;
        TableReachability current =
                new TableReachability(state.getCommonCount() + state.admittedCount + state.earlyCount, silentCount);
        return rules.contains(Rule.THRESHOLDS_HOLD_IN_THE_COMMON_TABLE)
                ? Stream.of(current, new TableReachability(state.getCommonCount(), silentCount))
                : Stream.of(current);
    }

    private boolean hasStaleRead(State state) {
        if (!isNearSideServing(state) || !isFarSideServing(state)) {
            return false;
        }
        for (int newCount = 0; newCount <= state.admittedCount + state.earlyCount; newCount++) {
            for (int farCount = 0; farCount <= Math.min(state.farCount, ReplicaGroups.GROUP_SIZE); farCount++) {
                if (isKeyMissed(state, sortMembers(state, newCount, farCount))) {
                    return true;
                }
            }
        }
        return false;
    }

    private boolean isNearSideServing(State state) {
        // Erased founders refuse lookups until the saves from before the partition's detection have expired.
        if (state.phase.compareTo(Phase.READ_LAG_OVER) < 0) {
            return history != History.ERASED_FOUNDERS;
        }
        return state.removed || streamNearTables(state, 0).noneMatch(TableReachability::isCutOff);
    }

    private boolean isFarSideServing(State state) {
        if (history == History.ERASED_FOUNDERS) {
            return state.farCount >= QuorumPolicy.MIN_REPLICA_COUNT
                    && !(rules.contains(Rule.READER_IGNORES_ERASED_FOUNDERS) && isFollowingRefused(state));
        }
        if (state.phase.compareTo(Phase.READ_LAG_OVER) < 0) {
            return true;
        }
        boolean leaseExpired = state.phase == Phase.LOSS_TIMEOUT_OVER
                && rules.contains(Rule.MINORITY_STOPS_AT_THE_END_OF_ITS_LEASE)
                && !new TableReachability(state.getCommonCount(), state.nearCount).reachesHalf();
        int preparedCount =
                history == History.OPTED_OUT && rules.contains(Rule.PREPARED_MEMBER_VOUCHES_FOR_NO_REMOVED_ONE)
                        ? countPreparedOptOuts(state)
                        : 0;
        return !leaseExpired
                && !new TableReachability(state.getCommonCount(), state.nearCount + preparedCount).isCutOff();
    }

    /** Returns the fewest opted-out members with whose confirmations the others could remove them. */
    private static int countPreparedOptOuts(State state) {
        return IntStream.rangeClosed(0, state.farCount)
                .filter(count ->
                        new TableReachability(state.getCommonCount(), state.farCount - count).hasOverTwoThirds())
                .findFirst()
                .orElseThrow();
    }

    private static boolean isFollowingRefused(State state) {
        return new TableReachability(state.getCommonCount(), state.nearCount).isSplit();
    }

    /** Returns the members by their distance to a key to which {@code newCount} newcomers, then {@code farCount} others, are closest. */
    private static List<Contact> sortMembers(State state, int newCount, int farCount) {
        List<Kind> newcomers = new ArrayList<>(Collections.nCopies(state.admittedCount, Kind.ADMITTED));
        newcomers.addAll(Collections.nCopies(state.earlyCount, Kind.EARLY));
        List<Kind> kinds = new ArrayList<>(newcomers.subList(0, newCount));
        kinds.addAll(Collections.nCopies(farCount, Kind.FAR));
        kinds.addAll(Collections.nCopies(state.bridgeCount, Kind.BRIDGE));
        kinds.addAll(Collections.nCopies(state.nearCount, Kind.NEAR));
        kinds.addAll(Collections.nCopies(state.farCount - farCount, Kind.FAR));
        kinds.addAll(newcomers.subList(newCount, newcomers.size()));
        return IntStream.range(0, kinds.size())
                .mapToObj(index ->
                        new Contact(new RecordKey(index, KINDS.indexOf(kinds.get(index)), 0, 0), new byte[0], ENDPOINT))
                .toList();
    }

    private boolean isKeyMissed(State state, List<Contact> members) {
        Predicate<Contact> isFar = member -> getKind(member) == Kind.FAR;
        ReplicaGroups common = createGroups(members, member -> getKind(member).compareTo(Kind.ADMITTED) < 0);
        ReplicaGroups read = history == History.ERASED_FOUNDERS ? createGroups(members, isFar) : common;
        ReplicaGroups written = createGroups(members, member -> !(state.removed && isFar.test(member)));
        boolean isHandoverUnsafe = QuorumPolicy.isRead(common, isFar)
                && (history == History.OPTED_OUT ? state.phase.compareTo(Phase.READ_LAG_OVER) < 0 : !state.removed);
        boolean countsInCommonTable = !state.removed && rules.contains(Rule.SAVE_COUNTS_IN_THE_COMMON_TABLE);
        boolean groupsShrank = rules.contains(Rule.SHRUNK_GROUP_REFUSES)
                && written.closest().size() < common.closest().size();
        Predicate<Contact> acknowledges = member -> !isFar.test(member)
                && !(isHandoverUnsafe
                        && CatchUpRules.getGapGroupMask(
                                        common.getGroupMask(member.getPosition()),
                                        written.getGroupMask(member.getPosition()),
                                        groupsShrank)
                                != 0);
        // A bridge either gets the save, or answers the reader without it.
        return IntStream.rangeClosed(0, state.bridgeCount).anyMatch(staleCount -> {
            List<Contact> staleBridges = members.stream()
                    .filter(member -> getKind(member) == Kind.BRIDGE)
                    .limit(staleCount)
                    .toList();
            Predicate<Contact> holds = acknowledges.and(member -> !staleBridges.contains(member));
            return QuorumPolicy.isSave(written, holds)
                    && (!countsInCommonTable || QuorumPolicy.isSave(common, holds))
                    && QuorumPolicy.isRead(read, isFar.or(staleBridges::contains));
        });
    }

    private static ReplicaGroups createGroups(List<Contact> members, Predicate<Contact> isListed) {
        List<Contact> group = members.stream()
                .filter(isListed)
                .limit(ReplicaGroups.GROUP_SIZE)
                .toList();
        return new ReplicaGroups(group, group);
    }

    private static Kind getKind(Contact member) {
        return KINDS.get((int) member.routerKey().word1());
    }

    private void addState(State state) {
        if (visited.add(state)) {
            queue.add(state);
        }
    }
}
