package net.redwater.netdb.core.catchup;

import java.util.List;
import java.util.function.Predicate;
import net.redwater.netdb.core.record.RecordHeader;
import net.redwater.netdb.core.record.RecordType;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.QuorumPolicy;
import net.redwater.netdb.core.routing.ReplicaGroups;

/**
 * The pure rules of R7 and R8 for a replica. They keep this invariant for every saved version and every table in use: the
 * replicas that hold the version or are not ready form a save. A read counts only ready replicas, so it meets a holder.
 */
public final class CatchUpRules {
    /** How long a gap stays open for current members beyond a read quorum. Liars in that quorum may have hidden a version. */
    public static final long SLOW_PEER_TIMEOUT_MILLIS = 2000;

    /** What a catch-up knows of the members of a key's groups. Each statement includes that their records were copied. */
    interface Evidence {
        /** Returns whether {@code member} was ready in {@code groups}. */
        boolean isReady(ReplicaGroups groups, Contact member);

        /** Returns whether {@code member} was ready in {@code groups}, or would be if its restart were known to be no rollback. */
        boolean isKept(ReplicaGroups groups, Contact member);

        /** Returns whether all members of all sources were copied, and all whom they await. */
        boolean hasCopiedAll();

        /** See {@link CatchUpRules#isNetworkRestart}. */
        boolean isNetworkRestart();
    }

    private CatchUpRules() {}

    /**
     * Returns the groups for which a replica must catch up after a table change. One that joins a group takes the place of a
     * possible holder. If the groups shrink, no one does, so every member must read.
     */
    static int getGapGroupMask(int previousGroupMask, int groupMask, boolean groupsShrank) {
        return groupsShrank ? groupMask : groupMask & ~previousGroupMask;
    }

    /**
     * Returns whether a save that counts only in {@code previous} may be none in {@code next}, so that catch-up must wait until
     * every publisher knows {@code next}. A removed floodfill acknowledges nothing, but a displaced one does, if the members
     * that are still listed can make a save in {@code previous}.
     *
     * @param isListed whether a floodfill is in the table of {@code next}
     */
    static boolean mustAwaitPublishers(ReplicaGroups previous, ReplicaGroups next, Predicate<Contact> isListed) {
        return next.closest().size() > previous.closest().size()
                || (QuorumPolicy.isSave(previous, isListed)
                        && previous.getMembers().stream()
                                .filter(isListed)
                                .map(Contact::getPosition)
                                .anyMatch(position ->
                                        (previous.getGroupMask(position) & ~next.getGroupMask(position)) != 0));
    }

    /**
     * Returns whether the gap for {@code previous} starts when its lost members stopped acknowledging, instead of at their removal: the
     * others have made no save since.
     *
     * @param isLost whether a majority has just removed a floodfill after the loss timeout (R15)
     */
    static boolean startsAtLoss(ReplicaGroups previous, Predicate<Contact> isLost) {
        return previous.getMembers().stream().anyMatch(isLost) && !QuorumPolicy.isSave(previous, isLost.negate());
    }

    /**
     * Returns whether a replica has everything that it may have lacked when a gap opened: it has read one of {@code sources},
     * or has copied what is left on every disk that may hold such a version.
     *
     * @param sources the key's groups before the gap and since
     */
    static boolean isGapClosed(List<ReplicaGroups> sources, Evidence evidence) {
        for (ReplicaGroups groups : sources) {
            Predicate<Contact> isReady = member -> evidence.isReady(groups, member);
            if (QuorumPolicy.isRead(groups, isReady)
                    || mayCountKeptDisks(
                            groups, member -> evidence.isKept(groups, member), isReady, evidence.isNetworkRestart())) {
                return true;
            }
        }
        return !sources.isEmpty() && evidence.hasCopiedAll();
    }

