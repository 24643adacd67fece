package net.redwater.netdb.core.routing;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/**
 * Which sets of a key's replicas make a save or a read (R4 to R6). Lookups, publishes and catch-up all decide by these pure
 * functions, which only count: why a replica is missing never matters.
 *
 * <p>Every read intersects every save. A confirmed read and a confirmed save also share an honest member, because a group of n
 * tolerates f = (n - 1) / 3 liars, and n - f acknowledgments meet 2f + 1 answers in f + 1 members: 6 and 5 in a full group.
 */
public final class QuorumPolicy {
    /** The fewest replicas on which a record is saved. */
    public static final int MIN_REPLICA_COUNT = 3;

    private static final int WITNESS_READ_COUNT = 2;
    private static final int WITNESS_SAVE_COUNT = 3;

    /** What two full groups tolerate. It is the same for smaller groups, so a wide save stays one while they grow. */
    private static final int MAX_MISSING_SEAT_COUNT = 4;

    private QuorumPolicy() {}

    /** Returns whether the replicas that have {@code acknowledged} a version save it (R6). */
    public static boolean isSave(ReplicaGroups groups, Predicate<Contact> acknowledged) {
        return Quorum.areMet(getSaveQuorums(groups), acknowledged);
    }

    /** Returns whether the replicas that have not {@code answered} could not make a save among themselves (R6). */
    public static boolean isRead(ReplicaGroups groups, Predicate<Contact> answered) {
        List<Contact> members = groups.getMembers();
        if (members.size() < MIN_REPLICA_COUNT) {
            // No save is possible in such a table, but any member may hold one from an earlier table.
            return !members.isEmpty() && members.stream().allMatch(answered);
        }
        return !isSave(groups, answered.negate());
    }

    /**
     * Returns whether the answers make a read if each counts only in the groups in which its replica is ready. A save has half of
     * each group, so a majority of one group suffices, also while its members catch up in the other (R7).
     *
     * @param readyGroupMasks the groups in which a member's answer is ready, or 0 if it has not answered
     */
    public static boolean isSingleGroupRead(ReplicaGroups groups, ToIntFunction<Contact> readyGroupMasks) {
        return groups.getMembers().size() >= MIN_REPLICA_COUNT
                && (hasReadyMajority(groups.closest(), ReplicaGroups.CLOSEST_GROUP, readyGroupMasks)
                        || hasReadyMajority(groups.senior(), ReplicaGroups.SENIOR_GROUP, readyGroupMasks));
    }

    private static boolean hasReadyMajority(
            List<Contact> group, int groupMask, ToIntFunction<Contact> readyGroupMasks) {
        return new Quorum(group, group.size() / 2 + 1)
                .isMet(member -> (readyGroupMasks.applyAsInt(member) & groupMask) != 0);
    }

    /**
     * Returns whether the replicas that have {@code acknowledged} meet every repair read (T10): they lack at most 4 seats, of which a
     * member of both groups has two, or at most one senior. The seniors alone suffice so that Sybils in the closest group block nothing.
     */
    public static boolean isWide(ReplicaGroups groups, Predicate<Contact> acknowledged) {
        return hasTolerableLoss(groups, acknowledged)
                || new Quorum(groups.senior(), groups.senior().size() - 1).isMet(acknowledged);
    }

    /** Returns whether the replicas that are not {@code present} have at most the 4 seats that two full groups tolerate. */
    public static boolean hasTolerableLoss(ReplicaGroups groups, Predicate<Contact> present) {
        return Stream.concat(groups.closest().stream(), groups.senior().stream())
                        .filter(present.negate())
                        .count()
                <= MAX_MISSING_SEAT_COUNT;
    }

    /** Returns whether the replicas that were not {@code copied} could not make a wide save (T11). That takes 5 seats, 2 of them senior. */
    public static boolean isRepairRead(ReplicaGroups groups, Predicate<Contact> copied) {
        return !isWide(groups, copied.negate());
    }

    /** Returns whether the save also holds against liars and against Sybils that own the closest group (R4). */
    public static boolean isConfirmedSave(ReplicaGroups groups, Predicate<Contact> acknowledged) {
        return Quorum.areMet(getConfirmedSaveQuorums(groups), acknowledged);
    }

