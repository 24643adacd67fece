package net.redwater.netdb.core.terms;

import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.QuorumPolicy;
import net.redwater.netdb.core.routing.ReplicaGroups;
import net.redwater.netdb.core.wire.Endpoint;

/** The quorums of one routing key in one table, over bit sets of replicas. Each letter from A names a replica. */
record Quorums(
        int memberMask,
        int closestMask,
        int seniorMask,
        IntPredicate save,
        IntPredicate read,
        IntPredicate confirmedSave,
        IntPredicate confirmedRead,
        IntPredicate confirmedClaim,
        IntPredicate wideSave,
        IntPredicate repairRead) {

    /** Has the intersections of the real quorums with fewer replicas: majorities, all for a wide save, one for a repair read. */
    static Quorums createMajorities(String members) {
        int memberMask = parseMask(members);
        IntPredicate majority = mask -> 2 * Integer.bitCount(mask & memberMask) > members.length();
        IntPredicate all = mask -> (mask & memberMask) == memberMask;
        IntPredicate any = mask -> (mask & memberMask) != 0;
        return new Quorums(
                memberMask, memberMask, memberMask, majority, majority, majority, majority, majority, all, any);
    }

    /** Returns these quorums with only wide saves confirmed. Among three replicas, every read then has an honest holder beside one liar. */
    Quorums withWideConfirmedSaves() {
        return new Quorums(
                memberMask,
                closestMask,
                seniorMask,
                save,
                read,
                wideSave,
                confirmedRead,
                confirmedClaim,
                wideSave,
                repairRead);
    }

    /** Decides by {@link QuorumPolicy}. */
    static Quorums createGroups(String closest, String senior) {
        ReplicaGroups groups = new ReplicaGroups(createContacts(closest), createContacts(senior));
        int memberMask = parseMask(closest + senior);
        return new Quorums(
                memberMask,
                parseMask(closest),
                parseMask(senior),
                memoize(groups, memberMask, QuorumPolicy::isSave),
                memoize(groups, memberMask, QuorumPolicy::isRead),
                memoize(groups, memberMask, QuorumPolicy::isConfirmedSave),
                memoize(groups, memberMask, QuorumPolicy::isConfirmedRead),
                memoize(groups, memberMask, QuorumPolicy::isConfirmedClaim),
                memoize(groups, memberMask, QuorumPolicy::isWide),
                memoize(groups, memberMask, QuorumPolicy::isRepairRead));
    }

    static int parseMask(String letters) {
        return letters.chars().map(letter -> 1 << (letter - 'A')).reduce(0, (first, second) -> first | second);
    }

    private static List<Contact> createContacts(String letters) {
        return letters.chars()
                .mapToObj(
                        letter -> new Contact(new RecordKey(letter - 'A', 0, 0, 0), new byte[0], new Endpoint(0, 1, 1)))
                .toList();
    }

    private static IntPredicate memoize(
            ReplicaGroups groups, int memberMask, BiPredicate<ReplicaGroups, Predicate<Contact>> policy) {
        int shift = Integer.numberOfTrailingZeros(memberMask);
        Boolean[] results = new Boolean[(memberMask >>> shift) + 1];
        return mask -> {
            int index = (mask & memberMask) >>> shift;
            if (results[index] == null) {
                results[index] = policy.test(groups, member -> (mask >>> member.getPosition() & 1) != 0);
            }
            return results[index];
        };
    }
}