    /**
     * Returns whether the disks of restarted replicas count toward a read, although each may have been rolled back: fewer than a
     * third of each group are missing, and one member is ready. Without that member, the missing ones may hold the only copies.
     * After a restart of the network none can be ready, and promise 1 forbids waiting for any senior.
     */
    static boolean mayCountKeptDisks(
            ReplicaGroups groups, Predicate<Contact> isKept, Predicate<Contact> isReady, boolean isNetworkRestart) {
        return QuorumPolicy.isRead(groups, isKept)
                && lacksFewerThanAThird(groups.closest(), isKept)
                && (isNetworkRestart
                        || (lacksFewerThanAThird(groups.senior(), isKept)
                                && groups.getMembers().stream().anyMatch(isReady)));
    }

    /**
     * Returns whether the catch-up of a lost disk still holds after one of its sources has found its own disk to lack records. Liars
     * within the tolerance revoke nothing, since the others make a read.
     *
     * @param isStillReady whether a member was ready for the catch-up, and has reported no loss since
     */
    static boolean outlastsLossOfSource(ReplicaGroups groups, Predicate<Contact> isStillReady) {
        return QuorumPolicy.isRead(groups, isStillReady);
    }

    /**
     * Returns whether a peer's loss may affect what a catch-up has copied from it. A proof concerns only the process that receives it,
     * because every earlier one that was ready has written a higher counter. The restart age of a process never falls, so a lower one
     * is that of a later process, however long the messages took.
     *
     * @param catchUpAgeMillis the peer's restart age in its latest message before the catch-up ended
     * @param lossAgeMillis that in the message which reports the loss
     */
    static boolean mayLossAffectCatchUp(long catchUpAgeMillis, long lossAgeMillis) {
        return lossAgeMillis >= catchUpAgeMillis;
    }

    /** Returns whether over two thirds of a floodfill and its {@code peerCount} peers have restarted together. */
    static boolean isNetworkRestart(int peerCount, int restartedPeerCount) {
        return 3 * (restartedPeerCount + 1) > 2 * (peerCount + 1);
    }

    /**
     * Returns whether the version of {@code header} exceeds all that its key signed before a gap. A service's version never
     * counts: versions rank by their delegation, however late they are published, so another key may have saved a higher one.
     *
     * @param isStoredByPublisher whether a publisher has stored it since. To a clock that is behind, old versions look new.
     * @param maxClockVersion the highest version that an accepted clock gave when the gap opened (R1)
     */
    static boolean supersedesEarlierSaves(RecordHeader header, boolean isStoredByPublisher, long maxClockVersion) {
        // A version that is ahead of its own publish time continues an earlier one, and only the lower of the two dates
        // it.
        return header.type() == RecordType.ROUTER
                && isStoredByPublisher
                && Math.min(header.version(), header.publishTimeMillis()) > maxClockVersion;
    }

    /**
     * Returns whether a replica with a gap may acknowledge the version of {@code header}, because its clock has placed it above
     * the saves that the replica may lack. A service's version may be below a fence (T3).
     */
    static boolean mayAcknowledgeInGap(RecordHeader header) {
        return header.type() == RecordType.ROUTER && header.version() >= header.publishTimeMillis();
    }

    /**
     * Returns whether a disk must catch up whatever its peers remember. Every peer that is reachable may have lost its disk too,
     * so only the host can tell a founder's new disk from an erased one.
     *
     * @param hasRows whether the disk has a record or a replica state
     * @param isFoundersFirstStart whether the identity has never had a table, and is in the table with which it starts
     */
    static boolean isDiskErased(boolean hasRows, boolean isFoundersFirstStart) {
        return !hasRows && !isFoundersFirstStart;
    }

    /** Returns whether a founder's first disk counts: with it, a majority of its peers remember no earlier run. */
    static boolean isFirstStartVerified(int peerCount, int heardCount) {
        return 2 * (heardCount + 1) > peerCount + 1;
    }

    private static boolean lacksFewerThanAThird(List<Contact> group, Predicate<Contact> isKept) {
        return group.stream().filter(isKept.negate()).count() <= QuorumPolicy.getMaxFaultCount(group);
    }
}