    /** Returns whether the read also holds against liars and against Sybils that own the closest group (R5). */
    public static boolean isConfirmedRead(ReplicaGroups groups, Predicate<Contact> answered) {
        return Quorum.areMet(getConfirmedReadQuorums(groups), answered);
    }

    /** Returns whether the grants fence every save and catch-up, and include an honest member of every confirmed save (T3). */
    public static boolean isConfirmedClaim(ReplicaGroups groups, Predicate<Contact> granted) {
        return Quorum.areMet(getConfirmedClaimQuorums(groups), granted);
    }

    /** Returns a save that is also a confirmed read. Each quorum counts a member once, so that a fan-out can await it. */
    public static List<Quorum> getConfirmedClaimQuorums(ReplicaGroups groups) {
        List<Quorum> quorums = new ArrayList<>(getConfirmedReadQuorums(groups));
        quorums.add(new Quorum(
                groups.closest(), Math.max(MIN_REPLICA_COUNT, groups.closest().size() / 2 + 1)));
        quorums.add(new Quorum(groups.senior(), (groups.senior().size() + 1) / 2));
        return quorums;
    }

    /** Returns a confirmed claim that is also wide, in quorums that a fan-out can await. */
    public static List<Quorum> getWideClaimQuorums(ReplicaGroups groups) {
        List<Quorum> quorums = new ArrayList<>(getConfirmedReadQuorums(groups));
        quorums.add(getGroupSaveQuorum(groups.closest()));
        quorums.add(getGroupSaveQuorum(groups.senior()));
        return quorums;
    }

    /**
     * Returns half of each group, and more than half of both together, where a member of both counts twice. A majority of the
     * distinct replicas would not survive a table change that alters the overlap of the groups (R8).
     */
    public static List<Quorum> getSaveQuorums(ReplicaGroups groups) {
        List<Contact> bothGroups = new ArrayList<>(groups.closest());
        bothGroups.addAll(groups.senior());
        return List.of(
                new Quorum(groups.closest(), (groups.closest().size() + 1) / 2),
                new Quorum(groups.senior(), (groups.senior().size() + 1) / 2),
                new Quorum(bothGroups, bothGroups.size() / 2 + 1),
                new Quorum(groups.getMembers(), MIN_REPLICA_COUNT));
    }

    public static List<Quorum> getConfirmedSaveQuorums(ReplicaGroups groups) {
        List<Quorum> quorums = new ArrayList<>(getSeniorSaveQuorums(groups));
        quorums.add(getGroupSaveQuorum(groups.closest()));
        return quorums;
    }

    /** Returns the part of a confirmed save that Sybils in the closest group cannot withhold. */
    public static List<Quorum> getSeniorSaveQuorums(ReplicaGroups groups) {
        return List.of(new Quorum(groups.getWitnesses(), WITNESS_SAVE_COUNT), getGroupSaveQuorum(groups.senior()));
    }

    public static List<Quorum> getConfirmedReadQuorums(ReplicaGroups groups) {
        return List.of(new Quorum(groups.getWitnesses(), WITNESS_READ_COUNT), getGroupReadQuorum(groups.closest()));
    }

    /** Returns n - f of {@code group}. */
    public static Quorum getGroupSaveQuorum(List<Contact> group) {
        return new Quorum(group, Math.max(MIN_REPLICA_COUNT, group.size() - getMaxFaultCount(group)));
    }

    /** Returns 2f + 1 of {@code group}. */
    public static Quorum getGroupReadQuorum(List<Contact> group) {
        return new Quorum(group, 2 * getMaxFaultCount(group) + 1);
    }

    /** Returns f + 1 of {@code group}: the fewest members among which one is honest. */
    public static Quorum getHonestQuorum(List<Contact> group) {
        return new Quorum(group, getMaxFaultCount(group) + 1);
    }

    /** Returns f, the number of liars that {@code group} tolerates. */
    public static int getMaxFaultCount(List<Contact> group) {
        return (group.size() - 1) / 3;
    }
}
