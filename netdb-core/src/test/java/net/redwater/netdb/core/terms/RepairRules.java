package net.redwater.netdb.core.terms;

import java.util.List;
import java.util.function.Predicate;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.QuorumPolicy;
import net.redwater.netdb.core.routing.ReplicaGroups;

/** The rules T10 and T11 of journal/claimed-terms.md, which the product does not apply. Readers are bit sets. */
final class RepairRules {

    private RepairRules() {}

    /** T10: returns whether a record is saved only by a wide save. {@code settledReaders} is -1 until the term has had one. */
    static boolean needsWideSave(int readers, int settledReaders) {
        return (readers & Operation.UNLISTED_READERS) == 0 && readers != settledReaders;
    }

    /** T10: returns whether a save also meets every repair read. It takes 12 of the 16 seats of full groups. */
    static boolean isWideSave(ReplicaGroups groups, Predicate<Contact> acknowledged) {
        return QuorumPolicy.isSave(groups, acknowledged)
                && countSeats(groups, acknowledged) >= computeWideSeatCount(groups);
    }

    /** T11: returns whether the replicas that were not {@code copied} could not make a wide save. It takes 5 of 16 seats. */
    static boolean isRepairRead(ReplicaGroups groups, Predicate<Contact> copied) {
        return countSeats(groups, copied.negate()) < computeWideSeatCount(groups);
    }

    private static long countSeats(ReplicaGroups groups, Predicate<Contact> isCounted) {
        return groups.closest().stream().filter(isCounted).count()
                + groups.senior().stream().filter(isCounted).count();
    }

    private static int computeWideSeatCount(ReplicaGroups groups) {
        return countCorrectMembers(groups.closest()) + countCorrectMembers(groups.senior());
    }

    private static int countCorrectMembers(List<Contact> group) {
        return group.size() - QuorumPolicy.getMaxFaultCount(group);
    }
}
